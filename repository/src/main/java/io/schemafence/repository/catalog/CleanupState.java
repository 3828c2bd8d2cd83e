package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of the catalog's state that lets a cleanup examine only what changed.
 *
 * @param pendingBackups backups that may have unreferenced objects, with the position at which that last became so
 * @param endedSinceFullCleanup how many backups have ended since the last full cleanup
 * @param removedBackups the backups that cleanup removed most recently, so that their late writes can be deleted
 */
public record CleanupState(
        Map<BackupId, Long> pendingBackups,
        ReuseGraph graph,
        long endedSinceFullCleanup,
        List<BackupId> removedBackups) {
    static final int MAX_REMOVED_BACKUP_COUNT = 2_000;
    static final CleanupState EMPTY = new CleanupState(Map.of(), new ReuseGraph(List.of()), 0, List.of());

    public CleanupState {
        pendingBackups = Collections.unmodifiableMap(new TreeMap<>(pendingBackups));
        removedBackups = List.copyOf(removedBackups);
    }
}
