package io.schemafence.plugin.replica;

import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.RingEvent;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.cassandra.locator.AbstractReplicationStrategy;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ownership.ReplicaGroups;
import org.apache.cassandra.tcm.ownership.UniformRangePlacement;
import org.apache.cassandra.utils.FBUtilities;

/** Derives the gaps that a change of a keyspace's replication leaves, since Cassandra streams nothing for it. */
final class ReplicationChange {
    /** What a change means for one replica of one range. */
    enum Effect {
        NONE,
        /** The replica is new, but every quorum still includes an old replica that holds each write. */
        GAINED_BESIDE_QUORUM,
        /** The replica is new, and the only other replica holds every write. */
        GAINED_FROM_SOLE_REPLICA,
        /** The replica is new, and the one source of a rebuild may lack writes or be empty itself. */
        GAINED,
        /** Another replica was removed, with its share of each write's quorum. */
        PEER_REMOVED
    }

    private final Map<Effect, RangeSet<Long>> localRanges = new EnumMap<>(Effect.class);
    private final Set<Effect> datacenterEffects = EnumSet.noneOf(Effect.class);
    private final RingEvent template;
    private final boolean isRingUnchanged;
    private boolean mayHaveRepairedData;

    /**
     * Compares two replications on the ring of {@code metadata}.
     *
     * @param template the event's epoch and keyspace
     * @param hasEarlierEvent whether the keyspace may have had more replicas before
     */
    ReplicationChange(
            ClusterMetadata metadata,
            ReplicationParams before,
            ReplicationParams after,
            RingEvent template,
            boolean hasEarlierEvent) {
        this.template = template;
        isRingUnchanged = metadata.tokenMap.lastModified().getEpoch() < template.getEpoch();
        mayHaveRepairedData = hasEarlierEvent;
        InetAddressAndPort self = FBUtilities.getBroadcastAddressAndPort();
        Predicate<InetAddressAndPort> sharesQuorum = LocalReplica.selectQuorumPeers(metadata, after);
        List<Set<InetAddressAndPort>> oldReplicas = computeReplicas(metadata, before);
        ReplicaGroups newGroups = computeGroups(metadata, after);
        for (int index = 0; index < newGroups.ranges.size(); index++) {
            Set<InetAddressAndPort> replicas = newGroups.endpoints.get(index).endpoints();
            // Cassandra does not repair a range that has one replica.
            mayHaveRepairedData |= oldReplicas.get(index).size() > 1;
            for (InetAddressAndPort replica : Sets.filter(replicas, sharesQuorum::test)) {
                Effect effect = classifyChange(replica, oldReplicas.get(index), replicas, sharesQuorum);
                datacenterEffects.add(effect);
                if (replica.equals(self)) {
                    localRanges
                            .computeIfAbsent(effect, key -> TreeRangeSet.create())
                            .addAll(LocalReplica.toTokenSet(List.of(newGroups.ranges.get(index))));
                }
            }
        }
    }

    /** {@code sharesQuorum} selects the nodes that are counted in one quorum with {@code replica}. */
    static <T> Effect classifyChange(T replica, Set<T> before, Set<T> after, Predicate<T> sharesQuorum) {
        boolean keepsOldReplicas = after.containsAll(before);
        if (before.isEmpty() || before.contains(replica)) {
            return keepsOldReplicas ? Effect.NONE : Effect.PEER_REMOVED;
        }
        long oldCount = before.stream().filter(sharesQuorum).count();
        long newCount = after.stream().filter(sharesQuorum).count();
        if (keepsOldReplicas && (oldCount == 0 || oldCount / 2 == newCount / 2)) {
            return Effect.GAINED_BESIDE_QUORUM;
        }
        return keepsOldReplicas && after.size() == 2 ? Effect.GAINED_FROM_SOLE_REPLICA : Effect.GAINED;
    }

    /** Returns this node's gaps. If the ring has changed since, any effect in its datacenter may apply to any range. */
    List<RingEvent> listLocalEvents() {
        return (isRingUnchanged ? localRanges.keySet() : datacenterEffects)
                .stream()
                        .filter(effect -> effect != Effect.NONE)
                        .map(effect -> createEvent(
                                effect,
                                isRingUnchanged
                                        ? Objects.requireNonNull(localRanges.get(effect))
                                        : TokenRanges.WHOLE_RING))
                        .toList();
    }

    /** Returns the gaps that would pass to this node with a range that it streams later. */
    List<RingEvent> listInheritableEvents() {
        return datacenterEffects.stream()
                .filter(effect -> effect != Effect.NONE && effect != Effect.GAINED_BESIDE_QUORUM)
                .map(effect -> createEvent(effect, TokenRanges.WHOLE_RING))
                .toList();
    }

    private RingEvent createEvent(Effect effect, RangeSet<Long> ranges) {
        return template.toBuilder()
                .setCause(DataGap.Cause.REPLICATION_CHANGED)
                .addAllRanges(TokenRanges.toRanges(ranges))
                .setRebuildSuffices(effect == Effect.GAINED_BESIDE_QUORUM || effect == Effect.GAINED_FROM_SOLE_REPLICA)
                .setLacksRepairedData(mayHaveRepairedData && effect != Effect.PEER_REMOVED)
                .build();
    }

    private static List<Set<InetAddressAndPort>> computeReplicas(
            ClusterMetadata metadata, ReplicationParams replication) {
        return computeGroups(metadata, replication).endpoints.stream()
                .map(replicas -> replicas.endpoints())
                .toList();
    }

    private static ReplicaGroups computeGroups(ClusterMetadata metadata, ReplicationParams replication) {
        return AbstractReplicationStrategy.createReplicationStrategy("comparison", replication)
                .calculateDataPlacement(
                        metadata.epoch, new UniformRangePlacement().calculateRanges(metadata.tokenMap), metadata)
                .reads;
    }
}
