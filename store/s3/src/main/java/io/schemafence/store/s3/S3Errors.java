package io.schemafence.store.s3;

import com.google.common.base.Throwables;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;

/** Maps the failures of the AWS SDK and the error codes of S3 servers to a {@link StoreErrorKind}. */
final class S3Errors {
    private S3Errors() {}

    /** Returns the exception for the final {@code failure} of a request, with the remedy for an untrusted certificate. */
    static StoreException createException(String message, Throwable failure) {
        boolean isUntrusted = Throwables.getCausalChain(failure).stream()
                .anyMatch(cause ->
                        cause instanceof CertPathBuilderException || cause instanceof CertPathValidatorException);
        String errorCode = failure instanceof AwsServiceException response ? getErrorCode(response) : "";
        StoreErrorKind kind = classifyFailure(failure);
        String prefix = kind == StoreErrorKind.FULL ? StoreException.FULL_STORE_MESSAGE + ": " : "";
        return new StoreException(
                kind,
                isUntrusted
                        ? message
                                + ", because the server's certificate is not trusted. If a private CA issued it, set repository.s3.ca_file to that CA's PEM certificate"
                        : prefix + message + (errorCode.isEmpty() ? "" : " (" + errorCode + ")"),
                failure);
    }

    /** Returns whether the attempt that ended with {@code failure} certainly wrote nothing. */
    static boolean isRejection(Throwable failure) {
        if (failure instanceof AwsServiceException response) {
            return response.statusCode() < 500 || !classifyResponse(response).isRetryable();
        }
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof CertificateException
                        || (cause instanceof StoreException && !StoreException.isRetryable(cause)));
    }

    /** Returns whether MinIO's drive filled during a PUT, which it reports with status 500. */
    static boolean isDriveFull(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof AwsServiceException response
                        && getErrorCode(response).equals("InternalError")
                        && String.valueOf(response.getMessage()).contains("no space left on device"));
    }

    /** Returns whether a read failed because the object is in an archive storage class or tier. */
    static boolean isArchivedObject(Throwable failure) {
        return failure instanceof AwsServiceException response
                && getErrorCode(response).equals("InvalidObjectState");
    }

    static StoreErrorKind classifyFailure(Throwable failure) {
        List<Throwable> causes = Throwables.getCausalChain(failure);
        for (Throwable cause : causes) {
            if (cause instanceof StoreException classified) {
                return classified.getKind();
            } else if (cause instanceof AwsServiceException response) {
                return classifyResponse(response);
            } else if (cause instanceof CertificateException) {
                return StoreErrorKind.MISCONFIGURED;
            }
        }
        return causes.stream().anyMatch(S3Errors::isTransportFailure)
                ? StoreErrorKind.TRANSIENT
                : StoreErrorKind.MISCONFIGURED;
    }

    /** Returns empty for an error code that says no more than its HTTP status. */
    static Optional<StoreErrorKind> classifyErrorCode(String errorCode) {
        return Optional.ofNullable(
                switch (errorCode) {
                    case "SlowDown", "SlowDownRead", "SlowDownWrite", "ServiceUnavailable", "KMS.ThrottlingException" ->
                        StoreErrorKind.THROTTLED;
                    // All but the first have status 400: the body was damaged or delayed in transit, or a session has
                    // just expired.
                    case "InternalError",
                            "RequestTimeout",
                            "IncompleteBody",
                            "BadDigest",
                            "XAmzContentChecksumMismatch",
                            "XAmzContentSHA256Mismatch",
                            "ExpiredToken" -> StoreErrorKind.TRANSIENT;
                    case "QuotaExceeded", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded" -> StoreErrorKind.FULL;
                    case "AccessDenied", "InvalidToken" -> StoreErrorKind.DENIED;
                    case "AuthorizationHeaderMalformed" -> StoreErrorKind.MISCONFIGURED;
                    default -> null;
                });
    }

    private static StoreErrorKind classifyResponse(AwsServiceException response) {
        if (response.isThrottlingException()) {
            return StoreErrorKind.THROTTLED;
        } else if (response.isClockSkewException()) { // The SDK has corrected its clock for the next attempt.
            return StoreErrorKind.TRANSIENT;
        } else if (getErrorCode(response).equals("InvalidRequest")
                && "Bad Request".equals(response.awsErrorDetails().errorMessage())) {
            // S3Proxy has answered so after a broken connection. A refusal of the request's content names its reason.
            return StoreErrorKind.TRANSIENT;
        }
        return classifyErrorCode(getErrorCode(response)).orElseGet(() -> switch (response.statusCode()) {
            case 401, 403 -> StoreErrorKind.DENIED;
            // A 404 for a key is handled before, so this one is for the bucket.
            case 301, 404, 405, 501 -> StoreErrorKind.MISCONFIGURED;
            // 409 is a conditional write that raced another.
            case 408, 409 -> StoreErrorKind.TRANSIENT;
            case 503 -> StoreErrorKind.THROTTLED;
            case 507 -> StoreErrorKind.FULL;
            default -> response.statusCode() >= 500 ? StoreErrorKind.TRANSIENT : StoreErrorKind.INVALID;
        });
    }

    private static boolean isTransportFailure(Throwable cause) {
        return cause instanceof IOException
                // A proxy can forward a truncated body as a complete HTTP response.
                || cause instanceof XMLStreamException
                || cause instanceof ApiCallAttemptTimeoutException
                || cause instanceof AbortedException
                || cause instanceof InterruptedException;
    }

    private static String getErrorCode(AwsServiceException response) {
        return response.awsErrorDetails() == null
                ? ""
                : Objects.toString(response.awsErrorDetails().errorCode(), "");
    }
}
