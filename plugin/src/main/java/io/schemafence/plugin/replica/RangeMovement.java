package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.LogSummaryOrBuilder;
import io.schemafence.protocol.plugin.RingEvent;
import io.schemafence.protocol.plugin.SourceState;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.cassandra.locator.AbstractReplicationStrategy;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.NetworkTopologyStrategy;
import org.apache.cassandra.locator.RangesByEndpoint;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.ownership.Delta;
import org.apache.cassandra.tcm.transformations.ApplyPlacementDeltas;
import org.apache.cassandra.utils.FBUtilities;

/** Derives the gaps that the step which makes new replicas serve reads leaves in the keyspaces of one replication. */
final class RangeMovement {
    private final ClusterMetadata metadata;
    private final ApplyPlacementDeltas step;
    private final ReplicationParams replication;
    private final RingEvent scope;
    private final Delta reads;
    private final ImmutableRangeSet<Long> addedRanges;
    private final ImmutableRangeSet<Long> removedRanges;
    private final ImmutableRangeSet<Long> gainedRanges;

    /** {@code scope} has the step's epoch and the keyspaces with {@code replication}. */
    RangeMovement(ClusterMetadata metadata, ApplyPlacementDeltas step, ReplicationParams replication, RingEvent scope) {
        this.metadata = metadata;
        this.step = step;
        this.replication = replication;
        this.scope = scope;
        reads = step.delta().get(replication).reads;
        addedRanges = collectRanges(reads.additions, endpoint -> true);
        removedRanges = collectRanges(reads.removals, endpoint -> true);
        gainedRanges = collectRanges(reads.additions, this::mayBeSelf);
    }

    /**
     * Returns the gaps that pass to a node which later streams the ranges from any replica.
     *
     * @param operation the cause of the gaps, if the operation does not stream from the replica that gives a range up
     */
    Optional<RingEvent> findClusterEvent(Optional<RingEvent> operation) {
        // A range that loses a replica and gains none has lost that replica's share of each write quorum.
        ImmutableRangeSet<Long> ranges =
                operation.isPresent() ? removedRanges.union(addedRanges) : removedRanges.difference(addedRanges);
        RingEvent cause = operation.orElse(
                RingEvent.newBuilder().setCause(DataGap.Cause.NODE_REMOVED).build());
        return ranges.isEmpty() ? Optional.empty() : Optional.of(createEvent(cause, ranges));
    }

    /** Returns this node's gaps. {@code log} summarizes the entries before the step. */
    List<RingEvent> listLocalEvents(Optional<RingEvent> operation, LogSummaryOrBuilder log, StreamSources sources) {
        List<RingEvent> events = new ArrayList<>();
        if (operation.isPresent()) {
            log.getEventsList().forEach(earlier -> events.add(inheritEvent(earlier, gainedRanges)));
            events.add(createEvent(operation.get(), gainedRanges).toBuilder()
                    .setLacksRepairedData(
                            operation.get().getLacksRepairedData() || StreamSources.hasAnyMemberLostData(metadata))
                    .build());
        } else {
            ImmutableRangeSet<Long> fromAnyReplica = gainedRanges.difference(removedRanges);
            log.getEventsList().forEach(earlier -> events.add(inheritEvent(earlier, fromAnyReplica)));
            reads.removals.keySet().forEach(source -> events.addAll(inheritFromSource(source, log, sources)));
        }
        // The remaining replicas may have missed writes whose quorum included the removed one. Unlike NODE_REMOVED,
        // this
        // cause does not count as a loss of the node's unreplicated keyspaces.
        events.add(createEvent(
                RingEvent.newBuilder().setCause(DataGap.Cause.REPLICA_REMOVED).build(),
                removedRanges.difference(addedRanges)));
        events.removeIf(event -> event.getRangesCount() == 0 || event.getKeyspacesCount() == 0);
        return events;
    }

    /** Returns the loss IDs that would leave the cluster with a decommissioned source. One without a state may have had any loss. */
    List<Long> listInheritedLossIds(LogSummaryOrBuilder log, StreamSources sources) {
        if (step.kind() != Transformation.Kind.MID_LEAVE) {
            return List.of();
        }
        return reads.removals.keySet().stream()
                .filter(source -> !findStreamedRanges(source).isEmpty())
                .flatMap(source -> sources
                        .awaitState(source, log.getLastMovementEpoch())
                        .map(SourceState::getLossIdsList)
                        .orElseGet(() -> List.of(new SecureRandom().nextLong()))
                        .stream())
                .toList();
    }

    private ImmutableRangeSet<Long> findStreamedRanges(InetAddressAndPort source) {
        return gainedRanges.intersection(collectRanges(reads.removals, source::equals));
    }

