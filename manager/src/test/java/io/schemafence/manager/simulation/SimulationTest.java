package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Set {@code simulation.seed.count} for a longer run, and {@code simulation.first.seed} to repeat a failure. */
class SimulationTest {
    @Test
    void everyPromiseHoldsAfterEveryStep() {
        long firstSeed = Long.getLong("simulation.first.seed", 0);
        long seedCount = Long.getLong("simulation.seed.count", 2_000);
        Map<String, Long> counts = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> RandomScenario.runSeed(seed, PlantedBug.NONE))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println(seedCount + " seeds: " + counts);
        assertThat(counts)
                .containsKeys(
                        "manager crash",
                        "late write",
                        "partial write",
                        "retried write",
                        "hedged write",
                        "lost store reply",
                        "lease_acquired",
                        "incremental cleanup",
                        "reused pack",
                        "restorable with coverage quorum",
                        "incomplete with coverage insufficient",
                        "data_only with coverage all");
    }

    @Test
    void seedDeterminesTheRun() {
        for (long seed = 0; seed < 30; seed++) {
            assertThat(RandomScenario.runSeed(seed, PlantedBug.NONE))
                    .isEqualTo(RandomScenario.runSeed(seed, PlantedBug.NONE));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "MANIFEST_BEFORE_DATA, promise 1",
        "CLEANUP_IGNORES_PINS, promise 5",
        "CLEANUP_IGNORES_PINS, promise 1",
        "KEY_USED_TWICE, was used again",
        "RETRY_KEEPS_KEY, was deleted",
        "LISTED_OBJECT_TRUSTED, unacknowledged object",
        "RETRY_WITHOUT_VALIDATION, invalid record",
        "BARRIER_BEFORE_SNAPSHOT, promise 2",
        "COVERAGE_FROM_ONE_PLACEMENT, lacks row"
    })
    void plantedBugIsCaught(PlantedBug bug, String expectedViolation) {
        Optional<String> violation = LongStream.range(0, 2_000)
                .parallel()
                .mapToObj(seed -> findViolation(seed, bug))
                .filter(message -> message.contains(expectedViolation))
                .findAny();
        assertThat(violation).isPresent();
        System.out.println(bug + ": " + violation.orElseThrow());
    }

    private static String findViolation(long seed, PlantedBug bug) {
        try {
            RandomScenario.runSeed(seed, bug);
            return "";
        } catch (AssertionError e) {
            return e.getMessage();
        }
    }
}
