package io.schemafence.manager.restore;

import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestorePhase;
import java.util.List;
import java.util.Optional;

/** Says what an unfinished restore leaves behind, and how to undo it. */
final class RestoreFailures {
    private RestoreFailures() {}

    static Reason describeCancellation(RestoreEntry restore, String actor) {
        return describeFailure(restore, ReasonCode.CANCELLED, "Cancelled by " + actor);
    }

    static Reason describeException(RestoreEntry restore, RuntimeException failure) {
        return describeFailure(
                restore,
                ReasonCode.RESTORE_FAILED,
                String.valueOf(failure.getMessage()),
                failure instanceof TargetChangedException conflict ? conflict.getUndroppedTables() : List.of());
    }

    static Reason describeFailure(RestoreEntry restore, ReasonCode code, String cause) {
        return describeFailure(restore, code, cause, List.of());
    }

    private static Reason describeFailure(
            RestoreEntry restore, ReasonCode code, String cause, List<String> undroppedTables) {
        if (restore.progress().phase() == RestorePhase.PREPARING) {
            return new Reason(code, cause + ". Nothing was changed.");
        }
        return new Reason(
                code,
                cause + ". Tables whose comment starts with '[incomplete:' may lack rows, and their compaction is off:"
                        + " repeat the command, restore them again with --replace, or drop them."
                        + describeDrops(restore, undroppedTables));
    }

    /** Returns whether the restore has come far enough to drop the tables that it replaces. */
    static boolean mayHaveDroppedTables(RestoreEntry restore) {
        return restore.progress().phase() != RestorePhase.PREPARING
                && restore.scope().replacedTableCount() > 0;
    }

    /** Returns the command that brings back the replaced tables, if they were backed up. */
    static Optional<String> findUndoCommand(RestoreEntry restore) {
        // Beyond that count the backup holds whole keyspaces.
        String selection = restore.scope().replacedTableCount() > SafetyBackup.MAX_TABLE_GLOB_COUNT
                ? " --include DROPPED_TABLES"
                : "";
        return Optional.ofNullable(restore.progress().safetyBackupId())
                .map(backupId -> "schemafence restore " + backupId + selection + " --replace");
    }

    /** The undo command skips {@code undroppedTables}, which may have newer writes than the safety backup. */
    private static String describeDrops(RestoreEntry restore, List<String> undroppedTables) {
        if (!mayHaveDroppedTables(restore)) {
            return "";
        }
        if (undroppedTables.size() == restore.scope().replacedTableCount()) {
            return " No table was dropped.";
        }
        return " The tables that it replaces "
                + (restore.progress().phase() == RestorePhase.CREATING_SCHEMA ? "may have been" : "have been")
                + " dropped"
                + (undroppedTables.isEmpty() ? "" : ", except for " + undroppedTables.size())
                + findUndoCommand(restore)
                        .map(command -> "; `" + command + "` brings them back.")
                        .orElse(", without a safety backup.");
    }
}
