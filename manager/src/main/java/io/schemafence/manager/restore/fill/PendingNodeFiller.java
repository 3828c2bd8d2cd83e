package io.schemafence.manager.restore.fill;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.eventloop.TaskQueue;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.manager.restore.schema.WriteBlocks;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.fill.FillRecordKey;
import io.schemafence.protocol.fill.FillSummary;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.ClusterMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the nodes that restores have completed without, and removes write blocks that have outlived their restore. It
 * finds this work on the nodes themselves, so any manager does it, for read-only restores too.
 */
public final class PendingNodeFiller {
    private static final Logger LOGGER = LoggerFactory.getLogger(PendingNodeFiller.class);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration ACTIVE_INTERVAL = Duration.ofSeconds(2);
    /** Every node that was reachable has each record, so a few are enough to notice it. */
    private static final int SAMPLE_SIZE = 2;

    /** What the filler needs to know and tell about restores. */
    public interface Restores {
        /** Returns whether a manager may still be working on the restore, by a state from after this call began. */
        boolean isActive(RestoreId id);

        /** Returns whether the restore is known to have ended and been released. Another repository's restore is unknown. */
        boolean isReleased(RestoreId id);

        /** Takes note of the replicas in {@code ring} that an ended restore has still to fill. */
        void updatePendingNodes(RestoreId id, Ring ring, Set<HostId> pendingNodes);
    }

    private final Cluster cluster;
    private final RestoreAgentClient agents;
    private final Supplier<TaskQueue> taskQueues;
    private final Restores restores;
    private int sampleIndex;
    private volatile String lastErrors = "";

    public PendingNodeFiller(
            Cluster cluster, RestoreAgentClient agents, Supplier<TaskQueue> taskQueues, Restores restores) {
        this.cluster = cluster;
        this.agents = agents;
        this.taskQueues = taskQueues;
        this.restores = restores;
    }

    /** Returns the nodes that the last pass could not use, each with its error. Any thread may call this. */
    public String describeErrors() {
        return lastErrors;
    }

    /** Does what can be done now, and returns the delay before the next call. An outage only postpones the work. */
    public Duration fillPendingNodes() throws InterruptedException {
        try {
            if (!hasWork()) {
                return IDLE_INTERVAL;
            }
            runPass(TargetNodes.discoverNodes(new EventLoop(taskQueues.get()), cluster, agents, Duration.ofSeconds(2)));
            return ACTIVE_INTERVAL;
        } catch (AgentException | ClusterUnavailableException e) {
            LOGGER.debug("Cannot fill pending nodes now", e);
            lastErrors = "; " + e.getMessage();
            return IDLE_INTERVAL;
        }
    }

    private boolean hasWork() throws InterruptedException {
        List<ClusterMember> members = cluster.readMembers().getMembersList().stream()
                .filter(ClusterMember::getAlive)
                .toList();
        List<String> endpoints = IntStream.range(0, Math.min(SAMPLE_SIZE, members.size()))
                .mapToObj(index -> cluster.getEndpoint(members.get(Math.floorMod(sampleIndex++, members.size()))))
                .toList();
        return listUnfinishedRestores(endpoints).stream()
                .anyMatch(listing -> listing.getRecordsCount() + listing.getBlockedTablesCount() > 0);
    }

    /** Returns the answers of those of {@code endpoints} that give one. Any thread may call this. */
    public List<UnfinishedRestores> listUnfinishedRestores(List<String> endpoints) throws InterruptedException {
        EventLoop loop = new EventLoop(taskQueues.get());
        List<UnfinishedRestores> listings = new ArrayList<>();
        List<Throwable> failures = new ArrayList<>();
        endpoints.forEach(
                endpoint -> loop.onCompletion(agents.listUnfinishedRestores(endpoint), listings::add, failures::add));
        loop.runUntil(() -> listings.size() + failures.size() == endpoints.size());
        return listings;
    }

    private void runPass(TargetNodes nodes) throws InterruptedException {
        SchemaClient schema = new SchemaClient(nodes);
        Map<HostId, UnfinishedRestores> listings = nodes.tryNodes(
                nodes.getAvailableNodes(), (hostId, endpoint) -> agents.listUnfinishedRestores(endpoint));
        for (Map.Entry<RestoreId, FillSummary> newest :
                FillRecordFormat.selectNewestSummaries(listings.values()).entrySet()) {
            if (!restores.isActive(newest.getKey())) {
                advanceRestore(
                        nodes,
                        schema,
                        newest.getKey(),
                        Maps.filterValues(
                                        listings,
                                        listing -> listing.getRecordsList().contains(newest.getValue()))
                                .keySet());
            }
        }
        // A manager that was paused can block writes after its restore has been released.
        WriteBlocks.unblockListedTables(nodes.getLoop(), schema, listings.values(), restores::isReleased);
    }

    /** A finished record is deleted only once every member has it, so that no older version can return. */
    private void advanceRestore(TargetNodes nodes, SchemaClient schema, RestoreId id, Set<HostId> holders)
            throws InterruptedException {
        FillRecordKey key = FillRecordKey.newBuilder().setRestoreId(id.value()).build();
        FillRecord stored = LoopFutures.awaitResult(
                nodes.getLoop(),
                nodes.callNode(holders.iterator().next(), endpoint -> agents.readFillRecord(endpoint, key)));
        FillRecord record = new FillPass(nodes, schema, stored).advanceRecord();
        lastErrors = nodes.describeErrors();
        Set<HostId> currentHolders = record.equals(stored) ? holders : Set.of();
        EndRestoreRequest end =
                EndRestoreRequest.newBuilder().setRestoreId(id.value()).build();
        // A node that has just returned may still hold staged files.
        nodes.tryNodes(
                Sets.difference(nodes.getAvailableNodes(), holders),
                (hostId, endpoint) -> agents.endRestore(endpoint, end));
        nodes.tryNodes(
                Sets.difference(nodes.getAvailableNodes(), currentHolders),
                (hostId, endpoint) -> agents.storeFillRecord(endpoint, record));
        restores.updatePendingNodes(
                id,
                nodes.getRing(),
                FillRecordFormat.decodeHostIds(record.getSummary().getPendingHostIdsList()));
        if (FillRecordFormat.isSettled(record) && currentHolders.containsAll(nodes.getMembers())) {
            nodes.tryNodes(holders, (hostId, endpoint) -> agents.deleteFillRecord(endpoint, key));
            LOGGER.info("Every replica of {} is filled", id);
        }
    }
}
