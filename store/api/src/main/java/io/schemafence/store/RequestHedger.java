package io.schemafence.store;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hedges one class of requests, after a multiple of the class's average latency. */
final class RequestHedger {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestHedger.class);
    private static final int LATENCY_MULTIPLE = 4;

    private final ExecutorService executor;
    private final Ticker ticker;
    private final long minDelayNanos;
    private final Semaphore hedgePermits;
    private final AtomicLong averageLatencyNanos;

    /** {@code maxConcurrentHedges} bounds the load that is added to a store that is slow for every request. */
    RequestHedger(ExecutorService executor, Ticker ticker, Duration minDelay, int maxConcurrentHedges) {
        this.executor = executor;
        this.ticker = ticker;
        this.minDelayNanos = minDelay.toNanos();
        this.hedgePermits = new Semaphore(maxConcurrentHedges);
        this.averageLatencyNanos = new AtomicLong(minDelayNanos);
    }

    <T> T executeRead(String key, Callable<T> request) {
        long startNanos = ticker.read();
        try {
            return execute(key, request, () -> startNanos, () -> false);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(StoreErrorKind.TRANSIENT, "Interrupted while reading " + key);
        }
    }

    <T> T executeWrite(String key, Callable<T> request) {
        long startNanos = ticker.read();
        return executeWrite(key, request, () -> startNanos);
    }

    /** Measures the delay from {@code lastProgressNanos}, a time of the ticker, which may be in the future. */
    <T> T executeWrite(String key, Callable<T> request, LongSupplier lastProgressNanos) {
        return executeWrite(key, request, lastProgressNanos, () -> false);
    }

    /** Also hedges, before the delay has passed, as soon as {@code isStalled} holds. */
    <T> T executeWrite(String key, Callable<T> request, LongSupplier lastProgressNanos, BooleanSupplier isStalled) {
        try {
            return execute(key, request, lastProgressNanos, isStalled);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnknownOutcomeException(key, new InterruptedException("the thread was interrupted"));
        }
    }

    private <T> T execute(String key, Callable<T> request, LongSupplier lastProgressNanos, BooleanSupplier isStalled)
            throws InterruptedException {
        long startNanos = ticker.read();
        CompletionService<T> completions = new ExecutorCompletionService<>(executor);
        List<Future<T>> attempts = new ArrayList<>(List.of(completions.submit(request)));
        try {
            Future<T> first;
            while ((first = completions.poll(minDelayNanos / 4, TimeUnit.NANOSECONDS)) == null) {
                // The average may have risen during the wait, in which case this request is no outlier.
                if (attempts.size() == 1
                        && (ticker.read() - lastProgressNanos.getAsLong() >= getDelayNanos()
                                || isStalled.getAsBoolean())
                        && hedgePermits.tryAcquire()) {
                    LOGGER.info(
                            "Hedging the request for {} after {} ms",
                            key,
                            TimeUnit.NANOSECONDS.toMillis(ticker.read() - startNanos));
                    attempts.add(completions.submit(request));
                }
            }
            long latencyNanos = ticker.read() - startNanos;
            averageLatencyNanos.updateAndGet(average -> average + (latencyNanos - average) / 8);
            return attempts.size() == 1 ? getResult(first) : getEitherResult(first, completions);
        } finally {
            attempts.forEach(attempt -> attempt.cancel(true));
            hedgePermits.release(attempts.size() - 1);
        }
    }

    private long getDelayNanos() {
        return Math.max(minDelayNanos, LATENCY_MULTIPLE * averageLatencyNanos.get());
    }

    private static <T> T getEitherResult(Future<T> first, CompletionService<T> completions)
            throws InterruptedException {
        try {
            return getResult(first);
        } catch (StoreException firstFailure) {
            try {
                return getResult(completions.take());
            } catch (StoreException secondFailure) {
                throw firstFailure instanceof UnknownOutcomeException ? firstFailure : secondFailure;
            }
        }
    }

    private static <T> T getResult(Future<T> attempt) throws InterruptedException {
        try {
            return attempt.get();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }
}
