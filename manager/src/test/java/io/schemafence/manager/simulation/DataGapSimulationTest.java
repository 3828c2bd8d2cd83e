package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupStatus;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
                .mapToObj(seed -> RandomScenario.runSeed(seed, PlantedBug.NONE, RandomScenario.Variant.DATA_GAPS))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println(SEED_COUNT + " seeds: " + counts);
        assertThat(counts)
                .containsKeys("replication change", "disk rollback", "repair", "restorable with coverage quorum");
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_LOSS_UNREPORTED", "GAP_NOT_INHERITED"})
    void plantedBugIsCaught(PlantedBug bug) {
        Optional<Throwable> violation = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed ->
                        catchThrowable(() -> RandomScenario.runSeed(seed, bug, RandomScenario.Variant.DATA_GAPS)))
                .filter(failure -> failure != null && failure.getMessage().contains("lacks row"))
                .findAny();

        assertThat(violation).isPresent();
        System.out.println(bug + ": " + violation.orElseThrow().getMessage());
    }

    /** Too few random seeds reach this case. */
    @Test
    void newReplicaThatHasNotSeenTheChangeDoesNotCount() throws InterruptedException {
        assertThat(backUpWithLaggingReplica(PlantedBug.NONE)).isEqualTo(BackupStatus.INCOMPLETE);
        assertThatThrownBy(() -> backUpWithLaggingReplica(PlantedBug.LAGGING_GAP_REPORT_ACCEPTED))
                .hasMessageContaining("lacks row");
    }

    private static BackupStatus backUpWithLaggingReplica(PlantedBug bug) throws InterruptedException {
        try (Environment environment = new Environment(1, bug)) {
            SimulatedCluster cluster = environment.cluster;
            IntStream.range(0, 200).forEach(index -> cluster.writeRow());
            cluster.changeReplication(4);
            cluster.getNodes().get(1).running = false;
            SimulatedNode contact = cluster.getNodes().get(0);
            contact.epoch = cluster.getEpoch();
            contact.packUploadMillis = 5_000;
            environment.scheduler.schedule(2_000, () -> contact.reachable = false);
            SimulatedManager manager = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
            BackupId id = manager.runBackup(TableSelection.ALL, null);
            return manager.catalog.read().getBackup(id).getStatus();
        }
    }
}
