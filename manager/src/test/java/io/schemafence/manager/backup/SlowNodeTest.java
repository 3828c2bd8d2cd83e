package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.schemafence.manager.simulation.Environment;
import io.schemafence.manager.simulation.PlantedBug;
import io.schemafence.manager.simulation.SimulatedManager;
import io.schemafence.manager.simulation.SimulatedNode;
import io.schemafence.protocol.format.MissingNode;
import io.schemafence.protocol.format.NodeStepTimes;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.TruncationRecord;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.manifest.RootManifests;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one slow node costs a continuous backup. Time is virtual, so the bounds hold on any machine. */
class SlowNodeTest {
    /** A backup without a slow node takes under 0.6 s, and the wait 0.5 s. */
    private static final long MAX_MILLIS = 1_300;

    private static final long SLOW_MILLIS = 60_000;

    private final Environment environment = new Environment(1, PlantedBug.NONE);
    private final SimulatedManager manager = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
    /** Nodes 0 to 2 replicate one range, and nodes 2 to 4 the other. */
    private final List<SimulatedNode> nodes = environment.cluster.getNodes();

    private final SimulatedNode slowNode = nodes.get(1);
    private long durationMillis;

    enum SlowStep {
        TRANSACTIONS(node -> node.transactionMillis = 14_000),
        SNAPSHOT(node -> node.snapshotMillis = SLOW_MILLIS),
        CHECK(node -> node.stateMillis = 1_900),
        UPLOAD(node -> node.packUploadMillis = SLOW_MILLIS),
        MANIFEST(node -> node.manifestMillis = SLOW_MILLIS),
        AUDIT(node -> node.auditMillis = SLOW_MILLIS);

        @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
        private final Consumer<SimulatedNode> fault;

        SlowStep(Consumer<SimulatedNode> fault) {
            this.fault = fault;
        }
    }

    @BeforeEach
    void startLogs() throws InterruptedException {
        IntStream.range(0, 20).forEach(index -> environment.cluster.writeRow());
        manager.startLogs();
        environment.scheduler.sleep(1_000);
    }

    @AfterEach
    void stopSimulation() {
        environment.close();
    }

    @ParameterizedTest
    @EnumSource
    void slowNodeIsLeftOutWithoutASecondSnapshotOfTheOthers(SlowStep step) throws InterruptedException {
        step.fault.accept(slowNode);

        BackupEntry backup = runBackup();

        assertRestorableWithout(backup, slowNode);
        assertThat(durationMillis).isBetween(500L, MAX_MILLIS);
        assertThat(nodes).allMatch(node -> node.attemptCount == 1);
        assertThat(readRoot(backup).getMissingNodes(0).getReason()).endsWith("500 ms after the others gave coverage");
    }

    @ParameterizedTest
    @EnumSource
    void slowNodeIsAwaitedIfCoverageNeedsIt(SlowStep step) throws InterruptedException {
        nodes.get(0).running = false;
        step.fault.accept(slowNode);

        assertRestorableWithout(runBackup(), nodes.get(0));
    }

    @ParameterizedTest
    @EnumSource
    void slowNodeIsAwaitedAfterWritesBelowAQuorum(SlowStep step) throws InterruptedException {
        nodes.get(4).hasWritesBelowQuorum = true;
        step.fault.accept(slowNode);

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
    }

    @Test
    void slowNodeIsAwaitedIfAnotherReplicaHasLostData() throws InterruptedException {
        environment.cluster.rollBackDisk(nodes.get(0));
        slowNode.snapshotMillis = SLOW_MILLIS;

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
    }

    @Test
    void nodeThatAnswersWithinTheTimeoutIsSaved() throws InterruptedException {
        slowNode.snapshotMillis = 450;

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
    }

    @Test
    void nodeThatStaysDownCostsNoWaitFromTheSecondBackupOn() throws InterruptedException {
        slowNode.running = false;
        slowNode.reachable = false;
        assertRestorableWithout(runBackup(), slowNode);
        long firstMillis = durationMillis;

        assertRestorableWithout(runBackup(), slowNode);
        assertThat(durationMillis).isLessThan(firstMillis - 300);
    }

