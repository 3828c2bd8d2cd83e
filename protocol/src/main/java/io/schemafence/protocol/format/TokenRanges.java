package io.schemafence.protocol.format;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.UnsignedLong;
import java.util.List;

/** Converts between stored token ranges and sets of tokens. Every range excludes its start and includes its end. */
public final class TokenRanges {
    /** No partition has the minimum token. */
    public static final ImmutableRangeSet<Long> WHOLE_RING =
            ImmutableRangeSet.of(Range.openClosed(Long.MIN_VALUE, Long.MAX_VALUE));

    private TokenRanges() {}

    /** Converts ranges that may overlap. A range whose end is not after its start wraps around the ring. */
    public static ImmutableRangeSet<Long> toRangeSet(List<TokenRange> ranges) {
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
                .map(range -> createRange(range.lowerEndpoint(), range.upperEndpoint()))
                .toList();
    }

    /** Returns the approximate number of {@code tokens}. */
    public static double countTokens(RangeSet<Long> tokens) {
        return tokens.asRanges().stream().mapToDouble(TokenRanges::countTokens).sum();
    }

    public static double countTokens(Range<Long> range) {
        return UnsignedLong.fromLongBits(range.upperEndpoint() - range.lowerEndpoint())
                .doubleValue();
    }

    public static TokenRange createRange(long start, long end) {
        return TokenRange.newBuilder().setStart(start).setEnd(end).build();
    }
}
