package io.schemafence.agent.rate;

import com.google.common.collect.Comparators;

/**
 * Finds the highest upload rate that leaves client latency near its baseline, by multiplicative increase and decrease.
 * Rates are in bytes per second. It has no clock and does no I/O. Not thread-safe. See journal/rate-control.md.
 */
final class RateController {
    static final double WINDOW_SECONDS = 0.25;
    static final double MIN_RATE = 8 << 20;
    static final double INITIAL_RATE = 24 << 20;

    private final LatencyHistory readHistory = new LatencyHistory();
    private final LatencyHistory writeHistory = new LatencyHistory();
    private double rate = INITIAL_RATE;

    double getRate() {
        return rate;
    }

    /** Accounts for one window in which no upload ran. */
    void recordIdleWindow(LatencyWindow reads, LatencyWindow writes) {
        addBaselineWindows(reads, writes);
        readHistory.clearUploadWindows();
        writeHistory.clearUploadWindows();
        // What was learned becomes stale as the traffic changes between backups.
        rate += (INITIAL_RATE - rate) / 100;
    }

    /** Accounts for one window in which uploads read {@code achievedRate}. */
    void recordUploadWindow(LatencyWindow reads, LatencyWindow writes, double achievedRate) {
        if (Math.max(reads.getRequestCount(), writes.getRequestCount()) < LatencyHistory.MIN_REQUEST_COUNT) {
            return;
        }
        double factor =
                switch (Comparators.max(readHistory.addUploadWindow(reads), writeHistory.addUploadWindow(writes))) {
                    case NONE -> achievedRate > rate / 2 ? 1.0125 : 1;
                    case TAIL_RAISED -> 0.998;
                    case MEDIAN_RAISED -> 0.985;
                    case QUEUEING -> 0.9;
                };
        rate = Math.max(MIN_RATE, rate * factor);
        // Latency near the minimum rate is the node's own. That is how a long upload learns that the traffic changed.
        if (rate < 1.25 * MIN_RATE && achievedRate <= 2 * MIN_RATE) {
            addBaselineWindows(reads, writes);
        }
    }

    private void addBaselineWindows(LatencyWindow reads, LatencyWindow writes) {
        readHistory.addBaselineWindow(reads);
        writeHistory.addBaselineWindow(writes);
    }
}
