package io.schemafence.repository.store;

import java.io.IOException;

/** A store operation failed, after any retries. */
public class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public StoreException(String message) {
        super(message);
    }

    /** Appends the description of {@code cause} to the message, so that one line names the cause. */
    public StoreException(String message, Throwable cause) {
        super(message + ": " + (cause instanceof IOException ? cause : cause.getMessage()), cause);
    }
}
