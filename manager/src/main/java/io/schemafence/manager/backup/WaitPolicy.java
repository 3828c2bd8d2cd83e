package io.schemafence.manager.backup;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * How long one backup waits for nodes that coverage does not need, and for the barrier (journal/continuous-waits.md).
 *
 * @param shortWaits true for a continuous backup, unless it requires all replicas or is a safety backup
 */
record WaitPolicy(BackupSettings settings, boolean shortWaits) {
    private static final int SHORT_TIMEOUT_DIVISOR = 5;

    /** Returns how long to wait for a node that does not answer, or that {@link #skipsCatchingUpNodes} applies to. */
    Duration getOptionalNodeTimeout() {
        return settings.unreachableNodeTimeout().dividedBy(shortWaits ? SHORT_TIMEOUT_DIVISOR : 1);
    }

    /** Returns the delay between the calls that show a busy node to be alive. */
    Duration getProbeInterval() {
        return Duration.ofMillis(shortWaits ? 250 : 1000);
    }

    /** Returns whether to go on without the nodes that are catching up. If half of them are, coverage needs them. */
    boolean skipsCatchingUpNodes(long catchingUpCount, int nodeCount) {
        return shortWaits && 2 * catchingUpCount < nodeCount;
    }

    /**
     * Returns how long to retry a barrier that starts {@code startTime} after the request. With short waits, a tenth of
     * the timeout is left for storing a data-only backup, and slow snapshots leave the barrier a quarter.
     */
    Duration getBarrierTimeout(Duration startTime) {
        Duration timeout = settings.barrierTimeout();
        return shortWaits
                ? Comparators.max(timeout.minus(timeout.dividedBy(10)).minus(startTime), timeout.dividedBy(4))
                : timeout;
    }
}
