package io.schemafence.manager.restore.ring;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.fill.FilledKeyspaces;
import io.schemafence.protocol.fill.KeyspaceTables;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which node is known to hold a restore's rows for which token ranges. What a node gets from Cassandra's own range
 * movements never counts, because its source may not have been filled yet. Not thread-safe.
 */
public final class FilledRanges {
    /**
     * Ranges of {@code keyspaces} that a node can be filled with now, and what it must copy for that from each source.
     */
    public record Transfer(
            Set<String> keyspaces, ImmutableRangeSet<Long> ranges, Map<HostId, ImmutableRangeSet<Long>> sources) {}

    /** Keyspaces that have shared their placement so far. */
    private record Group(Set<String> keyspaces, Ring.Placement placement, Map<HostId, ImmutableRangeSet<Long>> filled) {
        ImmutableRangeSet<Long> getFilled(HostId hostId) {
            return filled.getOrDefault(hostId, ImmutableRangeSet.of());
        }

        ImmutableRangeSet<Long> getMissing(HostId hostId) {
            return placement.getRanges(hostId).difference(getFilled(hostId));
        }

        /** Returns the ranges of whose present replicas a majority is filled. */
        ImmutableRangeSet<Long> findRangesWithPresentQuorum() {
            RangeMap<Long, Integer> balances = TreeRangeMap.create();
            placement.presentRangesByNode().forEach((hostId, ranges) -> {
                ranges.intersection(getFilled(hostId))
                        .asRanges()
                        .forEach(range -> balances.merge(range, 1, Integer::sum));
                ranges.difference(getFilled(hostId))
                        .asRanges()
                        .forEach(range -> balances.merge(range, -1, Integer::sum));
            });
            return ImmutableRangeSet.unionOf(Maps.filterValues(balances.asMapOfRanges(), balance -> balance > 0)
                    .keySet());
        }

        /** A node may delete the rows of a range that it does not replicate. */
        void addFilled(HostId hostId, ImmutableRangeSet<Long> ranges) {
            filled.put(hostId, getFilled(hostId).union(ranges).intersection(placement.getRanges(hostId)));
            filled.remove(hostId, ImmutableRangeSet.of());
        }
    }

    private final Map<HostId, ByteString> fingerprints = new HashMap<>();
    private final Map<HostId, RangeAssignment> cachedMissingRanges = new HashMap<>();
    private final List<Group> groups = new ArrayList<>();
    private Ring ring;

    private FilledRanges(Ring ring) {
        this.ring = ring;
    }

    /** Returns the state in which no node of {@code ring} is filled. */
    public static FilledRanges createEmpty(Ring ring) {
        FilledRanges state = new FilledRanges(ring);
        ring.getPlacements().forEach(placement -> state.addGroups(placement.keyspaces(), Map.of()));
        return state;
    }

    /** Applies what {@link #encodeGroups} returned to {@code ring}, which may have changed since. */
    public static FilledRanges decodeGroups(List<FilledKeyspaces> encoded, Ring ring) {
        FilledRanges state = new FilledRanges(ring);
        for (FilledKeyspaces group : encoded) {
            Map<HostId, ImmutableRangeSet<Long>> filled = new HashMap<>();
            for (FilledKeyspaces.Node node : group.getNodesList()) {
                HostId hostId = HostId.fromBytes(node.getHostId());
                filled.put(hostId, TokenRanges.toRangeSet(node.getRangesList()));
                state.fingerprints.put(hostId, node.getNodeFingerprint());
            }
            state.addGroups(
                    group.getKeyspacesList().stream()
                            .map(KeyspaceTables::getKeyspace)
                            .collect(toSet()),
                    filled);
        }
        return state;
    }

    public List<FilledKeyspaces> encodeGroups(Map<String, KeyspaceTables> tablesByKeyspace) {
        List<FilledKeyspaces> encoded = new ArrayList<>();
        for (Group group : groups) {
            FilledKeyspaces.Builder builder = FilledKeyspaces.newBuilder();
            group.keyspaces().forEach(keyspace -> builder.addKeyspaces(requireNonNull(tablesByKeyspace.get(keyspace))));
            group.filled()
                    .forEach((hostId, ranges) -> builder.addNodesBuilder()
                            .setHostId(hostId.toBytes())
                            .setNodeFingerprint(requireNonNull(fingerprints.get(hostId)))
                            .addAllRanges(TokenRanges.toRanges(ranges)));
            encoded.add(builder.build());
        }
        return encoded;
    }

    public Ring getRing() {
        return ring;
    }

    public void updateRing(Ring newRing) {
        if (!newRing.getVersion().equals(ring.getVersion())) {
            ring = newRing;
            List<Group> previous = List.copyOf(groups);
            groups.clear();
            cachedMissingRanges.clear();
            previous.forEach(group -> addGroups(group.keyspaces(), group.filled()));
        }
    }

    /** Forgets what the node held if {@code fingerprint} shows that it has another disk now. */
    public void updateFingerprint(HostId hostId, ByteString fingerprint) {
        if (!fingerprint.equals(fingerprints.put(hostId, fingerprint))) {
            markUnfilled(hostId);
        }
    }