    /** The replica that gives ranges up passes a gap on, unless it publishes that it had none while it streamed. */
    private List<RingEvent> inheritFromSource(
            InetAddressAndPort source, LogSummaryOrBuilder log, StreamSources sources) {
        ImmutableRangeSet<Long> ranges = findStreamedRanges(source);
        if (ranges.isEmpty()) {
            return List.of();
        }
        Optional<SourceState> state =
                sources.awaitState(source, log.getLastMovementEpoch()).filter(this::hasStrictSources);
        if (state.isEmpty()) {
            return List.of(createInheritedEvent(ranges, keyspace -> true, true));
        }
        long prepareEpoch = log.getPrepareEpochsOrDefault(step.nodeId().id(), 0);
        List<RingEvent> events = new ArrayList<>();
        events.add(createInheritedEvent(
                ranges,
                keyspace -> StreamSources.hadGapSince(state.get(), keyspace, prepareEpoch)
                        || sources.isRestorePending(source, keyspace, metadata),
                true));
        log.getEventsList().stream()
                .filter(earlier -> earlier.getEpoch() > state.get().getCheckedEpoch())
                .forEach(earlier -> events.add(inheritEvent(earlier, ranges)));
        return events;
    }

    /** Returns whether each range came from the replica that gave it up, as Cassandra's RangeStreamer decides that. */
    private boolean hasStrictSources(SourceState source) {
        if (step.kind() == Transformation.Kind.MID_LEAVE) {
            return true;
        }
        if (!step.nodeId().equals(metadata.myNodeId())) {
            return source.getConsistentRangeMovement();
        }
        return StorageService.useStrictConsistency
                && (step.kind() == Transformation.Kind.MID_MOVE
                        || (removedRanges.enclosesAll(addedRanges) && hasNodeForEachReplica()));
    }

    /** Counts only today's members that registered before this node, since later ones had not joined. */
    private boolean hasNodeForEachReplica() {
        AbstractReplicationStrategy strategy =
                AbstractReplicationStrategy.createReplicationStrategy("comparison", replication);
        long nodeCount = metadata.directory.allJoinedEndpoints().stream()
                .map(metadata.directory::peerId)
                .filter(id -> id.id() < metadata.myNodeId().id())
                .filter(id -> !(strategy instanceof NetworkTopologyStrategy topology)
                        || topology.getReplicationFactor(metadata.directory.location(id).datacenter).allReplicas > 0)
                .count();
        return nodeCount >= strategy.getReplicationFactor().allReplicas;
    }

    /** The event keeps its epoch, since it concerns no newer table. */
    private RingEvent inheritEvent(RingEvent earlier, ImmutableRangeSet<Long> ranges) {
        return createInheritedEvent(
                        ranges.intersection(TokenRanges.toRangeSet(earlier.getRangesList())),
                        Set.copyOf(earlier.getKeyspacesList())::contains,
                        earlier.getLacksRepairedData())
                .toBuilder()
                .setEpoch(earlier.getEpoch())
                .build();
    }

    private RingEvent createInheritedEvent(
            ImmutableRangeSet<Long> ranges, Predicate<String> isAffectedKeyspace, boolean lacksRepairedData) {
        return RingEvent.newBuilder()
                .setCause(DataGap.Cause.INHERITED)
                .setEpoch(scope.getEpoch())
                .addAllKeyspaces(scope.getKeyspacesList().stream()
                        .filter(isAffectedKeyspace)
                        .toList())
                .addAllRanges(TokenRanges.toRanges(ranges))
                .setLacksRepairedData(lacksRepairedData)
                .build();
    }

    private RingEvent createEvent(RingEvent cause, ImmutableRangeSet<Long> ranges) {
        return cause.toBuilder()
                .mergeFrom(scope)
                .addAllRanges(TokenRanges.toRanges(ranges))
                .build();
    }

    private static ImmutableRangeSet<Long> collectRanges(
            RangesByEndpoint replicas, Predicate<InetAddressAndPort> isSelected) {
        return LocalReplica.toTokenSet(replicas.keySet().stream()
                .filter(isSelected)
                .flatMap(endpoint -> replicas.get(endpoint).ranges().stream())
                .toList());
    }

    /** Entries name replicas by address, and one that no member has today may be this node's former address. */
    private boolean mayBeSelf(InetAddressAndPort endpoint) {
        boolean isJoin = step.kind() == Transformation.Kind.MID_JOIN || step.kind() == Transformation.Kind.MID_REPLACE;
        return endpoint.equals(FBUtilities.getBroadcastAddressAndPort())
                || (isJoin ? step.nodeId().equals(metadata.myNodeId()) : metadata.directory.peerId(endpoint) == null);
    }
}