    /** Node 0 is the first seed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void silentNodeThatGossipHasNotMarkedCostsNoWaitFromTheSecondBackupOn(int nodeIndex) throws InterruptedException {
        runBackup();
        long healthyMillis = durationMillis;
        SimulatedNode silentNode = nodes.get(nodeIndex);
        silentNode.reachable = false;
        assertRestorableWithout(runBackup(), silentNode);
        assertThat(durationMillis).isGreaterThan(healthyMillis + 300);

        assertRestorableWithout(runBackup(), silentNode);

        assertThat(durationMillis).isLessThan(healthyMillis + 100);
    }

    @Test
    void silentNodeIsAwaitedIfCoverageNeedsIt() throws InterruptedException {
        slowNode.reachable = false;
        assertRestorableWithout(runBackup(), slowNode);
        nodes.get(0).running = false;
        environment.scheduler.schedule(3_000, () -> slowNode.reachable = true);

        assertRestorableWithout(runBackup(), nodes.get(0));
    }

    @Test
    void nodeThatWasLeftOutButAnswersIsAwaitedAgain() throws InterruptedException {
        slowNode.snapshotMillis = SLOW_MILLIS;
        assertRestorableWithout(runBackup(), slowNode);
        slowNode.snapshotMillis = 450;

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
    }

    @Test
    void largeClusterPaysTheFullWaitOnlyOnce() throws InterruptedException {
        try (Environment large = new Environment(1, PlantedBug.NONE, 40)) {
            SimulatedManager largeManager = new SimulatedManager(large, BackupSettings.DEFAULT, Duration.ZERO);
            largeManager.startLogs();
            large.scheduler.sleep(1_000);
            large.cluster.getNodes().get(1).snapshotMillis = SLOW_MILLIS;
            large.cluster.getNodes().get(3).manifestMillis = SLOW_MILLIS;

            BackupId id = largeManager.runBackup(TableSelection.ALL, null);

            BackupEntry backup = large.checker.openCatalog().read().getBackup(id);
            assertThat(backup.isRestorable()).isTrue();
            assertThat(RootManifests.read(large.store, backup.requireResult().rootManifest())
                            .getMissingNodesList())
                    .map(MissingNode::getReason)
                    .satisfiesExactlyInAnyOrder(
                            reason -> assertThat(reason).contains("snapshot 500 ms"),
                            reason -> assertThat(reason).contains(" 100 ms"));
        }
    }

    @ParameterizedTest
    @CsvSource({"7, RESTORABLE", "1000000, DATA_ONLY"})
    void failedDryRunOfDefinitionsRepeatsOnlyTheBarrier(int failureCount, BackupStatus expectedStatus)
            throws InterruptedException {
        environment.cluster.changeSchema();
        environment.failingValidationCount = failureCount;

        assertThat(runBackup().getStatus()).isEqualTo(expectedStatus);

        assertThat(environment.failingValidationCount).isLessThanOrEqualTo(failureCount - 7);
        assertThat(nodes).allMatch(node -> node.attemptCount == 1);
    }

    @Test
    void lateSnapshotStartsNoSecondBarrier() throws InterruptedException {
        slowNode.snapshotMillis = 3_000;
        nodes.get(2).packUploadMillis = 4_000;
        environment.scheduler.schedule(2_900, () -> environment.cluster.setCmsAvailable(false));

        assertRestorableWithout(runBackup(), slowNode);
        assertThat(durationMillis).isBetween(4_000L, 30_000L);
    }

    @Test
    void nodeThatWasLeftOutIsRecalledWithoutNewSnapshotsIfAnotherDies() throws InterruptedException {
        slowNode.snapshotMillis = 3_000;
        nodes.get(0).packUploadMillis = SLOW_MILLIS;
        environment.scheduler.schedule(2_000, () -> nodes.get(0).reachable = false);

        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(nodes.subList(1, 5)).allMatch(node -> node.attemptCount == 1);
    }

    /** The recalled node may have had the others apply a transaction that their first snapshots lack. */
    @Test
    void allNodesRepeatTheirSnapshotsIfARecalledNodeFinishedItsTransactionsAfterThem() throws InterruptedException {
        slowNode.transactionMillis = 3_000;
        nodes.get(0).packUploadMillis = SLOW_MILLIS;
        environment.scheduler.schedule(2_000, () -> nodes.get(0).reachable = false);

        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(nodes.subList(1, 5)).allMatch(node -> node.attemptCount == 2);
    }

    /** A repair may have copied a row from the recalled node to one that had taken its snapshot. */
    @Test
    void allNodesRepeatTheirSnapshotsIfARecalledNodeHasLostData() throws InterruptedException {
        environment.cluster.rollBackDisk(slowNode);
        slowNode.exceedsPinLimit = true;
        assertRestorableWithout(runBackup(), slowNode);
        assertThat(nodes).allMatch(node -> node.attemptCount == 1);

        environment.cluster.rollBackDisk(nodes.get(0));
        nodes.get(0).exceedsPinLimit = true;
        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
        assertThat(nodes.subList(2, 5)).allMatch(node -> node.attemptCount == 2);
    }

    /** Without the slow node, only the statement's timeout of a minute could show that it has ended. */
    @Test
    void nodeThatMayCoordinateARecentTruncationIsRecalled() throws InterruptedException {
        for (SimulatedNode node : nodes) {
            node.truncations.add(TruncationRecord.newBuilder()
                    .setTableId(new TableId(new UUID(1, 0)).toBytes())
                    .setTruncatedAtMillis(environment.scheduler.getTimeMillis())
                    .build());
            environment.scheduler.sleep(1_000);
        }
        environment.scheduler.sleep(6_000);
        slowNode.snapshotMillis = 1_500;

        assertThat(runBackup().isRestorable()).isTrue();
        assertThat(durationMillis).isLessThan(3_000);
        assertThat(nodes).allMatch(node -> node.attemptCount == 1);
    }

