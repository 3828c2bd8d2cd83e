package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.RestoreId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Validates and applies the records of restores. */
final class RestoreRules {
    private static final int MAX_FINISHED_RESTORE_COUNT = 100;

    private RestoreRules() {}

    static void validateStart(CatalogState state, RestoreEvents.RestoreStarted event) {
        if (state.restores().containsKey(event.id())) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Restore " + event.id() + " already exists");
        }
        state.getBackup(event.backupId()).requireResult();
    }

    static void applyStart(Transition next, RestoreEvents.RestoreStarted event) {
        RestoreId id = event.id();
        next.restores.put(
                id,
                new RestoreEntry(id, event.backupId(), event.cluster(), next.header, null, null, event.attributes()));
        next.grantLease(id, event.managerId());
    }

    static void validateUpdate(CatalogState state, RestoreEvents.RestoreUpdated event) {
        ControlRules.checkLease(state, event.id(), event.managerId());
    }

    static void applyUpdate(Transition next, RestoreEvents.RestoreUpdated event) {
        RestoreEntry restore = next.before.findRestore(event.id()).orElseThrow();
        Map<String, String> attributes = new HashMap<>(restore.attributes());
        attributes.putAll(event.attributes());
        next.restores.put(
                event.id(),
                new RestoreEntry(
                        event.id(), restore.backupId(), restore.cluster(), restore.start(), null, null, attributes));
    }

    static void validateEnd(CatalogState state, RestoreEvents.RestoreEnded event) {
        ControlRules.checkLease(state, event.id(), event.managerId());
    }

    static void applyEnd(Transition next, RestoreEvents.RestoreEnded event) {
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
