package io.schemafence.manager.restore.ring;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.protocol.fill.KeyspacePlacement;
import io.schemafence.protocol.fill.RingDescription;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.RangeReplicas;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The replicas of the restored keyspaces. While ranges move, both a range's present and its future replicas count. */
public final class Ring {
    public static final Ring EMPTY = new Ring(RingDescription.getDefaultInstance(), Set.of());

    /** Keyspaces that share their replicas, with each distinct set of replicas. */
    record Placement(
            Set<String> keyspaces,
            Map<HostId, ImmutableRangeSet<Long>> rangesByNode,
            Map<HostId, ImmutableRangeSet<Long>> presentRangesByNode,
            Set<Set<HostId>> replicaSets) {
        /** Omits the ranges that the node gains by a movement in progress. Cassandra refuses to stream those from it. */
        ImmutableRangeSet<Long> getPresentRanges(HostId hostId) {
            return presentRangesByNode.getOrDefault(hostId, ImmutableRangeSet.of());
        }

        ImmutableRangeSet<Long> getRanges(HostId hostId) {
            return rangesByNode.getOrDefault(hostId, ImmutableRangeSet.of());
        }
    }

    private final Map<HostId, ClusterMember> members = new LinkedHashMap<>();
    private final List<Placement> placements;
    private final String version;
    private final Set<String> keyspacesNeedingAllReplicas;

    /**
     * Converts a description that includes its placements.
     *
     * @param keyspacesNeedingAllReplicas those for which only all replicas of a range are a quorum
     */
    public Ring(RingDescription description, Set<String> keyspacesNeedingAllReplicas) {
        this.keyspacesNeedingAllReplicas = keyspacesNeedingAllReplicas;
        description.getMembersList().forEach(member -> members.put(HostId.fromBytes(member.getHostId()), member));
        List<HostId> hostIds = List.copyOf(members.keySet());
        placements = description.getPlacementsList().stream()
                .map(placement -> convertPlacement(placement, hostIds))
                .toList();
        version = description.getPlacementVersion();
    }

    public String getVersion() {
        return version;
    }

    /** Returns the nodes that replicate any range. */
    public Set<HostId> getReplicas() {
        Set<HostId> replicas = new TreeSet<>();
        placements.forEach(placement -> replicas.addAll(placement.rangesByNode().keySet()));
        return replicas;
    }

    /** Returns the nodes that replicate any range of {@code keyspace}. */
    public Set<HostId> getReplicas(String keyspace) {
        Set<HostId> replicas = new TreeSet<>();
        placements.stream()
                .filter(placement -> placement.keyspaces().contains(keyspace))
                .forEach(placement -> replicas.addAll(placement.rangesByNode().keySet()));
        return replicas;
    }

    /** Returns the ranges of each replica of {@code keyspace}. Keyspaces that share their replicas get the same instance. */
    public Map<HostId, ImmutableRangeSet<Long>> getRangesByNode(String keyspace) {
        return placements.stream()
                .filter(placement -> placement.keyspaces().contains(keyspace))
                .findFirst()
                .map(Placement::rangesByNode)
                .orElse(Map.of());
    }

    /** Returns the ranges of {@code keyspace} that both {@code first} and {@code second} replicate. */
    public ImmutableRangeSet<Long> getSharedRanges(String keyspace, HostId first, HostId second) {
        return placements.stream()
                .filter(placement -> placement.keyspaces().contains(keyspace))
                .findFirst()
                .map(placement -> placement.getRanges(first).intersection(placement.getRanges(second)))
                .orElse(ImmutableRangeSet.of());
    }

    public ClusterMember getMember(HostId hostId) {
        return requireNonNull(members.get(hostId), hostId::toString);
    }

    /** Returns the keyspaces that have a range of whose replicas {@code hostIds} are not a quorum. */
    public Set<String> findKeyspacesWithoutQuorum(Set<HostId> hostIds) {
        Set<String> keyspaces = new TreeSet<>();
        placements.stream()
                .filter(placement ->
                        !placement.replicaSets().stream().allMatch(replicas -> isQuorum(hostIds, replicas)))
                .forEach(placement -> keyspaces.addAll(placement.keyspaces()));
        placements.stream()
                .filter(placement ->
                        !hostIds.containsAll(placement.rangesByNode().keySet()))
                .forEach(placement ->
                        keyspaces.addAll(Sets.intersection(keyspacesNeedingAllReplicas, placement.keyspaces())));
        return keyspaces;
    }

    /** Returns the datacenters that have a range of whose local replicas {@code hostIds} are not a majority. */
    public List<String> findDatacentersWithoutQuorum(Set<HostId> hostIds) {
        return findDatacenters(localReplicas -> !isQuorum(hostIds, localReplicas));
    }

    /** Returns the datacenters in which some write can reach {@code LOCAL_QUORUM} on other nodes than {@code hostIds}. */
    public List<String> findDatacentersWithQuorumOutside(Set<HostId> hostIds) {
        Set<HostId> others = Sets.difference(getReplicas(), hostIds);
        return findDatacenters(localReplicas -> isQuorum(others, localReplicas));
    }

    private List<String> findDatacenters(Predicate<List<HostId>> localReplicasFilter) {
        return placements.stream()
                .flatMap(placement -> placement.replicaSets().stream())
                .flatMap(replicas -> replicas.stream()
                        .collect(Collectors.groupingBy(
                                hostId -> getMember(hostId).getDatacenter()))
                        .entrySet()
                        .stream())
                .filter(localReplicas -> localReplicasFilter.test(localReplicas.getValue()))
                .map(Map.Entry::getKey)
                .distinct()
                .sorted()
                .toList();
    }

    List<Placement> getPlacements() {
        return placements;
    }

    private static boolean isQuorum(Set<HostId> hostIds, Collection<HostId> replicas) {
        return replicas.stream().filter(hostIds::contains).count() > replicas.size() / 2;
    }

    private static Placement convertPlacement(KeyspacePlacement placement, List<HostId> hostIds) {
        List<RangeReplicas> ranges = placement.getRangesList();
        return new Placement(
                new TreeSet<>(placement.getKeyspacesList()),
                groupRangesByNode(ranges, hostIds),
                groupRangesByNode(ranges.subList(0, ranges.size() - placement.getFutureRangeCount()), hostIds),
                ranges.stream()
                        .map(range -> range.getNodeIndexesList().stream()
                                .map(hostIds::get)
                                .collect(toSet()))
                        .collect(toSet()));
    }

    private static Map<HostId, ImmutableRangeSet<Long>> groupRangesByNode(
            List<RangeReplicas> ranges, List<HostId> hostIds) {
        Map<HostId, List<TokenRange>> rangesByNode = new TreeMap<>();
        for (RangeReplicas range : ranges) {
            for (int index : range.getNodeIndexesList()) {
                rangesByNode
                        .computeIfAbsent(hostIds.get(index), key -> new ArrayList<>())
                        .add(range.getRange());
            }
        }
        return new TreeMap<>(Maps.transformValues(rangesByNode, TokenRanges::toRangeSet));
    }
}
