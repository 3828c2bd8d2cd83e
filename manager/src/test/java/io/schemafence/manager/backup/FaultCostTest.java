package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.manager.simulation.Environment;
import io.schemafence.manager.simulation.PlantedBug;
import io.schemafence.manager.simulation.SimulatedManager;
import io.schemafence.manager.simulation.SimulatedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CommitLogOffset;
import io.schemafence.protocol.plugin.TruncationRecord;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.ReasonCode;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each fault does to a backup on default settings. Time is virtual, so the bounds hold on any machine. */
class FaultCostTest {
    private static final long FAULT_BUDGET_MILLIS = 30_000;
    private static final long DEADLINE_MILLIS =
            BackupSettings.DEFAULT.deadline().toMillis();
    private static final ByteString FIRST_TABLE_ID = new TableId(new UUID(1, 0)).toBytes();

    private final Environment environment = new Environment(1, PlantedBug.NONE);
    private final SimulatedManager manager = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO);
    /** Nodes 0 to 2 replicate one range, and nodes 2 to 4 the other. */
    private final List<SimulatedNode> nodes = environment.cluster.getNodes();

    @BeforeEach
    void writeRows() {
        IntStream.range(0, 20).forEach(index -> environment.cluster.writeRow());
    }

    @AfterEach
    void stopSimulation() {
        environment.close();
    }

    @Test
    void nodeKnownToBeDownIsNotAwaited() throws InterruptedException {
        nodes.get(0).running = false;
        nodes.get(0).reachable = false;
        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(getElapsedMillis()).isLessThan(3_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60, 120, 160, 200, 300, 2_000})
    void nodeCutOffAtAnyStepStaysWithinTheBudget(long faultTimeMillis) throws InterruptedException {
        nodes.get(0).packUploadMillis = 5_000;
        environment.scheduler.schedule(faultTimeMillis, () -> nodes.get(0).reachable = false);
        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(getElapsedMillis()).isLessThan(FAULT_BUDGET_MILLIS);
    }

    @Test
    void restartedAgentRejoinsUnderANewBarrier() throws InterruptedException {
        SimulatedNode node = nodes.get(0);
        node.packUploadMillis = 2_000;
        environment.scheduler.schedule(1_000, () -> {
            node.reachable = false;
            node.agent.restart();
            environment.cluster.changeSchema();
            writeRows();
        });
        environment.scheduler.schedule(5_000, () -> node.reachable = true);
        BackupResult result = runBackup().requireResult();
        assertThat(result.coverage()).isEqualTo(Coverage.ALL);
        assertThat(result.schemaEpoch()).isEqualTo(new Epoch(environment.cluster.getEpoch()));
    }

    @Test
    void failedBarrierForALateNodeKeepsTheEarlierProof() throws InterruptedException {
        nodes.get(0).running = false;
        nodes.get(1).packUploadMillis = 60_000;
        environment.scheduler.schedule(20_000, () -> {
            environment.cluster.setCmsAvailable(false);
            nodes.get(0).running = true;
        });
        assertRestorableWithout(runBackup(), nodes.get(0));
    }

    @Test
    void stalledUploadStaysWithinTheBudget() throws InterruptedException {
        nodes.get(0).uploadStalled = true;
        nodes.get(0).packUploadMillis = 2 * DEADLINE_MILLIS;
        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(getElapsedMillis()).isLessThan(FAULT_BUDGET_MILLIS);
    }

    @Test
    void slowNodeIsLeftAtTheDeadline() throws InterruptedException {
        nodes.get(0).packUploadMillis = 2 * DEADLINE_MILLIS;
        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(getElapsedMillis()).isBetween(DEADLINE_MILLIS, DEADLINE_MILLIS + FAULT_BUDGET_MILLIS);
    }

    @Test
    void slowNodeIsAwaitedPastTheDeadlineIfCoverageNeedsIt() throws InterruptedException {
        nodes.get(0).running = false;
        nodes.get(1).snapshotMillis = DEADLINE_MILLIS + 60_000;
        assertRestorableWithout(runBackup(), nodes.get(0));
    }

    @Test
    void slowNodeIsAwaitedPastTheDeadlineIfAnotherReplicaHasLostData() throws InterruptedException {
        environment.cluster.rollBackDisk(nodes.get(1));
        nodes.get(0).packUploadMillis = 2 * DEADLINE_MILLIS;

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
    }

    @Test
    void dataLossDuringABackupRepeatsEverySnapshotOnce() throws InterruptedException {
        nodes.get(0).snapshotMillis = 10_000;
        environment.scheduler.schedule(5_000, () -> environment.cluster.rollBackDisk(nodes.get(1)));

        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
        long firstMillis = getElapsedMillis();
        runBackup();

        assertThat(firstMillis).isBetween(20_000L, 25_000L);
        assertThat(getElapsedMillis() - firstMillis).isLessThan(15_000);
    }

    @Test
    void gapCheckIsAwaitedOnlyIfCoverageNeedsIt() throws InterruptedException {
        nodes.get(1).checkingGaps = true;
        environment.scheduler.schedule(12_000, () -> nodes.get(1).checkingGaps = false);
        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
        assertThat(getElapsedMillis()).isLessThan(3_000);

        nodes.get(0).running = false;

        assertRestorableWithout(runBackup(), nodes.get(0));
        assertThat(getElapsedMillis()).isBetween(12_000L, 15_000L);
    }

    @Test
    void gapCheckIsAwaitedIfNoReplicaHasCheckedItsDisk() throws InterruptedException {
        nodes.forEach(node -> node.checkingGaps = true);
        environment.scheduler.schedule(12_000, () -> nodes.forEach(node -> node.checkingGaps = false));
        assertThat(runBackup().requireResult().losses().unchecked()).isFalse();
        assertThat(getElapsedMillis()).isBetween(12_000L, 15_000L);

        nodes.forEach(node -> node.checkingGaps = true);
        BackupEntry backup = runBackup();

        assertThat(backup.getStatus()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(backup.requireResult().losses().uncheckedKeyspaces()).containsExactly("shop");
    }

    @Test
    void gapCheckThatNeverEndsGivesAnIncompleteBackup() throws InterruptedException {
        nodes.get(0).running = false;
        nodes.get(1).checkingGaps = true;

        assertThat(runBackup().getStatus()).isEqualTo(BackupStatus.INCOMPLETE);
        assertThat(getElapsedMillis()).isLessThan(FAULT_BUDGET_MILLIS);
    }

    @Test
    void twoLostReplicasGiveAnIncompleteBackup() throws InterruptedException {
        nodes.get(0).reachable = false;
        nodes.get(1).reachable = false;
        assertThat(runBackup().getStatus()).isEqualTo(BackupStatus.INCOMPLETE);
    }

    @Test
    void regainedCmsQuorumIsUsedAtOnce() throws InterruptedException {
        environment.cluster.setCmsAvailable(false);
        environment.scheduler.schedule(40_000, () -> environment.cluster.setCmsAvailable(true));
        assertThat(runBackup().isRestorable()).isTrue();
        assertThat(getElapsedMillis()).isBetween(40_000L, 42_000L);
    }

    @Test
    void pausedManagerDropsNoNode() throws InterruptedException {
        nodes.get(0).packUploadMillis = 200_000;
        environment.scheduler.schedule(100, () -> manager.process.pause(120_000));
        assertThat(runBackup().requireResult().coverage()).isEqualTo(Coverage.ALL);
    }

    @Test
    void continuousTruncationDoesNotStarveABackup() throws InterruptedException {
        nodes.forEach(node -> node.snapshotMillis = 5_000);
        truncateRepeatedly(nodes);
        assertThat(runBackup().isRestorable()).isTrue();
        assertThat(getElapsedMillis()).isLessThan(10_000);
    }

    @Test
    void truncationsThatNeverReachOneNodeMakeTheTableUnrestorable() throws InterruptedException {
        nodes.forEach(node -> node.snapshotMillis = 2_000);
        truncateRepeatedly(nodes.subList(1, nodes.size()));
        BackupEntry backup = runBackup();
        assertThat(backup.getStatus()).isEqualTo(BackupStatus.INCOMPLETE);
        assertThat(backup.getUnrestorableTables().findReason("shop.table_0"))
                .contains(ReasonCode.TRUNCATED_DURING_SNAPSHOT);
        assertThat(backup.findReason().orElseThrow().message()).contains("shop.table_0", "truncated");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60, 120, 160, 200, 300})
    void continuousBackupWaitsBrieflyForASilentNode(long faultTimeMillis) throws InterruptedException {
        manager.startLogs();
        long startMillis = getElapsedMillis();
        nodes.get(1).snapshotMillis = 500;
        environment.scheduler.schedule(faultTimeMillis, () -> nodes.get(1).reachable = false);

        assertRestorableWithout(runBackup(), nodes.get(1));
        assertThat(getElapsedMillis() - startMillis).isLessThan(4_000);
    }

    @Test
    void continuousBackupWaitsForTheSlowAnswersOfANodeThatCoverageNeeds() throws InterruptedException {
        manager.startLogs();
        nodes.get(0).running = false;
        nodes.get(1).stateMillis = 5_000;

        assertRestorableWithout(runBackup(), nodes.get(0));
    }

    @Test
    void continuousBackupIsDataOnlyWithinTheBarrierTimeoutOfItsRequest() throws InterruptedException {
        manager.startLogs();
        long startMillis = getElapsedMillis();
        nodes.get(1).snapshotMillis = 12_000;
        environment.cluster.setCmsAvailable(false);

        assertThat(runBackup().getStatus()).isEqualTo(BackupStatus.DATA_ONLY);
        assertThat(getElapsedMillis() - startMillis).isBetween(50_000L, 60_000L);
    }

    private void truncateRepeatedly(List<SimulatedNode> targets) {
        for (SimulatedNode node : targets) {
            node.truncations.clear();
            node.truncations.add(TruncationRecord.newBuilder()
                    .setTableId(FIRST_TABLE_ID)
                    .setTruncatedAtMillis(getElapsedMillis())
                    .setDiscardedEnd(CommitLogOffset.newBuilder().setSegmentId(getElapsedMillis()))
                    .build());
        }
        environment.scheduler.schedule(1_000, () -> truncateRepeatedly(targets));
    }

    private BackupEntry runBackup() throws InterruptedException {
        BackupId id = manager.runBackup(TableSelection.ALL, null);
        return new Catalog(environment.store, Clock.systemUTC(), Runnable::run)
                .read()
                .getBackup(id);
    }

    private long getElapsedMillis() {
        return environment.scheduler.getTimeMillis();
    }

    private static void assertRestorableWithout(BackupEntry backup, SimulatedNode node) {
        assertThat(backup.getStatus()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(backup.requireResult().getMissingHostIds()).containsExactly(node.getHostId());
    }
}
