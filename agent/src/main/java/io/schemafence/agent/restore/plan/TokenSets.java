package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.format.TokenRange;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Sets of tokens. Every range in them excludes its start and includes its end. */
public final class TokenSets {
    /** No partition has the minimum token. */
    public static final ImmutableRangeSet<Long> WHOLE_RING =
            ImmutableRangeSet.of(Range.openClosed(Long.MIN_VALUE, Long.MAX_VALUE));

    private TokenSets() {}

    /** Converts ranges that may overlap. A range whose end is not after its start wraps around the ring. */
    public static ImmutableRangeSet<Long> fromRanges(List<TokenRange> ranges) {
        RangeSet<Long> tokens = TreeRangeSet.create();
        for (TokenRange range : ranges) {
            if (range.getStart() < range.getEnd()) {
                tokens.add(Range.openClosed(range.getStart(), range.getEnd()));
            } else {
                tokens.add(Range.openClosed(range.getStart(), Long.MAX_VALUE));
                tokens.add(Range.openClosed(Long.MIN_VALUE, range.getEnd()));
            }
        }
        return ImmutableRangeSet.copyOf(tokens);
    }

    /** Returns sorted ranges that neither wrap nor touch. */
    public static List<TokenRange> toRanges(RangeSet<Long> tokens) {
        return tokens.asRanges().stream()
                .map(range -> TokenRange.newBuilder()
                        .setStart(range.lowerEndpoint())
                        .setEnd(range.upperEndpoint())
                        .build())
                .toList();
    }

    static double countTokens(RangeSet<Long> tokens) {
        return tokens.asRanges().stream()
                .mapToDouble(range -> countTokens(range).doubleValue())
                .sum();
    }

    /** Partitions the tokens into at most {@code sliceCount} consecutive sets of nearly equal size. */
    static List<ImmutableRangeSet<Long>> splitEvenly(ImmutableRangeSet<Long> tokens, int sliceCount) {
        BigInteger total =
                tokens.asRanges().stream().map(TokenSets::countTokens).reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger sliceSize = total.divide(BigInteger.valueOf(sliceCount)).add(BigInteger.ONE);
        List<ImmutableRangeSet<Long>> slices = new ArrayList<>();
        long sliceStart = Long.MIN_VALUE;
        BigInteger nextBoundary = sliceSize;
        for (Range<Long> range : tokens.asRanges()) {
            for (; nextBoundary.compareTo(countTokens(range)) < 0; nextBoundary = nextBoundary.add(sliceSize)) {
                long sliceEnd = range.lowerEndpoint() + nextBoundary.longValue();
                slices.add(tokens.subRangeSet(Range.openClosed(sliceStart, sliceEnd)));
                sliceStart = sliceEnd;
            }
            nextBoundary = nextBoundary.subtract(countTokens(range));
        }
        slices.add(tokens.subRangeSet(Range.openClosed(sliceStart, Long.MAX_VALUE)));
        return slices;
    }

    private static BigInteger countTokens(Range<Long> range) {
        return BigInteger.valueOf(range.upperEndpoint()).subtract(BigInteger.valueOf(range.lowerEndpoint()));
    }
}
