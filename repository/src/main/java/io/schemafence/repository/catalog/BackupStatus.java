package io.schemafence.repository.catalog;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The status of a backup. Its string form is the name that users see. */
public enum BackupStatus {
    RUNNING,
    RESTORABLE,
    INCOMPLETE,
    DATA_ONLY,
    FAILED,
    DAMAGED;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
