package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The immutable result of applying the catalog's records 1 to {@code position}. A checkpoint stores exactly this.
 *
 * @param owner the cluster that may back up, or null before the first backup
 * @param backups the listed backups, in the order of their starts
 * @param expiredBackups expired backups that are still pinned or that cleanup has not finished with
 * @param restores the running restores and the most recent finished ones, in the order of their starts
 * @param leases one for each running operation
 * @param slots by schedule name
 * @param rateLimitBytesPerSecond 0 for no cap, or null if the configured cap applies
 */
public record CatalogState(
        long position,
        @Nullable ClusterIdentity owner,
        Map<BackupId, BackupEntry> backups,
        Map<BackupId, BackupEntry> expiredBackups,
        List<BackupId> holds,
        Map<RestoreId, RestoreEntry> restores,
        Map<OperationId, Lease> leases,
        Map<String, SlotState> slots,
        boolean schedulePaused,
        @Nullable Long rateLimitBytesPerSecond,
        ReuseState reuse,
        CleanupState cleanup) {
    public static final CatalogState EMPTY = new CatalogState(
            0,
            null,
            Map.of(),
            Map.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            false,
            null,
            ReuseState.EMPTY,
            CleanupState.EMPTY);

    public CatalogState {
        backups = copyInOrder(backups);
        expiredBackups = copyInOrder(expiredBackups);
        holds = List.copyOf(holds);
        restores = copyInOrder(restores);
        leases = copyInOrder(leases);
        slots = copyInOrder(slots);
    }

    /**
     * Returns the state after the next record. This pure function defines what every record means.
     *
     * @throws CatalogRefusalException if this state does not allow the record
     */
    public CatalogState apply(CatalogRecord record) {
        if (record.header().position() != position + 1) {
            throw new IllegalArgumentException(
                    "Record " + record.header().position() + " cannot follow position " + position);
        }
        return new Transition(this, record.header()).apply(record.event());
    }

    /** Returns the listed backups of every status, oldest first. */
    public List<BackupEntry> listBackups() {
        return List.copyOf(backups.values());
    }

    /** Returns a listed backup. */
    public Optional<BackupEntry> findBackup(BackupId id) {
        return Optional.ofNullable(backups.get(id));
    }

    /**
     * Returns a listed backup.
     *
     * @throws CatalogRefusalException if it never existed or has expired
     */
    public BackupEntry getBackup(BackupId id) {
        return findBackup(id)
                .orElseThrow(() -> new CatalogRefusalException(
                        Refusal.NOT_FOUND, "Backup " + id + " does not exist or has expired"));
    }

    /** Returns a backup that is listed, or expired but not yet cleaned up, as every pinned backup is. */
    public BackupEntry getBackupIncludingExpired(BackupId id) {
        BackupEntry expired = expiredBackups.get(id);
        return expired == null ? getBackup(id) : expired;
    }

    /** Returns the newest restorable backup with exactly this selection; {@code latest} is that of all tables. */
    public Optional<BackupEntry> findNewestRestorable(TableSelection selection) {
        return backups.values().stream()
                .filter(backup ->
                        backup.isRestorable() && backup.parameters().selection().equals(selection))
                .reduce((older, newer) -> newer);
    }

    /** Returns a restore that is running or has finished recently. */
    public Optional<RestoreEntry> findRestore(RestoreId id) {
        return Optional.ofNullable(restores.get(id));
    }

    /** Returns the lease of an operation, which is present exactly while the operation runs. */
    public Optional<Lease> findLease(OperationId id) {
        return Optional.ofNullable(leases.get(id));
    }

    /** Refuses unless the backup is listed, has ended and is not held. */
    public void checkExpirable(BackupId id) {
        if (getBackup(id).isRunning()) {
            throw new CatalogRefusalException(Refusal.STILL_RUNNING, "Backup " + id + " is running; cancel it first");
        }
        if (holds.contains(id)) {
            throw new CatalogRefusalException(Refusal.HELD, "Backup " + id + " is held; release it first");
        }
    }

    /** Returns whether {@code cluster} may back up to this repository. */
    public boolean acceptsCluster(ClusterIdentity cluster) {
        return owner == null || owner.isSameCluster(cluster);
    }

    /** Returns whether a backup may start for {@code slot}: one at a time per schedule, until one is restorable. */
    public boolean isSlotAvailable(ScheduleSlot slot) {
        SlotState last = slots.get(slot.scheduleName());
        if (schedulePaused || last == null) {
            return !schedulePaused;
        }
        boolean isRetry = slot.time().equals(last.time()) && !last.satisfied();
        return !leases.containsKey(last.backupId()) && (isRetry || slot.time().isAfter(last.time()));
    }

    /** Returns the pins that let a new backup of {@code selection} reuse each node's newest stored files. */
    public Pins selectPins(TableSelection selection) {
        return reuse.selectPins(backups.values(), selection);
    }

    /** Returns the backups that a running backup has pinned, newest first. */
    public List<BackupEntry> getPinnedBackups(BackupId runningId) {
        return ReuseState.sortNewestFirst(reuse.getPins(runningId).backups().stream()
                .map(this::getBackupIncludingExpired)
                .toList());
    }

    /** Returns what one node may reuse in a running backup. */
    public ReuseSources getReuseSources(BackupId runningId, HostId hostId) {
        return reuse.getSources(getBackup(runningId), getPinnedBackups(runningId), hostId);
    }

    /** Returns the committed backups whose objects cleanup must keep: those that are listed or pinned. */
    public Set<BackupId> getProtectedBackups() {
        Set<BackupId> ids = new HashSet<>();
        backups.values().stream().filter(BackupEntry::isCommitted).forEach(backup -> ids.add(backup.id()));
        reuse.pins().values().forEach(pins -> ids.addAll(pins.backups()));
        restores.values().stream().filter(RestoreEntry::isRunning).forEach(restore -> ids.add(restore.backupId()));
        return ids;
    }

    static <K, V> Map<K, V> copyInOrder(Map<K, V> map) {
        return Collections.unmodifiableMap(new LinkedHashMap<>(map));
    }
}
