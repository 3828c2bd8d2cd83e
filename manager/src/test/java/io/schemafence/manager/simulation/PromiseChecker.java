package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogRecord;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Clock;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The repository's true contents. It checks the promises at every write and deletion, from its own reading of the
 * catalog's records: it uses neither the catalog's rules nor cleanup's reference tracking.
 */
public final class PromiseChecker extends ForwardingObjectStore {
    private final Environment environment;
    private final BackupChecker backupChecker;
    private final Map<String, byte[]> everWritten = new LinkedHashMap<>();
    private final Map<BackupId, Set<String>> committedKeys = new HashMap<>();
    private final Map<BackupId, BackupParameters> startedBackups = new LinkedHashMap<>();
    private final Set<BackupId> runningBackups = new HashSet<>();
    private final Set<BackupId> restorableBackups = new HashSet<>();
    private final Set<BackupId> heldBackups = new HashSet<>();
    private final Set<ScheduleSlot> satisfiedSlots = new HashSet<>();
    /** For each listed, committed backup, each recovery point and each running restore. */
    private final Map<OperationId, Set<String>> neededKeys = new HashMap<>();

    private final Set<SessionId> retainedSeries = new HashSet<>();

    private long position;
    private boolean stopped;

    PromiseChecker(Environment environment) {
        super(new MemoryObjectStore());
        this.environment = environment;
        backupChecker = new BackupChecker(getDelegate(), environment.cluster);
    }

    /** Opens the catalog without faults, delays or a cached state. */
    public Catalog openCatalog() {
        return new Catalog(this, Clock.systemUTC(), Runnable::run);
    }

    @Override
    public void put(String key, ObjectContent content) {
        super.put(key, content);
        byte[] earlier = everWritten.putIfAbsent(key, get(key));
        runCheck(() -> verify(
                earlier == null || Arrays.equals(earlier, get(key)), "key %s was used again with other bytes", key));
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        boolean isCreated = super.createIfAbsent(key, content);
        if (isCreated && everWritten.putIfAbsent(key, content) == null && key.startsWith("catalog/records/")) {
            runCheck(() -> checkRecord(openCatalog().readRecord(++position)));
        }
        if (isCreated && key.startsWith(ObjectKeys.POINTS_PREFIX)) {
            runCheck(() -> checkPoint(BackupId.parse(key.substring(key.lastIndexOf('/') + 1))));
        }
        return isCreated;
    }

    @Override
    public void delete(Collection<String> keys) {
        for (String key : keys) {
            environment.incrementCount("deletion");
            runCheck(() -> {
                verify(!key.matches("catalog/(records|mirrors)/.*"), "record %s was deleted", key);
                neededKeys.forEach((id, needed) -> verify(
                        !needed.contains(MetadataCopies.getOriginalKey(key)),
                        "promise 5: %s was deleted, but %s needs it",
                        key,
                        id));
            });
        }
        super.delete(keys);
    }

    /** Returns the true contents, for a scenario that damages them unchecked. */
    ObjectStore getUncheckedStore() {
        return getDelegate();
    }

    /** Ends the checks of each step, whose model of the catalog cannot follow a rollback. */
    void stopChecks() {
        stopped = true;
    }

    /** Restores a committed backup now, and returns the keys that it needs. */
    @CanIgnoreReturnValue
    Set<String> checkBackup(BackupEntry backup) {
        return backupChecker.checkBackup(backup.id(), backup.requireResult());
    }

    /** Returns the keys that a backup needed at its commit, even if it has expired. */
    Set<String> getCommittedKeys(BackupId id) {
        return committedKeys.getOrDefault(id, Set.of());
    }

    /** Returns the keys in the order of their writes. Unlike their random names, it follows from the seed. */
    List<String> listWrittenKeys() {
        return List.copyOf(everWritten.keySet());
    }

    void recordRequest(BackupId id) {
        backupChecker.recordRequest(id);
    }

    void recordSnapshot(String attemptId) {
        backupChecker.recordSnapshot(attemptId);
    }

    void recordCheckedSchema(BlobReference manifest, IndexedSchema schema) {
        backupChecker.recordCheckedSchema(manifest, schema);
    }

    /** Checks that exactly the needed objects are stored. It holds after a cleanup while nothing else runs. */
    void checkNoGarbage() {
        List<String> garbage = list("").map(StoredObject::key)
                .filter(key -> !key.startsWith(ObjectKeys.CATALOG_PREFIX)
                        && neededKeys.values().stream()
                                .noneMatch(keys -> keys.contains(MetadataCopies.getOriginalKey(key))))
                .toList();
        verify(garbage.isEmpty(), "cleanup left %s", garbage);
    }

