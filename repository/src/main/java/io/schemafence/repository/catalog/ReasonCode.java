package io.schemafence.repository.catalog;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.stream.Stream;

/** Why an operation, or one table of a backup, did not fully succeed. The string form is stored, and users see it. */
public enum ReasonCode {
    BARRIER_FAILED("barrier_failed", Persistence.TRANSIENT),
    INSUFFICIENT_COVERAGE("insufficient_coverage", Persistence.TRANSIENT),
    TRUNCATED_DURING_SNAPSHOT("truncated_during_snapshot", Persistence.TRANSIENT),
    UNFINISHED_TRANSACTIONS("unfinished_transactions", Persistence.TRANSIENT),
    OBJECTS_DAMAGED("objects_damaged", Persistence.TRANSIENT),
    NO_NODE_SAVED("no_node_saved", Persistence.TRANSIENT),
    INVALID_NODE_MANIFEST("invalid_node_manifest", Persistence.TRANSIENT),
    REPOSITORY_ERROR("repository_error", Persistence.TRANSIENT),
    REPOSITORY_ADOPTED("repository_adopted", Persistence.TRANSIENT),
    INTERNAL_ERROR("internal_error", Persistence.TRANSIENT),
    RESTORE_FAILED("restore_failed", Persistence.TRANSIENT),
    UNKNOWN("unknown", Persistence.TRANSIENT),
    HEADER_MISMATCH("header_mismatch", Persistence.PERMANENT),
    DEFINITION_REJECTED("definition_rejected", Persistence.PERMANENT),
    CORRUPT_SOURCE_FILE("corrupt_source_file", Persistence.PERMANENT),
    ACCORD_TABLE("accord_table", Persistence.PERMANENT),
    RESTORE_UNFINISHED("restore_unfinished", Persistence.PERMANENT),
    NO_MATCHING_TABLES("no_matching_tables", Persistence.PERMANENT),
    OMITTED_FROM_POINT("omitted_from_point", Persistence.PERMANENT),
    CANCELLED("cancelled", Persistence.PERMANENT),
    BACKUP_EXPIRED("backup_expired", Persistence.PERMANENT);

    private enum Persistence {
        TRANSIENT,
        PERMANENT
    }

    private final String text;
    private final Persistence persistence;

    ReasonCode(String text, Persistence persistence) {
        this.text = text;
        this.persistence = persistence;
    }

    /** Returns the code with this string form, or {@link #UNKNOWN} for one that a newer version has stored. */
    public static ReasonCode parse(String text) {
        return Stream.of(values())
                .filter(code -> code.text.equals(text))
                .findFirst()
                .orElse(UNKNOWN);
    }

    /** Returns whether a retry can succeed. A permanent reason lasts until an operator or another operation acts. */
    public boolean isTransient() {
        return persistence == Persistence.TRANSIENT;
    }

    @JsonValue
    @Override
    public String toString() {
        return text;
    }
}
