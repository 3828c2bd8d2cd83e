package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.RestoreId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Validates and applies the records of restores. */
final class RestoreRules {
    private static final int MAX_FINISHED_RESTORE_COUNT = 100;

    private final Transition next;

    RestoreRules(Transition next) {
        this.next = next;
    }

    void startRestore(CatalogEvent.RestoreStarted event) {
        RestoreId id = event.id();
        if (next.restores.containsKey(id)) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Restore " + id + " already exists");
        }
        next.before.getBackup(event.backupId()).requireResult();
        next.restores.put(
                id,
                new RestoreEntry(id, event.backupId(), event.cluster(), next.header, null, null, event.attributes()));
        next.grantLease(id, event.managerId());
    }

    void updateRestore(CatalogEvent.RestoreUpdated event) {
        next.checkLease(event.id(), event.managerId());
        RestoreEntry restore = next.before.findRestore(event.id()).orElseThrow();
        Map<String, String> attributes = new HashMap<>(restore.attributes());
        attributes.putAll(event.attributes());
        next.restores.put(
                event.id(),
                new RestoreEntry(
                        event.id(), restore.backupId(), restore.cluster(), restore.start(), null, null, attributes));
    }

    void endRestore(CatalogEvent.RestoreEnded event) {
        next.checkLease(event.id(), event.managerId());
        RestoreEntry restore = next.before.findRestore(event.id()).orElseThrow();
        List<RestoreEntry> finished = next.restores.values().stream()
                .filter(entry -> !entry.isRunning())
                .toList();
        if (finished.size() >= MAX_FINISHED_RESTORE_COUNT) {
            next.restores.remove(finished.get(0).id());
        }
        ClusterIdentity cluster = new ClusterIdentity(restore.cluster().name(), List.of());
        next.restores.put(
                event.id(),
                new RestoreEntry(
                        event.id(),
                        restore.backupId(),
                        cluster,
                        restore.start(),
                        next.header,
                        event.failure(),
                        event.attributes()));
        next.leases.remove(event.id());
        next.releasePin(restore.backupId());
    }
}
