package io.schemafence.manager.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.format.ClosedGaps;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.BackupResolver;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LossCheckTest {
    private static final String MANAGER = "manager";
    private static final ClusterIdentity CLUSTER = ClusterIdentity.ofFingerprints("production", List.of("disk"));

    private final RootManifest.Builder root = RootManifest.newBuilder().setFormatVersion(RootManifests.FORMAT_VERSION);
    private final ObjectStore store = new MemoryObjectStore();
    private final Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);

    /** Both nodes replicate {@code shared}, and only the first {@code single}. */
    @BeforeEach
    void addNodes() {
        KeyspaceOwnership.Builder shared = root.addOwnershipBuilder().addKeyspaces("shared");
        for (String name : List.of("first", "second")) {
            ByteString hostId = ByteString.copyFromUtf8(name);
            root.addNodesBuilder().getNodeBuilder().setHostId(hostId);
            shared.addNodesBuilder().setHostId(hostId).addRanges(TokenRanges.createRange(0, 100));
        }
        root.addOwnershipBuilder().addKeyspaces("single").addNodes(shared.getNodes(0));
    }

    @Test
    void lossCountsOnlyWhereNoOtherReplicaIsIntact() {
        assertThat(findLosses()).isEqualTo(DataLosses.NONE);
        addLoss(1);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of());
        addLoss(0);
        assertThat(findLosses().keyspacesByLossId().values())
                .containsExactly(List.of("shared", "single"), List.of("shared"));
        root.getNodesBuilder(1).clearDataGaps().clearLossId();
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of("single"));
    }

    @Test
    void uncheckedNodeCountsOnlyAsASoleReplica() {
        root.getNodesBuilder(1).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(findLosses().unchecked()).isFalse();
        root.getNodesBuilder(0).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(findLosses().unchecked()).isTrue();
    }

    @Test
    void lossOfRolesCountsOnlyWithAuthentication() {
        root.getOwnershipBuilder(1).setKeyspaces(0, "system_auth");
        addLoss(0);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of());
        root.getNodesBuilder(0).setRequiresAuthentication(true);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of("system_auth"));
    }

    @Test
    void repairAmongEmptyReplicasHidesNoLoss() {
        root.removeOwnership(1);
        BackupId last = commitBackup();
        addLoss(0);
        addLoss(1);
        repairNodes();
        commitBackup();
        assertThat(catalog.read().holds()).containsExactly(last);
    }

    @Test
    void repairedLossIsFoundOnceTheOtherReplicaIsSaved() {
        root.removeOwnership(1);
        BackupId last = commitBackup();
        addLoss(0);
        addLoss(1);
        repairNodes();
        SavedNode missing = root.getNodes(1);
        root.removeNodes(1);
        commitBackup();
        assertThat(catalog.read().holds()).isEmpty();

        root.addNodes(missing);
        commitBackup();
        assertThat(catalog.read().holds()).contains(last);
    }

    @Test
    void replicaThatWasRepairedBeforeTheLastBackupIsIntact() {
        root.removeOwnership(1);
        commitBackup();
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            addLoss(nodeIndex);
            repairNodes();
            commitBackup();
        }
        assertThat(catalog.read().holds()).isEmpty();
    }

    @Test
    void rolesAreLostOnlyThroughARingChangeAfterTheOwnersLastBackup() {
        root.getOwnershipBuilder(1).setKeyspaces(0, "system_auth");
        BackupId last = commitBackup();
        long epoch = catalog.read().getBackup(last).parameters().requestEpoch().value();
        root.getNodesBuilder(0).setRequiresAuthentication(true).setRoleLossEpoch(epoch);
        assertThat(findLosses()).isEqualTo(DataLosses.NONE);

        root.getNodesBuilder(0).setRoleLossEpoch(epoch + 1);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of("system_auth"));

        catalog.append(MANAGER, new OwnershipEvents.RepositoryAdopted(CLUSTER));
        assertThat(findLosses()).isEqualTo(DataLosses.NONE);
    }

    @Test
    void inheritedLossCountsOnlyWhereNoOtherReplicaIsIntact() {
        addLoss(1);
        root.getNodesBuilderList().forEach(node -> node.clearLossId().addInheritedLossIds(7));
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of("single"));
        addLoss(0);
        root.getNodesBuilder(0).clearLossId();
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of("shared", "single"));
    }

    @Test
    void recordedLossIsNotReportedAgainByTheNodeThatInheritsIt() {
        BackupId last = commitBackup();
        addLoss(0);
        commitBackup();
        root.getNodesBuilder(0)
                .addInheritedLossIds(root.getNodes(0).getLossId())
                .clearLossId();
        commitBackup();
        assertThat(catalog.read().holds()).containsExactly(last);
    }

    @Test
    void lossOfASoleReplicaOutlastsTheDropOfItsKeyspace() {
        BackupId last = commitBackup();
        addLoss(0);
        root.removeOwnership(1);
        commitBackup();
        commitBackup();
        assertThat(catalog.read().recovery().lostKeyspaces()).isEqualTo(Map.of(last, List.of("single")));
    }

    @Test
    void lossOfAllReplicasOutlastsTheDropOfItsKeyspace() {
        root.removeOwnership(1);
        BackupId last = commitBackup();
        addLoss(0);
        addLoss(1);
        repairNodes();
        root.clearOwnership();
        commitBackup();
        assertThat(catalog.read().recovery().lostKeyspaces()).isEqualTo(Map.of(last, List.of("shared")));
    }

    /** A plugin that is attached after the drop renews the loss ID, but has no table to open a gap in. */
    @Test
    void lossOfAllReplicasOutlastsADropBeforeTheirPluginsAreAttached() {
        root.removeOwnership(1);
        BackupId last = commitBackup();
        root.getNodesBuilder(0).setLossId(1);
        root.getNodesBuilder(1).setLossId(2);
        root.clearOwnership();
        commitBackup();
        assertThat(catalog.read().recovery().lostKeyspaces()).isEqualTo(Map.of(last, List.of("shared")));
    }

    @Test
    void dropAfterRecordedLossesOfBothReplicasIsNoLoss() {
        root.removeOwnership(1);
        commitBackup();
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            addLoss(nodeIndex);
            repairNodes();
            commitBackup();
        }
        root.clearOwnership();
        commitBackup();
        assertThat(catalog.read().holds()).isEmpty();
    }

    @Test
    void lossThatOnlyAPointKnowsOutlastsTheDropOfItsKeyspace() {
        root.removeOwnership(1);
        commitBackup();
        addLoss(0);
        DataLosses pointLosses = new DataLosses(Map.of("0000000000000001", List.of("newer")), false);
        LossCheck check = new LossCheck(catalog.read(), () -> new LossBaseline(List.of(), pointLosses));

        assertThat(check.findLosses(root.build())).isEqualTo(pointLosses);
        assertThat(check.findLosses(root.addExcludes("newer.*").build())
                        .keyspacesByLossId()
                        .values())
                .containsExactly(List.of());
    }

    @Test
    void dropOfAKeyspaceWithAnIntactReplicaIsNoLoss() {
        commitBackup();
        addLoss(1);
        root.clearOwnership();
        commitBackup();
        assertThat(catalog.read().holds()).isEmpty();
    }

    @Test
    void keyspaceThatWasDroppedBeforeTheLastBackupIsNotLost() {
        commitBackup();
        root.removeOwnership(1);
        commitBackup();
        addLoss(0);
        commitBackup();
        assertThat(catalog.read().holds()).isEmpty();
    }

    @Test
    void keyspaceOfAFormerOwnerIsNotLost() {
        commitBackup();
        catalog.append(MANAGER, new OwnershipEvents.RepositoryAdopted(CLUSTER));
        root.removeOwnership(1);
        addLoss(0);
        assertThat(findLosses().keyspacesByLossId().values()).containsExactly(List.of());
    }

    @Test
    void keyspaceIsUncheckedWhileNoReplicaHasCheckedItsDisk() {
        root.getNodesBuilder(0).setDiskUnchecked(true).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(findLosses().uncheckedKeyspaces()).containsExactly("single");
        root.getNodesBuilder(1).setDiskUnchecked(true).addDataGaps(SavedReplica.UNCHECKED);
        assertThat(findLosses().uncheckedKeyspaces()).containsExactly("shared", "single");
    }

    /** The missing node may be a former sole replica that had lost its files, of which no other node has evidence. */
    @Test
    void latestIsRefusedAfterARepairedReplicationChangeUntilTheFormerReplicaIsSaved() {
        SavedNode missing = root.getNodes(1);
        commitBackupAfterRepair(DataGap.Cause.REPLICATION_CHANGED);
        assertThatThrownBy(this::resolveLatest).hasMessageContaining("had been checked");

        root.addNodes(missing);
        BackupId id = commitBackup();
        assertThat(resolveLatest()).isEqualTo(id);
    }

    @Test
    void latestIsRefusedAfterARepairedLossWhileTheOtherReplicaIsMissing() {
        commitBackupAfterRepair(DataGap.Cause.FILES_LOST);
        assertThatThrownBy(this::resolveLatest).hasMessageContaining("had been checked");
    }

    @Test
    void lossOfTheFormerReplicaIsFoundAfterARepairedReplicationChange() {
        SavedNode missing = root.getNodes(1);
        commitBackupAfterRepair(DataGap.Cause.REPLICATION_CHANGED);
        root.addNodes(missing);
        addLoss(1);
        commitBackup();
        assertThatThrownBy(this::resolveLatest).hasMessageContaining("follows a loss of data");
    }

    @Test
    void powerLossHoldsTheLastBackupOnlyIfAllReplicasHadOne() {
        root.removeOwnership(1);
        commitBackup();
        addPowerLoss(0);
        addProcessCrash(1);
        BackupId last = commitBackup();
        assertThat(catalog.read().holds()).isEmpty();

        root.getNodesBuilder(0).setLossId(7);
        addPowerLoss(1);
        commitBackup();
        commitBackup();
        assertThat(catalog.read().recovery().lostKeyspaces()).isEqualTo(Map.of(last, List.of("shared")));
    }

    @Test
    void crashOfAReplicaWithARecordedLossIdLeavesItIntact() {
        root.removeOwnership(1);
        root.getNodesBuilder(0).setLossId(1);
        commitBackup();
        addProcessCrash(0);
        addPowerLoss(1);
        commitBackup();
        assertThat(catalog.read().holds()).isEmpty();
    }

    @Test
    void replicaIsNotIntactUntilARepairAfterItsPowerLoss() {
        root.removeOwnership(1);
        commitBackup();
        addPowerLoss(0);
        BackupId last = commitBackup();
        addLoss(1);
        commitBackup();
        assertThat(catalog.read().holds()).containsExactly(last);
    }

    @Test
    void repairAfterAPowerLossOfAllReplicasHidesNoLoss() {
        root.removeOwnership(1);
        BackupId last = commitBackup();
        addPowerLoss(0);
        addPowerLoss(1);
        repairNodes();
        commitBackup();
        assertThat(catalog.read().holds()).containsExactly(last);
    }

    @Test
    @ExpectedFailure("holds after a repair between two power losses")
    void replicaThatWasRepairedBeforeTheOthersPowerLossIsIntact() {
        root.removeOwnership(1);
        commitBackup();
        addPowerLoss(0);
        commitBackup();
        repairNodes();
        addPowerLoss(1);
        commitBackup();
        assertThat(catalog.read().holds())
                .as("holds after a repair between two power losses")
                .isEmpty();
    }

    /** The keyspace was dropped before the plugins were attached, and its new tables have no gaps. */
    @Test
    @ExpectedFailure("holds after the keyspace's creation")
    void lossOfAllReplicasOutlastsADropAndACreationWithoutGaps() {
        root.removeOwnership(1);
        BackupId last = commitBackup();
        root.getNodesBuilder(0).setLossId(1);
        root.getNodesBuilder(1).setLossId(2);
        commitBackup();
        assertThat(catalog.read().holds())
                .as("holds after the keyspace's creation")
                .containsExactly(last);
    }

    @Test
    @ExpectedFailure("holds after the node's return")
    void lossOutlastsTheDropOfItsKeyspaceWhileItsNodeIsMissing() {
        BackupId last = commitBackup();
        addLoss(0);
        SavedNode missing = root.getNodes(0);
        root.removeNodes(0).removeOwnership(1);
        commitBackup();
        root.addNodes(missing);
        commitBackup();
        assertThat(catalog.read().holds()).as("holds after the node's return").contains(last);
    }

    /** The node reports nothing else if a segment with only the newest writes was deleted or corrupted after the crash. */
    @Test
    @ExpectedFailure("holds after the crash")
    void crashOfASoleReplicaHoldsTheLastBackup() {
        BackupId last = commitBackup();
        addLoss(0);
        root.getNodesBuilder(0).clearLossId().getDataGapsBuilder(0).setCause(DataGap.Cause.CRASHED);
        commitBackup();
        assertThat(catalog.read().holds()).as("holds after the crash").containsExactly(last);
    }

    private void addLoss(int nodeIndex) {
        root.getNodesBuilder(nodeIndex)
                .setLossId(nodeIndex + 1L)
                .addDataGapsBuilder()
                .setCause(DataGap.Cause.FILES_LOST)
                .addKeyspaces("shared")
                .addRanges(TokenRanges.createRange(0, 100));
    }

    private void addPowerLoss(int nodeIndex) {
        root.getNodesBuilder(nodeIndex).clearDataGaps();
        addLoss(nodeIndex);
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

    /** Commits a backup of both nodes, and then one of only the first, which has closed a gap of {@code cause}. */
    private BackupId commitBackupAfterRepair(DataGap.Cause cause) {
        root.removeOwnership(1);
        commitBackup();
        addLoss(0);
        root.getNodesBuilder(0).getDataGapsBuilder(0).setCause(cause);
        repairNodes();
        root.removeNodes(1).getNodesBuilder(0).clearLossId();
        return commitBackup();
    }

    private BackupId resolveLatest() {
        return BackupResolver.resolveBackup(store, catalog.read(), "latest", TableSelection.ALL)
                .backup()
                .id();
    }

    private DataLosses findLosses() {
        CatalogState state = catalog.read();
        return new LossCheck(
                        state,
                        () -> LossBaseline.readBaseline(
                                store, reference -> RootManifests.read(store, reference), state))
                .findLosses(root.build());
    }

    private BackupId commitBackup() {
        BackupId id = BackupId.generate();
        Epoch epoch = new Epoch(5);
        catalog.append(
                MANAGER,
                new BackupEvents.BackupStarted(
                        id,
                        new BackupParameters(TableSelection.ALL, false, Duration.ofHours(1), null, epoch),
                        CLUSTER,
                        MANAGER,
                        Pins.NONE));
        BackupResult result = new BackupResult(
                RootManifests.write(store, id, root.build()),
                BackupStatus.RESTORABLE,
                epoch,
                Coverage.ALL,
                List.of(),
                0,
                0,
                0,
                UnrestorableTables.NONE,
                false,
                findLosses());
        catalog.append(
                MANAGER,
                new BackupEvents.BackupCommitted(id, MANAGER, result, null, List.of(new HostId(new UUID(0, 1)))));
        return id;
    }

    private void repairNodes() {
        root.getNodesBuilderList().stream()
                .filter(node -> node.getDataGapsCount() > 0)
                .forEach(node -> node.addClosedGaps(
                                ClosedGaps.newBuilder().setId(-node.getLossId()).addAllGaps(node.getDataGapsList()))
                        .clearDataGaps());
    }
}
