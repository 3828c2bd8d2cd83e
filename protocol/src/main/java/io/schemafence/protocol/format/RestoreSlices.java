package io.schemafence.protocol.format;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.input.InvalidInputException;
import java.math.BigInteger;
import java.util.List;

/** The tokens of the batches into which a restore divides a large table. */
public final class RestoreSlices {
    private RestoreSlices() {}

    /**
     * Returns one of {@code sliceCount} sets that partition the ring. The ascending {@code sliceTokens} divide the ring into
     * segments, and the set has the same part of each segment.
     */
    public static ImmutableRangeSet<Long> computeRanges(List<Long> sliceTokens, int sliceIndex, int sliceCount) {
        InvalidInputException.checkInput(
                sliceIndex >= 0 && sliceIndex < sliceCount,
                "sliceIndex is %s, but sliceCount is %s",
                sliceIndex,
                sliceCount);
        RangeSet<Long> ranges = TreeRangeSet.create();
        long start = Long.MIN_VALUE;
        for (long end : Iterables.concat(sliceTokens, List.of(Long.MAX_VALUE))) {
            InvalidInputException.checkInput(start <= end, "sliceTokens must ascend, but %s follows %s", end, start);
            ranges.add(Range.openClosed(
                    interpolateToken(start, end, sliceIndex, sliceCount),
                    interpolateToken(start, end, sliceIndex + 1, sliceCount)));
            start = end;
        }
        return ImmutableRangeSet.copyOf(ranges);
    }

    private static long interpolateToken(long start, long end, int numerator, int denominator) {
        return start
                + BigInteger.valueOf(end)
                        .subtract(BigInteger.valueOf(start))
                        .multiply(BigInteger.valueOf(numerator))
                        .divide(BigInteger.valueOf(denominator))
                        .longValue();
    }
}
