package io.schemafence.testkit.dataset;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Sends numbered requests at a fixed rate, in an open loop. Latency runs from a request's scheduled time, so a stall
 * counts against every request that it delays.
 */
final class RequestSeries implements AutoCloseable {
    /** Its latency ends with {@code response}, and it counts as acknowledged after {@code completion}. */
    record Request(CompletableFuture<?> response, CompletableFuture<?> completion) {
        Request(CompletableFuture<?> response) {
            this(response, response);
        }
    }

    private static final int MAX_PENDING_REQUESTS = 1000;

    private final Recorder recorder = new Recorder(3);
    /** Also holds the index of the next request, so it is never empty. */
    private final NavigableSet<Long> unacknowledgedIndexes = new ConcurrentSkipListSet<>(List.of(0L));

    private final LongConsumer latencyListener;
    private final Thread thread;
    private volatile @Nullable Throwable lastFailure;

    RequestSeries(String name, double requestsPerSecond, LongFunction<Request> sender, LongConsumer latencyListener) {
        this.latencyListener = latencyListener;
        thread = new Thread(() -> sendRequests(requestsPerSecond, sender), name);
    }

    void start() {
        thread.start();
    }

    /** Throws if a request has failed in spite of its retries, because the count would never rise again. */
    long countAcknowledgedRequests() {
        if (lastFailure != null) {
            throw new IllegalStateException(
                    "a request of " + thread.getName() + " failed: " + lastFailure, lastFailure);
        }
        return unacknowledgedIndexes.first();
    }

    long countSentRequests() {
        return unacknowledgedIndexes.last();
    }

    Histogram drainLatencies() {
        return recorder.getIntervalHistogram();
    }

    private void sendRequests(double requestsPerSecond, LongFunction<Request> sender) {
        Semaphore permits = new Semaphore(MAX_PENDING_REQUESTS);
        long startNanos = System.nanoTime();
        while (!Thread.currentThread().isInterrupted()) {
            long index = countSentRequests();
            long scheduledNanos = startNanos + (long) (index * 1e9 / requestsPerSecond);
            if (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                continue;
            }
            permits.acquireUninterruptibly();
            unacknowledgedIndexes.add(index + 1);
            Request request = sender.apply(index);
            var unusedResponse = request.response().whenComplete((result, failure) -> {
                long latencyNanos = System.nanoTime() - scheduledNanos;
                recorder.recordValue(latencyNanos);
                latencyListener.accept(latencyNanos);
                permits.release();
            });
            var unusedCompletion = request.completion().whenComplete((result, failure) -> {
                if (failure == null) {
                    unacknowledgedIndexes.remove(index);
                } else {
                    lastFailure = failure;
                }
            });
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
