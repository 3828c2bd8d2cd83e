package io.schemafence.manager.restore;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.TableInspection;
import java.util.Collection;
import java.util.Set;

/** Writes and reads the nodes' records of restored tables. A read-only restore leaves no other evidence. */
final class RestoreRecords {
    private RestoreRecords() {}

    /** Records the tables that {@code plan} has filled under their saved names, on each reachable node. */
    static void recordTables(TargetNodes nodes, RestorePlan plan, RestoreLog log, Set<TablePlan> failedTables)
            throws InterruptedException {
        InspectTablesRequest.Builder request = InspectTablesRequest.newBuilder()
                .setMinimumEpoch(plan.getEpoch())
                .setRestoredBackupId(log.getEntry().backupId().value())
                .setRecordRestoredCopy(
                        log.isReadOnly() || !plan.getTablesList().stream().allMatch(RestoreRecords::keepsName));
        plan.getTablesList().stream()
                .filter(table -> !plan.getSchemaOnly()
                        && !failedTables.contains(table)
                        && !table.getStaysMarked()
                        && keepsName(table))
                .forEach(table -> request.addTableIds(table.getTarget().getId()));
        if (request.getTableIdsCount() > 0 || request.getRecordRestoredCopy()) {
            callNodes(nodes, request.build());
        }
    }

    private static boolean keepsName(TablePlan table) {
        return TableName.of(table.getTarget()).equals(new TableName(table.getSourceKeyspace(), table.getSourceName()));
    }

    /** Returns, by backup or point, the qualified names of those of {@code tableIds} that a reachable node has recorded. */
    static SetMultimap<BackupId, String> readTables(TargetNodes nodes, Collection<TableId> tableIds, Epoch epoch)
            throws InterruptedException {
        InspectTablesRequest.Builder request =
                InspectTablesRequest.newBuilder().setMinimumEpoch(epoch.value()).setReadRestoredBackupIds(true);
        tableIds.forEach(id -> request.addTableIds(id.toBytes()));
        SetMultimap<BackupId, String> names = HashMultimap.create();
        callNodes(nodes, request.build()).stream()
                .flatMap(inspection -> inspection.getRestoredBackupIdsMap().entrySet().stream())
                .filter(entry -> BackupId.isValid(entry.getValue()))
                .forEach(entry -> names.put(BackupId.parse(entry.getValue()), entry.getKey()));
        return names;
    }

    private static Collection<TableInspection> callNodes(TargetNodes nodes, InspectTablesRequest request)
            throws InterruptedException {
        return LoopFutures.awaitResult(
                        nodes.getLoop(),
                        nodes.callAwaitedNodes(endpoint -> nodes.getAgents().inspectTables(endpoint, request)))
                .values();
    }
}
