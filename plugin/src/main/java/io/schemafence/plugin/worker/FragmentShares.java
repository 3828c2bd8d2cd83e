package io.schemafence.plugin.worker;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.MergeInput;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates how many distinct partitions fragments add to a merge, which sizes its Bloom filters. Fragments have no key
 * sketch, so the saved nodes that supply a token are assumed to have the same partitions there.
 */
final class FragmentShares {
    /** By whether the rows are repaired, and then by saved node. */
    private final Map<Boolean, Map<String, RangeSet<Long>>> suppliedRanges = new HashMap<>();

    FragmentShares(List<MergeInput> inputs) {
        for (MergeInput input : inputs) {
            if (input.hasSeries() && !input.getSeries().hasDictionaryId()) {
                getNodeRanges(input.getSeries())
                        .computeIfAbsent(input.getName(), unused -> TreeRangeSet.create())
                        .addAll(TokenRanges.toRangeSet(input.getRangesList()));
            }
        }
    }

    /** Returns the fraction of the partitions of {@code series} that remains if each is shared among its suppliers. */
    double computeShare(FragmentSeries series) {
        Collection<RangeSet<Long>> nodes = getNodeRanges(series).values();
        double sharedCount = 0;
        double totalCount = 0;
        for (int index = 0; index < series.getLengthsCount(); index++) {
            Long token = series.getLastTokens(index);
            int supplierCount = 0;
            for (RangeSet<Long> ranges : nodes) {
                supplierCount += ranges.contains(token) ? 1 : 0;
            }
            sharedCount += (double) series.getPartitionCounts(index) / Math.max(1, supplierCount);
            totalCount += series.getPartitionCounts(index);
        }
        return sharedCount / Math.max(1, totalCount);
    }

    private Map<String, RangeSet<Long>> getNodeRanges(FragmentSeries series) {
        return suppliedRanges.computeIfAbsent(series.getHeader().getRepairedAt() > 0, unused -> new HashMap<>());
    }
}
