package io.schemafence.testkit.checker;

/** One observation that contradicts a promise. */
public record Violation(Kind kind, String detail) {
    /** The ways in which a promise can be broken. */
    public enum Kind {
        MISSING_TABLE,
        UNEXPECTED_TABLE,
        MISSING_COLUMN,
        UNEXPECTED_COLUMN,
        MISSING_ROW,
        MISSING_VALUE,
        /** An older value than one that the backup must hold. */
        STALE_VALUE,
        /** A value whose deletion the backup must hold. */
        DELETED_VALUE,
        /** A value that every replica held before a truncation that the backup must hold. */
        TRUNCATED_VALUE,
        /** A value that no client had sent when the backup ended. */
        UNWRITTEN_VALUE,
        /** A backup listed as restorable did not restore, or a committed one did not verify. */
        UNUSABLE_BACKUP,
        /** A schema older than a snapshot or the request, or one claimed without a proof. */
        UNPROVEN_SCHEMA,
        BLOCKED_SCHEMA_CHANGE,
        /** A result that contradicts the interface, or an earlier result for the same backup. */
        INCONSISTENT_RESULT,
        /** An operation failed with no fault, or with faults that it must tolerate. */
        NO_RECOVERY
    }
}
