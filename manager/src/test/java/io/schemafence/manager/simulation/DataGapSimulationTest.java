package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the random scenario with replication changes, rolled-back disks and repairs. */
class DataGapSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seed.count", 2_000);

    @Test
    void everyPromiseHoldsWhileReplicasLackData() {
        Map<String, Long> counts = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> RandomScenario.runSeed(seed, PlantedBug.NONE, true))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println(SEED_COUNT + " seeds: " + counts);
        assertThat(counts)
                .containsKeys("replication change", "disk rollback", "repair", "restorable with coverage quorum");
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_LOSS_UNREPORTED", "GAP_NOT_INHERITED", "LAGGING_GAP_REPORT_ACCEPTED"})
    void plantedBugIsCaught(PlantedBug bug) {
        assertThatThrownBy(
                        () -> LongStream.range(0, SEED_COUNT).forEach(seed -> RandomScenario.runSeed(seed, bug, true)))
                .hasMessageContaining("lacks row")
                .satisfies(violation -> System.out.println(bug + ": " + violation.getMessage()));
    }
}
