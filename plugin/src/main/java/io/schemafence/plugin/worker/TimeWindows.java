package io.schemafence.plugin.worker;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.compaction.TimeWindowCompactionStrategy;
import org.apache.cassandra.db.compaction.TimeWindowCompactionStrategyOptions;
import org.apache.cassandra.db.rows.ColumnData;
import org.apache.cassandra.db.rows.RangeTombstoneBoundMarker;
import org.apache.cassandra.db.rows.RangeTombstoneBoundaryMarker;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;

/**
 * Divides merged rows among the time windows that the saved SSTables had, and the later ones of logged rows, so that each
 * window still expires as a whole.
 * Replicas flush at different times, so rows are assigned by their own timestamps and not by their files.
 */
final class TimeWindows implements PartitionMerge.PartitionConsumer {
    /** Clients can choose any timestamps, and each window takes an open file and 150 KB of heap. */
    static final int MAX_ADDED_WINDOW_COUNT = 64;

    /** By the last write timestamp of their window. */
    private final NavigableMap<Long, SpillFile> files = new TreeMap<>();

    private final Set<SpillFile> startedFiles = new HashSet<>();
    private final Plan plan;
    private final FileFactory fileFactory;
    private final long lastSavedWindowEnd;

    interface FileFactory {
        SpillFile createFile() throws IOException;
    }

    /**
     * The windows that are known before the merge.
     *
     * @param windowEnds the last write timestamp of each source's window, which is {@link Long#MAX_VALUE} if unknown
     * @param maxWindowCount the limit on those and the ones that the merge adds
     */
    record Plan(long windowLength, Set<Long> windowEnds, int maxWindowCount) {}

    TimeWindows(Plan plan, FileFactory fileFactory) throws IOException {
        this.plan = plan;
        this.fileFactory = fileFactory;
        for (long windowEnd : plan.windowEnds()) {
            files.put(windowEnd, fileFactory.createFile());
        }
        lastSavedWindowEnd = Objects.requireNonNullElse(files.lowerKey(Long.MAX_VALUE), Long.MIN_VALUE);
    }

    /** Returns empty if the table has no time windows, or all rows of {@code sources} belong to one. */
    static Optional<Plan> planWindows(Map<String, String> compaction, List<MergeSource> sources) {
        Set<Long> windowEnds = listWindowEnds(compaction, sources);
        boolean hasLog = sources.stream().anyMatch(input -> input.source().hasLoggedRows());
        int maxWindowCount = windowEnds.size() + (hasLog ? MAX_ADDED_WINDOW_COUNT : 0);
        return !windowEnds.isEmpty() && maxWindowCount > 1
                ? Optional.of(new Plan(parseWindowLength(compaction), windowEnds, maxWindowCount))
                : Optional.empty();
    }

    /** Returns the last write timestamp of each saved file's window, and nothing if the table has no time windows. */
    static Set<Long> listWindowEnds(Map<String, String> compaction, List<MergeSource> sources) {
        if (!OutputLayout.hasStrategy(compaction, TimeWindowCompactionStrategy.class)) {
            return Set.of();
        }
        long windowLength = parseWindowLength(compaction);
        return sources.stream()
                .flatMap(input -> input.source().getMaxTimestamps().stream())
                .map(timestamp -> computeWindowEnd(timestamp, windowLength))
                .collect(Collectors.toSet());
    }

    private static long parseWindowLength(Map<String, String> compaction) {
        TimeUnit resolution = TimeUnit.valueOf(
                compaction.getOrDefault(TimeWindowCompactionStrategyOptions.TIMESTAMP_RESOLUTION_KEY, "MICROSECONDS"));
        return resolution.convert(
                Long.parseLong(
                        compaction.getOrDefault(TimeWindowCompactionStrategyOptions.COMPACTION_WINDOW_SIZE_KEY, "1")),
                TimeUnit.valueOf(compaction.getOrDefault(
                        TimeWindowCompactionStrategyOptions.COMPACTION_WINDOW_UNIT_KEY, "DAYS")));
    }

    Collection<SpillFile> getFiles() {
        return files.values();
    }

    @Override
    public void appendPartition(UnfilteredRowIterator partition) throws IOException {
        if (!partition.partitionLevelDeletion().isLive()) {
            openPartition(partition, partition.partitionLevelDeletion().markedForDeleteAt());
        }
        if (!partition.staticRow().isEmpty()) {
            openPartition(partition, getMaxTimestamp(partition.staticRow()));
        }
        while (partition.hasNext()) {
            Unfiltered next = partition.next();
            if (next instanceof Row row) {
                openPartition(partition, getMaxTimestamp(row)).appendRow(row);
            } else if (next instanceof RangeTombstoneBoundaryMarker boundary) {
                appendBoundary(partition, boundary);
            } else {
                openPartition(
                                partition,
                                ((RangeTombstoneBoundMarker) next)
                                        .deletionTime()
                                        .markedForDeleteAt())
                        .appendRow(next);
            }
        }
        for (SpillFile file : startedFiles) {
            file.endPartition();
        }
        startedFiles.clear();
    }

    /** Both ends of a range deletion have its timestamp, so they reach the same window. */
    private void appendBoundary(UnfilteredRowIterator partition, RangeTombstoneBoundaryMarker boundary)
            throws IOException {
        SpillFile closing = openPartition(partition, boundary.endDeletionTime().markedForDeleteAt());
        SpillFile opening =
                openPartition(partition, boundary.startDeletionTime().markedForDeleteAt());
        if (closing.equals(opening)) {
            closing.appendRow(boundary);
        } else {
            closing.appendRow(boundary.createCorrespondingCloseMarker(false));
            opening.appendRow(boundary.createCorrespondingOpenMarker(false));
        }
    }

    /** Returns the file of the timestamp's window, in which the partition has been started. */
    private SpillFile openPartition(UnfilteredRowIterator partition, long timestamp) throws IOException {
        SpillFile file = findFile(timestamp);
        if (startedFiles.add(file)) {
            DeletionTime deletion = partition.partitionLevelDeletion();
            Row staticRow = partition.staticRow();
            file.startPartition(
                    partition.partitionKey(),
                    findFile(deletion.markedForDeleteAt()).equals(file) ? deletion : DeletionTime.LIVE,
                    findFile(getMaxTimestamp(staticRow)).equals(file) ? staticRow : Rows.EMPTY_STATIC_ROW);
        }
        return file;
    }

    private static long computeWindowEnd(long timestamp, long windowLength) {
        return LongMath.saturatedAdd(timestamp, windowLength - 1 - Math.floorMod(timestamp, windowLength));
    }

    /** Always returns the same file for one timestamp: it gets its window at the first call, or no window is added any more. */
    private SpillFile findFile(long timestamp) throws IOException {
        if (timestamp > lastSavedWindowEnd && files.size() < plan.maxWindowCount()) {
            long windowEnd = computeWindowEnd(timestamp, plan.windowLength());
            if (!files.containsKey(windowEnd)) {
                files.put(windowEnd, fileFactory.createFile());
            }
        }
        return Objects.requireNonNullElseGet(files.ceilingEntry(timestamp), files::lastEntry)
                .getValue();
    }

    private static long getMaxTimestamp(Row row) {
        if (row instanceof EncodedRow encoded) {
            return encoded.getMaxTimestamp();
        }
        long timestamp = Math.max(
                row.primaryKeyLivenessInfo().timestamp(), row.deletion().time().markedForDeleteAt());
        for (ColumnData data : row) {
            timestamp = Math.max(timestamp, data.maxTimestamp());
        }
        return timestamp;
    }
}
