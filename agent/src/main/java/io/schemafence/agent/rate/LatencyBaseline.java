package io.schemafence.agent.rate;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/**
 * The recent tail latency of one kind of request while no upload ran.
 *
 * <p>A percentile of a short window is too noisy to compare. This counts the requests that are slower than the baseline's p99
 * instead, and tolerates as many of them as the baseline's own windows had during garbage collection and compaction.
 */
final class LatencyBaseline {
    /** A window with fewer requests says nothing about the tail. */
    static final int MIN_REQUEST_COUNT = 10;

    private static final int MAX_WINDOW_COUNT = 120;
    private static final int MIN_WINDOW_COUNT = 6;
    private static final double TAIL_FRACTION = 0.01;
    private static final double TOLERATED_QUANTILE = 0.9;

    private final Queue<LatencyWindow> windows = EvictingQueue.create(MAX_WINDOW_COUNT);

    void addWindow(LatencyWindow window) {
        if (window.getRequestCount() >= MIN_REQUEST_COUNT) {
            windows.add(window);
        }
    }

    /** Returns whether {@code window} has traffic for which there is no baseline yet. */
    boolean isMissingFor(LatencyWindow window) {
        return window.getRequestCount() >= MIN_REQUEST_COUNT && windows.size() < MIN_WINDOW_COUNT;
    }

    /** Returns whether {@code window} has more slow requests than the baseline and sampling noise explain. */
    boolean isDegraded(LatencyWindow window) {
        if (windows.size() < MIN_WINDOW_COUNT || window.getRequestCount() < MIN_REQUEST_COUNT) {
            return false;
        }
        int tailBucket = LatencyWindow.merge(windows).findTailBucket(TAIL_FRACTION);
        double toleratedFraction = windows.stream()
                .mapToDouble(idle -> (double) idle.countAbove(tailBucket) / idle.getRequestCount())
                .sorted()
                .toArray()[(int) (TOLERATED_QUANTILE * windows.size())];
        double requestCount = (double) window.getRequestCount();
        return window.countAbove(tailBucket) > Math.max(toleratedFraction, TAIL_FRACTION) * requestCount + 1;
    }
}
