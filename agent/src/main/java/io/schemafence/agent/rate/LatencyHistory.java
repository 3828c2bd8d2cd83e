package io.schemafence.agent.rate;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.math.Quantiles;
import java.util.Collection;
import java.util.Queue;

/** Compares the latency of one kind of request during an upload with its baseline, which is from the time before. */
final class LatencyHistory {
    /** A window with fewer requests has no usable median. */
    static final int MIN_REQUEST_COUNT = 5;

    private static final int MIN_BASELINE_WINDOW_COUNT = 12;
    private static final int MAX_BASELINE_WINDOW_COUNT = 240;
    private static final int BASELINE_PART_WINDOW_COUNT = 60;
    private static final int MAX_UPLOAD_WINDOW_COUNT = 120;

    /** The rate settles where latency has risen by this much, so it is below the limit of 1.1. */
    private static final double TOLERATED_RATIO = 1.07;

    private static final double QUEUEING_RATIO = 1.35;

    /** What an upload does to the requests, from the best to the worst. */
    enum Effect {
        NONE,
        /** The p99 of the upload's recent windows is above the tolerated multiple of the baseline's. */
        TAIL_RAISED,
        /** The median of two consecutive windows is above the baseline's usual range. */
        MEDIAN_RAISED,
        /** The same median is far above that range, as behind a saturated link or disk. */
        QUEUEING
    }

    private final Queue<LatencyWindow> baselineWindows = EvictingQueue.create(MAX_BASELINE_WINDOW_COUNT);
    private final Queue<LatencyWindow> uploadWindows = EvictingQueue.create(MAX_UPLOAD_WINDOW_COUNT);
    private double previousMedian;

    void addBaselineWindow(LatencyWindow window) {
        if (window.getRequestCount() >= MIN_REQUEST_COUNT) {
            baselineWindows.add(window);
        }
    }

    void clearUploadWindows() {
        uploadWindows.clear();
        previousMedian = 0;
    }

    Effect addUploadWindow(LatencyWindow window) {
        if (window.getRequestCount() < MIN_REQUEST_COUNT) {
            return Effect.NONE;
        }
        if (baselineWindows.size() < MIN_BASELINE_WINDOW_COUNT) {
            // The baseline is learned at the minimum rate.
            return Effect.QUEUEING;
        }
        uploadWindows.add(window);
        // A queue outlasts a window. A garbage collection or a schema change usually does not.
        double median = window.computeQuantile(0.5);
        double excessRatio = Math.min(median, previousMedian) / computeToleratedMedian();
        previousMedian = median;
        if (excessRatio > 1) {
            return excessRatio > QUEUEING_RATIO ? Effect.QUEUEING : Effect.MEDIAN_RAISED;
        }
        return computeP99(uploadWindows) > computeToleratedP99() ? Effect.TAIL_RAISED : Effect.NONE;
    }

    /** The upper quartile decides where the medians of the baseline's own windows vary by more than the tolerance. */
    private double computeToleratedMedian() {
        double[] medians = baselineWindows.stream()
                .mapToDouble(window -> window.computeQuantile(0.5))
                .toArray();
        return Math.max(
                TOLERATED_RATIO * Quantiles.median().compute(medians),
                Quantiles.quartiles().index(3).compute(medians));
    }

    /** A few stalls decide a p99, so the baseline's worst part is the reference. */
    private double computeToleratedP99() {
        return TOLERATED_RATIO
                * Streams.stream(Iterables.partition(baselineWindows, BASELINE_PART_WINDOW_COUNT))
                        .mapToDouble(LatencyHistory::computeP99)
                        .max()
                        .orElseThrow();
    }

    private static double computeP99(Collection<LatencyWindow> windows) {
        return LatencyWindow.merge(windows).computeQuantile(0.99);
    }
}
