package io.schemafence.repository.s3;

import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeException;
import dev.failsafe.FailsafeExecutor;
import dev.failsafe.RetryPolicy;
import dev.failsafe.function.CheckedSupplier;
import io.schemafence.repository.store.StoreException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Function;
import software.amazon.awssdk.core.exception.SdkException;

/** Retries transient S3 failures with exponential backoff and jitter. */
final class S3Retries {

    /** The delays add up to about 13 seconds. No attempt starts after a minute, which bounds the wait for a silent server. */
    private static final FailsafeExecutor<Object> EXECUTOR = Failsafe.with(RetryPolicy.builder()
            .handleIf(failure -> !Thread.currentThread().isInterrupted()
                    && !(failure instanceof StoreException)
                    && S3Errors.classifyFailure(failure).isRetryable())
            .withBackoff(Duration.ofMillis(10), Duration.ofSeconds(4))
            .withJitter(0.5)
            .withMaxAttempts(12)
            .withMaxDuration(Duration.ofMinutes(1))
            .build());

    private S3Retries() {}

    /** Runs a request, and converts its final failure with {@code exceptionFactory}. */
    static <T> T execute(CheckedSupplier<T> request, Function<Throwable, StoreException> exceptionFactory) {
        try {
            return EXECUTOR.get(request);
        } catch (SdkException | FailsafeException | UncheckedIOException e) {
            throw exceptionFactory.apply(e);
        }
    }
}
