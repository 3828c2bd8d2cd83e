package io.schemafence.store.s3;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeException;
import dev.failsafe.RetryPolicy;
import dev.failsafe.function.CheckedPredicate;
import dev.failsafe.function.CheckedSupplier;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;

/** Retries the failures that {@link S3Errors} classifies as retryable, with exponential backoff and jitter. */
final class S3Retries {
    /** The delays between this many attempts add up to about 13 seconds. */
    private static final int MAX_ATTEMPT_COUNT = 12;

    /** These start however long the earlier ones took: one attempt on a saturated store can outlast the timeout. */
    private static final int MIN_ATTEMPT_COUNT = 3;

    /** Bounds the wait for a silent server. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    private S3Retries() {}

    /**
     * Runs a request, and converts its final failure with {@code exceptionFactory}. A {@link StoreException} from the
     * request's content or credentials is thrown as it is, without a retry.
     */
    static <T> T execute(CheckedSupplier<T> request, Function<Throwable, StoreException> exceptionFactory) {
        try {
            return retryRequest(request, S3Retries::shouldRetry);
        } catch (SdkException | FailsafeException | UncheckedIOException e) {
            throw findStoreException(e).orElseGet(() -> exceptionFactory.apply(e));
        }
    }

    /** Repeats an {@code attempt} that calls the store, while the SDK failure behind its exception is retryable. */
    static String executeWrite(Supplier<String> attempt) {
        try {
            return retryRequest(
                    attempt::get,
                    failure -> Throwables.getCausalChain(failure).stream()
                            .filter(cause -> cause instanceof SdkException || cause instanceof UncheckedIOException)
                            .findFirst()
                            .filter(cause -> StoreException.isRetryable(failure) && shouldRetry(cause))
                            .isPresent());
        } catch (FailsafeException e) {
            throw new StoreException(StoreErrorKind.TRANSIENT, "Interrupted before the retry of a write", e);
        }
    }

    private static <T> T retryRequest(CheckedSupplier<T> request, CheckedPredicate<Throwable> isRetryable) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        AtomicInteger attemptCount = new AtomicInteger();
        RetryPolicy<T> policy = RetryPolicy.<T>builder()
                .handleIf(isRetryable)
                .abortOn(failure -> attemptCount.get() >= MIN_ATTEMPT_COUNT
                        && stopwatch.elapsed().compareTo(RETRY_TIMEOUT) > 0)
                .withBackoff(Duration.ofMillis(10), Duration.ofSeconds(4))
                .withJitter(0.5)
                .withMaxAttempts(MAX_ATTEMPT_COUNT)
                .build();
        return Failsafe.with(policy).get(() -> {
            attemptCount.incrementAndGet();
            return request.get();
        });
    }

    static boolean shouldRetry(Throwable failure) {
        return !Thread.currentThread().isInterrupted()
                && findStoreException(failure).isEmpty()
                && S3Errors.classifyFailure(failure).isRetryable();
    }

    static Optional<StoreException> findStoreException(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .filter(StoreException.class::isInstance)
                .map(StoreException.class::cast)
                .findFirst();
    }
}
