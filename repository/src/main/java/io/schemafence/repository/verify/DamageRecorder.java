package io.schemafence.repository.verify;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Damage;
import io.schemafence.repository.catalog.DamageEvents;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The only writer of damage to the catalog. Whoever finds a missing or corrupt object reports its key here. */
public final class DamageRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageRecorder.class);

    private final ObjectStore store;
    private final Catalog catalog;

    public DamageRecorder(ObjectStore store, Catalog catalog) {
        this.store = store;
        this.catalog = catalog;
    }

    /**
     * Reads the objects again, and marks with one record every listed backup that needs a missing or corrupt part of one.
     * A wrong or repeated report writes nothing.
     *
     * @throws StoreException if the store fails
     */
    public void recordDamage(String actor, Collection<String> suspectKeys) {
        recordDamage(actor, ReferencedObjects.ofKeys(suspectKeys));
    }

    /** Like {@link #recordDamage(String, Collection)}. */
    public void recordDamage(String actor, ReferencedObjects suspects) {
        recordDamage(actor, suspects, List.of());
    }

    /**
     * Also records the objects that recovery points need, which marks those and keeps later points from reusing them:
     * each missing object that a series retains, and each corrupt one of {@code points}, the newest or a restored point.
     */
    public void recordDamage(String actor, ReferencedObjects suspects, List<BackupEntry> points) {
        recordDamage(actor, suspects, points, List.of());
    }

    private void recordDamage(
            String actor, ReferencedObjects suspects, List<BackupEntry> points, List<String> lostKeys) {
        if (suspects.streamKeys().findAny().isEmpty()) {
            return;
        }
        DamageScanner scanner = new DamageScanner(store, suspects);
        // After a lost race, only the backups that were committed meanwhile are scanned.
        catalog.appendIfPresent(actor, state -> {
            Map<BackupId, Damage> found = scanner.findDamage(Streams.concat(
                            state.getProtectedBackups().stream().sorted().map(state::getBackupIncludingExpired),
                            readRestoredPoints(state),
                            points.stream()
                                    .filter(point ->
                                            state.findSeriesOfPoint(point.id()).isPresent()),
                            new RecoveryPoints(store).findNewestPoint(state).stream())
                    .toList());
            List<String> retainedKeys = lostKeys.isEmpty() ? findLostKeysOfSeries(state, suspects) : lostKeys;
            List<String> keys = Streams.concat(
                            retainedKeys.stream(),
                            scanner.listDamagedKeys().stream(),
                            found.values().stream().map(Damage::firstKey))
                    .toList();
            Map<BackupId, Damage> changed =
                    Maps.filterEntries(Map.copyOf(Maps.filterKeys(found, state.backups()::containsKey)), entry -> {
                        Damage recorded = state.getBackup(entry.getKey()).damage();
                        return !entry.getValue().merge(recorded).equals(recorded);
                    });
            return (found.isEmpty() && retainedKeys.isEmpty())
                            || (changed.isEmpty()
                                    && state.reuse().damagedKeys().keySet().containsAll(keys))
                    ? Optional.empty()
                    : Optional.of(new DamageEvents.DamageFound(keys, changed));
        });
    }

    /** Records and returns those of {@code needed} that are lost, even if only an unfinished backup or point needs them. */
    @CanIgnoreReturnValue
    public List<String> recordLostObjects(String actor, ReferencedObjects needed) {
        return recordLostObjects(actor, needed, Map.of());
    }

    /** Like {@link #recordLostObjects(String, ReferencedObjects)}. An object is also lost if it is shorter than its entry in {@code neededLengths}. */
    public List<String> recordLostObjects(String actor, ReferencedObjects needed, Map<String, Long> neededLengths) {
        List<String> lostKeys = findLostKeys(needed.streamKeys(), neededLengths);
        recordDamage(actor, ReferencedObjects.ofKeys(lostKeys), List.of(), lostKeys);
        return lostKeys;
    }

    private List<String> findLostKeysOfSeries(CatalogState state, ReferencedObjects suspects) {
        Set<String> writerIds = state.pointSeries().stream()
                .flatMap(series -> Stream.concat(Stream.of(series.id()), series.pins().sessions().stream()))
                .map(SessionId::value)
                .collect(Collectors.toSet());
        return findLostKeys(
                suspects.streamKeys()
                        .filter(key -> Splitter.on('/').splitToStream(key).anyMatch(writerIds::contains)),
                Map.of());
    }

    private List<String> findLostKeys(Stream<String> keys, Map<String, Long> neededLengths) {
        return LostObjects.findLostKeys(
                store, keys.limit(SuspectObjects.MAX_RECORDED_MISSING_COUNT).toList(), neededLengths);
    }

    private Stream<BackupEntry> readRestoredPoints(CatalogState state) {
        return state.restores().values().stream()
                .filter(RestoreEntry::isRunning)
                .flatMap(restore -> new RecoveryPoints(store).findReadablePoint(state, restore.backupId()).stream());
    }

    /** Records the object that caused {@code failure}, if one did. A store error is logged, so that it hides no failure. */
    public void recordCause(String actor, Throwable failure) {
        recordCause(actor, failure, List.of());
    }

    /** Like {@link #recordCause(String, Throwable)}, for a failure to read one of {@code points}. */
    public void recordCause(String actor, Throwable failure, List<BackupEntry> points) {
        List<String> keys = new ArrayList<>();
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof ObjectNotFoundException missing) {
                keys.add(missing.getKey());
            } else if (cause instanceof CorruptObjectException corrupt) {
                keys.add(corrupt.getKey());
            }
        }
        recordKeys(actor, keys, points);
    }

    /** Like {@link #recordCause(String, Throwable, List)}, for the keys of several failures. */
    public void recordKeys(String actor, Collection<String> keys, List<BackupEntry> points) {
        try {
            recordDamage(actor, ReferencedObjects.ofKeys(keys), points);
        } catch (StoreException e) {
            LOGGER.warn("Cannot record that objects {} are damaged: {}", keys, e.getMessage());
        }
    }

    /**
     * Appends a commit, with the contract of {@link Catalog#append}. If the backup has reused an object whose damage was
     * recorded after its start, the same record marks it. Without such records this costs no further request.
     */
    public void appendCommit(BackupEvents.BackupCommitted commit) {
        appendCommit(commit, CatalogState.EMPTY);
    }

    /** Like {@link #appendCommit(BackupEvents.BackupCommitted)}, after a {@link Catalog#confirmPredecessor} of {@code confirmed}. */
    public void appendCommit(BackupEvents.BackupCommitted commit, CatalogState confirmed) {
        Map<Set<String>, Optional<Damage>> damageByKeys = new HashMap<>(Map.of(Set.of(), Optional.empty()));
        catalog.append(
                commit.managerId(),
                state -> {
                    long startPosition = state.getBackup(commit.id()).start().position();
                    Set<String> newKeys = Set.copyOf(
                            Maps.filterValues(state.reuse().damagedKeys(), position -> position > startPosition)
                                    .keySet());
                    return commit.withDamage(damageByKeys
                            .computeIfAbsent(
                                    newKeys,
                                    keys -> new DamageScanner(store, ReferencedObjects.ofKeys(keys))
                                            .findDamage(commit.result().rootManifest()))
                            .orElse(null));
                },
                confirmed);
    }

    /** Reads the recorded objects again, and clears the damage of each backup for which they are intact. */
    void clearRecoveredBackups(String actor, Predicate<BackupEntry> hasAllObjects) {
        CatalogState scanned = catalog.read();
        Map<String, Long> damagedKeys = scanned.reuse().damagedKeys();
        List<BackupEntry> damaged = scanned.listBackups().stream()
                .filter(backup -> backup.damage() != null)
                .toList();
        Set<BackupId> remainingIds = new DamageScanner(store, ReferencedObjects.ofKeys(damagedKeys.keySet()))
                .findDamage(damaged)
                .keySet();
        for (BackupEntry backup : damaged) {
            // Not every missing object is recorded.
            if (!remainingIds.contains(backup.id()) && hasAllObjects.test(backup)) {
                catalog.appendIfPresent(
                        actor,
                        state -> state.findBackup(backup.id())
                                .filter(listed -> state.reuse().damagedKeys().equals(damagedKeys))
                                .map(listed -> new DamageEvents.DamageCleared(listed.id())));
            }
        }
    }
}
