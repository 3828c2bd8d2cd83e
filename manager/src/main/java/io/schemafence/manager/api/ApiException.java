package io.schemafence.manager.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.restore.RestoreRefusedException;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure as the API and the command line report it: an HTTP status, a stable code and a message. */
public final class ApiException extends RuntimeException {

    public static final String INTERNAL_ERROR = "internal_error";

    private final int httpStatus;
    private final String reasonCode;

    public ApiException(int httpStatus, String reasonCode, @Nullable String reason) {
        super(reason);
        this.httpStatus = httpStatus;
        this.reasonCode = reasonCode;
    }

    /** Classifies {@code failure}. An unexpected one gets {@link #INTERNAL_ERROR}. */
    public static ApiException from(Throwable failure) {
        Throwable cause = failure.getCause();
        if (failure instanceof ApiException classified) {
            return classified;
        } else if (cause != null
                && (failure instanceof ExecutionException
                        || failure instanceof CompletionException
                        || failure instanceof UncheckedIOException)) {
            return from(cause);
        } else if (failure instanceof CatalogRefusalException refused) {
            return new ApiException(
                    refused.getRefusal() == Refusal.NOT_FOUND ? 404 : 409,
                    refused.getRefusal().getCode(),
                    failure.getMessage());

        } else if (failure instanceof ClusterUnavailableException) {
            return new ApiException(503, "cluster_unavailable", failure.getMessage());
        } else if (failure instanceof RestoreRefusedException) {
            return new ApiException(409, "restore_refused", failure.getMessage());
        } else if (failure instanceof CatalogFaultException) {
            return new ApiException(409, CatalogFaultException.CODE, failure.getMessage());
        } else if (failure instanceof EncryptionKeyException) {
            return new ApiException(500, "encryption_key_error", failure.getMessage());
        } else if (failure instanceof StoreException) {
            return new ApiException(503, "store_error", failure.getMessage());
        } else if (failure instanceof InterruptedException) {
            return new ApiException(503, "manager_stopping", "The manager is stopping");
        } else if (failure instanceof InvalidInputException) {
            return new ApiException(400, "invalid_request", failure.getMessage());
        } else if (failure instanceof IOException ioFailure) {
            return new ApiException(500, "io_error", describeIoFailure(ioFailure));
        }

        return new ApiException(500, INTERNAL_ERROR, requireNonNullElse(failure.getMessage(), failure.toString()));
    }

    /** Returns a message with the cause, which the exceptions of {@code java.nio.file} state only by their type. */
    public static String describeIoFailure(IOException failure) {
        if (failure instanceof NoSuchFileException) {
            return failure.getMessage() + ": no such file or directory";
        } else if (failure instanceof AccessDeniedException) {
            return failure.getMessage() + ": permission denied";
        } else if (failure instanceof FileAlreadyExistsException) {
            return failure.getMessage() + ": already exists";
        }
        return requireNonNullElse(failure.getMessage(), failure.toString());
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    public String getReasonCode() {
        return reasonCode;
    }

    public String getReason() {
        return requireNonNullElse(getMessage(), reasonCode);
    }

    /** Returns the error document. Its fields are those of a failed backup, so a script reads both alike. */
    public static ObjectNode createDocument(String reasonCode, String reason) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("status", "failed")
                .put("reason_code", reasonCode)
                .put("reason", reason);
    }
}
