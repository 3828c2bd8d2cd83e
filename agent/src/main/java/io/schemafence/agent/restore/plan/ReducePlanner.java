package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.DiskContents;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Divides the merge of a table's fragments into tasks. Each token of each input is in exactly one task. Not thread-safe. */
public final class ReducePlanner {
    /** A table is divided for concurrency only into SSTables of at least this size. */
    private static final long MIN_SLICE_BYTES = 64L << 20;

    private final TableBatch batch;
    private final RangeCache cache;
    private final IdentityHashMap<ImmutableRangeSet<Long>, Double> tokenCounts = new IdentityHashMap<>();

    public ReducePlanner(TableBatch batch, RangeCache cache) {
        this.batch = batch;
        this.cache = cache;
    }

    /** Returns a name that another part of the table has only if it holds the same tokens in the same directories. */
    public static String computePartName(PlannedTable part) {
        Hasher hasher = Hashing.sha256().newHasher();
        putRanges(hasher, part.targetRanges());
        part.disks().forEach(disk -> putRanges(hasher.putInt(disk.directoryIndex()), disk.ranges()));
        return hasher.hash().toString();
    }

    /** Plans the tasks. {@code lost} has the tokens in which {@code inputs} lack the rows of unreadable files. */
    public List<ReduceTask> planTasks(PlannedTable part, List<FragmentInput> inputs, ImmutableRangeSet<Long> lost) {
        Optional<FragmentInput> dictionary = inputs.stream()
                .filter(FragmentInput::isDictionary)
                .max(Comparator.comparingLong(input -> input.series().getDictionaryId()));
        List<FragmentInput> rows =
                inputs.stream().filter(input -> !input.isDictionary()).toList();
        List<ReduceTask> tasks = new ArrayList<>();
        for (TargetDisk disk : part.disks()) {
            ImmutableRangeSet<Long> ranges = cache.intersect(disk.ranges(), part.targetRanges());
            List<FragmentInput> onDisk = selectInputs(rows, ranges);
            if (onDisk.isEmpty()) {
                continue;
            }
            double bytesPerInputByte = 1 / countReplicas(onDisk, ranges);
            double expectedBytes = sumSavedBytes(onDisk) * bytesPerInputByte;
            DiskContents contents = TaskPlanner.describeDisk(
                    disk, (long) (expectedBytes * countTokens(disk.ranges()) / countTokens(ranges)), false);
            for (ImmutableRangeSet<Long> slice : divideRanges(ranges, (long) expectedBytes)) {
                List<FragmentInput> selected = slice.equals(ranges) ? onDisk : selectInputs(onDisk, slice);
                if (!selected.isEmpty()) {
                    tasks.add(new ReduceTask(
                            computeTaskName(part, disk, slice, lost),
                            Stream.concat(selected.stream(), dictionary.stream())
                                    .toList(),
                            (long) (sumSavedBytes(selected) * bytesPerInputByte),
                            disk.directoryIndex(),
                            contents));
                }
            }
        }
        return tasks;
    }

    /**
     * No task spans a gap in the batch's ranges, where the SSTables of another batch lie. Counts are powers of 2, so that
     * tasks end where the shards of the unified compaction strategy do.
     */
    private List<ImmutableRangeSet<Long>> divideRanges(ImmutableRangeSet<Long> ranges, long expectedBytes) {
        long count = Math.max(
                Long.highestOneBit(Math.min(TaskPlanner.PARALLEL_SLICE_COUNT, expectedBytes / MIN_SLICE_BYTES)),
                TaskPlanner.countRequiredSlices(expectedBytes));
        List<ImmutableRangeSet<Long>> slices =
                count == 1 ? List.of(ranges) : TokenSets.splitEvenly(ranges, Math.toIntExact(count));
        return batch.isSlice()
                ? slices.stream()
                        .flatMap(slice -> batch.ranges().asRanges().stream().map(slice::subRangeSet))
                        .filter(slice -> !slice.isEmpty())
                        .toList()
                : slices;
    }

    private List<FragmentInput> selectInputs(List<FragmentInput> inputs, ImmutableRangeSet<Long> ranges) {
        List<FragmentInput> selected = new ArrayList<>();
        for (FragmentInput input : inputs) {
            FragmentInput part = input.selectRanges(cache.intersect(input.ranges(), ranges));
            if (!part.ranges().isEmpty() && part.series().getLengthsCount() > 0) {
                selected.add(part);
            }
        }
        return selected;
    }

    /** Returns the mean number of saved nodes with rows of a token, assuming evenly spread data. */
    private double countReplicas(List<FragmentInput> inputs, ImmutableRangeSet<Long> ranges) {
        Map<HostId, Double> counts = new HashMap<>();
        inputs.forEach(input -> counts.put(input.source(), countTokens(input.ranges())));
        return Math.max(
                1, counts.values().stream().mapToDouble(Double::doubleValue).sum() / countTokens(ranges));
    }

    private double countTokens(ImmutableRangeSet<Long> ranges) {
        return tokenCounts.computeIfAbsent(ranges, TokenRanges::countTokens);
    }

    private static double sumSavedBytes(List<FragmentInput> inputs) {
        return inputs.stream()
                .mapToDouble(input -> (double) input.getSize() * input.served().getSavedSizeRatio())
                .sum();
    }

    /** The fragments are left out, so that a result stays valid when a reader builds them again. */
    private static String computeTaskName(
            PlannedTable part, TargetDisk disk, ImmutableRangeSet<Long> ranges, ImmutableRangeSet<Long> lost) {
        Hasher hasher = Hashing.sha256().newHasher().putInt(disk.directoryIndex());
        putRanges(hasher, ranges);
        putRanges(hasher, lost);
        part.skippedRanges().forEach((source, skipped) -> {
            ImmutableRangeSet<Long> common = skipped.intersection(ranges);
            if (!common.isEmpty()) {
                putRanges(hasher.putUnencodedChars(source.toString()), common);
            }
        });
        return hasher.hash().toString();
    }

    private static void putRanges(Hasher hasher, ImmutableRangeSet<Long> ranges) {
        hasher.putInt(ranges.asRanges().size());
        ranges.asRanges().forEach(range -> hasher.putLong(range.lowerEndpoint()).putLong(range.upperEndpoint()));
    }
}
