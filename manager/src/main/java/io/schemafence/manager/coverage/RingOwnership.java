package io.schemafence.manager.coverage;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.NodeRanges;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.PlacementNode;
import io.schemafence.protocol.plugin.RangeReplicas;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes the ranges that each node has replicated. Consecutive backups of an unchanged ring share one result. */
final class RingOwnership {
    /** About 20 MB: four replication settings of 1,000 nodes with 16 tokens. */
    private static final int MAX_CACHED_RANGE_COUNT = 70_000;

    private static final LoadingCache<Ring, KeyspaceOwnership> RESULTS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_RANGE_COUNT)
            .weigher((Ring ring, KeyspaceOwnership ownership) ->
                    1 + ring.ranges().size())
            .build(CacheLoader.from(RingOwnership::groupRanges));

    private record Ring(List<PlacementNode> nodes, List<RangeReplicas> ranges) {}

    private RingOwnership() {}

    /** Returns the ownership, without its keyspaces, in any of {@code placements}. */
    static KeyspaceOwnership computeOwnership(List<PlacementNode> nodes, List<ReplicaPlacement> placements) {
        return RESULTS.getUnchecked(new Ring(
                nodes,
                placements.stream()
                        .flatMap(placement -> placement.getRangesList().stream())
                        .toList()));
    }

    private static KeyspaceOwnership groupRanges(Ring ring) {
        Map<Integer, List<TokenRange>> rangesByNodeIndex = new TreeMap<>();
        for (RangeReplicas replicas : ring.ranges()) {
            replicas.getNodeIndexesList()
                    .forEach(nodeIndex -> appendRange(
                            rangesByNodeIndex.computeIfAbsent(nodeIndex, key -> new ArrayList<>()),
                            replicas.getRange()));
        }
        KeyspaceOwnership.Builder ownership = KeyspaceOwnership.newBuilder();
        rangesByNodeIndex.forEach((nodeIndex, ranges) -> ownership.addNodes(NodeRanges.newBuilder()
                .setHostId(ring.nodes().get(nodeIndex).getHostId())
                .addAllRanges(ranges)));
        return ownership.build();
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
