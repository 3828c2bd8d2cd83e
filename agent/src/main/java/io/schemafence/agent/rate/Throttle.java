package io.schemafence.agent.rate;

import io.schemafence.repository.store.ObjectContent;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** Paces the disk reads and the network writes of all uploads of an agent. Initially unlimited. Thread-safe. */
public final class Throttle {
    /** One thread reads and hashes faster than this. */
    private static final double SLOW_BYTES_PER_SECOND = 200 << 20;

    /** Keeps one pack's request within the store's timeout, however low the rate is. */
    private static final double MIN_SEND_BYTES_PER_SECOND = 8 << 20;

    /** Sending must keep up with reading, but a higher ratio makes bursts that saturate a link below its mean capacity. */
    private static final double SEND_RATE_RATIO = 1.1;

    /** A client's packet waits behind one socket write. Smaller writes than these cost more CPU time than they save. */
    private static final int MIN_SEND_BYTES = 32 << 10;

    private static final int SENDS_PER_SECOND = 500;

    private final TokenBucket reads = new TokenBucket(Duration.ofMillis(20));
    private final TokenBucket sends = new TokenBucket(Duration.ofMillis(5));
    private final LongAdder readBytes = new LongAdder();
    private final LongAdder waitNanos = new LongAdder();

    /** Sets the limit, also for the callers that are waiting. Infinity means none. */
    public void setRate(double bytesPerSecond) {
        reads.setRate(bytesPerSecond);
        sends.setRate(Math.max(MIN_SEND_BYTES_PER_SECOND, SEND_RATE_RATIO * bytesPerSecond));
    }

    public double getRate() {
        return reads.getRate();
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
        waitNanos.add(System.nanoTime() - startNanos);
        readBytes.add(byteCount);
    }

    /** Spreads the sending of a pack over time. At line rate, it would queue ahead of the database's own packets. */
    public ObjectContent paceContent(ObjectContent content) {
        return Double.isInfinite(getRate()) ? content : new PacedContent(content, sends);
    }

    private record PacedContent(ObjectContent content, TokenBucket bucket) implements ObjectContent {
        @Override
        public long getLength() {
            return content.getLength();
        }

        @Override
        public Optional<List<ByteBuffer>> findBuffers() {
            return content.findBuffers();
        }

        @Override
        public InputStream openStream() {
            return new FilterInputStream(content.openStream()) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    int maxCount = (int) Math.max(MIN_SEND_BYTES, bucket.getRate() / SENDS_PER_SECOND);
                    int count = super.read(bytes, offset, Math.min(length, maxCount));
                    try {
                        bucket.acquireBytes(Math.max(count, 0));
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                        throw new InterruptedIOException("the upload was cancelled");
                    }
                    return count;
                }
            };
        }
    }
}
