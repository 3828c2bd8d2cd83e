package io.schemafence.manager.restore;

import com.google.common.collect.Sets;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.fill.FillRecordFormat;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.schema.GrantClient;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.manager.restore.schema.WriteBlocks;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.catalog.RestoreEntry;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Undoes what a failed or cancelled restore holds on the target. It can be repeated. The tables' marks stay. */
final class RestoreRelease {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreRelease.class);

    private RestoreRelease() {}

    static void releaseTarget(TargetNodes nodes, RestoreEntry restore) throws InterruptedException {
        RestorePlan plan = ResumptionCodec.decodePlan(restore);
        SchemaClient schema = new SchemaClient(nodes);
        deleteStagedFiles(nodes, restore.id());
        List<TableName> replaced = TablePlans.filterByAction(plan, TablePlan.Action.REPLACE).stream()
                .map(table -> TableName.of(table.getTarget()))
                .toList();
        if (plan.getSafetyBackup() && !replaced.isEmpty()) {
            WriteBlocks.unblockWrites(nodes.getLoop(), schema, restore.id(), replaced);
        }
        Grants grants = ResumptionCodec.decodeGrants(restore);
        if (grants.getGrantsCount() > 0) {
            reinstateGrants(nodes, schema, restore.id(), grants);
        }
    }

    /** Stops the nodes' work. An agent that misses this deletes its staged files by itself later. */
    static void deleteStagedFiles(TargetNodes nodes, RestoreId id) throws InterruptedException {
        EndRestoreRequest request =
                EndRestoreRequest.newBuilder().setRestoreId(id.value()).build();
        nodes.tryNodes(
                nodes.getAvailableNodes(),
                (hostId, endpoint) -> nodes.getAgents().endRestore(endpoint, request));
    }

    /** Grants are kept even for a table that is absent now, so that it has them when it is restored. */
    private static void reinstateGrants(TargetNodes nodes, SchemaClient schema, RestoreId id, Grants grants)
            throws InterruptedException {
        Epoch epoch = schema.readLatestEpoch();
        Set<HostId> caughtUp = LoopFutures.awaitResult(nodes.getLoop(), schema.awaitEpoch(epoch));
        boolean isWritten = new GrantClient(nodes, schema).tryWriteGrants(grants);
        FillRecord record = FillRecordFormat.createRecord(
                        id, epoch, grants, isWritten, Sets.difference(nodes.getMembers(), caughtUp))
                .build();
        if (!FillRecordFormat.isSettled(record)) {
            LoopFutures.awaitResult(
                    nodes.getLoop(),
                    nodes.callAwaitedNodes(endpoint -> nodes.getAgents().storeFillRecord(endpoint, record)));
        }
        if (isWritten) {
            LOGGER.info("{} has reinstated {} grants", id, grants.getGrantsCount());
        }
    }
}
