package io.schemafence.agent.rate;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Limits a byte rate that can change while callers wait. Thread-safe. */
final class TokenBucket {
    private static final double NANOS_PER_SECOND = 1e9;

    /** Unused time gives credit up to this long, which absorbs scheduling delays. */
    private final double maxCreditSeconds;

    private double bytesPerSecond = Double.POSITIVE_INFINITY;
    private double debtBytes;
    private long updatedNanos = System.nanoTime();

    TokenBucket(Duration maxCredit) {
        maxCreditSeconds = (double) maxCredit.toNanos() / NANOS_PER_SECOND;
    }

    synchronized double getRate() {
        return bytesPerSecond;
    }

    /** Returns the bytes for which the next acquisition waits. */
    synchronized double getDebtBytes() {
        return debtBytes;
    }

    synchronized void setRate(double newBytesPerSecond) {
        repayDebt();
        bytesPerSecond = newBytesPerSecond;
        notifyAll();
    }

    /** Waits until the earlier acquisitions are paid for. */
    synchronized void acquireBytes(long byteCount) throws InterruptedException {
        repayDebt();
        while (debtBytes > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, 1 + (long) (debtBytes / bytesPerSecond * NANOS_PER_SECOND));
            repayDebt();
        }
        debtBytes += (double) byteCount;
    }

    /** Makes later acquisitions wait for {@code byteCount} more bytes. */
    synchronized void chargeBytes(long byteCount) {
        repayDebt();
        debtBytes += (double) byteCount;
    }

    private void repayDebt() {
        long nowNanos = System.nanoTime();
        debtBytes = Double.isInfinite(bytesPerSecond)
                ? 0
                : Math.max(
                        -maxCreditSeconds * bytesPerSecond,
                        debtBytes - bytesPerSecond * (double) (nowNanos - updatedNanos) / NANOS_PER_SECOND);
        updatedNanos = nowNanos;
    }
}
