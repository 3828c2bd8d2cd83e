package io.schemafence.manager.restore;

import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreNode;
import io.schemafence.repository.catalog.RestoreProgress;
import io.schemafence.repository.catalog.RestoreScope;
import java.util.List;
import java.util.stream.Stream;

/**
 * A restore into {@code cluster} that has passed its checks.
 *
 * @param totalBytes the estimated size of the restored data, summed over the target nodes
 * @param nodeStates those of the reachable nodes, from before the check that tables are empty
 */
public record PreparedRestore(
        RestoreId id,
        BackupId backupId,
        RestorePlan plan,
        ClusterIdentity cluster,
        boolean readOnly,
        boolean loadsAllTables,
        long totalBytes,
        List<NodeState> nodeStates,
        List<String> warnings) {
    private static final int MAX_WARNING_COUNT = 40;

    RestoreEvents.RestoreStarted createStart(String managerId, String requestSha256) {
        List<String> replaced = TablePlans.filterByAction(plan, TablePlan.Action.REPLACE).stream()
                .map(table -> TableName.of(table.getTarget()).toString())
                .toList();
        TruncationBaseline truncations = new TruncationBaseline(plan, List.of());
        List<RestoreNode> nodes = nodeStates.stream()
                .map(state -> new RestoreNode(
                        HostId.fromBytes(state.getHostId()),
                        state.getAddress(),
                        RestoreNode.State.LOADING,
                        truncations.obtainDigest(state)))
                .toList();
        List<String> recordedWarnings = warnings.size() <= MAX_WARNING_COUNT
                ? warnings
                : Stream.concat(
                                warnings.stream().limit(MAX_WARNING_COUNT),
                                Stream.of("--dry-run lists all " + warnings.size() + " warnings"))
                        .toList();
        return new RestoreEvents.RestoreStarted(
                id,
                backupId,
                cluster,
                managerId,
                ResumptionCodec.encodeMessage(plan),
                new RestoreScope(
                        plan.getTablesCount(),
                        totalBytes,
                        replaced.size(),
                        replaced,
                        loadsAllTables,
                        requestSha256,
                        listRenamedTargets()),
                RestoreProgress.createInitial(nodes, recordedWarnings));
    }

    private List<String> listRenamedTargets() {
        List<TableName> names = plan.getTablesList().stream()
                .filter(table -> !TableName.of(table.getTarget())
                        .equals(new TableName(table.getSourceKeyspace(), table.getSourceName())))
                .map(table -> TableName.of(table.getTarget()))
                .toList();
        return names.stream()
                .map(name -> names.size() > RestoreScope.MAX_NAME_COUNT ? name.keyspace() + ".*" : name.toString())
                .distinct()
                .toList();
    }
}
