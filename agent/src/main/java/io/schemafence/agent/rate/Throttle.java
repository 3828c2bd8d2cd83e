package io.schemafence.agent.rate;

import io.schemafence.store.ObjectContent;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Paces the disk reads and the network writes of one class of an agent's uploads. Initially unlimited. Thread-safe. */
public final class Throttle {
    /** One thread reads and hashes faster than this. */
    private static final double SLOW_BYTES_PER_SECOND = 200 << 20;

    /** Keeps one pack's request within the store's timeout, however low the rate is. */
    private static final double MIN_SEND_BYTES_PER_SECOND = 8 << 20;

    /** Sending must keep up with reading, but a higher ratio makes bursts that saturate a link below its mean capacity. */
    private static final double SEND_RATE_RATIO = 1.1;

    static final Duration MAX_SEND_CREDIT = Duration.ofMillis(5);
    static final Duration MAX_READ_CREDIT = Duration.ofMillis(20);

    private final TokenBucket cap;
    private final TokenBucket reads = new TokenBucket(MAX_READ_CREDIT);
    private final TokenBucket sends = new TokenBucket(MAX_SEND_CREDIT);
    private final LongAdder readBytes = new LongAdder();
    private final LongAdder waitNanos = new LongAdder();
    private volatile double requiredRate;

    public Throttle() {
        this(new TokenBucket(MAX_READ_CREDIT));
    }

    /** {@code cap} limits the sum of this throttle's reads and the agent's other transfers. */
    Throttle(TokenBucket cap) {
        this.cap = cap;
    }

    /** Sets the limit, also for the callers that are waiting. Infinity means none. */
    public void setRate(double bytesPerSecond) {
        reads.setRate(bytesPerSecond);
        sends.setRate(Math.max(MIN_SEND_BYTES_PER_SECOND, SEND_RATE_RATIO * bytesPerSecond));
    }

    public double getRate() {
        return reads.getRate();
    }

    /** Returns the rate below which the uploads would miss their deadlines. */
    double getRequiredRate() {
        return requiredRate;
    }

    void setRequiredRate(double bytesPerSecond) {
        requiredRate = bytesPerSecond;
    }

    /** Returns whether one reader is enough to reach the limit. */
    public boolean isSlow() {
        return getRate() < SLOW_BYTES_PER_SECOND;
    }

    /** Returns the number of bytes read since the agent started. */
    public long getReadBytes() {
        return readBytes.sum();
    }

    /** Returns how long reads have waited since the agent started, summed over the workers. */
    public Duration getWaitTime() {
        return Duration.ofNanos(waitNanos.sum());
    }

    /** Waits until {@code byteCount} bytes may be read. */
    public void acquireRead(int byteCount) throws InterruptedException {
        long startNanos = System.nanoTime();
        reads.acquireBytes(byteCount);
        cap.acquireBytes(byteCount);
        waitNanos.add(System.nanoTime() - startNanos);
        readBytes.add(byteCount);
    }

    /** Spreads the sending of a pack over time. At line rate, it would queue ahead of the database's own packets. */
    public ObjectContent paceContent(ObjectContent content) {
        return Double.isInfinite(getRate()) ? content : new PacedContent(content, sends);
    }
}
