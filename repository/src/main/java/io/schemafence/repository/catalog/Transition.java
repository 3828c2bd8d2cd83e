package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A mutable copy of one catalog state, to which one record is applied to produce the next state. */
final class Transition {
    final CatalogState before;
    final RecordHeader header;
    final Map<BackupId, BackupEntry> backups;
    final Map<BackupId, BackupEntry> expiredBackups;
    final Set<BackupId> holds;
    final Map<RestoreId, RestoreEntry> restores;
    final Map<OperationId, Lease> leases;
    final Map<String, SlotState> slots;
    final Map<BackupId, Pins> pins;
    final Map<HostId, Long> memberSince;
    final List<PartialUpload> partialUploads;
    final Map<String, Long> damagedKeys;
    final Map<BackupId, Long> pendingBackups;
    final List<BackupId> removedBackups;

    @Nullable
    ClusterIdentity owner;

    ReuseGraph graph;
    long endedSinceFullCleanup;
    private boolean schedulePaused;
    private @Nullable Long rateLimitBytesPerSecond;

    Transition(CatalogState before, RecordHeader header) {
        this.before = before;
        this.header = header;
        backups = new LinkedHashMap<>(before.backups());
        expiredBackups = new LinkedHashMap<>(before.expiredBackups());
        holds = new TreeSet<>(before.holds());
        restores = new LinkedHashMap<>(before.restores());
        leases = new LinkedHashMap<>(before.leases());
        slots = new TreeMap<>(before.slots());
        pins = new TreeMap<>(before.reuse().pins());
        memberSince = new TreeMap<>(before.reuse().memberSince());
        partialUploads = new ArrayList<>(before.reuse().partialUploads());
        damagedKeys = new TreeMap<>(before.reuse().damagedKeys());
        pendingBackups = new TreeMap<>(before.cleanup().pendingBackups());
        removedBackups = new ArrayList<>(before.cleanup().removedBackups());
        owner = before.owner();
        graph = before.cleanup().graph();
        endedSinceFullCleanup = before.cleanup().endedSinceFullCleanup();
        schedulePaused = before.schedulePaused();
        rateLimitBytesPerSecond = before.rateLimitBytesPerSecond();
    }

    CatalogState apply(CatalogEvent event) {
        if (event instanceof CatalogEvent.BackupStarted started) {
            new BackupRules(this).startBackup(started);
        } else if (event instanceof CatalogEvent.BackupCommitted committed) {
            new BackupRules(this).commitBackup(committed);
        } else if (event instanceof CatalogEvent.BackupAborted aborted) {
            new BackupRules(this).abortBackup(aborted);
        } else if (event instanceof CatalogEvent.RepositoryAdopted adopted) {
            new BackupRules(this).adoptRepository(adopted);
        } else if (event instanceof CatalogEvent.BackupsExpired expired) {
            expired.ids().forEach(new MaintenanceRules(this)::expireBackup);
        } else if (event instanceof CatalogEvent.HoldChanged hold) {
            new MaintenanceRules(this).changeHold(hold);
        } else if (event instanceof CatalogEvent.DamageFound damage) {
            new MaintenanceRules(this).addDamage(damage);
        } else if (event instanceof CatalogEvent.DamageCleared cleared) {
            backups.put(cleared.id(), before.getBackup(cleared.id()).withDamage(null));
        } else if (event instanceof CatalogEvent.CleanupFinished cleanup) {
            new MaintenanceRules(this).finishCleanup(cleanup);
        } else if (event instanceof CatalogEvent.RestoreStarted started) {
            new RestoreRules(this).startRestore(started);
        } else if (event instanceof CatalogEvent.RestoreUpdated updated) {
            new RestoreRules(this).updateRestore(updated);
        } else if (event instanceof CatalogEvent.RestoreEnded ended) {
            new RestoreRules(this).endRestore(ended);
        } else if (event instanceof CatalogEvent.LeaseAcquired lease) {
            transferLease(lease);
        } else if (event instanceof CatalogEvent.SchedulePauseChanged pause) {
            schedulePaused = pause.paused();
        } else if (event instanceof CatalogEvent.RateLimitChanged limit) {
            rateLimitBytesPerSecond = limit.bytesPerSecond();
        } else {
            throw new IllegalArgumentException("No rule for event type " + event.getTypeName());
        }
        return new CatalogState(
                header.position(),
                owner,
                backups,
                expiredBackups,
                List.copyOf(holds),
                restores,
                leases,
                slots,
                schedulePaused,
                rateLimitBytesPerSecond,
                new ReuseState(pins, memberSince, partialUploads, damagedKeys),
                new CleanupState(pendingBackups, graph, endedSinceFullCleanup, removedBackups));
    }

    void grantLease(OperationId id, String managerId) {
        leases.put(id, new Lease(managerId, header.position()));
    }

    /** Refuses unless the operation runs, and, if {@code managerId} is not null, under that manager's lease. */
    void checkLease(OperationId id, @Nullable String managerId) {
        Lease lease = getLease(id);
        if (managerId != null && !lease.managerId().equals(managerId)) {
            throw createLeaseRefusal(id, lease);
        }
    }

    /** Notes that some objects that a backup wrote or references may have become deletable. */
    void scheduleCleanup(BackupId id) {
        pendingBackups.put(id, header.position());
    }

    void releasePin(BackupId id) {
        if (expiredBackups.containsKey(id)) {
            scheduleCleanup(id);
        }
    }

    private void transferLease(CatalogEvent.LeaseAcquired event) {
        Lease lease = getLease(event.id());
        if (lease.generation() != event.expectedGeneration()) {
            throw createLeaseRefusal(event.id(), lease);
        }
        grantLease(event.id(), event.managerId());
    }

    private Lease getLease(OperationId id) {
        return before.findLease(id)
                .orElseThrow(() -> new CatalogRefusalException(
                        Refusal.NOT_RUNNING, "Operation " + id.value() + " is not running"));
    }

    private static CatalogRefusalException createLeaseRefusal(OperationId id, Lease lease) {
        return new CatalogRefusalException(
                Refusal.LEASE_LOST, "Manager " + lease.managerId() + " has taken over operation " + id.value());
    }
}
