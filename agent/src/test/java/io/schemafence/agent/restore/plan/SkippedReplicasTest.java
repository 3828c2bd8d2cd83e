package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SkippedReplicasTest {
    private static final HostId FIRST = new HostId(new UUID(0, 1));
    private static final HostId SECOND = new HostId(new UUID(0, 2));

    @Test
    void twoOfThreeReplicasMayBeUnreadableOnlyInDifferentRanges() {
        assertThat(findUncoveredRanges(createRange(0, 10), createRange(10, 20)).asRanges())
                .isEmpty();
        assertThat(findUncoveredRanges(createRange(0, 12), createRange(10, 20))).isEqualTo(createRange(10, 12));
    }

    @Test
    void ignoresRangesAtRiskInWhichNothingIsSkipped() {
        assertThat(SkippedReplicas.findUncoveredRanges(Map.of(FIRST, createRange(0, 10)), nodes -> createRange(8, 30)))
                .isEqualTo(createRange(8, 10));
    }

    private static ImmutableRangeSet<Long> findUncoveredRanges(
            ImmutableRangeSet<Long> first, ImmutableRangeSet<Long> second) {
        return SkippedReplicas.findUncoveredRanges(
                Map.of(FIRST, first, SECOND, second),
                nodes -> nodes.size() > 1 ? TokenRanges.WHOLE_RING : ImmutableRangeSet.of());
    }

    private static ImmutableRangeSet<Long> createRange(long start, long end) {
        return ImmutableRangeSet.of(Range.openClosed(start, end));
    }
}
