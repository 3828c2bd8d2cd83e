package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.schemafence.protocol.format.TokenRanges;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Sets of tokens. Every range in them excludes its start and includes its end. */
public final class TokenSets {

    private TokenSets() {}

    /** Returns the common tokens. It is fast if {@code bounds} has all of {@code tokens}, as for every small table of a reader. */
    static ImmutableRangeSet<Long> intersect(ImmutableRangeSet<Long> tokens, ImmutableRangeSet<Long> bounds) {
        return bounds.enclosesAll(tokens) ? tokens : tokens.intersection(bounds);
    }

    /** Returns those of the ascending {@code cutTokens} that divide {@code tokens}, and the end of each range. */
    public static List<Long> selectCutTokens(List<Long> cutTokens, RangeSet<Long> tokens) {
        return Stream.concat(
                        cutTokens.stream().filter(tokens::contains),
                        tokens.asRanges().stream().map(Range::upperEndpoint))
                .sorted()
                .distinct()
                .toList();
    }

    /** Returns about the first {@code fraction} of the tokens. */
    public static ImmutableRangeSet<Long> selectFirst(ImmutableRangeSet<Long> tokens, double fraction) {
        double remaining = fraction * TokenRanges.countTokens(tokens);
        for (Range<Long> range : tokens.asRanges()) {
            if (remaining < countTokens(range).doubleValue()) {
                return tokens.subRangeSet(
                        Range.atMost((long) (range.lowerEndpoint().doubleValue() + remaining)));
            }
            remaining -= countTokens(range).doubleValue();
        }
        return tokens;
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
