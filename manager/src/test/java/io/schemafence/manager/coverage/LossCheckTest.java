package io.schemafence.manager.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.RecordedLoss;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LossCheckTest {
    private final LossHistory history = new LossHistory();
    private final RootManifest.Builder root = history.root;

    @Test
    void lossCountsOnlyWhereNoOtherReplicaIsIntact() {
        history.commitBackup();
        assertThat(history.checkNodes()).isEqualTo(new LossRecorder.Report(DataLosses.NONE, List.of()));

        history.addLoss(1);
        assertThat(history.findLostKeyspaces()).isEmpty();

        history.addLoss(0);
        assertThat(history.findLostKeyspaces()).containsExactly("shared", "single");

        root.getNodesBuilder(1).clearDataGaps().clearLossId();
        assertThat(history.findLostKeyspaces()).containsExactly("single");
    }

    @Test
    void uncheckedNodeCountsOnlyAsASoleReplica() {
        root.getNodesBuilder(1).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(history.checkNodes().losses().unchecked()).isFalse();
        root.getNodesBuilder(0).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(history.checkNodes().losses().unchecked()).isTrue();
    }

    @Test
    void lossOfRolesCountsOnlyWithAuthentication() {
        root.getOwnershipBuilder(1).setKeyspaces(0, "system_auth");
        history.commitBackup();
        history.addLoss(0);
        assertThat(history.findLostKeyspaces()).isEmpty();

        root.getNodesBuilder(0).setRequiresAuthentication(true);
        assertThat(history.findLostKeyspaces()).containsExactly("system_auth");
    }

    @Test
    void repairAmongEmptyReplicasHidesNoLoss() {
        root.removeOwnership(1);
        BackupId last = history.commitBackup();
        history.addLoss(0);
        history.addLoss(1);
        history.repairNodes();
        history.commitBackup();
        assertThat(history.getState().holds()).containsExactly(last);
    }

    @Test
    void repairedLossIsFoundOnceTheOtherReplicaIsSaved() {
        root.removeOwnership(1);
        BackupId last = history.commitBackup();
        history.addLoss(0);
        history.addLoss(1);
        history.repairNodes();
        Runnable start = history.stopNode(1);
        history.commitBackup();
        assertThat(history.getState().holds()).isEmpty();

        start.run();
        history.commitBackup();
        assertThat(history.getState().holds()).contains(last);
    }

    @Test
    void replicaThatWasRepairedBeforeTheLastBackupIsIntact() {
        root.removeOwnership(1);
        history.commitBackup();
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            history.addLoss(nodeIndex);
            history.repairNodes();
            history.commitBackup();
        }
        assertThat(history.getState().holds()).isEmpty();
    }

    @Test
    void rolesAreLostOnlyThroughARingChangeAfterTheOwnersLastBackup() {
        root.getOwnershipBuilder(1).setKeyspaces(0, "system_auth");
        root.getNodesBuilder(0).setRoleLossEpoch(5);
        history.commitBackup();
        root.getNodesBuilder(0).setRequiresAuthentication(true);
        assertThat(history.findLostKeyspaces()).isEmpty();

        root.getNodesBuilder(0).setRoleLossEpoch(6);
        assertThat(history.findLostKeyspaces()).containsExactly("system_auth");

        history.appendEvent(new OwnershipEvents.RepositoryAdopted(LossHistory.CLUSTER));
        assertThat(history.findLostKeyspaces()).isEmpty();
    }

    @Test
    void inheritedLossCountsOnlyWhereNoOtherReplicaIsIntact() {
        history.commitBackup();
        history.addLoss(1);
        root.getNodesBuilderList().forEach(node -> node.clearLossId().addInheritedLossIds(7));
        assertThat(history.findLostKeyspaces()).containsExactly("single");

        history.addLoss(0);
        root.getNodesBuilder(0).clearLossId();
        assertThat(history.findLostKeyspaces()).containsExactly("shared", "single");
    }

    @Test
    void recordedLossIsNotReportedAgainByTheNodeThatInheritsIt() {
        BackupId last = history.commitBackup();
        history.addLoss(0);
        history.commitBackup();
        root.getNodesBuilder(0)
                .addInheritedLossIds(root.getNodes(0).getLossId())
                .clearLossId();
        history.commitBackup();
        assertThat(history.getState().holds()).containsExactly(last);
    }

    @Test
    void lossOfASoleReplicaOutlastsTheDropOfItsKeyspace() {
        BackupId last = history.commitBackup();
        history.addLoss(0);
        root.removeOwnership(1);
        history.commitBackup();
        history.commitBackup();
        assertThat(readLostKeyspaces()).isEqualTo(Map.of(last, List.of("single")));
    }

    @Test
    void lossOfAllReplicasOutlastsTheDropOfItsKeyspace() {
        root.removeOwnership(1);
        BackupId last = history.commitBackup();
        history.addLoss(0);
        history.addLoss(1);
        history.repairNodes();
        root.clearOwnership();
        history.commitBackup();
        assertThat(readLostKeyspaces()).isEqualTo(Map.of(last, List.of("shared")));
    }

    /** A plugin that is attached after the drop renews the loss ID, but has no table to open a gap in. */
    @Test
    void lossOfAllReplicasOutlastsADropBeforeTheirPluginsAreAttached() {
        root.removeOwnership(1);
        BackupId last = history.commitBackup();
        history.renewLossId(0);
        history.renewLossId(1);
        root.clearOwnership();
        history.commitBackup();
        assertThat(readLostKeyspaces()).isEqualTo(Map.of(last, List.of("shared")));
    }

    @Test
    void dropAfterRecordedLossesOfBothReplicasIsNoLoss() {
        root.removeOwnership(1);
        history.commitBackup();
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            history.addLoss(nodeIndex);
            history.repairNodes();
            history.commitBackup();
        }
        root.clearOwnership();
        history.commitBackup();
        assertThat(history.getState().holds()).isEmpty();
    }

    @Test
    void lossThatOnlyAPointKnowsOutlastsTheDropOfItsKeyspace() {
        KeyspaceOwnership single = root.getOwnership(1);
        root.removeOwnership(1);
        history.commitBackup();
        root.addOwnership(single);
        BackupId point = history.addPoint();
        history.addLoss(0);
        root.removeOwnership(1);
        history.commitBackup();

        assertThatThrownBy(this::resolveLatest).hasMessageContaining(point + " for single");
    }

    @Test
    void dropOfAKeyspaceWithAnIntactReplicaIsNoLoss() {
        history.commitBackup();
        history.addLoss(1);
        root.clearOwnership();
        history.commitBackup();
        assertThat(history.getState().holds()).isEmpty();
    }

    @Test
    void keyspaceThatWasDroppedBeforeTheLastBackupIsNotLost() {
        history.commitBackup();
        root.removeOwnership(1);
        history.commitBackup();
        history.addLoss(0);
        history.commitBackup();
        assertThat(history.getState().holds()).isEmpty();
    }

    @Test
    void keyspaceOfAFormerOwnerIsNotLost() {
        history.commitBackup();
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(LossHistory.CLUSTER));
        root.removeOwnership(1);
        history.addLoss(0);
        assertThat(history.findLostKeyspaces()).isEmpty();
    }

    @Test
    void keyspaceIsUncheckedWhileNoReplicaHasCheckedItsDisk() {
        root.getNodesBuilder(0).setDiskUnchecked(true).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(history.checkNodes().losses().uncheckedKeyspaces()).containsExactly("single");
        root.getNodesBuilder(1).setDiskUnchecked(true).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(history.checkNodes().losses().uncheckedKeyspaces()).containsExactly("shared", "single");
    }

    /** The missing node may be a former sole replica that had lost its files, of which no other node has evidence. */
    @Test
    void latestIsRefusedAfterARepairedReplicationChangeUntilTheFormerReplicaIsSaved() {
        Runnable start = commitBackupAfterRepair(DataGap.Cause.REPLICATION_CHANGED);
        assertThatThrownBy(this::resolveLatest).hasMessageContaining("had been checked");

        start.run();
        BackupId id = history.commitBackup();
        assertThat(resolveLatest()).isEqualTo(id);
    }

    @Test
    void latestIsRefusedAfterARepairedLossWhileTheOtherReplicaIsMissing() {
        commitBackupAfterRepair(DataGap.Cause.FILES_LOST);
        assertThatThrownBy(this::resolveLatest).hasMessageContaining("had been checked");
    }

    @Test
    void lossOfTheFormerReplicaIsFoundAfterARepairedReplicationChange() {
        Runnable start = commitBackupAfterRepair(DataGap.Cause.REPLICATION_CHANGED);
        start.run();
        history.addLoss(1);
        history.commitBackup();
        assertThatThrownBy(this::resolveLatest).hasMessageContaining("follows a loss of data");
    }

    @Test
    void powerLossHoldsTheLastBackupOnlyIfAllReplicasHadOne() {
        root.removeOwnership(1);
        history.commitBackup();
        addPowerLoss(0);
        addProcessCrash(1);
        BackupId last = history.commitBackup();
        assertThat(history.getState().holds()).isEmpty();

        root.getNodesBuilder(0).setLossId(7);
        addPowerLoss(1);
        history.commitBackup();
        history.commitBackup();
        assertThat(readLostKeyspaces()).isEqualTo(Map.of(last, List.of("shared")));
    }

    @Test
    void crashOfAReplicaWithARecordedLossIdLeavesItIntact() {
        root.removeOwnership(1);
        root.getNodesBuilder(0).setLossId(1);
        history.commitBackup();
        addProcessCrash(0);
        addPowerLoss(1);
        history.commitBackup();
        assertThat(history.getState().holds()).isEmpty();
    }

    @Test
    void replicaIsNotIntactUntilARepairAfterItsPowerLoss() {
        root.removeOwnership(1);
        history.commitBackup();
        addPowerLoss(0);
        BackupId last = history.commitBackup();
        history.addLoss(1);
        history.commitBackup();
        assertThat(history.getState().holds()).containsExactly(last);
    }

    @Test
    void repairAfterAPowerLossOfAllReplicasHidesNoLoss() {
        root.removeOwnership(1);
        BackupId last = history.commitBackup();
        addPowerLoss(0);
        addPowerLoss(1);
        history.repairNodes();
        history.commitBackup();
        assertThat(history.getState().holds()).containsExactly(last);
    }

    @Test
    void replicaThatWasRepairedBeforeTheOthersPowerLossIsIntact() {
        root.removeOwnership(1);
        history.commitBackup();
        addPowerLoss(0);
        history.commitBackup();
        history.repairNodes();
        history.addPoint();
        addPowerLoss(1);
        history.commitBackup();
        assertThat(history.getState().holds())
                .as("holds after a repair between two power losses")
                .isEmpty();
    }

    /** The keyspace was dropped before the plugins were attached, and its new tables have no gaps. */
    @Test
    void lossOfAllReplicasOutlastsADropAndACreationWithoutGaps() {
        root.removeOwnership(1);
        BackupId last = history.commitBackup();
        history.replaceTables();
        history.renewLossId(0);
        history.renewLossId(1);
        history.commitBackup();
        assertThat(history.getState().holds())
                .as("holds after the keyspace's creation")
                .containsExactly(last);
    }

    @Test
    void lossOutlastsTheDropOfItsKeyspaceWhileItsNodeIsMissing() {
        BackupId last = history.commitBackup();
        history.addLoss(0);
        Runnable start = history.stopNode(0);
        root.removeOwnership(1);
        history.commitBackup();
        start.run();
        history.commitBackup();
        assertThat(history.getState().holds())
                .as("holds after the node's return")
                .contains(last);
    }

    /** The node reports nothing else if a segment with only the newest writes was deleted or corrupted after the crash. */
    @Test
    @ExpectedFailure("holds after the crash")
    void crashOfASoleReplicaHoldsTheLastBackup() {
        BackupId last = history.commitBackup();
        history.addLoss(0);
        root.getNodesBuilder(0).clearLossId().getDataGapsBuilder(0).setCause(DataGap.Cause.CRASHED);
        history.commitBackup();
        assertThat(history.getState().holds()).as("holds after the crash").containsExactly(last);
    }

    @Test
    void lossOutlastsTheReplacementOfItsNodeAndTheDropOfItsKeyspace() {
        BackupId last = history.commitBackup();
        ByteString hostId = new HostId(new UUID(0, 3)).toBytes();
        history.addLoss(0);
        root.getNodesBuilder(0).getNodeBuilder().setHostId(hostId);
        root.getNodesBuilder(0).getDataGapsBuilder(0).setCause(DataGap.Cause.REPLACED_NODE);
        root.removeOwnership(1).getOwnershipBuilder(0).getNodesBuilder(0).setHostId(hostId);
        history.commitBackup();

        assertThat(readLostKeyspaces()).isEqualTo(Map.of(last, List.of("single")));
    }

    @Test
    void lossesInOtherKeyspacesOfBothReplicasConcernNoTableThatStillExists() {
        root.removeOwnership(1);
        history.commitBackup();
        history.renewLossId(0);
        history.renewLossId(1);

        assertThat(history.findLostKeyspaces()).isEmpty();
    }

    /** A {@code removenode} renews the loss IDs of nodes that have lost nothing. */
    @Test
    void dropIsNoLossOnNodesThatHaveNotRestarted() {
        root.removeOwnership(1);
        history.commitBackup();
        history.replaceTables();
        root.getNodesBuilder(0).setLossId(1);
        root.getNodesBuilder(1).setLossId(2);

        assertThat(history.findLostKeyspaces()).isEmpty();
    }

    @Test
    void gapsThatANodeClosedBeforeItWasLeftOutAreNotNewAtItsReturn() {
        root.removeOwnership(1);
        history.commitBackup();
        history.addLoss(0);
        history.repairNodes();
        history.commitBackup();
        Runnable start = history.stopNode(0);
        history.commitBackup();
        start.run();
        history.addLoss(1);

        assertThat(history.findLostKeyspaces()).isEmpty();
    }

    /** Without a source between them, the repair may have followed the second loss and copied nothing. */
    @Test
    void repairAndLossBetweenTwoSourcesCountAsALoss() {
        root.removeOwnership(1);
        history.commitBackup();
        addPowerLoss(0);
        BackupId last = history.commitBackup();
        history.repairNodes();
        addPowerLoss(1);
        history.commitBackup();

        assertThat(history.getState().holds()).containsExactly(last);
    }

    private Map<BackupId, List<String>> readLostKeyspaces() {
        return history.getState().recovery().losses().stream()
                .collect(Collectors.toMap(RecordedLoss::heldId, RecordedLoss::keyspaces));
    }

    private void addPowerLoss(int nodeIndex) {
        root.getNodesBuilder(nodeIndex).clearDataGaps();
        history.addLoss(nodeIndex);
        root.getNodesBuilder(nodeIndex).getDataGapsBuilder(0).setCause(DataGap.Cause.UNSYNCED_WRITES_LOST);
    }

    private void addProcessCrash(int nodeIndex) {
        root.getNodesBuilder(nodeIndex)
                .clearDataGaps()
                .addDataGapsBuilder()
                .setCause(DataGap.Cause.CRASHED)
                .addKeyspaces("shared")
                .addRanges(TokenRanges.createRange(0, 100));
    }

    /** Commits a backup of both nodes, and then one of only the first, which has closed a gap of {@code cause}. Returns the start of the second. */
    private Runnable commitBackupAfterRepair(DataGap.Cause cause) {
        root.removeOwnership(1);
        history.commitBackup();
        history.addLoss(0);
        root.getNodesBuilder(0).getDataGapsBuilder(0).setCause(cause);
        history.repairNodes();
        root.getNodesBuilder(0).clearLossId();
        Runnable start = history.stopNode(1);
        history.commitBackup();
        return start;
    }

    private BackupId resolveLatest() {
        return history.resolveName("latest", "*");
    }
}
