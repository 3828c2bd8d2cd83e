package io.schemafence.agent.restore.plan;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.DiskContents;
import io.schemafence.protocol.plugin.SstableComponents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Divides the restore of one table on one node into tasks. Each selected token of each entry is in exactly one task. */
final class TaskPlanner {
    /** Smaller SSTables of a table are merged, because each SSTable costs eight syncs and two open files. */
    private static final long MIN_COPY_BYTES = 1 << 20;

    /** A merge holds a few extents of each large input. This output per input keeps them under half of the output. */
    private static final long MIN_SLICE_BYTES_PER_INPUT = 128L << 20;

    /** Logs of this total size are sorted in a task of their own, concurrently with the merge of their bases. */
    private static final long MIN_LOG_TASK_BYTES = 8L << 20;

    private static final long LARGE_INPUT_BYTES = 16L << 20;
    private static final long MAX_SLICE_BYTES = 2L << 30;
    static final int PARALLEL_SLICE_COUNT = 8;

    private final PlannedTable table;
    private final TableDefinition definition;
    private final boolean rewriteAll;

    /** Creates a planner. With {@code rewriteAll} every row passes through a merge, as counters must. */
    TaskPlanner(PlannedTable table, TableDefinition definition, boolean rewriteAll) {
        this.table = table;
        this.definition = definition;
        this.rewriteAll = rewriteAll;
    }

    /** Returns the tasks, with adjacent slices in sequence. Merges are computed as they are consumed. */
    Iterable<BuildTask> planTasks(List<ReplicaEntry> entries) {
        List<ReplicaEntry> selected = selectEntries(entries, table.targetRanges());
        boolean mayCopy = !rewriteAll
                && table.skippedRanges().isEmpty()
                && selected.stream().map(ReplicaEntry::hostId).distinct().count() == 1;
        List<Iterable<BuildTask>> tasks = new ArrayList<>();
        for (TargetDisk disk : table.disks()) {
            ImmutableRangeSet<Long> ranges = TokenSets.intersect(disk.ranges(), table.targetRanges());
            List<ReplicaEntry> onDisk = selectEntries(selected, ranges);
            List<ReplicaEntry> merged = new ArrayList<>();
            for (ReplicaEntry source : onDisk) {
                if (mayCopy
                        && (onDisk.size() == 1 || source.size() >= MIN_COPY_BYTES)
                        && ranges.enclosesAll(source.validRanges())
                        && isReadableAsSaved(source)) {
                    TaskInput input = new TaskInput(source, source.validRanges(), SstableComponents.FOR_COPY);
                    tasks.add(List.of(new BuildTask(
                            true,
                            List.of(input),
                            source.size(),
                            disk.directoryIndex(),
                            describeDisk(disk, source.size(), true))));
                } else {
                    merged.add(source);
                }
            }
            if (!merged.isEmpty()) {
                tasks.add(planMergesWithLogs(merged, disk, ranges, merged.size() < onDisk.size()));
            }
        }
        return Iterables.concat(tasks);
    }

    private static List<ReplicaEntry> selectEntries(List<ReplicaEntry> entries, ImmutableRangeSet<Long> ranges) {
        return entries.stream()
                .filter(source -> source.validRanges().asRanges().stream().anyMatch(ranges::intersects))
                .toList();
    }

    /** Cassandra cannot read a file with a dropped column whose name a key column now has. */
    private boolean isReadableAsSaved(ReplicaEntry source) {
        Map<String, ColumnKind> liveKinds = new HashMap<>();
        definition.getColumnsList().forEach(column -> liveKinds.put(column.getName(), column.getKind()));
        for (HeaderColumn column : source.header().getColumnsList()) {
            ColumnKind liveKind = liveKinds.get(column.getName());
            if (liveKind != null && liveKind != column.getKind()) {
                return false;
            }
        }
        return source.isSstable();
    }

    /** A log is not in token order, so it is never sliced: one task reads it for all of {@code ranges}. */
    private Iterable<BuildTask> planMergesWithLogs(
            List<ReplicaEntry> entries, TargetDisk disk, ImmutableRangeSet<Long> ranges, boolean besideCopies) {
        List<ReplicaEntry> logs = entries.stream().filter(ReplicaEntry::isLog).toList();
        List<ReplicaEntry> bases =
                entries.stream().filter(source -> !source.isLog()).toList();
        if (logs.isEmpty()) {
            return planMerges(bases, disk, ranges, besideCopies);
        }
        Iterable<BuildTask> baseTasks = bases.isEmpty() ? List.of() : planMerges(bases, disk, ranges, besideCopies);
        boolean separate = Iterables.size(Iterables.limit(baseTasks, 2)) > 1
                || Math.min(sumBytes(logs), sumBytes(bases)) >= MIN_LOG_TASK_BYTES;
        return separate
                ? Iterables.concat(
                        planUnsliced(logs, disk, ranges, true, estimateMergedBytes(bases, ranges) / 2), baseTasks)
                : planUnsliced(entries, disk, ranges, besideCopies, 0);
    }

    private Iterable<BuildTask> planUnsliced(
            List<ReplicaEntry> entries,
            TargetDisk disk,
            ImmutableRangeSet<Long> ranges,
            boolean overlapping,
            long spareBytes) {
        DiskContents contents = describeDisk(disk, estimateMergedBytes(entries, ranges), overlapping).toBuilder()
                .setSpareBytes(spareBytes)
                .build();
        return planSlices(entries, List.of(ranges), disk, contents);
    }

    private static long sumBytes(List<ReplicaEntry> entries) {
        return entries.stream().mapToLong(ReplicaEntry::size).sum();
    }

