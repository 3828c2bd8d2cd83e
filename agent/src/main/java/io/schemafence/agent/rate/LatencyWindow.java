package io.schemafence.agent.rate;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Collection;
import java.util.List;

/** A histogram of the client requests of one kind during one interval. Buckets are in ascending order of latency. */
record LatencyWindow(ImmutableLongArray counts) {
    /** The ratio of consecutive bucket bounds in Cassandra's histograms. */
    private static final double BUCKET_RATIO = 1.2;

    /** Returns the requests between two cumulative samples, or none if the node restarted between them. */
    static LatencyWindow between(List<Long> earlier, List<Long> later) {
        long[] counts = new long[later.size()];
        for (int i = 0; i < counts.length && earlier.size() == later.size(); i++) {
            counts[i] = later.get(i) - earlier.get(i);
            if (counts[i] < 0) {
                return new LatencyWindow(ImmutableLongArray.of());
            }
        }
        return new LatencyWindow(ImmutableLongArray.copyOf(counts));
    }

    static LatencyWindow merge(Collection<LatencyWindow> windows) {
        long[] counts = new long
                [windows.stream()
                        .mapToInt(window -> window.counts.length())
                        .max()
                        .orElse(0)];
        for (LatencyWindow window : windows) {
            for (int i = 0; i < window.counts.length(); i++) {
                counts[i] += window.counts.get(i);
            }
        }
        return new LatencyWindow(ImmutableLongArray.copyOf(counts));
    }

    long getRequestCount() {
        return counts.stream().sum();
    }

    /** Returns a quantile, interpolated within its bucket. The unit is arbitrary, so only ratios have a meaning. */
    double computeQuantile(double fraction) {
        double remaining = fraction * (double) getRequestCount();
        int bucketIndex = 0;
        while (remaining > (double) counts.get(bucketIndex)) {
            remaining -= (double) counts.get(bucketIndex++);
        }
        return Math.pow(BUCKET_RATIO, bucketIndex + remaining / (double) counts.get(bucketIndex));
    }
}
