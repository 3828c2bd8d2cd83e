package io.schemafence.repository.repair;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogRecord;
import io.schemafence.repository.catalog.CatalogRepair;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.SpaceReserve;
import io.schemafence.repository.catalog.StoredRoots;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A manager's periodic check of the repository's metadata. Its cost does not depend on the number of nodes. Thread-safe. */
public final class RepositoryMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** Covers the records after the oldest checkpoint. Older ones serve only the audit log, and a repair checks them. */
    private static final int CHECKED_RECORD_COUNT = 30;

    private final Repository repository;
    private final ObjectStore store;
    private final Catalog catalog;
    private final CatalogRepair catalogRepair;
    private final String actor;
    private final Predicate<CatalogState> isOwner;
    private final Set<Long> suspectPositions = new ConcurrentSkipListSet<>();
    private volatile Set<BackupId> suspectBackups = Set.of();

    /** Creates a monitor that checks only a repository whose state passes {@code isOwner}. */
    public RepositoryMonitor(Repository repository, String actor, Predicate<CatalogState> isOwner) {
        this.repository = repository;
        this.actor = actor;
        this.isOwner = isOwner;
        store = repository.getStore();
        catalog = repository.getCatalog();
        catalogRepair = new CatalogRepair(store, Clock.systemUTC());
    }

    /** Checks the repository if this cluster backs up to it, and returns the delay until the next call. */
    public Duration runDueCheck() {
        try {
            CatalogState state = catalog.getCachedState();
            if (catalog.isOriginal(state) && isOwner.test(state)) {
                checkRepository();
                return CHECK_INTERVAL;
            }
            return POLL_INTERVAL;
        } catch (CatalogFaultException e) {
            // The catalog has logged the fault, and reports it to every caller until it is repaired.
            return POLL_INTERVAL;
        }
    }

    /** Returns the damaged objects whose copies are in use: of the descriptor, the newest record, and what a check found. */
    public List<String> findDamagedCopies(CatalogState state) {
        List<String> keys = new ArrayList<>(repository.findDamagedDescriptors());
        // The newest record's writer may not have created the mirror yet.
        findDamagedRecordKeys(state.position()).stream()
                .filter(key ->
                        !CatalogRepair.isMirrorKey(key) || store.findSize(key).isPresent())
                .filter(key -> findDamagedRecordKeys(state.position()).contains(key))
                .findAny()
                .ifPresent(key -> suspectPositions.add(state.position()));
        suspectPositions.removeIf(position -> !keys.addAll(findDamagedRecordKeys(position)));
        suspectBackups.stream()
                .flatMap(id -> state.findBackup(id).stream())
                .filter(backup -> backup.isCommitted() && backup.damage() == null)
                .map(backup -> backup.requireResult().rootManifest().getKey())
                .flatMap(key -> Stream.of(key, MetadataCopies.getCopyKey(key)))
                .filter(key -> store.findSize(key).isEmpty())
                .forEach(keys::add);
        return keys;
    }

    private void checkRepository() {
        CatalogState state = catalog.confirmState();
        StoredRoots roots = StoredRoots.listRoots(store);
        suspectBackups = roots.findBackupsWithoutBothCopies(state).stream()
                .map(state::getBackup)
                .sorted(Comparator.comparingLong(
                        backup -> -requireNonNull(backup.end()).position()))
                .takeWhile(backup -> isStoredTwice(requireNonNull(backup.end()).position()))
                .map(BackupEntry::id)
                .collect(Collectors.toSet());
        new DamageRecorder(store, catalog)
                .recordDamage(
                        actor,
                        roots.findBackupsWithoutRoot(state).stream()
                                .map(id -> state.getBackup(id)
                                        .requireResult()
                                        .rootManifest()
                                        .getKey())
                                .toList());

        LongStream.range(Math.max(1, state.position() - CHECKED_RECORD_COUNT), state.position())
                .filter(position -> !findDamagedRecordKeys(position).isEmpty())
                .forEach(suspectPositions::add);
        new SpaceReserve(store).fillReserve();
    }

    /** Format 1 wrote no mirrors and no copies. */
    private boolean isStoredTwice(long position) {
        return catalog.findRecord(position).map(CatalogRecord::previousSha256).isPresent();
    }

    private Set<String> findDamagedRecordKeys(long position) {
        Set<String> keys =
                catalogRepair.findRecordRepairs(position).orElse(Map.of()).keySet();
        return keys.isEmpty() || isStoredTwice(position) ? keys : Set.of();
    }
}
