package io.schemafence.manager.restore.data;

import com.google.protobuf.Empty;
import io.schemafence.manager.restore.node.RequestBudget;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.ring.RangeAssignment;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * What the loaders of all nodes share.
 *
 * @param imports the requests that have permitted imports so far
 * @param skippedTables those whose import will never be permitted
 * @param rateLimit the operator's cap in bytes per second and node, or 0
 * @param createsTablesInBulk true only if the target has no other user table, and so no clients to whom the agents would yield too
 */
record LoadContext(
        TargetNodes nodes,
        LoadRequests requests,
        FilledRanges filled,
        List<ImportTablesRequest> imports,
        List<TablePlan> skippedTables,
        RequestBudget budget,
        LoadReport report,
        ShuffleCoordinator shuffle,
        LongSupplier rateLimit,
        BooleanSupplier createsTablesInBulk) {
    boolean isEveryImportPermitted() {
        return countPermittedTables() + skippedTables.size() == requests.getTableCount();
    }

    /** Returns whether the agents have read the backup. Planning does so, and no plan of 0.3.0 records that. */
    boolean hasReadStore() {
        return requests.getPlan().getDownloadBytes() > 0 || report.getDownloadedBytes() > 0;
    }

    int countPermittedTables() {
        return imports.stream().mapToInt(ImportTablesRequest::getTablesCount).sum();
    }

    /** Starts the node's job for {@code assignment}, within the budget. */
    CompletableFuture<Empty> sendPlan(HostId hostId, RangeAssignment assignment) {
        StagingPlan plan = requests.createStagingPlan(hostId, assignment, rateLimit.getAsLong());
        return budget.sendRequest(
                plan.getSerializedSize(),
                () -> nodes.callNode(hostId, endpoint -> nodes.getAgents().stageTables(endpoint, plan)));
    }
}
