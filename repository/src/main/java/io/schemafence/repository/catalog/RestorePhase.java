package io.schemafence.repository.catalog;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The steps of a restore, in order. The string form is the name that users see. */
public enum RestorePhase {
    /** Staging the replacements of existing tables, and backing those tables up. No row or table has changed yet. */
    PREPARING,
    CREATING_SCHEMA,
    IMPORTING,
    /** Every reachable replica has imported its rows. Indexes and views are being built. */
    BUILDING,
    /** Compaction is being turned on, so no node may import rows from the backup any more. */
    FINISHING,
    FINISHED;

    public boolean isBefore(RestorePhase other) {
        return compareTo(other) < 0;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
