package io.schemafence.manager.restore.data;

import io.schemafence.manager.operation.ConcurrentTasks;
import io.schemafence.protocol.agent.AwaitRestoreRequest.Milestone;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Loads the data of one restore on all target nodes.
 *
 * <p>Every method is idempotent, so a manager that takes over repeats them in the same order. Restarts of agents and
 * nodes are waited for. Any other failure throws {@link DataLoadException}. Only {@link #getProgress} may be called
 * concurrently with another method.
 */
public final class DataLoader {
    private final RestoreId restoreId;
    private final List<TableLoad> tables;
    private final List<NodeLoader> nodes;

    public DataLoader(
            RestoreId restoreId, BlobReference rootManifest, List<TableLoad> tables, List<TargetNode> targetNodes) {
        this.restoreId = restoreId;
        this.tables = List.copyOf(tables);
        StagingPlan plan = StagingPlan.newBuilder()
                .setRestoreId(restoreId.value())
                .setRootManifest(rootManifest)
                .addAllKeyspaces(groupTables(tables))
                .build();
        RequestBudget budget = new RequestBudget();
        this.nodes = targetNodes.stream()
                .map(node -> new NodeLoader(node, plan, budget))
                .toList();
    }

    /** Returns each node's expected bytes and free space. Changes nothing, and fails at once if a node is down. */
    public Map<HostId, RestoreEstimate> estimateSizes() throws InterruptedException {
        Map<HostId, RestoreEstimate> estimates = new ConcurrentHashMap<>();
        runOnAllNodes(node -> estimates.put(node.getHostId(), node.estimateSize()));
        return estimates;
    }

    /** Starts the download. The target keyspaces and tables need not exist. */
    public void startStaging() throws InterruptedException {
        runOnAllNodes(NodeLoader::startStaging);
    }

    /** Returns when every table is downloaded, verified and on the disk of every node. */
    public void awaitStaged() throws InterruptedException {
        runOnAllNodes(node -> node.awaitMilestone(Milestone.STAGED));
    }

    /** Lets the nodes import the tables, which exist at {@code epoch}. Does not wait for the import. */
    public void releaseTables(Collection<TableId> targetIds, Epoch epoch) throws InterruptedException {
        Set<TableId> released = Set.copyOf(targetIds);
        ImportTablesRequest.Builder builder =
                ImportTablesRequest.newBuilder().setRestoreId(restoreId.value()).setEpoch(epoch.value());
        for (TableLoad table : tables) {
            if (released.contains(table.targetId())) {
                builder.addTablesBuilder()
                        .setSourceTableId(table.source().getId())
                        .setTargetTableId(table.targetId().toBytes());
            }
        }
        ImportTablesRequest request = builder.build();
        runOnAllNodes(node -> node.releaseTables(request));
    }

    /** Returns when every released table is durable and readable on every node. */
    public void awaitImported() throws InterruptedException {
        runOnAllNodes(node -> node.awaitMilestone(Milestone.IMPORTED));
    }

    /**
     * Stops the nodes' work and deletes their staging directories, even if the thread is interrupted, as it is when a
     * restore is cancelled. A node that is down is retried in the background.
     */
    public void endRestore() {
        nodes.stream().map(NodeLoader::endRestore).toList().forEach(CompletableFuture::join);
    }

    /** Returns what the nodes reported last, without waiting. */
    public LoadProgress getProgress() {
        return LoadProgress.combineNodes(
                nodes.stream().map(NodeLoader::getProgress).toList());
    }

    private static List<KeyspaceStagingPlan> groupTables(List<TableLoad> tables) {
        Map<KeyspaceStagingPlan, KeyspaceStagingPlan.Builder> groups = new LinkedHashMap<>();
        for (TableLoad table : tables) {
            KeyspaceStagingPlan key = KeyspaceStagingPlan.newBuilder()
                    .setSourceKeyspace(table.source().getKeyspace())
                    .putAllTargetReplication(table.targetReplication())
                    .build();
            TableDefinition renamed = table.source().toBuilder()
                    .setKeyspace(table.targetKeyspace())
                    .setName(table.targetName())
                    .build();
            groups.computeIfAbsent(key, KeyspaceStagingPlan::toBuilder).addTableDefinitions(renamed.toByteString());
        }
        return groups.values().stream().map(KeyspaceStagingPlan.Builder::build).toList();
    }

    private void runOnAllNodes(ConcurrentTasks.Task<NodeLoader> task) throws InterruptedException {
        ConcurrentTasks.runForEach(nodes, Math.max(1, nodes.size()), task);
    }
}
