package io.schemafence.repository;

import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.net.URI;

/** A directory has no repository. A reader cannot tell whether it is new or unmounted. */
public final class MissingRepositoryException extends StoreException {
    private static final long serialVersionUID = 1L;

    MissingRepositoryException(URI uri) {
        super(
                StoreErrorKind.TRANSIENT,
                "There is no repository at " + uri + ". Mount it, or start a manager to create a new one");
    }
}