    private Iterable<BuildTask> planMerges(
            List<ReplicaEntry> entries, TargetDisk disk, ImmutableRangeSet<Long> ranges, boolean besideCopies) {
        long expectedBytes = estimateMergedBytes(entries, ranges);
        long diskBytes = (long)
                ((double) expectedBytes * TokenRanges.countTokens(disk.ranges()) / TokenRanges.countTokens(ranges));
        // Each slice reads a file without a partition index from its start. Together they may read the output's size
        // again.
        List<ReplicaEntry> unindexed =
                entries.stream().filter(TaskPlanner::isCostlyToSlice).toList();
        long maxScanCount = 1 + expectedBytes / (1 + sumBytes(unindexed));
        // Counts are powers of 2, so that slices end where the shards of the unified compaction strategy do.
        long parallelCount =
                Long.highestOneBit(Math.min(maxScanCount, countParallelSlices(entries, ranges, expectedBytes)));
        long requiredCount = countRequiredSlices(expectedBytes);
        List<ImmutableRangeSet<Long>> slices =
                TokenSets.splitEvenly(ranges, Math.toIntExact(Math.max(parallelCount, requiredCount)));
        DiskContents contents = describeDisk(disk, diskBytes, besideCopies);
        if (requiredCount <= maxScanCount) {
            return planSlices(entries, slices, disk, contents);
        }
        List<ReplicaEntry> indexed =
                entries.stream().filter(source -> !isCostlyToSlice(source)).toList();
        return Iterables.concat(
                planUnsliced(unindexed, disk, ranges, true, 0), planSlices(indexed, slices, disk, contents));
    }

    /** Returns the least power of 2 that divides {@code expectedBytes} into SSTables of an acceptable size. */
    static long countRequiredSlices(long expectedBytes) {
        return LongMath.ceilingPowerOfTwo(1 + Math.max(0, expectedBytes - 1) / MAX_SLICE_BYTES);
    }

    private static boolean isCostlyToSlice(ReplicaEntry source) {
        return !source.hasPartitionIndex() && source.size() >= TaskInput.MIN_SEEK_BYTES;
    }

    private static long countParallelSlices(
            List<ReplicaEntry> entries, ImmutableRangeSet<Long> ranges, long expectedBytes) {
        // With virtual nodes a table has hundreds of inputs, but few of them overlap any one token.
        double largeInputsPerToken = entries.stream()
                        .filter(source -> source.size() >= LARGE_INPUT_BYTES)
                        .mapToDouble(source ->
                                TokenRanges.countTokens(source.validRanges().intersection(ranges)))
                        .sum()
                / TokenRanges.countTokens(ranges);
        return Math.min(
                PARALLEL_SLICE_COUNT,
                expectedBytes / (MIN_SLICE_BYTES_PER_INPUT * Math.max(1, Math.round(largeInputsPerToken))));
    }

    private Iterable<BuildTask> planSlices(
            List<ReplicaEntry> entries, List<ImmutableRangeSet<Long>> slices, TargetDisk disk, DiskContents contents) {
        FluentIterable<BuildTask> tasks = FluentIterable.from(slices)
                .transformAndConcat(slice ->
                        planMerge(entries, slice, disk, contents).stream().toList());
        return slices.size() == 1 ? tasks.toList() : tasks;
    }

    /** Skipped ranges are removed only here, so that the other tasks stay the same and their results are reused. */
    private Optional<BuildTask> planMerge(
            List<ReplicaEntry> entries, ImmutableRangeSet<Long> slice, TargetDisk disk, DiskContents contents) {
        List<ReplicaEntry> selected = selectEntries(entries, slice);
        List<TaskInput> inputs = new ArrayList<>();
        for (ReplicaEntry source : selected) {
            ImmutableRangeSet<Long> skipped = table.skippedRanges().get(source.hostId());
            ImmutableRangeSet<Long> ranges =
                    TokenSets.intersect(source.validRanges(), skipped == null ? slice : slice.difference(skipped));
            if (!ranges.isEmpty()) {
                inputs.add(TaskInput.createForMerge(source, ranges));
            }
        }
        return inputs.isEmpty()
                ? Optional.empty()
                : Optional.of(new BuildTask(
                        false, inputs, estimateMergedBytes(selected, slice), disk.directoryIndex(), contents));
    }

    static DiskContents describeDisk(TargetDisk disk, long expectedBytes, boolean overlapping) {
        return DiskContents.newBuilder()
                .addAllRanges(TokenRanges.toRanges(disk.ranges()))
                .setExpectedBytes(expectedBytes)
                .setOverlapping(overlapping)
                .build();
    }

    /** Returns the size of one replica of {@code ranges}, assuming evenly spread data and equal replicas. */
    private long estimateMergedBytes(List<ReplicaEntry> entries, ImmutableRangeSet<Long> ranges) {
        double selectedBytes = 0;
        Map<HostId, RangeSet<Long>> coveredByNode = new HashMap<>();
        for (ReplicaEntry source : entries) {
            ImmutableRangeSet<Long> selected = TokenSets.intersect(source.validRanges(), ranges);
            selectedBytes += (double) source.size() * source.computeFraction(selected);
            coveredByNode
                    .computeIfAbsent(source.hostId(), unused -> TreeRangeSet.create())
                    .addAll(selected);
        }
        RangeSet<Long> covered = TreeRangeSet.create();
        coveredByNode.values().forEach(covered::addAll);
        double replicaCount = coveredByNode.values().stream()
                        .mapToDouble(TokenRanges::countTokens)
                        .sum()
                / TokenRanges.countTokens(covered);
        return (long) (selectedBytes / replicaCount);
    }
}
