package io.schemafence.agent.rate;

import io.schemafence.store.ObjectContent;
import io.schemafence.store.UploadLimiter;
import java.time.Duration;

/** Paces the writes of one run of the log. Thread-safe. See journal/log-runs.md. */
public final class RunPacer {
    /** The rate of a backlog that a cut waits for: a third of a link of 500 Mbit/s. */
    public static final double CUT_BYTES_PER_SECOND = 20 << 20;

    /** At that rate this is a full run in flight and a full tail, so that a cut is paced only behind a backlog. */
    static final Duration MAX_BURST_CREDIT = Duration.ofMillis(600);

    /** {@link UploadLimiter} takes a much slower request for a sign of an overloaded store. */
    static final double MIN_BYTES_PER_SECOND = 4 << 20;

    /** A slow small write is hedged even if it makes progress. */
    private static final double MIN_SMALL_WRITE_BYTES_PER_SECOND = 12 << 20;

    /** Under the operator's cap, each read of a restore or a backup waits for this much of a run, not for all of it. */
    static final int CAP_STEP_BYTES = 64 << 10;

    private final TokenBucket cap;
    private final TokenBucket allRuns;
    private final TokenBucket largeWrites = new TokenBucket(Throttle.MAX_SEND_CREDIT);
    private final TokenBucket smallWrites = new TokenBucket(Throttle.MAX_SEND_CREDIT);

    /** {@code allRuns} limits the sum of the runs that are sent concurrently. */
    RunPacer(TokenBucket cap, TokenBucket allRuns, double bytesPerSecond) {
        this.cap = cap;
        this.allRuns = allRuns;
        setRate(bytesPerSecond);
    }

    /** Waits until the operator's cap permits a request of {@code byteCount} bytes. A request that waited would time out. */
    public void acquireBytes(long byteCount) throws InterruptedException {
        for (long remaining = byteCount; remaining > 0; remaining -= CAP_STEP_BYTES) {
            cap.acquireBytes(Math.min(remaining, CAP_STEP_BYTES));
        }
    }

    /** Counts bytes that have been sent against the operator's cap, without waiting. */
    public void chargeBytes(long byteCount) {
        cap.chargeBytes(byteCount);
    }

    public ObjectContent paceContent(ObjectContent content) {
        return new PacedContent(
                new PacedContent(content, allRuns),
                content.getLength() < UploadLimiter.LARGE_WRITE_BYTES ? smallWrites : largeWrites);
    }

    /** Leaves only the limit on the sum of all runs, also for a request that is being sent. */
    public void expediteWrites() {
        setRate(Double.POSITIVE_INFINITY);
    }

    double getRate() {
        return largeWrites.getRate();
    }

    private void setRate(double bytesPerSecond) {
        largeWrites.setRate(Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond));
        smallWrites.setRate(Math.max(MIN_SMALL_WRITE_BYTES_PER_SECOND, bytesPerSecond));
    }
}
