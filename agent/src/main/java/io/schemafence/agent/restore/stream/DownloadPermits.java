package io.schemafence.agent.restore.stream;

import io.schemafence.agent.rate.Throttle;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.ReentrantLock;

/** Paces the downloads of a restore. */
public final class DownloadPermits {
    private static final int PERMIT_BYTES = 256 << 10;

    private final List<Throttle> throttles;
    private final ReentrantLock lock = new ReentrantLock(true);

    public DownloadPermits(List<Throttle> throttles) {
        this.throttles = throttles;
    }

    /**
     * Waits in small steps, so that the measured rate is smooth and a new limit applies at once. Only one thread waits at a
     * time, so that a restore's many threads do not take the shared rate from a backup.
     */
    public void awaitPermit(int byteCount) {
        try {
            lock.lockInterruptibly();
            try {
                for (int remaining = byteCount; remaining > 0; remaining -= PERMIT_BYTES) {
                    for (Throttle throttle : throttles) {
                        throttle.acquireRead(Math.min(remaining, PERMIT_BYTES));
                    }
                }
            } finally {
                lock.unlock();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The download was interrupted");
        }
    }
}
