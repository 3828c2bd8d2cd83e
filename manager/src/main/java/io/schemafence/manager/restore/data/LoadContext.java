package io.schemafence.manager.restore.data;

import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.ring.RangeAssignment;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * What the loaders of all nodes share.
 *
 * @param imports the requests that have permitted imports so far
 * @param skippedTables those whose import will never be permitted
 * @param rateLimit the operator's cap in bytes per second and node, or 0
 */
record LoadContext(
        TargetNodes nodes,
        LoadRequests requests,
        FilledRanges filled,
        List<ImportTablesRequest> imports,
        List<TablePlan> skippedTables,
        RequestBudget budget,
        LoadReport report,
        LongSupplier rateLimit) {
    boolean isEveryImportPermitted() {
        return countPermittedTables() + skippedTables.size() == requests.getTableCount();
    }

    int countPermittedTables() {
        return imports.stream().mapToInt(ImportTablesRequest::getTablesCount).sum();
    }

    /** Passes the node's plan for {@code assignment} to {@code call}, within the budget. */
    <T> CompletableFuture<T> sendPlan(
            HostId hostId, RangeAssignment assignment, BiFunction<String, StagingPlan, CompletableFuture<T>> call) {
        StagingPlan plan = requests.createStagingPlan(hostId, assignment, rateLimit.getAsLong());
        return budget.sendRequest(
                plan.getSerializedSize(), () -> nodes.callNode(hostId, endpoint -> call.apply(endpoint, plan)));
    }
}
