package io.schemafence.repository.s3;

import com.google.common.base.Throwables;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeException;
import dev.failsafe.FailsafeExecutor;
import dev.failsafe.RetryPolicy;
import dev.failsafe.function.CheckedSupplier;
import io.schemafence.repository.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Retries transient S3 failures with exponential backoff and jitter. */
final class S3Retries {
    /** 409 is a conditional write that raced another; 503 is also the answer to a prefix's request rate limit. */
    private static final Set<Integer> TRANSIENT_STATUS_CODES = Set.of(408, 409, 429, 500, 502, 503, 504);

    /** These have status 400, and mean that the body was damaged or delayed in transit. */
    private static final Set<String> TRANSIENT_ERROR_CODES = Set.of(
            "RequestTimeout",
            "IncompleteBody",
            "BadDigest",
            "XAmzContentChecksumMismatch",
            "XAmzContentSHA256Mismatch");

    /** The delays add up to about 13 seconds. No attempt starts after a minute, which bounds the wait for a silent server. */
    private static final FailsafeExecutor<Object> EXECUTOR = Failsafe.with(RetryPolicy.builder()
            .handleIf(S3Retries::isTransient)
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

    static boolean isTransient(Throwable failure) {
        if (failure instanceof S3Exception response) {
            return TRANSIENT_STATUS_CODES.contains(response.statusCode())
                    || TRANSIENT_ERROR_CODES.contains(getErrorCode(response))
                    || response.isClockSkewException();
        }
        if (failure instanceof StoreException) {
            return false;
        }
        List<Throwable> causes = Throwables.getCausalChain(failure);
        return failure instanceof ApiCallAttemptTimeoutException
                || (causes.stream().anyMatch(IOException.class::isInstance)
                        && causes.stream().noneMatch(CertificateException.class::isInstance));
    }

    static String getErrorCode(S3Exception response) {
        return response.awsErrorDetails() == null
                ? ""
                : Objects.toString(response.awsErrorDetails().errorCode(), "");
    }
}
