package io.schemafence.manager.restore.shuffle;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.format.RestoreBatch;
import io.schemafence.protocol.format.RestoreSlices;
import io.schemafence.protocol.format.ShufflePlan;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Chooses the batches and the window of a shuffle from the saved sizes and the readers' free space. */
public final class ShufflePlanner {
    /** A target holds the list of a batch's fragments in its heap. */
    private static final long MAX_SLICE_BYTES = 64L << 30;

    private static final int MAX_SLICE_COUNT = 256;
    private static final int MAX_SEGMENT_COUNT = 4096;
    private static final long MIN_WINDOW_BYTES = 1L << 30;

    private ShufflePlanner() {}

    /**
     * Returns the plan, or empty if the readers have too little space for one.
     *
     * @param tableBytes by source table ID, the most bytes that one saved node has of the table
     * @param sourceBytes the bytes of all these tables on each saved node and role copy
     * @param sourceRanges the tokens of each saved node
     * @param capacityBytes the disk space that every reader has for each source that it reads
     */
    public static Optional<ShufflePlan> planShuffle(
            NavigableMap<TableId, Long> tableBytes,
            Map<HostId, Long> sourceBytes,
            Collection<ImmutableRangeSet<Long>> sourceRanges,
            long capacityBytes) {
        long maxSliceBytes = Math.min(MAX_SLICE_BYTES, capacityBytes / ShuffleScheduler.MIN_ACTIVE_BATCH_COUNT);
        if (maxSliceBytes <= Collections.max(tableBytes.values()) / MAX_SLICE_COUNT) {
            return Optional.empty();
        }
        long nodeBytes = Collections.max(sourceBytes.values());
        List<RestoreBatch> batches = BatchPlanner.planBatches(tableBytes, nodeBytes, maxSliceBytes);
        int sliceCount =
                batches.stream().mapToInt(RestoreBatch::getSliceCount).max().orElse(1);
        ShufflePlan.Builder plan = ShufflePlan.newBuilder()
                .addAllBatches(batches)
                .addAllSliceTokens(selectSliceTokens(sourceRanges, sliceCount))
                .setWindowBytes(Math.min(capacityBytes, Math.max(MIN_WINDOW_BYTES, nodeBytes / 4)));
        sourceBytes.forEach((hostId, bytes) -> plan.putSourceBytes(hostId.toString(), bytes));
        return Optional.of(plan.build());
    }

    /**
     * Returns the fewest evenly spaced tokens with which no slice holds over twice its share of any source. Each further
     * segment costs each SSTable the extents at two more boundaries.
     */
    static List<Long> selectSliceTokens(Collection<ImmutableRangeSet<Long>> sourceRanges, int sliceCount) {
        for (int segmentCount = 1; ; segmentCount *= 2) {
            long step = segmentCount == 1 ? 0 : Long.divideUnsigned(-1L, segmentCount) + 1;
            List<Long> tokens = LongStream.range(1, segmentCount)
                    .mapToObj(index -> Long.MIN_VALUE + index * step)
                    .toList();
            if (segmentCount == MAX_SEGMENT_COUNT
                    || IntStream.range(0, sliceCount)
                            .mapToObj(index -> RestoreSlices.computeRanges(tokens, index, sliceCount))
                            .allMatch(slice -> sourceRanges.stream()
                                    .allMatch(ranges -> countSharedTokens(slice, ranges)
                                            <= 2 * TokenRanges.countTokens(ranges) / sliceCount))) {
                return tokens;
            }
        }
    }

    private static double countSharedTokens(ImmutableRangeSet<Long> slice, ImmutableRangeSet<Long> ranges) {
        return ranges.asRanges().stream()
                .map(slice::subRangeSet)
                .mapToDouble(TokenRanges::countTokens)
                .sum();
    }
}
