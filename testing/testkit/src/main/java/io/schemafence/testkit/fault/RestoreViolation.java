package io.schemafence.testkit.fault;

/** One observation that contradicts a promise about restores into a live cluster. */
public record RestoreViolation(Kind kind, String detail) {
    /** docs/reliability.md describes the check behind each kind. */
    public enum Kind {
        WRONG_ROW_AT_QUORUM,
        WRONG_ROW_ON_REPLICA,
        LOST_WRITE,
        PROCESS_EXIT,
        FAILED_STATEMENT,
        FAILED_RESTORE,
        UNRELEASED_STATE
    }
}
