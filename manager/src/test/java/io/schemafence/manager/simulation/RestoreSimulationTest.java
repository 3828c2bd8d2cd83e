package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes the same system properties as {@link SimulationTest}. */
class RestoreSimulationTest {
    @Test
    void everyReplicaEndsWithExactlyTheUndeletedRows() {
        long firstSeed = Long.getLong("simulation.first.seed", 0);
        long seedCount = Long.getLong("simulation.seed.count", 1_000);
        Map<String, Long> counts = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> RestoreScenario.runSeed(seed, PlantedRestoreBug.NONE))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));
        System.out.println(seedCount + " seeds: " + counts);

        assertThat(counts)
                .containsKeys(
                        "completed CREATE",
                        "completed FILL",
                        "completed REPLACE",
                        "completed read-only",
                        "failed restore",
                        "streamed fill",
                        "built batch",
                        "resumed restore",
                        "resumed release",
                        "lost agent message",
                        "lost store reply");
    }

    @Test
    void seedDeterminesTheRun() {
        for (long seed = 0; seed < 20; seed++) {
            assertThat(RestoreScenario.runSeed(seed, PlantedRestoreBug.NONE))
                    .isEqualTo(RestoreScenario.runSeed(seed, PlantedRestoreBug.NONE));
        }
    }

    @Test
    void delayedDropLosesNoRowThatARestartedNodeImported() {
        Consumer<SimulatedTarget> setup = target -> target.delaysNextDrop = true;

        // Every change of a backup's requests changes a seed's faults. runSeed checks each seed that this visits.
        assertThat(LongStream.range(0, 500)
                        .filter(seed -> RestoreScenario.runSeed(seed, PlantedRestoreBug.NONE, setup)
                                .containsKey("completed REPLACE"))
                        .mapToObj(seed -> findViolation(seed, PlantedRestoreBug.DROP_IGNORES_LEASE, setup))
                        .anyMatch(message -> message.contains("lost an acknowledged write")))
                .as("a replacement that completes loses a write only if the drop ignores its lease")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "IMPORT_IGNORES_MARK, has deleted row",
        "RING_OMITS_FUTURE_REPLICAS, lacks row",
        "FILL_RECORD_NOT_STORED, lacks row",
        "FILL_RECORD_NOT_STORED, still have a guard",
        "DROP_IGNORES_GUARD, has its grants",
        "NEW_DISK_KEEPS_FINGERPRINT, lacks row",
        "TRUNCATION_NOT_REPORTED, has deleted row",
        "WRITES_NOT_BLOCKED, lost an acknowledged write",
        "MARK_IGNORES_EPOCH, lost an acknowledged write",
        "MARK_IGNORES_EPOCH, two restores filled one table"
    })
    void plantedBugIsCaught(PlantedRestoreBug bug, String expectedViolation) {
        Optional<String> violation = LongStream.range(0, 2_000)
                .parallel()
                .mapToObj(seed -> findViolation(seed, bug, target -> {}))
                .filter(message -> message.contains(expectedViolation))
                .findAny();

        assertThat(violation).isPresent();
        System.out.println(
                bug + ": " + violation.orElseThrow().lines().findFirst().orElseThrow());
    }

    private static String findViolation(long seed, PlantedRestoreBug bug, Consumer<SimulatedTarget> setup) {
        try {
            RestoreScenario.runSeed(seed, bug, setup);
            return "";
        } catch (AssertionError e) {
            return e.getMessage();
        }
    }
}
