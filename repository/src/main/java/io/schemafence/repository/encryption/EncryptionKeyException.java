package io.schemafence.repository.encryption;

import io.schemafence.repository.store.StoreErrorKind;
import io.schemafence.repository.store.StoreException;

/** The key is missing or wrong. Unlike {@link io.schemafence.repository.store.CorruptObjectException}, it does not imply damage. */
public final class EncryptionKeyException extends StoreException {
    private static final long serialVersionUID = 1L;

    public EncryptionKeyException(String message) {
        super(StoreErrorKind.MISCONFIGURED, message);
    }
}
