package io.schemafence.agent.rate;

/**
 * Finds the highest upload rate that leaves client latency at its baseline, by multiplicative increase and decrease.
 * Rates are in bytes per second. It has no clock and does no I/O. Not thread-safe. See journal/rate-control.md.
 */
final class RateController {
    static final double MIN_RATE = 8 << 20;
    static final double INITIAL_RATE = 24 << 20;

    private static final double INCREASE_FACTOR = 1.12;
    private static final double FIRST_DECREASE_FACTOR = 0.9;
    private static final double REPEATED_DECREASE_FACTOR = 0.65;

    private final LatencyBaseline readBaseline = new LatencyBaseline();
    private final LatencyBaseline writeBaseline = new LatencyBaseline();
    private double rate = INITIAL_RATE;

    private boolean previousDegraded;

    double getRate() {
        return rate;
    }

    /** Accounts for one interval, during which the agent read {@code achievedRate}. */
    void recordWindow(LatencyWindow reads, LatencyWindow writes, double achievedRate) {
        if (Math.max(reads.getRequestCount(), writes.getRequestCount()) < LatencyBaseline.MIN_REQUEST_COUNT) {

            return;
        }

        if (achievedRate == 0) {
            readBaseline.addWindow(reads);
            writeBaseline.addWindow(writes);
            // What was learned becomes stale as the traffic changes between backups.
            rate += (INITIAL_RATE - rate) / 100;
            return;
        }
        boolean readsDegraded = isDegraded(readBaseline, reads);
        boolean degraded = isDegraded(writeBaseline, writes) || readsDegraded;
        if (degraded) {
            rate = Math.max(MIN_RATE, rate * (previousDegraded ? REPEATED_DECREASE_FACTOR : FIRST_DECREASE_FACTOR));
        } else if (achievedRate > rate / 2) {
            rate *= INCREASE_FACTOR;
        }
        previousDegraded = degraded;
    }

    /**
     * Latency near the minimum rate is the node's own, so it joins the baseline. That is how a long upload learns of traffic
     * that started or changed after it began.
     */
    private boolean isDegraded(LatencyBaseline baseline, LatencyWindow window) {
        boolean degraded = baseline.isMissingFor(window) || baseline.isDegraded(window);
        if (rate <= 2 * MIN_RATE) {
            baseline.addWindow(window);
        }
        return degraded;
    }
}
