package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes the system properties of {@link SimulationTest}. */
class RepositoryDamageSimulationTest {
    @Test
    void noRollbackOrDamagedObjectGivesAWrongResult() {
        long firstSeed = Long.getLong("simulation.first.seed", 0);
        Map<String, Long> counts = LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seed.count", 1_000))
                .parallel()
                .mapToObj(seed -> RepositoryDamageScenario.runSeed(seed, PlantedBug.NONE))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println("Repository damage: " + counts);
        assertThat(counts)
                .containsKeys(
                        "damaged records",
                        "damaged mirrors",
                        "damaged checkpoints",
                        "damaged root",
                        "damaged schema",
                        "damaged manifest",
                        "repository rollback",
                        "catalog rollback",
                        "rollback noticed",
                        "backup damaged by a rollback");
    }

    @Test
    void seedDeterminesTheRun() {
        for (long seed = 0; seed < 30; seed++) {
            assertThat(RepositoryDamageScenario.runSeed(seed, PlantedBug.NONE))
                    .isEqualTo(RepositoryDamageScenario.runSeed(seed, PlantedBug.NONE));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "CACHED_RECORDS_TRUSTED, on a state that the store no longer holds",
        "CACHED_RECORDS_TRUSTED, the rollback stopped no writer",
        "RECORD_STORED_ONCE, one damaged object stopped the writers",
        "MANIFEST_STORED_ONCE, promise 1"
    })
    void plantedBugIsCaught(PlantedBug bug, String expectedViolation) {
        Optional<String> violation = LongStream.range(0, 1_000)
                .parallel()
                .mapToObj(seed -> catchThrowable(() -> RepositoryDamageScenario.runSeed(seed, bug)))
                .filter(Objects::nonNull)
                .map(Throwable::getMessage)
                .filter(message -> message.contains(expectedViolation))
                .findAny();

        assertThat(violation).isPresent();
        System.out.println(bug + ": " + violation.orElseThrow());
    }
}
