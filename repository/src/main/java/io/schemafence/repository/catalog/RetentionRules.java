package io.schemafence.repository.catalog;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Validates and applies the records of holds, expiry and cleanup. */
final class RetentionRules {
    private static final int RECENT_BACKUP_COUNT = 24;

    private RetentionRules() {}

    /** Format 1 stores no policies. The managers that committed its recent backups count as unpublished, even while down. */
    static void applyUpgrade(Transition next) {
        ReuseState.sortNewestFirst(next.before.listBackups()).stream()
                .filter(BackupEntry::isCommitted)
                .limit(RECENT_BACKUP_COUNT)
                .map(backup ->
                        Heartbeats.getManagerName(requireNonNull(backup.end()).actor()))
                .forEach(name -> next.managerPolicies.put(name, ManagerPolicy.UNPUBLISHED));
    }

    static void validateHold(CatalogState state, RetentionEvents.HoldChanged event) {
        state.checkRetained(event.id());
    }

    static void applyHold(Transition next, RetentionEvents.HoldChanged event) {
        if (!event.held()) {
            LossRules.applyRelease(next, event.id());
        }
        if (event.id().isPoint()) {
            PointRules.applyHold(next, event.held());
        } else if (event.held()) {
            next.holds.add(event.id());
        } else {
            next.holds.remove(event.id());
            RecoveryRules.applyRelease(next, event.id());
        }
    }

    static void validateExpiry(CatalogState state, RetentionEvents.BackupsExpired event) {
        event.ids().forEach(state::checkExpirable);
    }

    static void applyExpiry(Transition next, RetentionEvents.BackupsExpired event) {
        for (BackupId id : event.ids()) {
            next.backups.remove(id);
            next.expiredBackups.put(id, next.before.getBackup(id));
            next.scheduleCleanup(id);
            // Otherwise nothing could free a store that a failed backup has filled. Format 1 kept these uploads.
            if (!next.before.getBackup(id).isCommitted() && next.log.minWriterVersion() > 1) {
                next.partialUploads.removeIf(upload -> upload.backupId().equals(id));
            }
        }
    }

    static void validateCleanup(CatalogState state, RetentionEvents.CleanupFinished event) {
        if (event.position() > state.position()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE, "Catalog position " + event.position() + " does not exist");
        }
    }

    static void applyCleanup(Transition next, RetentionEvents.CleanupFinished event) {
        next.pendingBackups.values().removeIf(position -> position <= event.position());
        if (event.full()) {
            next.endedSinceFullCleanup = 0;
        }
        Set<BackupId> removable = new TreeSet<>(next.expiredBackups.keySet());
        removable.removeAll(next.pendingBackups.keySet());
        removable.removeAll(next.before.getProtectedBackups());
        removable.removeAll(next.before.reuse().getProtectedUploads().keySet());
        for (BackupId id : removable) {
            next.expiredBackups.remove(id);
            next.graph = next.graph.removeBackup(id);
            next.removedBackups.add(id);
        }
        SessionRules.removeCleanedSessions(next, event.position());
        int excessCount = next.removedBackups.size() - CleanupState.MAX_REMOVED_BACKUP_COUNT;
        next.removedBackups.subList(0, Math.max(0, excessCount)).clear();
        // Only a backup that started before the damage was recorded can offer a damaged object for reuse, or the
        // session that wrote the object.
        long oldestStart = Stream.concat(next.backups.values().stream(), next.expiredBackups.values().stream())
                .mapToLong(backup -> backup.start().position())
                .min()
                .orElse(Long.MAX_VALUE);
        Set<SessionId> sessions = next.before.getProtectedSessions();
        next.damagedKeys
                .entrySet()
                .removeIf(entry -> entry.getValue() < oldestStart
                        && sessions.stream().noneMatch(id -> entry.getKey().contains(id.value())));
    }
}
