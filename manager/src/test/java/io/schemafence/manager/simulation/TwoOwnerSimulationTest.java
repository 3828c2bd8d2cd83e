package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TwoOwnerSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seed.count", 500);

    @Test
    void onlyTheLastClusterToAdoptChangesTheRepository() {
        Map<String, Long> counts = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> TwoOwnerScenario.runSeed(seed, TwoOwnerScenario.Bug.NONE))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println(SEED_COUNT + " seeds: " + counts);
        assertThat(counts)
                .containsKeys(
                        "foreign_cluster",
                        "late write",
                        "backup_committed by CLONE",
                        "backups_expired by CLONE",
                        "lease_acquired by ORIGINAL",
                        "restore_ended by a non-owner");
    }

    @ParameterizedTest
    @CsvSource({"IDENTITY_IS_COPIED, CLONE wrote backup_started", "WRITER_IS_NOT_CHECKED, CLONE wrote backups_expired"})
    void plantedBugIsCaught(TwoOwnerScenario.Bug bug, String expectedViolation) {
        Optional<String> violation = LongStream.range(0, SEED_COUNT)
                .mapToObj(seed -> String.valueOf(catchThrowable(() -> TwoOwnerScenario.runSeed(seed, bug))))
                .filter(message -> message.contains(expectedViolation))
                .findFirst();

        assertThat(violation).isPresent();
        System.out.println(bug + ": " + violation.orElseThrow());
    }
}
