package io.schemafence.agent.log;

import io.schemafence.protocol.log.ReadLogResponse;
import java.time.Duration;

/** Divides the responses of one log into runs, and starts their uploads. Not thread-safe. */
final class LogTail {
    private final LogContext context;
    private final RunQueue queue;
    private final MarkFilter marks = new MarkFilter();
    private RunBuffer buffer;
    private long bufferStartNanos;
    private long completeNanos;

    /** Continues after the stored runs of {@code queue}, which has no upload. */
    LogTail(LogContext context, RunQueue queue) {
        this.context = context;
        this.queue = queue;
        buffer = new RunBuffer(context.pages(), queue.getRuns().getEnd());
        bufferStartNanos = context.ticker().read();
        completeNanos = queue.getStoredNanos();
    }

    /** Returns the position up to which the log has been read. */
    long getEnd() {
        return buffer.getEnd();
    }

    /** Adds the response to a request that was sent at {@code requestNanos}, and starts a run if one is due. */
    void addResponse(ReadLogResponse response, long requestNanos, long capBytesPerSecond) {
        buffer.addResponse(response, marks.selectMarks(response));
        boolean hasRecords = buffer.getByteCount() > 0;
        if (!response.getHasMore()) {
            completeNanos = requestNanos;
        }
        if (!hasRecords) {
            queue.recordIdleTime(completeNanos);
        }
        if (buffer.getByteCount() >= RunPolicy.computeMaxBytes(queue.getCompressionRatio(), capBytesPerSecond)
                || getBufferAge()
                                .compareTo(RunPolicy.getMaxAge(
                                        buffer.getByteCount(), buffer.hasMarks(), buffer.getStart()))
                        >= 0) {
            flushThrough(buffer.getEnd());
        }
    }

    /** Starts a run with all that has been read, unless the earlier runs reach {@code position}. */
    void flushThrough(long position) {
        if (buffer.getStart() < position) {
            RunUpload upload = new RunUpload(context, queue, buffer, getBufferAge());
            buffer = new RunBuffer(context.pages(), buffer.getEnd());
            bufferStartNanos = context.ticker().read();
            queue.startUpload(upload, completeNanos);
        }
    }

    private Duration getBufferAge() {
        return Duration.ofNanos(context.ticker().read() - bufferStartNanos);
    }
}
