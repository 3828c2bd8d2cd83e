package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the random scenario with recovery points. The checker restores each point when its entry is stored. */
class PointSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seed.count", 60);

    @Test
    void everyPromiseHoldsWithRecoveryPoints() {
        Map<String, Long> counts = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> RandomScenario.runSeed(seed, PlantedBug.NONE, RandomScenario.Variant.POINTS))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println(SEED_COUNT + " seeds: " + counts);
        assertThat(counts)
                .containsKeys(
                        "point",
                        "failed point",
                        "point_series_expired",
                        "restore of a point",
                        "manager crash",
                        "incremental cleanup");
    }

    @ParameterizedTest
    @CsvSource({"CLEANUP_IGNORES_SERIES, promise 5", "POINT_IGNORES_PINS, point-", "POINT_OUTSIDE_SERIES, /point-20"})
    void plantedBugIsCaught(PlantedBug bug, String expectedViolation) {
        assertThatThrownBy(() -> LongStream.range(0, SEED_COUNT)
                        .forEach(seed -> RandomScenario.runSeed(seed, bug, RandomScenario.Variant.POINTS)))
                .hasMessageContaining(expectedViolation)
                .satisfies(violation ->
                        System.out.println(bug + ": " + Ascii.truncate(violation.getMessage(), 300, "...")));
    }
}
