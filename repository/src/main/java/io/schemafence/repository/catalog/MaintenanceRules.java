package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Validates and applies the records about backups that have ended: holds, damage, expiry and cleanup. */
final class MaintenanceRules {
    private final Transition next;

    MaintenanceRules(Transition next) {
        this.next = next;
    }

    void changeHold(CatalogEvent.HoldChanged event) {
        BackupId id = next.before.getBackup(event.id()).id();
        if (event.held()) {
            next.holds.add(id);
        } else {
            next.holds.remove(id);
        }
    }

    void addDamage(CatalogEvent.DamageFound event) {
        BackupEntry backup = next.before.getBackup(event.id());
        backup.requireResult();
        Damage known = backup.damage();
        next.backups.put(backup.id(), backup.withDamage(known == null ? event.damage() : known.merge(event.damage())));
        event.damage().keys().forEach(key -> next.damagedKeys.put(key, next.header.position()));
    }

    void expireBackup(BackupId id) {
        BackupEntry backup = next.before.getBackup(id);
        next.before.checkExpirable(id);
        next.backups.remove(id);
        next.expiredBackups.put(id, backup);
        next.scheduleCleanup(id);
    }

    void finishCleanup(CatalogEvent.CleanupFinished event) {
        if (event.position() > next.before.position()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE, "Catalog position " + event.position() + " does not exist");
        }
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
        int excessCount = next.removedBackups.size() - CleanupState.MAX_REMOVED_BACKUP_COUNT;
        next.removedBackups.subList(0, Math.max(0, excessCount)).clear();
        // Only a backup that started before the damage was recorded can offer a damaged object for reuse.
        long oldestStart = Stream.concat(next.backups.values().stream(), next.expiredBackups.values().stream())
                .mapToLong(backup -> backup.start().position())
                .min()
                .orElse(Long.MAX_VALUE);
        next.damagedKeys.values().removeIf(position -> position < oldestStart);
    }
}
