package io.schemafence.plugin.log;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Reads ranges of one log across its segments. Thread-safe: calls run one at a time, which bounds their memory. */
final class LogReader implements AutoCloseable {
    /** Bounds the duration of a call that finds few selected updates. */
    private static final int MAX_SCANNED_BYTES = 32 << 20;

    private static final Duration SEGMENT_SWITCH_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration SEGMENT_SWITCH_POLL_INTERVAL = Duration.ofMillis(1);

    private record OpenSegment(LinkedSegment segment, SegmentContent content) {}

    private final LogPositions positions;
    private final SegmentLinks links;
    private final MutationSplitter splitter;
    private final EntryReader entries = new EntryReader();

    /** Stays open between calls only during a backlog, so that a compressed section is decoded once. */
    private @Nullable OpenSegment openSegment;

    LogReader(LogPositions positions, SegmentLinks links, MutationSplitter splitter) {
        this.positions = positions;
        this.links = links;
        this.splitter = splitter;
    }

    /**
     * Adds the records after {@code start} to {@code batch}, and returns the position up to which it has all of them.
     *
     * @param end an end that the log has had, and up to which the segments are linked
     */
    synchronized long readRecords(long start, long end, RecordBatch batch) throws IOException {
        long position = start;
        long scannedBytes = 0;
        while (position < end && !batch.isFull() && scannedBytes < MAX_SCANNED_BYTES) {
            long segmentId = positions.getSegmentId(position);
            boolean isLast = segmentId == positions.getSegmentId(end);
            LinkedSegment segment = links.getSegment(segmentId);
            LinkedSegment.Extent extent = isLast ? segment.awaitExtent() : awaitFinalExtent(segment);
            int endOffset = isLast ? Math.min(extent.end(), positions.getOffset(end)) : extent.end();
            int offset = readSegment(segmentId, segment, positions.getOffset(position), endOffset, batch);
            if (offset < endOffset || !(isLast || extent.isFinal())) {
                return positions.encodePosition(segmentId, offset);
            }
            close();
            scannedBytes += offset - positions.getOffset(position);
            position = isLast ? end : positions.encodePosition(segmentId + 1, 0);
        }
        return position;
    }

    /** A segment accepts entries until shortly after its successor has become the current one. */
    private static LinkedSegment.Extent awaitFinalExtent(LinkedSegment segment) {
        long startNanos = System.nanoTime();
        LinkedSegment.Extent extent = segment.awaitExtent();
        while (!extent.isFinal() && System.nanoTime() - startNanos < SEGMENT_SWITCH_TIMEOUT.toNanos()) {
            LockSupport.parkNanos(SEGMENT_SWITCH_POLL_INTERVAL.toNanos());
            extent = segment.awaitExtent();
        }
        return extent;
    }

    private int readSegment(long segmentId, LinkedSegment segment, int start, int end, RecordBatch batch)
            throws IOException {
        try {
            if (openSegment == null || !openSegment.segment().equals(segment)) {
                close();
                openSegment = new OpenSegment(segment, segment.openContent());
            }
            SegmentContent content = openSegment.content();
            return entries.readEntries(content, start, end, (offset, mutation) -> {
                splitter.splitMutation(positions.encodePosition(segmentId, offset), mutation, batch);
                return !batch.isFull();
            });
        } catch (IOException | RuntimeException e) {
            throw new IOException("Cannot read " + segment.getLink() + ": " + e, e);
        }
    }

    /** Releases the open file and its buffer. */
    @Override
    public synchronized void close() throws IOException {
        if (openSegment != null) {
            SegmentContent content = openSegment.content();
            openSegment = null;
            content.close();
        }
    }
}
