package io.schemafence.manager.coverage;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.ReplicaQuorum;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.PlacementNode;
import io.schemafence.protocol.plugin.RangeReplicas;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Computes the coverage of keyspaces that have the same placements and the same gaps. That is a function of a {@link Ring},
 * which has no epoch or name, so consecutive backups of the same nodes share one result.
 */
final class RingCoverage {
    /** The key of a replication factor that applies to the whole cluster. */
    private static final String ALL_DATACENTERS = "";

    /** About 60 MB: ten results for 1,000 nodes with 16 tokens. */
    private static final int MAX_CACHED_RANGE_COUNT = 160_000;

    private static final LoadingCache<Ring, KeyspaceCoverage> RESULTS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_RANGE_COUNT)
            .weigher((Ring ring, KeyspaceCoverage coverage) -> ring.countRanges())
            .build(CacheLoader.from(ring -> new RingCoverage(ring).walkRing()));

    /**
     * A saved node.
     *
     * @param placementCount the number of placements, from the first on, that can have been in force during its snapshot
     * @param uncountedRanges the gaps that concern any write
     * @param incompleteRanges those too that concern only repaired data
     */
    private record Replica(int placementCount, RangeSet<Long> uncountedRanges, RangeSet<Long> incompleteRanges) {}

    private record Placement(Map<String, Integer> replicationFactors, List<RangeReplicas> ranges) {}

    /** {@code savedReplicas} is keyed by the index into {@code nodes}. */
    private record Ring(List<PlacementNode> nodes, List<Placement> placements, Map<Integer, Replica> savedReplicas) {
        int countRanges() {
            return 1
                    + nodes.size()
                    + placements.stream()
                            .mapToInt(placement -> placement.ranges().size())
                            .sum();
        }
    }

    /** At least {@code requiredCount} of the nodes are needed. */
    private record Quorum(List<Integer> nodeIndexes, int requiredCount) {}

    private final Map<Quorum, RangeSet<Long>> rangesByQuorum = new LinkedHashMap<>();
    private final Map<Integer, Replica> savedReplicas;
    private final List<PlacementNode> nodes;
    private final List<Placement> placements;

    private RingCoverage(Ring ring) {
        nodes = ring.nodes();
        placements = ring.placements();
        savedReplicas = ring.savedReplicas();
    }

    /**
     * Returns the coverage without its keyspaces.
     *
     * @param placements oldest first
     * @param saved with only the gaps of the keyspaces in question
     */
    static KeyspaceCoverage computeCoverage(
            List<PlacementNode> nodes, List<ReplicaPlacement> placements, Map<HostId, SavedReplica> saved) {
        Map<Integer, Replica> savedReplicas = new HashMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            SavedReplica replica = saved.get(HostId.fromBytes(nodes.get(index).getHostId()));
            if (replica != null) {
                savedReplicas.put(index, describeReplica(replica, placements));
            }
        }
        return RESULTS.getUnchecked(new Ring(
                nodes,
                placements.stream()
                        .map(placement ->
                                new Placement(placement.getReplicationFactorsMap(), placement.getRangesList()))
                        .toList(),
                savedReplicas));
    }

    /** Walks the ring in segments that no placement divides. */
    private KeyspaceCoverage walkRing() {
        if (placements.isEmpty()
                || placements.stream().anyMatch(placement -> placement.ranges().isEmpty())) {
            return KeyspaceCoverage.newBuilder()
                    .setLevel(CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT)
                    .addAllRangesAtRisk(TokenRanges.toRanges(TokenRanges.WHOLE_RING))
                    .build();
        }
        Set<CoverageLevel> levels = EnumSet.noneOf(CoverageLevel.class);
        RangeSet<Long> rangesAtRisk = TreeRangeSet.create();
        int[] rangeIndexes = new int[placements.size()];
        long start = Long.MIN_VALUE;
        while (start < Long.MAX_VALUE) {
            List<List<Integer>> replicaSets = new ArrayList<>();
            long end = Long.MAX_VALUE;
            for (int index = 0; index < placements.size(); index++) {
                List<RangeReplicas> ranges = placements.get(index).ranges();
                while (ranges.get(rangeIndexes[index]).getRange().getEnd() <= start) {
                    rangeIndexes[index]++;
                }
                RangeReplicas replicas = ranges.get(rangeIndexes[index]);
                replicaSets.add(replicas.getNodeIndexesList());
                end = Math.min(end, replicas.getRange().getEnd());
            }
            Range<Long> segment = Range.openClosed(start, end);
            CoverageLevel level = computeSegmentLevel(segment, replicaSets);
            levels.add(level);
            if (level == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT) {
                rangesAtRisk.add(segment);
            }
            start = end;
        }
        KeyspaceCoverage.Builder coverage = KeyspaceCoverage.newBuilder()
                .setLevel(Collections.min(levels))
                .addAllRangesAtRisk(TokenRanges.toRanges(rangesAtRisk));
        nodes.forEach(node -> coverage.addHostIds(node.getHostId()));
        rangesByQuorum.forEach((quorum, ranges) -> coverage.addQuorums(ReplicaQuorum.newBuilder()
                .addAllNodeIndexes(quorum.nodeIndexes())
                .setRequiredCount(quorum.requiredCount())
                .addAllRanges(TokenRanges.toRanges(ranges))));
        return coverage.build();
    }

    /** All replicas together hold whatever the cluster holds, so gaps matter only where one is not saved. */
    private CoverageLevel computeSegmentLevel(Range<Long> segment, List<List<Integer>> replicaSets) {
        CoverageLevel level = CoverageLevel.COVERAGE_LEVEL_ALL;
        for (int index = 0; index < placements.size(); index++) {
            List<Integer> replicas = replicaSets.get(index);
            List<Integer> saved =
                    replicas.stream().filter(node -> isSaved(node, replicaSets)).toList();
            List<Quorum> quorums = listQuorums(placements.get(index), segment, replicas, saved);
            quorums.forEach(quorum -> rangesByQuorum
                    .computeIfAbsent(quorum, key -> TreeRangeSet.create())
                    .add(segment));
            if (saved.size() < replicas.size() && level != CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT) {
                level = !quorums.isEmpty()
                                && quorums.stream()
                                        .allMatch(quorum -> quorum.nodeIndexes().size() >= quorum.requiredCount())
                        ? CoverageLevel.COVERAGE_LEVEL_QUORUM
                        : CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT;
            }
        }
        return level;
    }

    /** Returns whether a node was saved, and replicated the segment in each placement that can have been in force during its snapshot. */
    private boolean isSaved(int nodeIndex, List<List<Integer>> replicaSets) {
        Replica replica = savedReplicas.get(nodeIndex);
        return replica != null
                && replicaSets.subList(0, replica.placementCount()).stream()
                        .allMatch(replicas -> replicas.contains(nodeIndex));
    }

    /**
     * In each datacenter, the replicas without a gap must intersect every write quorum. Repaired data was on every
     * replica, so one that still has it is enough.
     */
    private List<Quorum> listQuorums(
            Placement placement, Range<Long> segment, List<Integer> replicas, List<Integer> saved) {
        List<Quorum> quorums = new ArrayList<>();
        placement.replicationFactors().forEach((datacenter, replicationFactor) -> {
            Predicate<Integer> isLocal = node -> datacenter.equals(ALL_DATACENTERS)
                    || datacenter.equals(nodes.get(node).getDatacenter());
            int replicaCount = (int) replicas.stream().filter(isLocal).count();
            List<Integer> counted = saved.stream()
                    .filter(node -> isLocal.test(node)
                            && !getReplica(node).uncountedRanges().intersects(segment))
                    .toList();
            int requiredCount =
                    Math.min(Math.max(replicaCount, replicationFactor) - replicationFactor / 2, replicaCount);
            quorums.add(new Quorum(counted, requiredCount));
            List<Integer> complete = counted.stream()
                    .filter(node -> !getReplica(node).incompleteRanges().intersects(segment))
                    .toList();
            if (complete.size() < counted.size()) {
                quorums.add(new Quorum(complete, 1));
            }
        });
        return quorums;
    }

    /** A node that lags behind the first placement, or whose snapshot precedes the keyspace, is held to that placement. */
    private static Replica describeReplica(SavedReplica replica, List<ReplicaPlacement> placements) {
        long lastEpoch = Math.max(
                replica.snapshotEpoch().value(),
                placements.isEmpty() ? 0 : placements.get(0).getFirstEpoch());
        return new Replica(
                (int) placements.stream()
                        .filter(placement -> placement.getFirstEpoch() <= lastEpoch)
                        .count(),
                mergeRanges(replica.gaps(), gap -> gap.getCause() != DataGap.Cause.REPAIRED_DATA_MISSING),
                mergeRanges(replica.gaps(), gap -> true));
    }

    private static ImmutableRangeSet<Long> getRanges(DataGap gap) {
        return gap.getRangesCount() == 0 ? TokenRanges.WHOLE_RING : TokenRanges.toRangeSet(gap.getRangesList());
    }

    private Replica getReplica(int nodeIndex) {
        return Objects.requireNonNull(savedReplicas.get(nodeIndex));
    }

    private static RangeSet<Long> mergeRanges(List<DataGap> gaps, Predicate<DataGap> isSelected) {
        return gaps.stream()
                .filter(isSelected)
                .map(RingCoverage::getRanges)
                .reduce(ImmutableRangeSet.of(), ImmutableRangeSet::union);
    }
}
