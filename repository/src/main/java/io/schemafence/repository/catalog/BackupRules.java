package io.schemafence.repository.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.store.ObjectKeys;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Validates and applies the records that start and end backups. */
final class BackupRules {
    private BackupRules() {}

    static void validateStart(CatalogState state, BackupEvents.BackupStarted event) {
        if (event.id().isPoint()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE, "A backup cannot have the ID of a recovery point, " + event.id());
        }
        if (state.getKnownWriters().contains(event.id())) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Backup " + event.id() + " already exists");
        }
        OwnershipRules.validateClaim(state, event.cluster());
        checkPins(state, event.pins());
        ScheduleSlot slot = event.parameters().slot();
        if (slot != null && !state.isSlotAvailable(slot)) {
            throw new CatalogRefusalException(
                    Refusal.SLOT_UNAVAILABLE,
                    "Schedule '" + slot.scheduleName() + "' is paused, is running a backup, or has finished slot "
                            + slot.time());
        }
    }

    static void applyStart(Transition next, BackupEvents.BackupStarted event) {
        BackupId id = event.id();
        OwnershipRules.applyClaim(next, event.cluster());
        ScheduleSlot slot = event.parameters().slot();
        if (slot != null) {
            claimSlot(next, slot, id);
        }
        next.backups.put(id, new BackupEntry(id, event.parameters(), next.header, null, null, null, null));
        next.pins.put(id, event.pins());
        next.grantLease(id, event.managerId());
    }

    static void validateCommit(CatalogState state, BackupEvents.BackupCommitted event) {
        BackupResult result = event.result();
        checkArgument(
                (event.reason() == null) == (result.status() == BackupStatus.RESTORABLE),
                "reason %s does not fit status %s",
                event.reason(),
                result.status());
        ControlRules.checkLease(state, event.id(), event.managerId());
        if (!result.rootManifest().getKey().startsWith(ObjectKeys.getBackupPrefix(event.id()))) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE,
                    "Root manifest " + result.rootManifest().getKey() + " was not written by backup " + event.id());
        }
        SessionRules.checkProtected(state, event.sessions());
    }

    static void applyCommit(Transition next, BackupEvents.BackupCommitted event) {
        BackupId id = event.id();
        BackupResult result = event.result();
        BackupEntry backup = next.before.getBackup(id);
        Pins pins = next.before.reuse().getPins(id);
        next.graph = next.graph.addBackup(id, next.sessions.extendPins(pins, event.sessions()));
        next.sessions = next.sessions.withRequested(
                RequestedSelections.ofState(next.before).addBackup(backup));
        updateMembers(next, event);
        LossRules.applyFormat4Commit(next, result.losses());
        releasePartialUploads(next, backup, pins, Set.copyOf(result.getMissingHostIds()));
        BackupEntry committed =
                backup.withEnd(next.header, result, event.reason()).withDamage(event.damage());
        if (SlotState.isSatisfiedBy(committed, next.before.listBackups())) {
            next.slots.replaceAll((name, slot) ->
                    slot.backupId().equals(id) ? new SlotState(slot.time(), id, slot.attemptCount(), true) : slot);
        }
        endBackup(next, committed, result.getMissingHostIds());
    }

    static void validateAbort(CatalogState state, BackupEvents.BackupAborted event) {
        ControlRules.checkLease(state, event.id(), event.managerId());
    }

    static void applyAbort(Transition next, BackupEvents.BackupAborted event) {
        endBackup(
                next,
                next.before.getBackup(event.id()).withEnd(next.header, null, event.reason()),
                event.partialNodes());
    }

    /** Fails the running backups, closes the upload sessions and releases the partial uploads. */
    static void endAllWriters(Transition next, Reason reason) {
        for (BackupId id : next.before.reuse().pins().keySet()) {
            applyAbort(next, new BackupEvents.BackupAborted(id, null, reason, List.of()));
        }
        for (SessionId id : next.before.sessions().open().keySet()) {
            SessionRules.applyClose(next, new SessionEvents.SessionClosed(id));
        }
        next.partialUploads.forEach(upload -> next.scheduleCleanup(upload.backupId()));
        next.partialUploads.clear();
        PointRules.closeSeries(next);
    }

    /** Refuses unless everything in {@code pins} is still retained. */
    static void checkPins(CatalogState state, Pins pins) {
        pins.backups().forEach(id -> state.getBackup(id).requireResult());
        SessionRules.checkProtected(state, pins.sessions());
        for (PartialUpload pinned : pins.partialUploads()) {
            boolean isRetained = state.reuse().partialUploads().stream()
                    .anyMatch(upload -> upload.backupId().equals(pinned.backupId())
                            && pinned.hostIds().stream().allMatch(upload::containsHost));
            if (!isRetained) {
                throw new CatalogRefusalException(
                        Refusal.INVALID_REFERENCE,
                        "The partial upload of backup " + pinned.backupId() + " is not retained");
            }
        }
    }

    private static void claimSlot(Transition next, ScheduleSlot slot, BackupId id) {
        SlotState last = next.slots.get(slot.scheduleName());
        int earlierAttemptCount = last != null && last.time().equals(slot.time()) ? last.attemptCount() : 0;
        next.slots.put(slot.scheduleName(), new SlotState(slot.time(), id, earlierAttemptCount + 1, false));
    }

    private static void updateMembers(Transition next, BackupEvents.BackupCommitted event) {
        Set<HostId> members = new HashSet<>(event.savedNodes());
        members.addAll(event.result().getMissingHostIds());
        next.memberSince.keySet().retainAll(members);
        members.forEach(hostId -> next.memberSince.putIfAbsent(hostId, next.header.position()));
    }

    /** Releases the uploads that {@code backup} could reuse, except for the nodes that it is missing as well. */
    private static void releasePartialUploads(
            Transition next, BackupEntry backup, Pins pins, Set<HostId> missingHostIds) {
        Set<BackupId> superseded = pins.partialUploads().stream()
                .map(PartialUpload::backupId)
                .filter(id -> ReuseState.coversSelection(
                        backup,
                        next.before.getBackupIncludingExpired(id).parameters().selection()))
                .collect(Collectors.toSet());
        next.partialUploads.replaceAll(upload -> superseded.contains(upload.backupId())
                ? new PartialUpload(
                        upload.backupId(),
                        upload.hostIds().stream()
                                .filter(missingHostIds::contains)
                                .toList())
                : upload);
    }

    private static void endBackup(Transition next, BackupEntry ended, List<HostId> partialNodes) {
        BackupId id = ended.id();
        Pins pins = next.before.reuse().getPins(id);
        next.backups.put(id, ended);
        next.leases.remove(id);
        next.pins.remove(id);
        next.partialUploads.add(new PartialUpload(id, partialNodes));
        next.partialUploads.removeIf(upload -> upload.hostIds().isEmpty());
        next.endedSinceFullCleanup++;
        next.scheduleCleanup(id);
        pins.backups().forEach(next::releasePin);
        pins.partialUploads().stream()
                .filter(upload -> !next.partialUploads.contains(upload))
                .forEach(upload -> next.scheduleCleanup(upload.backupId()));
    }
}
