package io.schemafence.store;

/** A write may have taken effect, or may take effect at any later time. Never undo anything because of it. */
public final class UnknownOutcomeException extends StoreException {
    private static final long serialVersionUID = 1L;

    public UnknownOutcomeException(String key, Throwable cause) {
        super(StoreErrorKind.UNKNOWN_OUTCOME, "The outcome of writing object " + key + " is unknown", cause);
    }
}
