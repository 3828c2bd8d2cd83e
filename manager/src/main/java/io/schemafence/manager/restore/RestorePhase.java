package io.schemafence.manager.restore;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The steps of a restore, in order. The string form is the name that users see. */
public enum RestorePhase {
    /** Staging the replacements of existing tables, and backing those tables up. Nothing has changed yet. */
    PREPARING,
    CREATING_SCHEMA,
    IMPORTING,
    /** Every row is imported. Indexes and views are being built. */
    BUILDING,
    FINISHED;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