    private void checkRecord(CatalogRecord record) {
        CatalogEvent event = record.event();
        environment.incrementCount(event.getTypeName());
        if (event instanceof BackupEvents.BackupStarted start) {
            verify(
                    neededKeys.keySet().containsAll(start.pins().backups()),
                    "invalid record: %s pins an expired backup",
                    start.id());
            verify(
                    startedBackups.put(start.id(), start.parameters()) == null,
                    "invalid record: %s started twice",
                    start.id());
            runningBackups.add(start.id());
        } else if (event instanceof BackupEvents.BackupCommitted commit) {
            checkCommit(commit);
        } else if (event instanceof BackupEvents.BackupAborted abort) {
            verify(runningBackups.remove(abort.id()), "invalid record: %s ended twice", abort.id());
            verify(abort.reason().code() != ReasonCode.INTERNAL_ERROR, "%s failed with %s", abort.id(), abort.reason());
        } else if (event instanceof RetentionEvents.BackupsExpired expiry) {
            checkExpiry(expiry, record.header().actor());
        } else if (event instanceof RetentionEvents.HoldChanged hold) {
            heldBackups.remove(hold.id());
            if (hold.held()) {
                heldBackups.add(hold.id());
            }
        } else if (event instanceof PointEvents.SeriesOpened opening) {
            retainedSeries.add(opening.id());
        } else if (event instanceof PointEvents.SeriesExpired expiry) {
            expiry.ids().forEach(retainedSeries::remove);
            neededKeys
                    .keySet()
                    .removeIf(id -> id instanceof BackupId point
                            && expiry.ids().stream().anyMatch(point::isPointOf));
        } else if (event instanceof OwnershipEvents.RepositoryAdopted) {
            runningBackups.clear();
        } else if (event instanceof RestoreEvents.RestoreStarted restore) {
            verify(
                    neededKeys.containsKey(restore.backupId()),
                    "invalid record: %s pins an expired backup",
                    restore.id());
            neededKeys.put(restore.id(), neededKeys.get(restore.backupId()));
            if (restore.backupId().isPoint()) {
                environment.incrementCount("restore of a point");
            }
        } else if (event instanceof RestoreEvents.RestoreEnded restore) {
            neededKeys.remove(restore.id());
        }
    }

    private void checkCommit(BackupEvents.BackupCommitted commit) {
        verify(runningBackups.remove(commit.id()), "invalid record: %s ended twice", commit.id());
        neededKeys.put(commit.id(), backupChecker.checkBackup(commit.id(), commit.result()));
        committedKeys.put(commit.id(), neededKeys.get(commit.id()));
        environment.partiallyWrittenKeys.forEach(key -> verify(
                !getCommittedKeys(commit.id()).contains(MetadataCopies.getOriginalKey(key)),
                "promise 1: %s references the unacknowledged object %s",
                commit.id(),
                key));
        environment.incrementCount(
                commit.result().status() + " with coverage " + commit.result().coverage());
        if (commit.result().status() == BackupStatus.RESTORABLE) {
            restorableBackups.add(commit.id());
            ScheduleSlot slot = startedBackups.get(commit.id()).slot();
            verify(slot == null || satisfiedSlots.add(slot), "%s has two restorable backups", slot);
        }
    }

    /** An entry that lands after the expiry of its series is no point. */
    private void checkPoint(BackupId id) {
        for (SessionId series : Sets.filter(retainedSeries, id::isPointOf)) {
            Set<String> keys =
                    checkBackup(new RecoveryPoints(this).readPoint(openCatalog().read(), id));
            keys.add(ObjectKeys.POINTS_PREFIX + series + "/" + id);
            neededKeys.put(id, keys);
            environment.incrementCount("point");
        }
    }

    private void checkExpiry(RetentionEvents.BackupsExpired expiry, String actor) {
        Map<TableSelection, BackupId> newestRestorable = new HashMap<>();
        startedBackups.keySet().stream()
                .filter(restorableBackups::contains)
                .forEach(id -> newestRestorable.put(startedBackups.get(id).selection(), id));
        for (BackupId id : expiry.ids()) {
            verify(
                    !heldBackups.contains(id) && !runningBackups.contains(id),
                    "invalid record: %s expired while held or running",
                    id);
            verify(
                    !actor.equals(SimulatedManager.RETENTION_ACTOR) || !newestRestorable.containsValue(id),
                    "invalid record: retention expired the newest restorable backup %s",
                    id);
            neededKeys.remove(id);
            restorableBackups.remove(id);
        }
    }

    private void runCheck(Runnable check) {
        try {
            if (!stopped) {
                check.run();
            }
        } catch (RuntimeException e) {
            environment.scheduler.reportFailure(e);
        }
    }
}
