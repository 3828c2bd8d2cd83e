package io.schemafence.agent.rate;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObservedContent;
import io.schemafence.store.StoreException;
import io.schemafence.store.TimedContent;
import io.schemafence.store.UploadLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/**
 * Paces large writes so that they use only the capacity that the other requests of all nodes leave. While it sends one, it
 * probes the store's latency. Thread-safe. See journal/saturated-store.md.
 */
public final class LowPriorityStore extends ForwardingObjectStore {
    static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
    private static final String ABSENT_KEY = ObjectKeys.NODES_PREFIX + "latency-probe";

    /** A queue delays every request. On an idle store with a wide latency distribution, many are slow, but rarely this many in a row. */
    private static final int MIN_SLOW_PROBE_COUNT = 8;

    /** Slow disks and fair queuing delay no probe, but they block a pack's request for longer than this. */
    private static final Duration MAX_BLOCKED_TIME = Duration.ofSeconds(1);

    /** After this long without a write, the rate says nothing about the store's load. */
    private static final Duration IDLE_RESET_TIME = Duration.ofMinutes(1);

    private final Executor executor;
    private final Ticker ticker;
    private final TokenBucket bucket = new TokenBucket(Throttle.MAX_READ_CREDIT);
    private final Stopwatch interval;
    private StoreRateController controller = new StoreRateController();
    private volatile DoubleSupplier requiredRate = () -> 0;
    private long intervalBytes;
    private boolean hasBlockedWrite;
    private boolean isProbing;

    public LowPriorityStore(ObjectStore delegate, Executor executor, Ticker ticker) {
        super(delegate);
        this.executor = executor;
        this.ticker = ticker;
        interval = Stopwatch.createUnstarted(ticker);
    }

    @Override
    public void put(String key, ObjectContent content) {
        if (content.getLength() < UploadLimiter.LARGE_WRITE_BYTES) {
            super.put(key, content);
            return;
        }
        if (restartIfIdle()) {
            // The baseline is measured before this node adds any load.
            var unused = probeQueue();
        }
        TimedContent timed = new TimedContent(new PacedContent(content, bucket), ticker);
        super.put(key, new ObservedContent(timed, byteCount -> {
            if (byteCount > 0 && recordSentBytes(byteCount)) {
                executor.execute(this::adjustRate);
            }
        }));
        recordBlockedTime(timed.getBlockedTime());
    }

    /** Makes the store yield less while it is slower than the uploads of {@code throttle} require. */
    public void followThrottle(Throttle throttle) {
        requiredRate = throttle::getRequiredRate;
    }

    double getRate() {
        return bucket.getRate();
    }

    private synchronized boolean restartIfIdle() {
        if (interval.isRunning() && interval.elapsed().compareTo(IDLE_RESET_TIME) < 0) {
            return false;
        }
        controller = new StoreRateController();
        startInterval();
        return true;
    }

    private synchronized void recordBlockedTime(Duration blockedTime) {
        hasBlockedWrite |= blockedTime.compareTo(MAX_BLOCKED_TIME) > 0;
    }

    /** Returns whether the caller must start a probe. */
    private synchronized boolean recordSentBytes(int byteCount) {
        intervalBytes += byteCount;
        boolean isDue = !isProbing && interval.elapsed().compareTo(PROBE_INTERVAL) >= 0;
        isProbing |= isDue;
        return isDue;
    }

    private void adjustRate() {
        finishInterval(probeQueue());
    }

    /** Returns whether requests without a body wait in a queue, or one fails. */
    private boolean probeQueue() {
        List<Duration> slowLatencies = new ArrayList<>();
        while (slowLatencies.size() < MIN_SLOW_PROBE_COUNT) {
            Optional<Duration> latency = measureLatency();
            if (latency.isEmpty()) {
                return true;
            }
            if (!recordLatency(latency.get())) {
                return false;
            }
            slowLatencies.add(latency.get());
        }
        synchronized (this) {
            return controller.isQueued(slowLatencies, requiredRate.getAsDouble());
        }
    }

    private Optional<Duration> measureLatency() {
        Stopwatch latency = Stopwatch.createStarted(ticker);
        try {
            var unused = findSize(ABSENT_KEY);
            return Optional.of(latency.elapsed());
        } catch (StoreException e) {
            return Optional.empty();
        }
    }

    private synchronized boolean recordLatency(Duration latency) {
        return controller.recordLatency(latency, requiredRate.getAsDouble());
    }

    private synchronized void finishInterval(boolean isQueued) {
        controller.recordInterval(
                isQueued || hasBlockedWrite,
                (double) intervalBytes
                        * 1e9
                        / (double) Math.max(1, interval.elapsed().toNanos()));
        isProbing = false;
        startInterval();
    }

    private void startInterval() {
        bucket.setRate(controller.getRate());
        interval.reset().start();
        intervalBytes = 0;
        hasBlockedWrite = false;
    }
}
