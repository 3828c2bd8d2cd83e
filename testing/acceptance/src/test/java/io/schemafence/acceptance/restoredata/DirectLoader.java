package io.schemafence.acceptance.restoredata;

import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.GrpcAgentClient;
import io.schemafence.manager.cluster.GrpcRestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.eventloop.SystemTaskQueue;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.data.LoadRequests;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.process.Polling;
import java.util.List;

/** The manager's loader for one plan and a single node, with a blocking method for each step. */
final class DirectLoader {
    private final EventLoop loop = new EventLoop(new SystemTaskQueue());
    private final RestoreId id;
    private final RestorePlan plan;
    private final LoadRequests requests;
    private final TargetNodes nodes;
    private DataLoader loader;

    DirectLoader(String address, GrpcAgentClient agents, RestoreId id, RestorePlan plan) throws InterruptedException {
        this.id = id;
        this.plan = plan;
        requests = new LoadRequests(id, plan);
        nodes = TargetNodes.discoverNodes(
                loop,
                new Cluster(List.of(address), agents, SystemTaskQueue::new),
                new GrpcRestoreAgentClient(agents),
                Polling.TIMEOUT);
        nodes.watchKeyspaces(requests.listKeyspaces(), new Epoch(0));
        loader = new DataLoader(nodes, requests, () -> 0);
    }

    /** Returns once the agent has accepted the plan. */
    void startStaging() throws InterruptedException {
        LoopFutures.awaitResult(
                loop,
                nodes.callEachAwaitedNode(hostId -> nodes.callNode(
                        hostId,
                        endpoint -> nodes.getAgents()
                                .stageTables(
                                        endpoint,
                                        requests.createStagingPlan(
                                                hostId, loader.getFilledRanges().getMissingRanges(hostId), 0)))));
    }

    void awaitStaged() throws InterruptedException {
        restartLoader();
        loop.runUntil(loader::isStaged);
    }

    /** Returns once the plan's tables, which exist at {@code epoch}, are imported. */
    void importTables(Epoch epoch) throws InterruptedException {
        restartLoader();
        loader.permitImport(plan.getTablesList(), epoch);
        loop.runUntil(loader::isImported);
    }

    /** Returns what the agent's current job has downloaded. */
    long getDownloadedBytes() {
        return loader.getReport().getDownloadedBytes();
    }

    void endRestore() throws InterruptedException {
        loader.stopLoading();
        EndRestoreRequest request =
                EndRestoreRequest.newBuilder().setRestoreId(id.value()).build();
        LoopFutures.awaitResult(
                loop, nodes.callAwaitedNodes(endpoint -> nodes.getAgents().endRestore(endpoint, request)));
    }

    /** Forgets what the node has done, as a manager does that takes over. */
    private void restartLoader() {
        loader.stopLoading();
        loader = new DataLoader(nodes, requests, () -> 0);
        loader.startLoading();
    }
}
