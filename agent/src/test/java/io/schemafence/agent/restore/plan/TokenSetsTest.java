package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class TokenSetsTest {
    @Property(seed = "1")
    void containsTheTokensOfAWrappingOrPlainRange(@ForAll long start, @ForAll long end, @ForAll long token) {
        boolean expected = token != Long.MIN_VALUE
                && (start < end ? start < token && token <= end : start < token || token <= end);
        assertThat(TokenRanges.toRangeSet(List.of(createRange(start, end))).contains(token))
                .isEqualTo(expected);
    }

    @Property(seed = "2", tries = 300)
    void slicesPartitionTheSetEvenly(
            @ForAll @Size(min = 2, max = 12) Set<Long> boundaries,
            @ForAll @IntRange(min = 1, max = 20) int sliceCount) {
        List<TokenRange> ranges = Lists.partition(boundaries.stream().sorted().toList(), 2).stream()
                .filter(pair -> pair.size() == 2)
                .map(pair -> createRange(pair.get(0), pair.get(1)))
                .toList();
        ImmutableRangeSet<Long> tokens = TokenRanges.toRangeSet(ranges);

        List<ImmutableRangeSet<Long>> slices = TokenSets.splitEvenly(tokens, sliceCount);

        ImmutableRangeSet.Builder<Long> disjointUnion = ImmutableRangeSet.builder();
        slices.forEach(disjointUnion::addAll);
        assertThat(TokenRanges.toRanges(disjointUnion.build())).isEqualTo(ranges);
        assertThat(slices)
                .hasSizeLessThanOrEqualTo(sliceCount)
                .allSatisfy(slice -> assertThat(TokenRanges.countTokens(slice))
                        .isLessThanOrEqualTo(TokenRanges.countTokens(tokens) / sliceCount * 1.001 + 1));
    }

    private static TokenRange createRange(long start, long end) {
        return TokenRange.newBuilder().setStart(start).setEnd(end).build();
    }
}
