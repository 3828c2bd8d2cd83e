package io.schemafence.repository.coverage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides from a root manifest alone whether a restore can do without some saved nodes. */
public final class SavedCoverage {
    private SavedCoverage() {}

    /**
     * Returns the ranges of {@code excludedNodes} in which the other saved nodes may lack a write that a quorum
     * acknowledged. A node that has reported a problem with {@code table} does not count either.
     */
    public static List<TokenRange> findRangesAtRisk(
            RootManifest root, String keyspace, TableId table, Set<HostId> excludedNodes) {
        Map<HostId, ImmutableRangeSet<Long>> ownership = root.getOwnershipList().stream()
                .filter(owned -> owned.getKeyspacesList().contains(keyspace))
                .flatMap(owned -> owned.getNodesList().stream())
                .collect(Collectors.toMap(
                        node -> HostId.fromBytes(node.getHostId()),
                        node -> TokenRanges.toRangeSet(node.getRangesList())));
        Set<HostId> uncountedNodes = new HashSet<>(excludedNodes);
        root.getTableProblemsList().stream()
                .filter(problem -> problem.getTableId().equals(table.toBytes())
                        && !problem.getHostId().isEmpty())
                .flatMap(problem -> Stream.concat(
                        Stream.of(problem.getHostId()),
                        BitSet.valueOf(problem.getNodeBitmap().toByteArray()).stream()
                                .mapToObj(
                                        index -> root.getNodes(index).getNode().getHostId())))
                .forEach(hostId -> uncountedNodes.add(HostId.fromBytes(hostId)));
        RangeSet<Long> excludedRanges = TreeRangeSet.create();
        excludedNodes.forEach(node -> excludedRanges.addAll(
                ownership.getOrDefault(node, ownership.isEmpty() ? TokenRanges.WHOLE_RING : ImmutableRangeSet.of())));
        ImmutableRangeSet<Long> withoutQuorum = root.getKeyspaceCoverageList().stream()
                .filter(coverage -> coverage.getKeyspacesList().contains(keyspace) && !ownership.isEmpty())
                .findFirst()
                .map(coverage -> TokenRanges.toRangeSet(
                        coverage.getQuorumsCount() > 0
                                ? findUnmetQuorums(coverage, uncountedNodes)
                                : findUnmetMajorities(root, ownership, uncountedNodes)))
                .orElse(TokenRanges.WHOLE_RING);
        return TokenRanges.toRanges(withoutQuorum.intersection(excludedRanges));
    }

    private static List<TokenRange> findUnmetQuorums(KeyspaceCoverage coverage, Set<HostId> uncountedNodes) {
        return coverage.getQuorumsList().stream()
                .filter(quorum -> quorum.getNodeIndexesList().stream()
                                .filter(index -> !uncountedNodes.contains(HostId.fromBytes(coverage.getHostIds(index))))
                                .count()
                        < quorum.getRequiredCount())
                .flatMap(quorum -> quorum.getRangesList().stream())
                .toList();
    }

    /** For a manifest that records no quorums: requires half of a range's replicas in each datacenter. */
    private static List<TokenRange> findUnmetMajorities(
            RootManifest root, Map<HostId, ImmutableRangeSet<Long>> ownership, Set<HostId> uncountedNodes) {
        Map<HostId, String> datacenters = new HashMap<>();
        Consumer<RingNode> addNode = node -> datacenters.put(HostId.fromBytes(node.getHostId()), node.getDatacenter());
        root.getNodesList().forEach(saved -> addNode.accept(saved.getNode()));
        Set<HostId> countedNodes = Set.copyOf(Sets.difference(datacenters.keySet(), uncountedNodes));
        root.getMissingNodesList().forEach(missing -> addNode.accept(missing.getNode()));
        TreeSet<Long> bounds = ownership.values().stream()
                .flatMap(ranges -> ranges.asRanges().stream())
                .flatMap(range -> Stream.of(range.lowerEndpoint(), range.upperEndpoint()))
                .collect(Collectors.toCollection(TreeSet::new));
        return bounds.stream()
                .skip(1)
                .filter(end -> Maps.filterValues(ownership, ranges -> ranges.contains(end)).keySet().stream()
                        .collect(Collectors.groupingBy(node -> datacenters.getOrDefault(node, "")))
                        .values()
                        .stream()
                        .anyMatch(replicas -> 2
                                        * replicas.stream()
                                                .filter(countedNodes::contains)
                                                .count()
                                < replicas.size()))
                .map(end -> TokenRanges.createRange(Objects.requireNonNull(bounds.lower(end)), end))
                .toList();
    }
}
