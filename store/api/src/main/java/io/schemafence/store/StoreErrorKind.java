package io.schemafence.store;

import java.io.IOException;
import java.nio.file.AccessDeniedException;

/** The cause of a {@link StoreException}. Every layer decides by {@link #isRetryable} whether to try again. */
public enum StoreErrorKind {
    /** The store or the network failed, or the call was interrupted. A write has not taken effect. */
    TRANSIENT(true),
    /** The store is overloaded, and asks for fewer requests. */
    THROTTLED(true),
    /** A write may have taken effect, or may do so later: see {@link UnknownOutcomeException}. */
    UNKNOWN_OUTCOME(true),
    /** The credentials are missing or wrong, or lack a permission, or the file system is read-only. */
    DENIED(false),
    /** The store has no free space, or its quota is used up. */
    FULL(false),
    /** See {@link ObjectNotFoundException}. */
    NOT_FOUND(false),
    /** See {@link CorruptObjectException}. */
    CORRUPT(false),
    /** A file of this host, outside the repository, cannot be read or written. The store is not at fault. */
    LOCAL_IO(false),
    /** The bucket, the region, a certificate or an encryption key is wrong, or the server lacks a feature. */
    MISCONFIGURED(false),
    /** The request, or the content of the repository, is one that this program or the store rejects. */
    INVALID(false);

    private final boolean retryable;

    StoreErrorKind(boolean retryable) {
        this.retryable = retryable;
    }

    /** Returns whether the same call can succeed later without an operator's action. */
    public boolean isRetryable() {
        return retryable;
    }

    /**
     * Returns the kind of the first {@link StoreException} or {@link IOException} in the causal chain of {@code
     * failure}, or {@link #INVALID} if it has neither.
     */
    public static StoreErrorKind classifyFailure(Throwable failure) {
        if (failure instanceof StoreException classified) {
            return classified.getKind();
        }
        Throwable cause = failure.getCause();
        if (failure instanceof IOException ioFailure && !(cause instanceof StoreException)) {
            return classifyIoFailure(ioFailure);
        }
        return cause == null ? INVALID : classifyFailure(cause);
    }

    /** The JDK exposes ENOSPC, EDQUOT, EROFS and EPERM only as the text of {@code strerror}. */
    private static StoreErrorKind classifyIoFailure(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        if (message.contains("No space left on device") || message.contains("quota exceeded")) {
            return FULL;
        }
        boolean isDenied = failure instanceof AccessDeniedException
                || message.contains("Permission denied")
                || message.contains("Read-only file system")
                || message.contains("Operation not permitted");
        return isDenied ? DENIED : TRANSIENT;
    }
}
