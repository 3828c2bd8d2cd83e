package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import java.time.Instant;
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
    final LogState log;
    final Map<BackupId, BackupEntry> backups;
    final Map<BackupId, BackupEntry> expiredBackups;
    final Set<BackupId> holds;
    final Map<RestoreId, RestoreEntry> restores;
    final Map<OperationId, Lease> leases;
    final Map<String, SlotState> slots;
    final Map<String, ManagerPolicy> managerPolicies;
    final Map<BackupId, Pins> pins;
    final Map<HostId, Long> memberSince;
    final List<PartialUpload> partialUploads;
    final Map<String, Long> damagedKeys;
    final Map<BackupId, Long> pendingBackups;
    final List<BackupId> removedBackups;
    final List<PointSeries> pointSeries;

    @Nullable
    ClusterIdentity owner;

    ReuseGraph graph;
    long endedSinceFullCleanup;
    SessionState sessions;
    RepairState repairs;
    RecoveryState recovery;
    boolean schedulePaused;

    @Nullable
    Long rateLimitBytesPerSecond;

    Transition(CatalogState before, CatalogRecord record) {
        this(before, record.header(), before.log().addRecord(record));
    }

    private Transition(CatalogState before, RecordHeader header, LogState log) {
        this.before = before;
        this.header = header;
        this.log = log;
        sessions = before.sessions().deferCleanup(before.getProtectedSessions(), header.position());
        repairs = before.repairs();
        recovery = before.recovery();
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
        pointSeries = new ArrayList<>(before.pointSeries());
        owner = before.owner();
        graph = before.cleanup().graph();
        endedSinceFullCleanup = before.cleanup().endedSinceFullCleanup();
        schedulePaused = before.schedulePaused();
        rateLimitBytesPerSecond = before.rateLimitBytesPerSecond();
        managerPolicies = new TreeMap<>(before.managerPolicies());
        if (before.log().minWriterVersion() == 1 && log.minWriterVersion() > 1) {
            RetentionRules.applyUpgrade(this);
        }
    }

    /** Returns a transition that keeps the position of {@code state}, which must have a record. Its result is never stored. */
    static Transition createPreview(CatalogState state) {
        return new Transition(state, new RecordHeader(state.position(), Instant.EPOCH, ""), state.log());
    }

    CatalogState toState() {
        return new CatalogState(
                header.position(),
                owner,
                backups,
                expiredBackups,
                List.copyOf(holds),
                restores,
                leases,
                slots,
                managerPolicies,
                schedulePaused,
                rateLimitBytesPerSecond,
                new ReuseState(pins, memberSince, partialUploads, damagedKeys),
                new CleanupState(pendingBackups, graph, endedSinceFullCleanup, removedBackups),
                sessions,
                pointSeries,
                repairs,
                recovery,
                log);
    }

    void grantLease(OperationId id, String managerId) {
        leases.put(id, new Lease(managerId, header.position()));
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
}
