package io.schemafence.protocol.plugin;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;

/** Limits and arithmetic of {@link FragmentSeries}. */
public final class Fragments {
    /** The limit on the length of one fragment. */
    public static final int MAX_LENGTH = 1 << 20;

    private Fragments() {}

    /** Returns the series with only those fragments that can hold a token of {@code ranges}. Their offsets stay the same. */
    public static FragmentSeries selectFragments(FragmentSeries series, RangeSet<Long> ranges) {
        FragmentSeries.Builder selection = series.toBuilder()
                .clearOffsets()
                .clearLengths()
                .clearFirstTokens()
                .clearLastTokens()
                .clearPartitionCounts();
        for (int index = 0; index < series.getLengthsCount(); index++) {
            if (ranges.intersects(Range.closed(series.getFirstTokens(index), series.getLastTokens(index)))) {
                selection
                        .addOffsets(series.getOffsets(index))
                        .addLengths(series.getLengths(index))
                        .addFirstTokens(series.getFirstTokens(index))
                        .addLastTokens(series.getLastTokens(index))
                        .addPartitionCounts(series.getPartitionCounts(index));
            }
        }
        return selection.build();
    }

    /** Returns the number of bytes of all fragments that {@code series} lists. */
    public static long sumLengths(FragmentSeries series) {
        return series.getLengthsList().stream().mapToLong(Integer::longValue).sum();
    }
}
