package io.schemafence.manager.restore;

import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.data.ViewLoader;
import io.schemafence.manager.restore.fill.FillRecordFormat;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.SchemaSteps;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.manager.restore.schema.TargetSchema;
import io.schemafence.manager.restore.schema.WriteBlocks;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestorePhase;
import java.util.List;

/** Undoes what a failed or cancelled restore holds on the target. It can be repeated. The tables' marks stay. */
final class RestoreRelease {
    private RestoreRelease() {}

    static void releaseTarget(TargetNodes nodes, RestoreEntry restore) throws InterruptedException {
        RestorePlan plan = restore.decodePlan();
        SchemaClient schema = new SchemaClient(nodes);
        // Files that lack unreadable rows must not pass for complete ones.
        endStaging(nodes, restore.id(), plan.getAllowIncomplete() ? "" : plan.getStagingKey());
        removeWriteBlock(nodes, restore);
        TargetSchema target = new TargetSchema(restore.id(), plan, nodes, new SchemaClient(nodes), () -> {});
        if (restore.progress().phase() == RestorePhase.CREATING_SCHEMA && !namesDroppedTables(restore)) {
            target.createDroppedTables();
        }
        if (ResumptionCodec.decodeGrants(restore).hasGuard()) {
            storeFillRecord(
                    nodes, new RestoreGrants(plan, nodes, schema).finishGrants(restore, schema.readLatestEpoch()));
        }
        remarkTables(nodes, schema, restore, plan);
        if (restore.progress().phase() != RestorePhase.PREPARING) {
            target.unmarkCopies();
            ViewLoader.resumeBuilds(nodes, target.getReplacedTables());
        }
    }

    /** Returns whether backups learn from the released entry which tables it may have left dropped. Otherwise they need marks. */
    private static boolean namesDroppedTables(RestoreEntry restore) {
        return restore.progress().safetyBackupId() != null
                && restore.scope().replacedTableCount() <= SafetyBackup.MAX_TABLE_GLOB_COUNT;
    }

    /** Sends no request to the store. */
    static void removeWriteBlock(TargetNodes nodes, RestoreEntry restore) throws InterruptedException {
        RestorePlan plan = restore.decodePlan();
        List<TableName> replaced = TablePlans.filterByAction(plan, TablePlan.Action.REPLACE).stream()
                .map(table -> TableName.of(table.getTarget()))
                .toList();
        if (plan.getSafetyBackup() && !replaced.isEmpty()) {
            WriteBlocks.unblockWrites(nodes.getLoop(), new SchemaClient(nodes), restore.id(), replaced);
        }
    }

    /** Marks the tables that may lack rows. An existing table is known to have had the mark only from the import on. */
    private static void remarkTables(TargetNodes nodes, SchemaClient schema, RestoreEntry restore, RestorePlan plan)
            throws InterruptedException {
        List<TablePlan> tables = switch (restore.progress().phase()) {
            case CREATING_SCHEMA -> TablePlans.filterByAction(plan, TablePlan.Action.CREATE, TablePlan.Action.REPLACE);
            case IMPORTING ->
                TablePlans.filterByAction(
                        plan, TablePlan.Action.CREATE, TablePlan.Action.REPLACE, TablePlan.Action.FILL);
            case PREPARING, BUILDING, FINISHING, FINISHED -> List.of();
        };
        if (!tables.isEmpty()) {
            LoopFutures.awaitResult(
                    nodes.getLoop(), schema.reconcileSchema(TablePlans.getKeyspaceNames(tables), current -> {
                        SchemaSteps steps = new SchemaSteps(restore.id(), new Epoch(plan.getEpoch()), current);
                        return tables.stream()
                                .flatMap(table -> steps.remarkTable(table).stream())
                                .toList();
                    }));
        }
    }

    /** Stops the nodes' work, and deletes the staged files unless they are kept under {@code stagingKey}. An agent that misses this deletes them later. */
    static void endStaging(TargetNodes nodes, RestoreId id, String stagingKey) throws InterruptedException {
        EndRestoreRequest request = EndRestoreRequest.newBuilder()
                .setRestoreId(id.value())
                .setStagingKey(stagingKey)
                .build();
        nodes.tryNodes(
                nodes.getAvailableNodes(),
                (hostId, endpoint) -> nodes.getAgents().endRestore(endpoint, request));
    }

    /** Version 0 replaces no record of the procedure, which has the guard too, and the nodes that are still to be filled. */
    private static void storeFillRecord(TargetNodes nodes, FillRecord.Builder builder) throws InterruptedException {
        builder.getSummaryBuilder().setVersion(0);
        FillRecord record = builder.build();
        if (!FillRecordFormat.isSettled(record)) {
            LoopFutures.awaitResult(
                    nodes.getLoop(),
                    nodes.callAwaitedNodes(endpoint -> nodes.getAgents().storeFillRecord(endpoint, record)));
        }
    }
}
