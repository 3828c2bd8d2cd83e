package io.schemafence.manager.restore;

import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestorePhase;
import java.util.Optional;

/** Says what an unfinished restore leaves behind, and how to undo it. */
final class RestoreFailures {
    private RestoreFailures() {}

    static Reason describeCancellation(RestoreEntry restore, String actor) {
        return describeFailure(restore, ReasonCode.CANCELLED, "Cancelled by " + actor);
    }

    static Reason describeFailure(RestoreEntry restore, ReasonCode code, String cause) {
        if (restore.progress().phase() == RestorePhase.PREPARING) {
            return new Reason(code, cause + ". Nothing was changed.");
        }
        return new Reason(
                code,
                cause + ". Tables whose comment starts with '[incomplete:' may lack rows, and their compaction is off:"
                        + " restore them again with --replace, or drop them." + describeDrops(restore));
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
                ? " --include REPLACED_TABLES"
                : "";
        return Optional.ofNullable(restore.progress().safetyBackupId())
                .map(backupId -> "schemafence restore " + backupId + selection + " --replace");
    }

    private static String describeDrops(RestoreEntry restore) {
        if (!mayHaveDroppedTables(restore)) {
            return "";
        }
        return " The tables that it replaces "
                + (restore.progress().phase() == RestorePhase.CREATING_SCHEMA ? "may have been" : "have been")
                + " dropped"
                + findUndoCommand(restore)
                        .map(command -> "; `" + command + "` brings them back.")
                        .orElse(", without a safety backup.");
    }
}
