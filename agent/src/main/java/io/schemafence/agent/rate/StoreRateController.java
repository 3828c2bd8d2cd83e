package io.schemafence.agent.rate;

import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the upload rate at which no queue forms in front of a store that other nodes share. It compares latencies only with
 * the store's own minimum and jitter, so it needs to know neither its capacity nor its distance. Not thread-safe. See journal/saturated-store.md.
 */
final class StoreRateController {
    static final double INITIAL_BYTES_PER_SECOND = 1 << 20;

    /** Keeps several concurrent packs within their requests' timeout. */
    static final double MIN_BYTES_PER_SECOND = 512 << 10;

    private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(25);

    /** Tolerated while the rate is below the one that keeps the bases on time. Backups and the log then wait this long. */
    private static final Duration MAX_LATE_QUEUE_DELAY = Duration.ofMillis(250);

    /** The fastest of several slow probes must exceed the limit by this multiple of their jitter. */
    private static final int JITTER_FACTOR = 2;

    private static final int BASELINE_SAMPLE_COUNT = 600;
    private static final double DECREASE_FACTOR = 0.7;

    /**
     * An increase is this times the square root of the rate, so that the rates of different nodes converge, times the
     * number of increases since the last congestion, so that it is small near the rate that caused it.
     */
    private static final double INCREASE_FACTOR = 16;

    private static final int MAX_INCREASE_COUNT = 100;

    /** Gives about 20% at first. All nodes can start at once, and would overshoot together if they doubled their rates. */
    private static final int INITIAL_INCREASE_COUNT = 12;

    private final Deque<Duration> latencies = new ArrayDeque<>();
    private double rate = INITIAL_BYTES_PER_SECOND;
    private int increaseCount = INITIAL_INCREASE_COUNT;

    double getRate() {
        return rate;
    }

    /** Records the latency of a request without a body, and returns whether it is slow enough to have waited in a queue. */
    boolean recordLatency(Duration latency, double requiredBytesPerSecond) {
        if (latencies.size() == BASELINE_SAMPLE_COUNT) {
            latencies.removeFirst();
        }
        latencies.add(latency);
        return exceedsLimit(latency, requiredBytesPerSecond);
    }

    /**
     * Returns whether a queue explains the latencies of several requests that were sent back to back. It delays them about
     * equally, whereas those of an idle store with a wide distribution differ as much from each other as from the minimum.
     */
    boolean isQueued(List<Duration> slowLatencies, double requiredBytesPerSecond) {
        List<Duration> differences = IntStream.range(1, slowLatencies.size())
                .mapToObj(index -> slowLatencies
                        .get(index)
                        .minus(slowLatencies.get(index - 1))
                        .abs())
                .sorted()
                .toList();
        Duration jitter = differences.get(differences.size() / 2);
        return exceedsLimit(
                Collections.min(slowLatencies).minus(jitter.multipliedBy(JITTER_FACTOR)), requiredBytesPerSecond);
    }

    private boolean exceedsLimit(Duration latency, double requiredBytesPerSecond) {
        Duration queueDelay = latency.minus(Collections.min(latencies));
        return queueDelay.compareTo(rate < requiredBytesPerSecond ? MAX_LATE_QUEUE_DELAY : MAX_QUEUE_DELAY) > 0;
    }

    /** Adjusts the rate after an interval in which the node sent {@code sentBytesPerSecond}. */
    void recordInterval(boolean isCongested, double sentBytesPerSecond) {
        if (isCongested) {
            rate = Math.max(
                    MIN_BYTES_PER_SECOND,
                    DECREASE_FACTOR * Doubles.constrainToRange(sentBytesPerSecond, rate / 2, rate));
            increaseCount = 0;
        } else if (sentBytesPerSecond >= rate / 2) {
            increaseCount = Math.min(MAX_INCREASE_COUNT, increaseCount + 1);
            rate += INCREASE_FACTOR * Math.sqrt(rate) * increaseCount;
        }
    }
}
