package io.schemafence.agent.rate;

/**
 * Finds the highest upload rate that leaves client latency at its baseline, by multiplicative increase and decrease.
 * Rates are in bytes per second. It has no clock and does no I/O. Not thread-safe. See journal/rate-control.md.
 */
final class RateController {
    static final double MIN_RATE = 4 << 20;
    static final double INITIAL_RATE = 24 << 20;

    private static final double INCREASE_FACTOR = 1.1;
    private static final double FIRST_DECREASE_FACTOR = 0.75;
    private static final double REPEATED_DECREASE_FACTOR = 0.5;

    /** A pause of the node also gives windows without requests, so it takes several to count as idle. */
    private static final int IDLE_WINDOW_COUNT = 4;

    private final LatencyBaseline readBaseline = new LatencyBaseline();
    private final LatencyBaseline writeBaseline = new LatencyBaseline();
    private double loadedRate = INITIAL_RATE;
    private long idleWindowCount = IDLE_WINDOW_COUNT;
    private boolean previousDegraded;

    /** Returns the rate, which is infinite on a node without client traffic. */
    double getRate() {
        return isNodeIdle() ? Double.POSITIVE_INFINITY : loadedRate;
    }

    boolean isNodeIdle() {
        return idleWindowCount >= IDLE_WINDOW_COUNT;
    }

    /** Accounts for one interval, during which the agent read {@code achievedRate}. */
    void recordWindow(LatencyWindow reads, LatencyWindow writes, double achievedRate) {
        if (Math.max(reads.getRequestCount(), writes.getRequestCount()) < LatencyBaseline.MIN_REQUEST_COUNT) {
            idleWindowCount++;
            return;
        }
        idleWindowCount = 0;
        if (achievedRate == 0) {
            readBaseline.addWindow(reads);
            writeBaseline.addWindow(writes);
            // What was learned becomes stale as the traffic changes between backups.
            loadedRate += (INITIAL_RATE - loadedRate) / 1000;
            return;
        }
        boolean readsDegraded = isDegraded(readBaseline, reads);
        boolean degraded = isDegraded(writeBaseline, writes) || readsDegraded;
        if (degraded) {
            double factor = previousDegraded ? REPEATED_DECREASE_FACTOR : FIRST_DECREASE_FACTOR;
            loadedRate = Math.max(MIN_RATE, factor * Math.min(loadedRate, 2 * achievedRate));
        } else if (achievedRate > loadedRate / 2) {
            loadedRate *= INCREASE_FACTOR;
        }
        previousDegraded = degraded;
    }

    /**
     * Latency at the minimum rate is the node's own, so it joins the baseline. That is how a long upload learns of traffic
     * that started or changed after it began.
     */
    private boolean isDegraded(LatencyBaseline baseline, LatencyWindow window) {
        boolean degraded = baseline.isMissingFor(window) || baseline.isDegraded(window);
        if (loadedRate <= MIN_RATE) {
            baseline.addWindow(window);
        }
        return degraded;
    }
}
