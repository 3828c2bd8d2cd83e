package io.schemafence.repository.cleanup;

import com.google.common.collect.Sets;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.store.StoreException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a cleanup examines, as a pure function of one catalog state.
 *
 * @param endedWriters the ended writers whose own objects are examined
 * @param runningWriters the writers none of whose objects may be deleted
 * @param releasedBackups the expired, unpinned backups whose references are examined
 * @param protectedBackups the backups whose references are kept; no other protected backup references an examined
 *     object unless one of these does
 * @param protectedUploads the nodes, by writer, none of whose objects may be deleted
 */
record CleanupPlan(
        CleanupOptions options,
        Set<WriterId> endedWriters,
        Set<WriterId> runningWriters,
        List<BackupEntry> releasedBackups,
        List<BackupEntry> protectedBackups,
        Map<BackupId, Set<HostId>> protectedUploads) {
    /** With this few backups, a full cleanup takes no more requests than an incremental one. */
    private static final int ALWAYS_FULL_BACKUP_COUNT = 5;

    static CleanupPlan create(CatalogState state, CleanupOptions requested) {
        state.pointSeries().stream()
                .filter(series ->
                        series.hasLostPins() && !state.repairs().recordHashes().isEmpty())
                .findFirst()
                .ifPresent(series -> {
                    throw new StoreException(
                            "Cleanup deletes nothing until the recovery points of series " + series.id()
                                    + " have expired, because they build on a lost catalog record. Restore what you need of them, release their hold, and run `schemafence retention forget "
                                    + ManagerPolicy.REPAIR_NAME + "`");
                });
        Set<BackupId> protectedIds = new TreeSet<>(state.getProtectedBackups());
        // One full cleanup per N backups, with N retained, adds a constant amortized cost to each backup.
        boolean full = requested.full()
                || protectedIds.size() <= ALWAYS_FULL_BACKUP_COUNT
                || state.cleanup().endedSinceFullCleanup() > protectedIds.size();
        Set<BackupId> pendingBackups = state.cleanup().pendingBackups().keySet();
        Set<WriterId> runningIds = Set.copyOf(Sets.union(state.reuse().pins().keySet(), state.getProtectedSessions()));
        Set<WriterId> pendingIds = state.getWritersAwaitingCleanup();
        CleanupOptions options = new CleanupOptions(requested.dryRun(), full);
        List<BackupEntry> released =
                getCommitted(state, pendingBackups.stream().filter(id -> !protectedIds.contains(id)));
        if (full) {
            Set<WriterId> endedIds = new TreeSet<>(state.getKnownWriters());
            endedIds.removeAll(runningIds);
            return new CleanupPlan(
                    options,
                    endedIds,
                    runningIds,
                    released,
                    getCommitted(state, protectedIds.stream()),
                    state.reuse().getProtectedUploads());
        }
        return new CleanupPlan(
                options,
                pendingIds,
                runningIds,
                released,
                getCommitted(state, state.cleanup().graph().findNearestProtected(pendingIds, protectedIds).stream()),
                state.reuse().getProtectedUploads());
    }

    /** Returns this plan, except that it reads no manifest of the backups {@code ids}, and keeps all that they wrote. */
    CleanupPlan skipBackups(Set<BackupId> ids) {
        return new CleanupPlan(
                options,
                endedWriters,
                Set.copyOf(Sets.union(runningWriters, ids)),
                releasedBackups,
                protectedBackups.stream()
                        .filter(backup -> !ids.contains(backup.id()))
                        .toList(),
                protectedUploads);
    }

    /** Returns the writers under whose prefix nothing of this node may be deleted. */
    Set<WriterId> getProtectedWriters(HostId hostId) {
        Set<WriterId> ids = new HashSet<>(runningWriters);
        protectedUploads.entrySet().stream()
                .filter(upload -> upload.getValue().contains(hostId))
                .forEach(upload -> ids.add(upload.getKey()));
        return ids;
    }

    private static List<BackupEntry> getCommitted(CatalogState state, Stream<BackupId> ids) {
        return ids.map(state::getBackupIncludingExpired)
                .filter(BackupEntry::isCommitted)
                .toList();
    }
}
