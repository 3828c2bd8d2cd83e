package io.schemafence.manager.restore;

import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.schema.DropSnapshotRequest;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.TableInspection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.StoreException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the snapshots that {@code auto_snapshot} has taken of the replaced tables, where the safety backup has their rows. */
final class DropSnapshots {
    private static final Logger LOGGER = LoggerFactory.getLogger(DropSnapshots.class);

    /** The nodes whose replicas a safety backup holds, and the views that it has of the replaced tables. */
    private record SavedReplicas(Set<HostId> hostIds, List<ByteString> viewIds, long startMillis) {
        static final SavedReplicas NONE = new SavedReplicas(Set.of(), List.of(), 0);
    }

    private DropSnapshots() {}

    /** Returns a warning if snapshots remain on a reachable node. A node's or the store's failure only keeps snapshots. */
    static Optional<String> deleteSnapshots(
            RestoreDependencies dependencies, TargetNodes nodes, RestoreEntry restore, RestorePlan plan)
            throws InterruptedException {
        List<TablePlan> replaced = TablePlans.filterByAction(plan, TablePlan.Action.REPLACE);
        if (replaced.isEmpty()) {
            return Optional.empty();
        }
        SavedReplicas saved = readSavedReplicas(dependencies, restore, replaced);
        DropSnapshotRequest.Builder kept = DropSnapshotRequest.newBuilder().addAllTableIds(saved.viewIds());
        replaced.forEach(table -> kept.addTableIds(table.getReplacedId()));
        InspectTablesRequest reporting =
                InspectTablesRequest.newBuilder().setDropSnapshots(kept).build();
        InspectTablesRequest deleting = InspectTablesRequest.newBuilder()
                .setDropSnapshots(kept.setDeleteSinceMillis(saved.startMillis()))
                .build();
        List<Long> sizes = nodes
                .tryNodes(
                        nodes.getAvailableNodes(),
                        (hostId, endpoint) -> nodes.getAgents()
                                .inspectTables(endpoint, saved.hostIds().contains(hostId) ? deleting : reporting))
                .values()
                .stream()
                .map(TableInspection::getDropSnapshotBytes)
                .filter(bytes -> bytes > 0)
                .toList();
        return sizes.isEmpty()
                ? Optional.empty()
                : Optional.of("Cassandra's auto_snapshot keeps "
                        + sizes.stream().mapToLong(Long::longValue).sum() + " bytes of the replaced tables on "
                        + sizes.size() + " nodes, which no safety backup holds. `nodetool listsnapshots` shows them as"
                        + " TIME-dropped-TABLE, and `nodetool clearsnapshot -t NAME` deletes one");
    }

    private static SavedReplicas readSavedReplicas(
            RestoreDependencies dependencies, RestoreEntry restore, List<TablePlan> replaced) {
        try {
            Optional<BackupEntry> backup = Optional.ofNullable(
                            restore.progress().safetyBackupId())
                    .flatMap(id -> dependencies.catalog().read().findBackup(id))
                    .filter(BackupEntry::holdsAllRows);
            if (backup.isEmpty()) {
                return SavedReplicas.NONE;
            }
            RootManifest root = RootManifests.read(
                    dependencies.store(), backup.get().requireResult().rootManifest());
            Set<ByteString> tableIds =
                    replaced.stream().map(TablePlan::getReplacedId).collect(Collectors.toSet());
            List<ByteString> viewIds = new SchemaStore(dependencies.store())
                            .readKeyspaces(
                                    root.getSchema(), Set.copyOf(TablePlans.getKeyspaceNames(replaced))::contains)
                            .getTablesList()
                            .stream()
                            .filter(table -> tableIds.contains(table.getView().getBaseTableId()))
                            .map(table -> table.getId())
                            .toList();
            Set<HostId> hostIds = new HashSet<>();
            // A node's replica of a table with a problem may be absent, although the other replicas suffice.
            if (root.getTableProblemsList().stream().noneMatch(problem -> tableIds.contains(problem.getTableId()))) {
                root.getNodesList()
                        .forEach(node ->
                                hostIds.add(HostId.fromBytes(node.getNode().getHostId())));
            }
            return new SavedReplicas(
                    hostIds, viewIds, backup.get().start().time().toEpochMilli());
        } catch (StoreException e) {
            LOGGER.warn("{} cannot read its safety backup, and keeps the snapshots: {}", restore.id(), e.getMessage());
            return SavedReplicas.NONE;
        }
    }
}
