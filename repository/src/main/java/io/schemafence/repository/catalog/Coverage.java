package io.schemafence.repository.catalog;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How many replicas of every token range a backup holds. Its string form is the name that users see. */
public enum Coverage {
    INSUFFICIENT,
    QUORUM,
    ALL;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
