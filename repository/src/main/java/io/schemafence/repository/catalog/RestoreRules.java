package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.RestoreId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates and applies the records of restores. */
final class RestoreRules {
    private static final int MAX_FINISHED_RESTORE_COUNT = 100;

    private RestoreRules() {}

    static void validateStart(CatalogState state, RestoreEvents.RestoreStarted event) {
        if (state.restores().containsKey(event.id())) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Restore " + event.id() + " already exists");
        }
        state.checkRetained(event.backupId());
        state.findBackup(event.backupId()).ifPresent(BackupEntry::requireResult);
    }

    static void applyStart(Transition next, RestoreEvents.RestoreStarted event) {
        next.restores.put(event.id(), RestoreEntry.createStarted(event, next.header));
        next.grantLease(event.id(), event.managerId());
    }

    static void validateUpdate(CatalogState state, RestoreEvents.RestoreUpdated event) {
        getLeasedRestore(state, event.id(), event.managerId()).checkRunning();
    }

    static void applyUpdate(Transition next, RestoreEvents.RestoreUpdated event) {
        next.restores.computeIfPresent(
                event.id(), (id, restore) -> restore.withUpdate(next.header, event.progress(), event.grants()));
    }

    static void validateEnd(CatalogState state, RestoreEvents.RestoreEnded event) {
        getLeasedRestore(state, event.id(), event.managerId()).checkRunning();
    }

    static void applyEnd(Transition next, RestoreEvents.RestoreEnded event) {
        List<RestoreEntry> finished =
                next.restores.values().stream().filter(RestoreEntry::isReleased).toList();
        if (finished.size() >= MAX_FINISHED_RESTORE_COUNT) {
            next.restores.remove(finished.get(0).id());
        }
        next.restores.computeIfPresent(
                event.id(), (id, restore) -> restore.withEnd(next.header, event.progress(), event.failure()));
        if (event.failure() == null) {
            next.before
                    .findRestore(event.id())
                    .ifPresent(restore -> RecoveryRules.applyCompletedRestore(next, restore));
        }
        if (event.released()) {
            releaseRestore(next, event.id());
        }
        next.before.findRestore(event.id()).ifPresent(restore -> next.releasePin(restore.backupId()));
    }

    static void validateRelease(CatalogState state, RestoreEvents.RestoreReleased event) {
        if (getLeasedRestore(state, event.id(), event.managerId()).isRunning()) {
            throw new CatalogRefusalException(Refusal.STILL_RUNNING, "Restore " + event.id() + " has not ended");
        }
    }

    static void applyRelease(Transition next, RestoreEvents.RestoreReleased event) {
        releaseRestore(next, event.id());
    }

    static void validatePendingNodes(CatalogState state, RestoreEvents.PendingNodesChanged event) {
        if (state.findRestore(event.id())
                .filter(restore ->
                        restore.isReleased() && !restore.progress().nodes().isEmpty())
                .isEmpty()) {
            throw new CatalogRefusalException(Refusal.NOT_FOUND, "Restore " + event.id() + " has left no node pending");
        }
    }

    static void applyPendingNodes(Transition next, RestoreEvents.PendingNodesChanged event) {
        next.restores.computeIfPresent(
                event.id(), (id, restore) -> restore.withPendingNodes(event.nodes(), event.datacentersWithoutQuorum()));
    }

    private static void releaseRestore(Transition next, RestoreId restoreId) {
        next.restores.computeIfPresent(restoreId, (id, restore) -> restore.withRelease());
        next.leases.remove(restoreId);
    }

    private static RestoreEntry getLeasedRestore(CatalogState state, RestoreId id, @Nullable String managerId) {
        ControlRules.checkLease(state, id, managerId);
        return state.findRestore(id).orElseThrow();
    }
}