    @Test
    void nodeThatMissesThePurgeCheckCostsNoOtherNodeItsBase() throws InterruptedException {
        nodes.forEach(node -> node.hasPurgedTombstone = true);
        slowNode.stateMillis = SLOW_MILLIS;

        assertRestorableWithout(runBackup(), slowNode);
        assertThat(nodes).allMatch(node -> node.hasPurgedTombstone && node.attemptCount == 1);
    }

    @Test
    void oldWriteOnASavedNodeRepeatsOnlyTheSnapshotsWithAPurgedTombstone() throws InterruptedException {
        nodes.get(0).hasPurgedTombstone = true;
        nodes.get(2).hasOldWrite = true;

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
        assertThat(nodes.get(0).hasPurgedTombstone).isFalse();
        assertThat(nodes).map(node -> node.attemptCount).containsExactly(2, 1, 1, 1, 1);
    }

    @Test
    void baseThatOutlivedACleanupIsDiscardedOnlyIfTheRingChangesAfterItsCut() throws InterruptedException {
        nodes.get(0).hasPurgedTombstone = true;
        nodes.get(0).hasCleanup = true;
        assertThat(runBackup().isRestorable()).isTrue();
        assertThat(nodes.get(0).hasPurgedTombstone).isTrue();

        nodes.subList(1, 5).forEach(node -> node.snapshotMillis = 3_000);
        environment.scheduler.schedule(2_000, environment.cluster::changeReplication);
        runBackup();
        assertThat(nodes.get(0).hasPurgedTombstone).isFalse();
    }

    @Test
    void oldWriteOnARecalledNodeDiscardsThePurgedBase() throws InterruptedException {
        nodes.get(2).hasPurgedTombstone = true;
        slowNode.hasOldWrite = true;
        slowNode.snapshotMillis = 3_000;
        nodes.get(0).packUploadMillis = SLOW_MILLIS;
        environment.scheduler.schedule(2_000, () -> nodes.get(0).reachable = false);

        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(nodes.get(2).hasPurgedTombstone).isFalse();
    }

    @Test
    void nodeAboveThePinLimitIsLeftOutAtOnceUnlessCoverageNeedsIt() throws InterruptedException {
        slowNode.exceedsPinLimit = true;
        BackupEntry backup = runBackup();
        assertRestorableWithout(backup, slowNode);
        assertThat(durationMillis).isLessThan(MAX_MILLIS - 500);
        assertThat(readRoot(backup).getMissingNodes(0).getReason()).contains("1 tables that have no base");

        nodes.get(0).running = false;
        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(slowNode.attemptCount).isEqualTo(2);
        assertThat(nodes.subList(2, 5)).allMatch(node -> node.attemptCount == 1);
    }

    @Test
    void allNodesAreSavedIfAllAreAboveThePinLimit() throws InterruptedException {
        nodes.forEach(node -> node.exceedsPinLimit = true);

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
    }

    @Test
    void nodeThatDiesLongAfterItsUploadStillCounts() throws InterruptedException {
        nodes.get(0).running = false;
        nodes.get(2).packUploadMillis = 10_000;
        environment.scheduler.schedule(5_000, () -> slowNode.reachable = false);

        assertRestorableWithout(runBackup(), nodes.get(0));
    }

    @Test
    void nodeOfAnotherProtocolVersionIsLeftOutWithThatReason() throws InterruptedException {
        slowNode.backupProtocolVersion = 0;

        BackupEntry backup = runBackup();

        assertRestorableWithout(backup, slowNode);
        assertThat(readRoot(backup).getMissingNodes(0).getReason())
                .startsWith("the agent has backup protocol version 0, but the manager has version 1");
    }

    @Test
    void rootManifestHasTheStepTimesOfEachNode() throws InterruptedException {
        slowNode.snapshotMillis = 300;
        slowNode.manifestMillis = 200;

        List<NodeStepTimes> times = Lists.transform(readRoot(runBackup()).getNodesList(), SavedNode::getStepTimes);

        assertThat(times.get(0).getSnapshotMillis()).isBetween(50L, 150L);
        assertThat(times.get(1).getSnapshotMillis()).isBetween(300L, 400L);
        assertThat(times.get(1).getManifestMillis()).isBetween(times.get(0).getManifestMillis() + 150, durationMillis);
    }

    private BackupEntry runBackup() throws InterruptedException {
        nodes.forEach(node -> node.attemptCount = 0);
        long startMillis = environment.scheduler.getTimeMillis();
        BackupId id = manager.runBackup(TableSelection.ALL, null);
        durationMillis = environment.scheduler.getTimeMillis() - startMillis;
        return environment.checker.openCatalog().read().getBackup(id);
    }

    private RootManifest readRoot(BackupEntry backup) {
        return RootManifests.read(environment.store, backup.requireResult().rootManifest());
    }

    private static void assertRestorableWithout(BackupEntry backup, SimulatedNode node) {
        assertThat(backup.getStatus()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(backup.requireResult().getMissingHostIds()).containsExactly(node.getHostId());
    }
}
