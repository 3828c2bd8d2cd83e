package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Set {@code simulation.seed.count} for a longer run, and {@code simulation.first.seed} to repeat a failure. */
class ScheduleSimulationTest {
    private static final long SEED_COUNT = 200;

    @Test
    void schedulesAndRetentionServeEveryTable() {
        long firstSeed = Long.getLong("simulation.first.seed", 0);
        long seedCount = Long.getLong("simulation.seed.count", SEED_COUNT);
        Map<String, Long> counts = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> ScheduleScenario.runSeed(seed, ScheduleScenario.Bug.NONE))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println(seedCount + " seeds: " + counts);
        assertThat(counts)
                .containsKeys(
                        "backups_expired",
                        "backup kept for one table",
                        "incomplete with coverage all",
                        "incomplete with coverage insufficient",
                        "lease_acquired");
    }

    @ParameterizedTest
    @CsvSource({
        "SLOT_NOT_RECORDED, was retried",
        "TABLE_PROBLEM_NOT_RECORDED, last good backup",
        "POLICIES_OVERWRITE_EACH_OTHER, policy keeps"
    })
    void plantedBugIsCaught(ScheduleScenario.Bug bug, String expectedViolation) {
        assertThatThrownBy(() -> LongStream.range(0, SEED_COUNT).forEach(seed -> ScheduleScenario.runSeed(seed, bug)))
                .hasMessageContaining(expectedViolation);
    }
}
