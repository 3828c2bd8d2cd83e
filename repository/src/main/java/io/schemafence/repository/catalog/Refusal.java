package io.schemafence.repository.catalog;

import java.util.Locale;

/** Why the catalog's state does not allow a request. */
public enum Refusal {
    NOT_FOUND,
    AMBIGUOUS_LATEST,
    DUPLICATE_ID,
    NOT_RUNNING,
    STILL_RUNNING,
    NOT_COMMITTED,
    HELD,
    LEASE_LOST,
    FOREIGN_CLUSTER,
    SLOT_UNAVAILABLE,
    INVALID_REFERENCE;

    /** Returns the stable reason code. */
    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }
}
