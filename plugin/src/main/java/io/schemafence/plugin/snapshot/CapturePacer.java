package io.schemafence.plugin.snapshot;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits one capturing thread to a fraction of a processor and to a write rate while the node serves clients. A short capture is not slowed,
 * and a long one only for a bounded time. See journal/memtable-capture.md. Not thread-safe.
 */
final class CapturePacer {
    private static final int PAUSE_PER_WORK_RATIO = 2;
    private static final long WORK_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_PACED_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long MIN_REQUESTS_PER_SAMPLE = 40;

    /** A stalled node completes no requests, but is not idle. */
    private static final long MAX_STALL_NANOS = Duration.ofSeconds(5).toNanos();

    /** 25 MB/s. */
    private static final long NANOS_PER_WRITTEN_BYTE = 40;

    private final LongSupplier clientRequestCount;
    private final long startNanos;
    private long sampledAtNanos;
    private long sampledRequestCount;
    private boolean servingClients;
    private long busyAtNanos;
    private long resumedAtNanos;
    private long writtenBytes;

    CapturePacer(LongSupplier clientRequestCount, long startNanos) {
        this.clientRequestCount = clientRequestCount;
        this.startNanos = startNanos;
        sampledAtNanos = startNanos;
        resumedAtNanos = startNanos;
        sampledRequestCount = clientRequestCount.getAsLong();
    }

    boolean isServingClients() {
        return servingClients;
    }

    void recordWrite(int byteCount) {
        if (servingClients) {
            writtenBytes += byteCount;
        }
    }

    /** Returns for how long the caller must pause now, usually 0. */
    long reservePauseNanos(long nowNanos) {
        if (nowNanos - sampledAtNanos >= SAMPLE_INTERVAL_NANOS) {
            long requestCount = clientRequestCount.getAsLong();
            if (requestCount - sampledRequestCount >= MIN_REQUESTS_PER_SAMPLE) {
                servingClients = true;
                busyAtNanos = nowNanos;
            } else if (nowNanos - busyAtNanos > MAX_STALL_NANOS) {
                servingClients = false;
            }
            sampledRequestCount = requestCount;
            sampledAtNanos = nowNanos;
        }
        long workNanos = nowNanos - resumedAtNanos;
        if (!servingClients || workNanos < WORK_INTERVAL_NANOS || nowNanos - startNanos > MAX_PACED_NANOS) {
            return 0;
        }
        // A much longer interval was a garbage collection or a wait for the disk.
        long pauseNanos = Math.max(
                PAUSE_PER_WORK_RATIO * Math.min(workNanos, 3 * WORK_INTERVAL_NANOS),
                writtenBytes * NANOS_PER_WRITTEN_BYTE - workNanos);
        writtenBytes = 0;
        resumedAtNanos = nowNanos + pauseNanos;
        return pauseNanos;
    }
}
