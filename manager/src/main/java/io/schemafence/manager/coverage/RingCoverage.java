package io.schemafence.manager.coverage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.ReplicaQuorum;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.Epoch;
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
import java.util.stream.IntStream;

/** Computes, once, the coverage of keyspaces that have the same placements and the same gaps. */
final class RingCoverage {
    /** The key of a replication factor that applies to the whole cluster. */
    private static final String ALL_DATACENTERS = "";

    /** A saved node's gaps: those that concern any write, and those too that concern only repaired data. */
    private record Replica(Epoch snapshotEpoch, RangeSet<Long> uncountedRanges, RangeSet<Long> incompleteRanges) {}

    /** At least {@code requiredCount} of the nodes are needed. */
    private record Quorum(List<Integer> nodeIndexes, int requiredCount) {}

    private final Map<Quorum, RangeSet<Long>> rangesByQuorum = new LinkedHashMap<>();
    private final Map<Integer, Replica> savedReplicas = new HashMap<>();
    private final List<PlacementNode> nodes;
    private final List<ReplicaPlacement> placements;

    /**
     * Prepares the computation.
     *
     * @param placements oldest first
     * @param saved with only the gaps of the keyspaces in question
     */
    RingCoverage(List<PlacementNode> nodes, List<ReplicaPlacement> placements, Map<HostId, SavedReplica> saved) {
        this.nodes = nodes;
        this.placements = placements;
        for (int index = 0; index < nodes.size(); index++) {
            SavedReplica replica = saved.get(HostId.fromBytes(nodes.get(index).getHostId()));
            if (replica != null) {
                savedReplicas.put(index, classifyGaps(replica));
            }
        }
    }

    /** Walks the ring in segments that no placement divides. */
    KeyspaceCoverage.Builder computeCoverage() {
        if (placements.isEmpty() || placements.stream().anyMatch(placement -> placement.getRangesCount() == 0)) {
            return KeyspaceCoverage.newBuilder()
                    .setLevel(CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT)
                    .addAllRangesAtRisk(TokenRanges.toRanges(TokenRanges.WHOLE_RING));
        }
        Set<CoverageLevel> levels = EnumSet.noneOf(CoverageLevel.class);
        RangeSet<Long> rangesAtRisk = TreeRangeSet.create();
        int[] rangeIndexes = new int[placements.size()];
        long start = Long.MIN_VALUE;
        while (start < Long.MAX_VALUE) {
            List<List<Integer>> replicaSets = new ArrayList<>();
            long end = Long.MAX_VALUE;
            for (int index = 0; index < placements.size(); index++) {
                ReplicaPlacement placement = placements.get(index);
                while (placement.getRanges(rangeIndexes[index]).getRange().getEnd() <= start) {
                    rangeIndexes[index]++;
                }
                RangeReplicas replicas = placement.getRanges(rangeIndexes[index]);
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
        return coverage;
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

    /**
     * Returns whether a node was saved, and replicated the segment in each placement that can have been in force during
     * its snapshot. One that lags behind the first placement, or whose snapshot precedes the keyspace, is held to that.
     */
    private boolean isSaved(int nodeIndex, List<List<Integer>> replicaSets) {
        Replica replica = savedReplicas.get(nodeIndex);
        if (replica == null) {
            return false;
        }
        long lastEpoch =
                Math.max(replica.snapshotEpoch().value(), placements.get(0).getFirstEpoch());
        return IntStream.range(0, placements.size())
                .allMatch(index -> placements.get(index).getFirstEpoch() > lastEpoch
                        || replicaSets.get(index).contains(nodeIndex));
    }

    /**
     * In each datacenter, the replicas without a gap must intersect every write quorum. Repaired data was on every
     * replica, so one that still has it is enough.
     */
    private List<Quorum> listQuorums(
            ReplicaPlacement placement, Range<Long> segment, List<Integer> replicas, List<Integer> saved) {
        List<Quorum> quorums = new ArrayList<>();
        placement.getReplicationFactorsMap().forEach((datacenter, replicationFactor) -> {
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

    private static Replica classifyGaps(SavedReplica replica) {
        return new Replica(
                replica.snapshotEpoch(),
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
