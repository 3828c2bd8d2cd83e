package io.schemafence.repository.verify;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Damage;
import io.schemafence.repository.catalog.DamageEvents;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.ObjectNotFoundException;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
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

    /** Also records the objects that only {@code points} or the newest recovery point need, so that no later point reuses them. */
    void recordDamage(String actor, ReferencedObjects suspects, List<BackupEntry> points) {
        if (suspects.streamKeys().findAny().isEmpty()) {
            return;
        }
        DamageScanner scanner = new DamageScanner(store, suspects);
        // After a lost race, only the backups that were committed meanwhile are scanned.
        catalog.appendIfPresent(actor, state -> {
            Map<BackupId, Damage> found = scanner.findDamage(Streams.concat(
                            state.listBackups().stream().filter(BackupEntry::isCommitted),
                            points.stream()
                                    .filter(point ->
                                            state.findSeriesOfPoint(point.id()).isPresent()),
                            new RecoveryPoints(store).findNewestPoint(state).stream())
                    .toList());
            List<String> keys = Stream.concat(
                            scanner.listDamagedKeys().stream(),
                            found.values().stream().map(Damage::firstKey))
                    .toList();
            Map<BackupId, Damage> changed =
                    Maps.filterEntries(Map.copyOf(Maps.filterKeys(found, id -> !id.isPoint())), entry -> {
                        Damage recorded = state.getBackup(entry.getKey()).damage();
                        return !entry.getValue().merge(recorded).equals(recorded);
                    });
            return found.isEmpty()
                            || (changed.isEmpty()
                                    && state.reuse().damagedKeys().keySet().containsAll(keys))
                    ? Optional.empty()
                    : Optional.of(new DamageEvents.DamageFound(keys, changed));
        });
    }

    /** Records the object that caused {@code failure}, if one did. A store error is logged, so that it hides no failure. */
    public void recordCause(String actor, Throwable failure) {
        List<String> keys = new ArrayList<>();
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof ObjectNotFoundException missing) {
                keys.add(missing.getKey());
            } else if (cause instanceof CorruptObjectException corrupt) {
                keys.add(corrupt.getKey());
            }
        }
        try {
            recordDamage(actor, keys);
        } catch (StoreException e) {
            LOGGER.warn("Cannot record that objects {} are damaged: {}", keys, e.getMessage());
        }
    }

    /**
     * Appends a commit, with the contract of {@link Catalog#append}. If the backup has reused an object whose damage was
     * recorded after its start, the same record marks it. Without such records this costs no further request.
     */
    public void appendCommit(BackupEvents.BackupCommitted commit) {
        Map<Set<String>, Optional<Damage>> damageByKeys = new HashMap<>(Map.of(Set.of(), Optional.empty()));
        catalog.append(commit.managerId(), state -> {
            long startPosition = state.getBackup(commit.id()).start().position();
            Set<String> newKeys =
                    Set.copyOf(Maps.filterValues(state.reuse().damagedKeys(), position -> position > startPosition)
                            .keySet());
            return commit.withDamage(damageByKeys
                    .computeIfAbsent(
                            newKeys,
                            keys -> new DamageScanner(store, ReferencedObjects.ofKeys(keys))
                                    .findDamage(commit.result().rootManifest()))
                    .orElse(null));
        });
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
