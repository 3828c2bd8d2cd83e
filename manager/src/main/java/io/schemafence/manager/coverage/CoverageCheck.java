package io.schemafence.manager.coverage;

import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.NodeRanges;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.RangeReplicas;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Counts the saved replicas of every token range in every placement of a history. A saved node counts for a range only
 * if it replicates the range in each placement that can have been in force during its snapshot.
 */
public final class CoverageCheck {
    /** The key of a replication factor that applies to the whole cluster. */
    private static final String ALL_DATACENTERS = "";

    private static final TokenRange WHOLE_RING = TokenRange.newBuilder()
            .setStart(Long.MIN_VALUE)
            .setEnd(Long.MAX_VALUE)
            .build();

    /** Keyspaces that have had the same placements, given as indexes into the history. */
    private record KeyspaceGroup(List<Integer> placementIndexes, boolean system) {}

    private final PlacementHistory history;
    private final Map<String, List<Integer>> placementIndexesByKeyspace = new HashMap<>();

    /** Prepares checks against {@code history}. If it is not complete, every coverage is insufficient. */
    public CoverageCheck(PlacementHistory history) {
        this.history = history;
        for (int index = 0; history.getComplete() && index < history.getPlacementsCount(); index++) {
            for (String keyspace : history.getPlacements(index).getKeyspacesList()) {
                placementIndexesByKeyspace
                        .computeIfAbsent(keyspace, name -> new ArrayList<>())
                        .add(index);
            }
        }
    }

    /** Returns the lowest level of the keyspaces that decide a backup's status. */
    public static CoverageLevel getLowestLevel(List<KeyspaceCoverage> coverages) {
        return coverages.stream()
                .filter(coverage -> !coverage.getSystem())
                .map(KeyspaceCoverage::getLevel)
                .min(Comparator.naturalOrder())
                .orElse(CoverageLevel.COVERAGE_LEVEL_ALL);
    }

    /**
     * Returns the coverage of {@code keyspaces}.
     *
     * @param snapshotEpochs the nodes that were ready throughout their snapshot and have finished their upload
     */
    public List<KeyspaceCoverage> computeCoverage(Collection<String> keyspaces, Map<HostId, Epoch> snapshotEpochs) {
        List<Optional<Epoch>> epochsByNodeIndex = history.getNodesList().stream()
                .map(node -> Optional.ofNullable(snapshotEpochs.get(HostId.fromBytes(node.getHostId()))))
                .toList();
        List<KeyspaceCoverage> coverages = new ArrayList<>();
        groupKeyspaces(keyspaces)
                .forEach((group, names) -> coverages.add(computeRingCoverage(getPlacements(group), epochsByNodeIndex)
                        .addAllKeyspaces(names)
                        .setSystem(group.system())
                        .build()));
        return coverages;
    }

    /** Returns the ranges that each node replicated in any placement. Keyspaces without a known history are left out. */
    public List<KeyspaceOwnership> computeOwnership(Collection<String> keyspaces) {
        List<KeyspaceOwnership> ownership = new ArrayList<>();
        groupKeyspaces(keyspaces).forEach((group, names) -> {
            Map<Integer, List<TokenRange>> rangesByNodeIndex = new TreeMap<>();
            for (ReplicaPlacement placement : getPlacements(group)) {
                for (RangeReplicas replicas : placement.getRangesList()) {
                    replicas.getNodeIndexesList()
                            .forEach(nodeIndex -> appendRange(
                                    rangesByNodeIndex.computeIfAbsent(nodeIndex, key -> new ArrayList<>()),
                                    replicas.getRange()));
                }
            }
            KeyspaceOwnership.Builder builder = KeyspaceOwnership.newBuilder().addAllKeyspaces(names);
            rangesByNodeIndex.forEach((nodeIndex, ranges) -> builder.addNodes(NodeRanges.newBuilder()
                    .setHostId(history.getNodes(nodeIndex).getHostId())
                    .addAllRanges(ranges)));
            if (!group.placementIndexes().isEmpty()) {
                ownership.add(builder.build());
            }
        });
        return ownership;
    }

    private Map<KeyspaceGroup, List<String>> groupKeyspaces(Collection<String> keyspaces) {
        return keyspaces.stream()
                .collect(Collectors.groupingBy(
                        name -> new KeyspaceGroup(
                                placementIndexesByKeyspace.getOrDefault(name, List.of()),
                                SystemKeyspaces.contains(name)),
                        LinkedHashMap::new,
                        Collectors.toList()));
    }

    private List<ReplicaPlacement> getPlacements(KeyspaceGroup group) {
        return group.placementIndexes().stream()
                .map(history::getPlacements)
                .sorted(Comparator.comparingLong(ReplicaPlacement::getFirstEpoch))
                .toList();
    }

