package io.schemafence.agent.restore.estimate;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.TaskInput;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.EOFException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Predicts which extents a table's tasks download, assuming that partitions are spread evenly over the tokens. */
final class DownloadEstimate {
    private static final Set<String> INDEX_COMPONENTS = Set.of(
            SstableComponents.INDEX,
            SstableComponents.PARTITIONS,
            SstableComponents.ROWS,
            SstableComponents.COMPRESSION_INFO);

    private final Map<SavedFile, RangeSet<Long>> readRanges = new HashMap<>();
    private long repeatedBytes;

    private DownloadEstimate() {}

    /** Returns the bytes that the tasks download. An extent is verified whole, so it counts whole. */
    static long estimateBytes(Iterable<BuildTask> tasks) throws EOFException {
        DownloadEstimate estimate = new DownloadEstimate();
        for (BuildTask task : tasks) {
            for (TaskInput input : task.inputs()) {
                for (Map.Entry<String, SavedFile> file : input.getFiles().entrySet()) {
                    estimate.addFile(input, file.getKey(), file.getValue());
                }
            }
        }
        return estimate.repeatedBytes
                + estimate.readRanges.values().stream()
                        .mapToLong(DownloadEstimate::countBytes)
                        .sum();
    }

    private void addFile(TaskInput input, String component, SavedFile file) throws EOFException {
        RangeSet<Long> read = readRanges.computeIfAbsent(file, unused -> TreeRangeSet.create());
        boolean data = component.equals(SstableComponents.DATA);
        if (file.getExtentCount() <= 1 || !(data || (input.usesIndex() && INDEX_COMPONENTS.contains(component)))) {
            read.add(Range.closedOpen(0L, file.getSize()));
        } else if (input.usesIndex()) {
            for (Range<Long> tokens : input.ranges().asRanges()) {
                long start = locateToken(input.source(), file, tokens.lowerEndpoint());
                read.add(findExtents(
                        file, start, data ? locateToken(input.source(), file, tokens.upperEndpoint()) : start));
            }
        } else {
            // Each task scans the file from its start, and only the first extent stays loaded between them.
            Range<Long> scan = findExtents(
                    file,
                    0,
                    locateToken(input.source(), file, input.ranges().span().upperEndpoint()));
            repeatedBytes += countBytes(
                    read.subRangeSet(Range.closedOpen(file.findPiece(0).getEndOffset(), scan.upperEndpoint())));
            read.add(scan);
        }
    }

    private static long locateToken(ReplicaEntry source, SavedFile file, long token) {
        return (long) ((double) file.getSize()
                * source.computeFraction(source.validRanges().subRangeSet(Range.atMost(token))));
    }

    /** Returns the bytes of the extents that a scan loads, with its read-ahead. */
    private static Range<Long> findExtents(SavedFile file, long start, long end) throws EOFException {
        long lastOffset = file.getSize() - 1;
        long readAheadEnd = end + Math.min(TaskInput.MAX_READ_AHEAD_BYTES, 2 * (end - start));
        return Range.closedOpen(
                file.findPiece(Math.min(start, lastOffset)).offset(),
                file.findPiece(Math.min(readAheadEnd, lastOffset)).getEndOffset());
    }

    private static long countBytes(RangeSet<Long> ranges) {
        return ranges.asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }
}
