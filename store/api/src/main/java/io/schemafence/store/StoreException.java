package io.schemafence.store;

import java.io.IOException;

/** A store operation failed, after any retries. {@link #getKind} tells why. */
public class StoreException extends RuntimeException {
    /** Starts the message of an S3 server's refusal for lack of space. Agents report the failure of a task only as text. */
    public static final String FULL_STORE_MESSAGE = "The store is full";

    private static final long serialVersionUID = 1L;

    private final StoreErrorKind kind;

    /** Creates a permanent failure of kind {@link StoreErrorKind#INVALID}. */
    public StoreException(String message) {
        this(StoreErrorKind.INVALID, message);
    }

    public StoreException(StoreErrorKind kind, String message) {
        super(message);
        this.kind = kind;
    }

    /** Takes its kind from {@code cause}, by {@link StoreErrorKind#classifyFailure}. */
    public StoreException(String message, Throwable cause) {
        this(StoreErrorKind.classifyFailure(cause), message, cause);
    }

    /** Appends the description of {@code cause} to the message, so that one line names the cause. */
    public StoreException(StoreErrorKind kind, String message, Throwable cause) {
        super(message + ": " + (cause instanceof IOException ? cause : cause.getMessage()), cause);
        this.kind = kind;
    }

    public StoreErrorKind getKind() {
        return kind;
    }

    /** Returns whether {@code failure} is a store failure that can end without an operator's action. */
    public static boolean isRetryable(Throwable failure) {
        return failure instanceof StoreException e && e.kind.isRetryable();
    }
}
