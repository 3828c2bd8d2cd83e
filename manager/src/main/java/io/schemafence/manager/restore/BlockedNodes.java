package io.schemafence.manager.restore;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
import io.schemafence.protocol.fill.DrainClientRequestsResponse;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds the nodes on which a write block is in force, and decides whether they are enough for a drop. */
final class BlockedNodes {
    /** For how long writes stay blocked while the restore waits for a quorum. */
    static final Duration QUORUM_TIMEOUT = Duration.ofMinutes(5);

    /** Longer than the time for which a restarted node answers before the others have marked it up. */
    private static final Duration PARTITION_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final TargetNodes nodes;
    private final EventLoop loop;

    BlockedNodes(TargetNodes nodes) {
        this.nodes = nodes;
        loop = nodes.getLoop();
    }

    /** Says why a block on {@code hostIds} is not enough, unless they include every answering node and intersect every quorum. */
    Optional<String> findProblem(Set<HostId> hostIds) {
        Set<HostId> partitioned = Sets.difference(nodes.getAnsweringNodes(), hostIds);
        return partitioned.isEmpty()
                ? findUnblockedQuorum(hostIds)
                : Optional.of("Writes through the nodes " + nodes.describeAddresses(partitioned)
                        + " cannot be blocked: they serve clients, but the other nodes have marked them down");
    }

    /** A majority of all replicas includes a majority of some datacenter's, so {@code QUORUM} needs no check of its own. */
    Optional<String> findUnblockedQuorum(Set<HostId> hostIds) {
        List<String> datacenters = nodes.getRing().findDatacentersWithQuorumOutside(hostIds);
        return datacenters.isEmpty()
                ? Optional.empty()
                : Optional.of("Writes at LOCAL_QUORUM in the datacenters " + datacenters
                        + " cannot be blocked and saved without the nodes "
                        + nodes.describeAddresses(
                                Sets.difference(nodes.getRing().getReplicas(), hostIds)));
    }

    /** Compares two results of {@link #confirmBlock}, and names the nodes that have not enforced one block in between. */
    Optional<String> findInterruption(Map<HostId, String> blockIdsBefore, Map<HostId, String> blockIds) {
        Set<HostId> interrupted = Maps.filterEntries(
                        blockIds, entry -> !entry.getValue().equals(blockIdsBefore.get(entry.getKey())))
                .keySet();
        return interrupted.isEmpty()
                ? Optional.empty()
                : Optional.of("Writes may have bypassed the block on the nodes " + nodes.describeAddresses(interrupted)
                        + ", which restarted, became reachable or received SSTables during the safety backup");
    }

    /** Returns a warning unless {@code hostIds}, which are blocked and saved, include every replica. */
    Optional<String> findWarning(Set<HostId> hostIds) {
        Set<HostId> others = Sets.difference(nodes.getRing().getReplicas(), hostIds);
        return others.isEmpty()
                ? Optional.empty()
                : Optional.of("Without the unreachable nodes " + nodes.describeAddresses(others)
                        + ", the safety backup is complete only for writes at QUORUM or LOCAL_QUORUM");
    }

    /** Waits until a block on the awaited nodes would be enough, and throws {@link TargetChangedException} after a timeout. */
    void awaitEnoughNodes() throws InterruptedException {
        Duration startTime = loop.getTime();
        Duration lastConnectedTime = startTime;
        while (true) {
            Optional<String> problem = findProblem(nodes.getAwaitedNodes());
            if (problem.isEmpty()) {
                return;
            }
            if (nodes.getAwaitedNodes().containsAll(nodes.getAnsweringNodes())) {
                lastConnectedTime = loop.getTime();
            }
            if (loop.hasElapsed(PARTITION_TIMEOUT, lastConnectedTime) || loop.hasElapsed(QUORUM_TIMEOUT, startTime)) {
                throw new TargetChangedException(problem.get());
            }
            LoopFutures.awaitDelay(loop, POLL_INTERVAL);
        }
    }

    /**
     * Returns each node's block ID, once enough nodes enforce the blocks that the schema has at {@code epoch}.
     *
     * @param dropping the plans whose replaced tables are dropped next; from now on, imports and streams into those fail
     */
    Map<HostId, String> confirmBlock(Epoch epoch, List<TablePlan> dropping) throws InterruptedException {
        while (true) {
            awaitEnoughNodes();
            Set<HostId> drained = drainNodes(epoch, Set.of(), dropping).keySet();
            Map<HostId, String> blockIds = drainNodes(epoch, drained, dropping);
            if (findProblem(blockIds.keySet()).isEmpty()) {
                return blockIds;
            }
        }
    }

    private Map<HostId, String> drainNodes(Epoch epoch, Set<HostId> drained, List<TablePlan> dropping)
            throws InterruptedException {
        DrainClientRequestsRequest request = DrainClientRequestsRequest.newBuilder()
                .setEpoch(epoch.value())
                .addAllDroppingTableIds(
                        dropping.stream().map(TablePlan::getReplacedId).toList())
                .addAllDrainedHostIds(drained.stream().map(HostId::toBytes).toList())
                .build();
        CompletableFuture<Map<HostId, DrainClientRequestsResponse>> calls =
                nodes.callAwaitedNodes(endpoint -> nodes.getAgents().drainClientRequests(endpoint, request));
        Duration startTime = loop.getTime();
        loop.runUntil(() -> calls.isDone() || loop.hasElapsed(DRAIN_TIMEOUT, startTime));
        if (!calls.isDone()) {
            throw new TargetChangedException("Writes cannot be blocked on every node within "
                    + DRAIN_TIMEOUT.toSeconds() + " s" + nodes.describeErrors());
        }
        return Maps.transformValues(LoopFutures.awaitResult(loop, calls), DrainClientRequestsResponse::getBlockId);
    }
}