    /** Walks the ring in segments that no placement divides. */
    private KeyspaceCoverage.Builder computeRingCoverage(
            List<ReplicaPlacement> placements, List<Optional<Epoch>> snapshotEpochs) {
        if (placements.isEmpty() || placements.stream().anyMatch(placement -> placement.getRangesCount() == 0)) {
            return KeyspaceCoverage.newBuilder()
                    .setLevel(CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT)
                    .addRangesAtRisk(WHOLE_RING);
        }
        Set<CoverageLevel> levels = EnumSet.noneOf(CoverageLevel.class);
        List<TokenRange> rangesAtRisk = new ArrayList<>();
        int[] rangeIndexes = new int[placements.size()];
        long start = Long.MIN_VALUE;
        while (start < Long.MAX_VALUE) {
            List<List<Integer>> replicaSets = new ArrayList<>();
            long end = Long.MAX_VALUE;
            for (int index = 0; index < placements.size(); index++) {
                while (placements
                                .get(index)
                                .getRanges(rangeIndexes[index])
                                .getRange()
                                .getEnd()
                        <= start) {
                    rangeIndexes[index]++;
                }
                RangeReplicas replicas = placements.get(index).getRanges(rangeIndexes[index]);
                replicaSets.add(replicas.getNodeIndexesList());
                end = Math.min(end, replicas.getRange().getEnd());
            }
            CoverageLevel level = computeSegmentLevel(placements, replicaSets, snapshotEpochs);
            levels.add(level);
            if (level == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT) {
                appendRange(
                        rangesAtRisk,
                        TokenRange.newBuilder().setStart(start).setEnd(end).build());
            }
            start = end;
        }
        return KeyspaceCoverage.newBuilder().setLevel(Collections.min(levels)).addAllRangesAtRisk(rangesAtRisk);
    }

    private CoverageLevel computeSegmentLevel(
            List<ReplicaPlacement> placements, List<List<Integer>> replicaSets, List<Optional<Epoch>> snapshotEpochs) {
        Predicate<Integer> counts = nodeIndex -> snapshotEpochs
                .get(nodeIndex)
                .filter(epoch -> isReplicaUntil(epoch, nodeIndex, placements, replicaSets))
                .isPresent();
        CoverageLevel level = CoverageLevel.COVERAGE_LEVEL_ALL;
        for (int index = 0; index < placements.size(); index++) {
            List<Integer> replicas = replicaSets.get(index);
            if (!replicas.stream().allMatch(counts)) {
                if (!hasQuorum(placements.get(index), replicas, counts)) {
                    return CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT;
                }
                level = CoverageLevel.COVERAGE_LEVEL_QUORUM;
            }
        }
        return level;
    }

    /** A node that lags behind the first placement, or whose snapshot precedes the keyspace, is held to that one. */
    private static boolean isReplicaUntil(
            Epoch snapshotEpoch, int nodeIndex, List<ReplicaPlacement> placements, List<List<Integer>> replicaSets) {
        long lastEpoch = Math.max(snapshotEpoch.value(), placements.get(0).getFirstEpoch());
        for (int index = 0; index < placements.size(); index++) {
            if (placements.get(index).getFirstEpoch() <= lastEpoch
                    && !replicaSets.get(index).contains(nodeIndex)) {
                return false;
            }
        }
        return true;
    }

    /** In each datacenter, the counted replicas must intersect every write quorum. */
    private boolean hasQuorum(ReplicaPlacement placement, List<Integer> replicas, Predicate<Integer> counts) {
        return placement.getReplicationFactorsCount() > 0
                && placement.getReplicationFactorsMap().entrySet().stream().allMatch(entry -> {
                    List<Integer> localReplicas = replicas.stream()
                            .filter(nodeIndex -> entry.getKey().equals(ALL_DATACENTERS)
                                    || entry.getKey()
                                            .equals(history.getNodes(nodeIndex).getDatacenter()))
                            .toList();
                    int replicationFactor = entry.getValue();
                    int requiredCount = Math.max(localReplicas.size(), replicationFactor) - replicationFactor / 2;
                    return localReplicas.stream().filter(counts).count()
                            >= Math.min(requiredCount, localReplicas.size());
                });
    }

    private static void appendRange(List<TokenRange> ranges, TokenRange range) {
        int lastIndex = ranges.size() - 1;
        if (lastIndex >= 0 && ranges.get(lastIndex).getEnd() == range.getStart()) {
            ranges.set(
                    lastIndex,
                    ranges.get(lastIndex).toBuilder().setEnd(range.getEnd()).build());
        } else {
            ranges.add(range);
        }
    }
}
