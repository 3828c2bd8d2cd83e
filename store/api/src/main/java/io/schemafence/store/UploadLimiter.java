package io.schemafence.store;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Adapts the number of one process's concurrent large writes to what the store accepts. Thread-safe.
 *
 * <p>The limit rises by one for each fast write, and is halved by one that is slow, throttled or lost. More connections
 * to a saturated store move no more bytes, and make each request so slow that it times out (journal/saturated-store.md).
 */
public final class UploadLimiter {
    /** Smaller writes, such as manifests and catalog records, never wait. */
    public static final int LARGE_WRITE_BYTES = 1 << 20;

    /** With two, one stalled request does not stop the others. */
    static final int MIN_LIMIT = 2;

    static final int INITIAL_LIMIT = 4;
    private static final double SLOW_BYTES_PER_SECOND = 1 << 20;

    /** The limit can double within one request's duration, and requests must not be slow after that. */
    private static final double FAST_BYTES_PER_SECOND = 3 * SLOW_BYTES_PER_SECOND;

    /** After this long without a write, a high limit says nothing about the store's load. */
    private static final Duration IDLE_RESET_TIME = Duration.ofSeconds(10);

    private final Ticker ticker;
    private int limit = INITIAL_LIMIT;
    private int activeCount;
    private int decreaseCount;
    private long lastReleaseNanos;

    /** The right to send one request of {@code byteCount} bytes. */
    public record Permit(long byteCount, long startNanos, int decreaseCount) {}

    /** How a request ended. */
    public enum Outcome {
        STORED,
        /** A retryable failure. */
        OVERLOADED,
        /** A refusal or a cancellation, which says nothing about the load. */
        ABORTED
    }

    public UploadLimiter(Ticker ticker) {
        this.ticker = ticker;
        this.lastReleaseNanos = ticker.read();
    }

    /** Waits until a write of {@code byteCount} bytes may start. The caller must release the permit. */
    public synchronized Permit acquirePermit(long byteCount) throws InterruptedException {
        if (byteCount >= LARGE_WRITE_BYTES) {
            if (activeCount == 0 && ticker.read() - lastReleaseNanos > IDLE_RESET_TIME.toNanos()) {
                limit = Math.min(limit, INITIAL_LIMIT);
            }
            while (activeCount >= limit) {
                wait();
            }
            activeCount++;
        }
        return new Permit(byteCount, ticker.read(), decreaseCount);
    }

    public synchronized void releasePermit(Permit permit, Outcome outcome) {
        if (permit.byteCount() < LARGE_WRITE_BYTES) {
            return;
        }
        lastReleaseNanos = ticker.read();
        double bytesPerSecond = permit.byteCount() * 1e9 / Math.max(1, lastReleaseNanos - permit.startNanos());
        // A request that started before the last decrease reports the overload that caused it.
        if (outcome != Outcome.ABORTED && permit.decreaseCount() == decreaseCount) {
            if (outcome == Outcome.OVERLOADED || bytesPerSecond < SLOW_BYTES_PER_SECOND) {
                limit = Math.max(MIN_LIMIT, limit / 2);
                decreaseCount++;
            } else if (bytesPerSecond >= FAST_BYTES_PER_SECOND && 2 * activeCount >= limit) {
                limit++;
            }
        }
        activeCount--;
        notifyAll();
    }

    synchronized int getLimit() {
        return limit;
    }
}
