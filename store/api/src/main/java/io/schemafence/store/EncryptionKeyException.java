package io.schemafence.store;

/** The key is missing or wrong. Unlike {@link io.schemafence.store.CorruptObjectException}, it does not imply damage. */
public final class EncryptionKeyException extends StoreException {
    private static final long serialVersionUID = 1L;

    public EncryptionKeyException(String message) {
        super(StoreErrorKind.MISCONFIGURED, message);
    }
}
