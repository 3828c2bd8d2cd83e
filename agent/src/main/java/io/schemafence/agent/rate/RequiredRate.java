package io.schemafence.agent.rate;

import java.time.Duration;

/** The lower bound on an upload's rate, which takes precedence over client latency. */
public final class RequiredRate {
    /** The rest of the time is slack for the commit and for faults. */
    private static final double USABLE_TIME_FRACTION = 0.7;

    /**
     * Stores 3.3 TB in seven hours, or 3% of it in 13 minutes. Without this bound, a first backup, which cannot meet an
     * hourly deadline at any rate, would ignore client latency for hours.
     */
    static final double MAX_BYTES_PER_SECOND = 128 << 20;

    private RequiredRate() {}

    /** Returns the bytes per second that store {@code pendingBytes} well before the deadline. */
    public static double computeForDeadline(long pendingBytes, Duration remainingTime) {
        return (double) pendingBytes / (USABLE_TIME_FRACTION * toSeconds(remainingTime));
    }

    /** Returns twice the rate at which the node produced {@code newBytes} since its previous stored snapshot. */
    public static double computeForProduction(long newBytes, Duration sincePreviousSnapshot) {
        return 2 * (double) newBytes / toSeconds(sincePreviousSnapshot);
    }

    private static double toSeconds(Duration duration) {
        return Math.max(1, (double) duration.toMillis() / 1000);
    }
}
