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
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes and reads the nodes' records of restored tables. A read-only restore leaves no other evidence. */
final class RestoreRecords {
    private RestoreRecords() {}

    /**
     * Records the tables that {@code plan} has filled, on each reachable node. One with its saved name counts as restored from the
     * backup. A renamed one gets the restore's ID, which only a repetition accepts.
     */
    static void recordTables(TargetNodes nodes, RestorePlan plan, RestoreLog log, Set<TablePlan> failedTables)
            throws InterruptedException {
        InspectTablesRequest.Builder request = InspectTablesRequest.newBuilder()
                .setMinimumEpoch(plan.getEpoch())
                .setRestoredBackupId(log.getEntry().backupId().value())
                .setRecordRestoredCopy(
                        log.isReadOnly() || !plan.getTablesList().stream().allMatch(RestoreRecords::keepsName));
        InspectTablesRequest.Builder renamed = InspectTablesRequest.newBuilder()
                .setMinimumEpoch(plan.getEpoch())
                .setRestoredBackupId(log.getEntry().id().value());
        plan.getTablesList().stream()
                .filter(table -> !plan.getSchemaOnly() && !failedTables.contains(table) && !table.getStaysMarked())
                .forEach(table -> (keepsName(table) ? request : renamed)
                        .addTableIds(table.getTarget().getId()));
        if (request.getTableIdsCount() > 0 || request.getRecordRestoredCopy()) {
            callNodes(nodes, request.build());
        }
        if (renamed.getTableIdsCount() > 0) {
            callNodes(nodes, renamed.build());
        }
    }

    private static boolean keepsName(TablePlan table) {
        return TableName.of(table.getTarget()).equals(new TableName(table.getSourceKeyspace(), table.getSourceName()));
    }

    /** Returns, by backup or point, the qualified names of those of {@code tableIds} that a reachable node has recorded. */
    static SetMultimap<BackupId, String> readTables(TargetNodes nodes, Collection<TableId> tableIds, Epoch epoch)
            throws InterruptedException {
        SetMultimap<BackupId, String> names = HashMultimap.create();
        readRecords(nodes, tableIds, epoch)
                .filter(record -> BackupId.isValid(record.getValue()))
                .forEach(record -> names.put(BackupId.parse(record.getValue()), record.getKey()));
        return names;
    }

    /** Returns the qualified names of those of {@code tableIds} that are recorded for {@code backupId} or one of {@code restoreIds}. */
    static Set<String> readCompletedTables(
            TargetNodes nodes, Collection<TableId> tableIds, Epoch epoch, BackupId backupId, Set<String> restoreIds)
            throws InterruptedException {
        return readRecords(nodes, tableIds, epoch)
                .filter(record -> record.getValue().equals(backupId.value()) || restoreIds.contains(record.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static Stream<Map.Entry<String, String>> readRecords(
            TargetNodes nodes, Collection<TableId> tableIds, Epoch epoch) throws InterruptedException {
        InspectTablesRequest.Builder request =
                InspectTablesRequest.newBuilder().setMinimumEpoch(epoch.value()).setReadRestoredBackupIds(true);
        tableIds.forEach(id -> request.addTableIds(id.toBytes()));
        return callNodes(nodes, request.build()).stream()
                .flatMap(inspection -> inspection.getRestoredBackupIdsMap().entrySet().stream());
    }

    private static Collection<TableInspection> callNodes(TargetNodes nodes, InspectTablesRequest request)
            throws InterruptedException {
        return LoopFutures.awaitResult(
                        nodes.getLoop(),
                        nodes.callAwaitedNodes(endpoint -> nodes.getAgents().inspectTables(endpoint, request)))
                .values();
    }
}
