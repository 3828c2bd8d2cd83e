package io.schemafence.repository.catalog;

import io.schemafence.store.StoreException;

/** A catalog object is intact, but this version must not interpret it or write after it. */
final class NewerFormatException extends StoreException {
    private static final long serialVersionUID = 1L;

    NewerFormatException(String subject) {
        super(subject + " needs a newer version of schemafence");
    }
}
