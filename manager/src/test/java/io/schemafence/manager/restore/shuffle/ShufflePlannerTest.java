package io.schemafence.manager.restore.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.schemafence.protocol.format.RestoreBatch;
import io.schemafence.protocol.format.ShufflePlan;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShufflePlannerTest {
    private static final long GIB = 1L << 30;
    private static final HostId SOURCE = new HostId(new UUID(0, 1));

    @Test
    void batchesCoverEveryTableInOrderAndThreeFitTheCapacity() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            NavigableMap<TableId, Long> tables = new TreeMap<>();
            long largestBytes = 1L << random.nextInt(42);
            for (int rank = 1 + random.nextInt(3000); rank > 0; rank--) {
                tables.put(new TableId(new UUID(random.nextLong(), random.nextLong())), largestBytes / rank);
            }
            long nodeBytes = tables.values().stream().mapToLong(Long::longValue).sum();
            long capacityBytes = 3 + nodeBytes / (1 + random.nextInt(4));

            ShufflePlan plan = ShufflePlanner.planShuffle(
                            tables, Map.of(SOURCE, nodeBytes), List.of(TokenRanges.WHOLE_RING), capacityBytes)
                    .orElseThrow();

            NavigableMap<TableId, Long> remaining = new TreeMap<>(tables);
            int nextSliceIndex = 0;
            for (RestoreBatch batch : plan.getBatchesList()) {
                TableId lastId = TableId.fromBytes(batch.getLastTableId());
                List<TableId> members = remaining.keySet().stream()
                        .takeWhile(id -> id.compareTo(lastId) <= 0)
                        .toList();
                assertThat(members)
                        .as("seed %d", seed)
                        .contains(lastId)
                        .hasSizeLessThanOrEqualTo(batch.getSliceCount() > 1 ? 1 : BatchPlanner.MAX_TABLE_COUNT);
                assertThat(batch.getSliceIndex()).isEqualTo(nextSliceIndex);
                assertThat(batch.getNodeBytes())
                        .isEqualTo(members.stream().mapToLong(tables::get).sum() / batch.getSliceCount())
                        .isLessThanOrEqualTo(capacityBytes / 3);
                nextSliceIndex = (nextSliceIndex + 1) % batch.getSliceCount();
                if (nextSliceIndex == 0) {
                    members.forEach(remaining::remove);
                }
            }
            assertThat(remaining).isEmpty();
            assertThat(plan.getWindowBytes()).isLessThanOrEqualTo(capacityBytes);
        }
    }

    @Test
    void tableIsSlicedOnlyIfItDoesNotFit() {
        assertThat(planTable(10 * GIB, 100 * GIB).orElseThrow().getBatchesCount())
                .isEqualTo(1);
        assertThat(planTable(10 * GIB, 6 * GIB).orElseThrow().getBatchesCount()).isEqualTo(5);
        assertThat(planTable(10 * GIB, GIB / 100)).isEmpty();
        assertThat(planTable(0, -1)).isEmpty();
    }

    @Test
    void slicesAreContiguousUnlessASourceWouldBeInFewOfThem() {
        ImmutableRangeSet<Long> eighth = ImmutableRangeSet.of(Range.openClosed(0L, 1L << 61));

        assertThat(ShufflePlanner.selectSliceTokens(List.of(TokenRanges.WHOLE_RING), 4))
                .isEmpty();
        assertThat(ShufflePlanner.selectSliceTokens(List.of(eighth), 4))
                .hasSize(3)
                .isSorted();
    }

    private static Optional<ShufflePlan> planTable(long tableBytes, long capacityBytes) {
        return ShufflePlanner.planShuffle(
                new TreeMap<>(Map.of(new TableId(new UUID(0, 1)), tableBytes)),
                Map.of(SOURCE, tableBytes),
                List.of(TokenRanges.WHOLE_RING),
                capacityBytes);
    }
}
