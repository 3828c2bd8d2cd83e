package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.store.ObjectKeys;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Validates and applies the records that start and end backups. */
final class BackupRules {
    private static final Reason ADOPTED =
            new Reason("repository_adopted", "The repository was adopted while the backup ran");

    private final Transition next;

    BackupRules(Transition next) {
        this.next = next;
    }

    void startBackup(CatalogEvent.BackupStarted event) {
        BackupId id = event.id();
        if (next.backups.containsKey(id) || next.expiredBackups.containsKey(id) || next.removedBackups.contains(id)) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Backup " + id + " already exists");
        }
        claimRepository(event.cluster());
        checkPins(event.pins());
        ScheduleSlot slot = event.parameters().slot();
        if (slot != null) {
            claimSlot(slot, id);
        }
        next.backups.put(id, new BackupEntry(id, event.parameters(), next.header, null, null, null, null));
        next.pins.put(id, event.pins());
        next.grantLease(id, event.managerId());
    }

    void commitBackup(CatalogEvent.BackupCommitted event) {
        BackupId id = event.id();
        BackupResult result = event.result();
        next.checkLease(id, event.managerId());
        if (!result.rootManifest().getKey().startsWith(ObjectKeys.getBackupPrefix(id))) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE,
                    "Root manifest " + result.rootManifest().getKey() + " was not written by backup " + id);
        }
        BackupEntry backup = next.before.getBackup(id);
        Pins pins = next.before.reuse().getPins(id);
        next.graph = next.graph.addBackup(id, pins);
        updateMembers(event);
        releasePartialUploads(backup, pins, Set.copyOf(result.getMissingHostIds()));
        if (result.status() == BackupStatus.RESTORABLE) {
            next.slots.replaceAll((name, slot) ->
                    slot.backupId().equals(id) ? new SlotState(slot.time(), id, slot.attemptCount(), true) : slot);
        }
        endBackup(backup.withEnd(next.header, result, event.reason()), result.getMissingHostIds());
    }

    void abortBackup(CatalogEvent.BackupAborted event) {
        next.checkLease(event.id(), event.managerId());
        endBackup(next.before.getBackup(event.id()).withEnd(next.header, null, event.reason()), event.partialNodes());
    }

    void adoptRepository(CatalogEvent.RepositoryAdopted event) {
        checkIdentity(event.cluster());
        for (BackupId id : next.before.reuse().pins().keySet()) {
            abortBackup(new CatalogEvent.BackupAborted(id, null, ADOPTED, List.of()));
        }
        next.backups.values().stream()
                .map(backup -> backup.parameters().selection())
                .distinct()
                .flatMap(selection -> next.before.findNewestRestorable(selection).stream())
                .forEach(backup -> next.holds.add(backup.id()));
        next.owner = event.cluster();
        // Host IDs repeat across clusters, so nothing that the old cluster stored is offered for reuse.
        next.memberSince.clear();
        next.partialUploads.forEach(upload -> next.scheduleCleanup(upload.backupId()));
        next.partialUploads.clear();
    }

    private void claimRepository(ClusterIdentity cluster) {
        checkIdentity(cluster);
        ClusterIdentity owner = next.owner;
        if (owner != null && !owner.isSameCluster(cluster)) {
            throw new CatalogRefusalException(
                    Refusal.FOREIGN_CLUSTER,
                    "The repository belongs to another cluster (named '" + owner.name()
                            + "'). Use a different prefix, or,"
                            + " if this cluster replaces that one, run `schemafence repository adopt`");
        }
        next.owner = owner == null ? cluster : cluster.addNodes(owner);
    }

    private static void checkIdentity(ClusterIdentity cluster) {
        if (cluster.nodeFingerprints().isEmpty()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE,
                    "Cluster '" + cluster.name() + "' cannot be identified, because none of its nodes is reachable");
        }
    }

    private void checkPins(Pins pins) {
        pins.backups().forEach(id -> next.before.getBackup(id).requireResult());
        for (PartialUpload pinned : pins.partialUploads()) {
            boolean isRetained = next.partialUploads.stream()
                    .anyMatch(upload -> upload.backupId().equals(pinned.backupId())
                            && pinned.hostIds().stream().allMatch(upload::containsHost));
            if (!isRetained) {
                throw new CatalogRefusalException(
                        Refusal.INVALID_REFERENCE,
                        "The partial upload of backup " + pinned.backupId() + " is not retained");
            }
        }
    }

    private void claimSlot(ScheduleSlot slot, BackupId id) {
        if (!next.before.isSlotAvailable(slot)) {
            throw new CatalogRefusalException(
                    Refusal.SLOT_UNAVAILABLE,
                    "Schedule '" + slot.scheduleName() + "' is paused, is running a backup, or has finished slot "
                            + slot.time());
        }
        SlotState last = next.slots.get(slot.scheduleName());
        int earlierAttemptCount = last != null && last.time().equals(slot.time()) ? last.attemptCount() : 0;
        next.slots.put(slot.scheduleName(), new SlotState(slot.time(), id, earlierAttemptCount + 1, false));
    }

    private void updateMembers(CatalogEvent.BackupCommitted event) {
        Set<HostId> members = new HashSet<>(event.savedNodes());
        members.addAll(event.result().getMissingHostIds());
        next.memberSince.keySet().retainAll(members);
        members.forEach(hostId -> next.memberSince.putIfAbsent(hostId, next.header.position()));
    }

    /** Releases the uploads that {@code backup} could reuse, except for the nodes that it is missing as well. */
    private void releasePartialUploads(BackupEntry backup, Pins pins, Set<HostId> missingHostIds) {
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

    private void endBackup(BackupEntry ended, List<HostId> partialNodes) {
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