    public void markUnfilled(HostId hostId) {
        groups.forEach(group -> group.filled().remove(hostId));
        cachedMissingRanges.remove(hostId);
    }

    /** Records that the node holds {@code ranges}, unless it had another {@code fingerprint} when it began to load them. */
    public void markFilled(HostId hostId, ByteString fingerprint, RangeAssignment ranges) {
        if (fingerprint.equals(fingerprints.get(hostId))) {
            groups.forEach(group -> group.addFilled(hostId, ranges.getRanges(group.keyspaces())));
            cachedMissingRanges.remove(hostId);
        }
    }

    public RangeAssignment getMissingRanges(HostId hostId) {
        return cachedMissingRanges.computeIfAbsent(
                hostId,
                key -> new RangeAssignment(groups.stream()
                        .map(group -> new RangeAssignment.Part(group.keyspaces(), group.getMissing(hostId)))
                        .toList()));
    }

    /** Returns the replicas that hold all their ranges. */
    public Set<HostId> getFilledNodes() {
        return new TreeSet<>(Sets.filter(
                ring.getReplicas(), hostId -> getMissingRanges(hostId).isEmpty()));
    }

    /** Returns the replicas that lack a range. */
    public Set<HostId> getPendingNodes() {
        return new TreeSet<>(Sets.difference(ring.getReplicas(), getFilledNodes()));
    }

    /**
     * Returns how {@code target} can get missing ranges from the {@code available} nodes. A range is copied from one
     * filled replica, if possible in the same datacenter. A range whose filled replicas have all left is copied from every
     * other replica, since any of them may be the one that Cassandra moved the rows to.
     *
     * @param replicasDiffer whether the restore did not reconcile the replicas, so that all filled ones must be copied
     */
    public List<Transfer> planTransfers(HostId target, Set<HostId> available, boolean replicasDiffer) {
        String datacenter = ring.getMember(target).getDatacenter();
        List<HostId> peers = ring.getReplicas().stream()
                .filter(peer -> !peer.equals(target))
                .sorted(Comparator.comparing(
                        peer -> !ring.getMember(peer).getDatacenter().equals(datacenter)))
                .toList();
        return groups.stream()
                .map(group -> planTransfer(group, group.getMissing(target), peers, available, replicasDiffer))
                .filter(transfer -> !transfer.ranges().isEmpty())
                .toList();
    }

    private static Transfer planTransfer(
            Group group,
            ImmutableRangeSet<Long> missing,
            List<HostId> peers,
            Set<HostId> available,
            boolean replicasDiffer) {
        ImmutableRangeSet<Long> withoutFilledReplica = missing;
        for (HostId peer : peers) {
            withoutFilledReplica = withoutFilledReplica.difference(group.getFilled(peer));
        }
        ImmutableRangeSet<Long> withoutSource = missing.difference(withoutFilledReplica);
        ImmutableRangeSet<Long> blocked = ImmutableRangeSet.of();
        ImmutableRangeSet<Long> withPresentQuorum =
                replicasDiffer ? group.findRangesWithPresentQuorum() : ImmutableRangeSet.of();
        Map<HostId, ImmutableRangeSet<Long>> sources = new TreeMap<>();
        for (HostId peer : peers) {
            // A node that is still gaining a range cannot stream it, and is not needed beside a quorum of the present
            // replicas.
            ImmutableRangeSet<Long> distinct = group.getFilled(peer)
                    .difference(withPresentQuorum.difference(group.placement().getPresentRanges(peer)));
            ImmutableRangeSet<Long> required = withoutFilledReplica
                    .intersection(group.placement().getRanges(peer))
                    .union(replicasDiffer ? missing.intersection(distinct) : ImmutableRangeSet.of());
            ImmutableRangeSet<Long> streamable =
                    available.contains(peer) ? group.placement().getPresentRanges(peer) : ImmutableRangeSet.of();
            ImmutableRangeSet<Long> offered = group.getFilled(peer).intersection(streamable);
            sources.put(peer, required.union(withoutSource.intersection(offered)));
            withoutSource = withoutSource.difference(offered);
            blocked = blocked.union(required.difference(streamable));
        }
        ImmutableRangeSet<Long> ranges = missing.difference(withoutSource).difference(blocked);
        sources.replaceAll((peer, sourceRanges) -> sourceRanges.intersection(ranges));
        sources.values().removeIf(ImmutableRangeSet::isEmpty);
        return new Transfer(group.keyspaces(), ranges, sources);
    }

    private void addGroups(Set<String> keyspaces, Map<HostId, ImmutableRangeSet<Long>> filled) {
        for (Ring.Placement placement : ring.getPlacements()) {
            Group group = new Group(
                    new TreeSet<>(Sets.intersection(keyspaces, placement.keyspaces())), placement, new TreeMap<>());
            if (!group.keyspaces().isEmpty()) {
                filled.forEach(group::addFilled);
                groups.add(group);
            }
        }
    }
}
