package io.schemafence.manager.backup;

import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RestoreEntry;

/** The catalog's evidence that a table that a failed restore had dropped has existed again. If it is absent, a client has dropped it. */
public final class ReplacementHistory {
    private ReplacementHistory() {}

    /** Returns whether a completed restore has loaded the whole safety backup of {@code restore}. */
    public static boolean isUndone(RestoreEntry restore, CatalogState state) {
        return state.restores().values().stream()
                .anyMatch(undo -> undo.isCompleted()
                        && undo.scope().loadsAllTables()
                        && undo.backupId().equals(restore.progress().safetyBackupId()));
    }

    /** Returns whether a backup that started after {@code restore} had ended is restorable for {@code tableName}. */
    public static boolean wasSavedAfter(RestoreEntry restore, String tableName, CatalogState state) {
        return state.backups().values().stream()
                .anyMatch(backup ->
                        backup.start().position() > restore.lastUpdate().position() && backup.restoresTable(tableName));
    }
}
