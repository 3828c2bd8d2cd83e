package io.schemafence.agent.restore.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.SstableComponents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Divides the restore of one table on one node into tasks. Each selected token of each entry is in exactly one task. */
public final class TaskPlanner {
    /** Smaller SSTables of a table are merged, because each SSTable costs eight syncs and two open files. */
    private static final long MIN_COPY_BYTES = 1 << 20;
    /** A merge holds a few extents of each large input. This output per input keeps them under half of the output. */
    private static final long MIN_SLICE_BYTES_PER_INPUT = 128L << 20;

    private static final long LARGE_INPUT_BYTES = 16L << 20;
    private static final long PREFERRED_SSTABLE_BYTES = 2L << 30;
    private static final int PARALLEL_SLICE_COUNT = 8;

    private TaskPlanner() {}

    /**
     * Plans the tasks.
     *
     * @param targetRanges the tokens that the result holds
     * @param rewriteAll whether every row must pass through a merge, as for counters
     */
    public static List<BuildTask> planTasks(
            TableDefinition table,
            List<ReplicaEntry> entries,
            ImmutableRangeSet<Long> targetRanges,
            boolean rewriteAll) {
        List<ReplicaEntry> selected = entries.stream()
                .filter(source -> source.entry().getIndexName().isEmpty())
                .filter(source ->
                        !source.getValidRanges().intersection(targetRanges).isEmpty())
                .toList();
        boolean singleSource =
                selected.stream().map(ReplicaEntry::hostId).distinct().count() == 1;
        List<BuildTask> tasks = new ArrayList<>();
        List<ReplicaEntry> merged = new ArrayList<>();
        for (ReplicaEntry source : selected) {
            if (singleSource
                    && !rewriteAll
                    && (selected.size() == 1 || source.getSize() >= MIN_COPY_BYTES)
                    && targetRanges.enclosesAll(source.getValidRanges())
                    && isReadableAsSaved(table, source)) {
                tasks.add(new BuildTask(
                        true, List.of(TaskInput.createForCopy(source, source.getValidRanges())), source.getSize()));
            } else {
                merged.add(source);
            }
        }
        tasks.addAll(planMerges(merged, targetRanges));
        return tasks;
    }

    /** Cassandra cannot read a file with a dropped column whose name a key column now has. */
    private static boolean isReadableAsSaved(TableDefinition table, ReplicaEntry source) {
        Map<String, ColumnKind> liveKinds = new HashMap<>();
        table.getColumnsList().forEach(column -> liveKinds.put(column.getName(), column.getKind()));
        for (HeaderColumn column : source.entry().getHeader().getColumnsList()) {
            ColumnKind liveKind = liveKinds.get(column.getName());

            if (liveKind != null && liveKind != column.getKind()) {
                return false;
            }
        }
        return !source.isMemtableImage();
    }

    private static List<BuildTask> planMerges(List<ReplicaEntry> entries, ImmutableRangeSet<Long> targetRanges) {
        if (entries.isEmpty()) {
            return List.of();
        }
        long expectedBytes = estimateMergedBytes(entries, targetRanges);
        // With virtual nodes a table has hundreds of inputs, but few of them overlap any one token.
        double largeInputsPerToken = entries.stream()
                        .filter(source -> source.getSize() >= LARGE_INPUT_BYTES)
                        .mapToDouble(source ->
                                TokenSets.countTokens(source.getValidRanges().intersection(targetRanges)))
                        .sum()
                / TokenSets.countTokens(targetRanges);
        long affordableCount =
                expectedBytes / (MIN_SLICE_BYTES_PER_INPUT * Math.max(1, Math.round(largeInputsPerToken)));
        long usefulCount = Math.max(PARALLEL_SLICE_COUNT, expectedBytes / PREFERRED_SSTABLE_BYTES);
        int sliceCount = (int) Math.max(1, Math.min(affordableCount, usefulCount));

        // Each slice would read a file without a partition index from its start, so those files form one more merge.
        Map<Boolean, List<ReplicaEntry>> bySlicing = entries.stream()
                .collect(Collectors.partitioningBy(source -> sliceCount > 1
                        && source.selectFiles(Set.of(SstableComponents.SUMMARY, SstableComponents.INDEX))
                                        .size()
                                == 2));
        List<BuildTask> tasks = new ArrayList<>();
        planMerge(requireNonNull(bySlicing.get(false)), targetRanges).ifPresent(tasks::add);
        for (ImmutableRangeSet<Long> slice : TokenSets.splitEvenly(targetRanges, sliceCount)) {
            planMerge(requireNonNull(bySlicing.get(true)), slice).ifPresent(tasks::add);
        }
        return tasks;
    }

    private static Optional<BuildTask> planMerge(List<ReplicaEntry> entries, ImmutableRangeSet<Long> slice) {
        List<TaskInput> inputs = new ArrayList<>();
        for (ReplicaEntry source : entries) {
            ImmutableRangeSet<Long> ranges = source.getValidRanges().intersection(slice);
            if (!ranges.isEmpty()) {
                inputs.add(TaskInput.createForMerge(source, ranges));
            }
        }
        return inputs.isEmpty()
                ? Optional.empty()
                : Optional.of(new BuildTask(false, inputs, estimateMergedBytes(entries, slice)));
    }

    private static long estimateMergedBytes(List<ReplicaEntry> entries, ImmutableRangeSet<Long> targetRanges) {
        Map<HostId, ImmutableRangeSet<Long>> ownership = new HashMap<>();
        entries.forEach(source -> ownership.put(source.hostId(), source.ownedRanges()));
        Map<HostId, Double> shares = computeShares(ownership, targetRanges);
        return (long) entries.stream()
                .mapToDouble(source -> source.getSize() * shares.getOrDefault(source.hostId(), 0.0))
                .sum();
    }

    /**
     * Returns, for each source node that overlaps {@code targetRanges}, the fraction of its bytes that it contributes,
     * assuming evenly spread data and equal replicas.
     */
    static Map<HostId, Double> computeShares(
            Map<HostId, ImmutableRangeSet<Long>> ownership, ImmutableRangeSet<Long> targetRanges) {
        Map<HostId, Double> shares = new HashMap<>();
        double overlapSum = 0;
        for (Map.Entry<HostId, ImmutableRangeSet<Long>> node : ownership.entrySet()) {
            double overlap = TokenSets.countTokens(node.getValue().intersection(targetRanges));
            if (overlap > 0) {
                shares.put(node.getKey(), overlap / TokenSets.countTokens(node.getValue()));
                overlapSum += overlap;
            }
        }
        double replicaCount = Math.max(1, overlapSum / TokenSets.countTokens(targetRanges));
        shares.replaceAll((hostId, share) -> share / replicaCount);
        return shares;
    }
}
