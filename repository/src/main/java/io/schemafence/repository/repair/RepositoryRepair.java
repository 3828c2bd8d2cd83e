package io.schemafence.repository.repair;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRepair;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Damage;
import io.schemafence.repository.catalog.DamageEvents;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RepairEvents;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreTasks;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Restores the second copy of every metadata object, marks the backups that lack objects, and lets writers continue after
 * the catalog has lost records. It deletes no backup's object, and may be interrupted and repeated.
 */
public final class RepositoryRepair {
    private final ObjectStore store;
    private final CatalogRepair catalogRepair;
    private final Executor executor;

    /** Creates a repair that sends up to 16 requests at once on {@code executor}. */
    public RepositoryRepair(ObjectStore store, Clock clock, Executor executor) {
        this.store = store;
        this.executor = executor;
        catalogRepair = new CatalogRepair(store, clock);
    }

    /** Repairs the repository. A dry run writes nothing, and examines only the records before a break in the log. */
    public RepairReport repairRepository(String actor, boolean dryRun) {
        Catalog catalog = catalogRepair.getCatalog();
        catalog.confirmState();
        Optional<String> fault = catalogRepair.findFault();
        Set<Long> lostPositions =
                new ConcurrentSkipListSet<>(fault.isPresent() && !dryRun ? catalogRepair.relinkRecords() : List.of());
        Set<String> rewrittenKeys = new ConcurrentSkipListSet<>();
        BiConsumer<String, byte[]> rewriter = (key, content) -> {
            if (!dryRun) {
                ObjectWrites.overwriteDamagedObject(store, key, content);
            }
            rewrittenKeys.add(key);
        };
        CatalogState state = catalog.confirmState();
        for (List<Long> positions : Lists.partition(
                LongStream.rangeClosed(1, state.position()).boxed().toList(), 1_000)) {
            StoreTasks.runConcurrently(
                    executor,
                    positions,
                    position -> catalogRepair
                            .findRecordRepairs(position)
                            .ifPresentOrElse(repairs -> repairs.forEach(rewriter), () -> lostPositions.add(position)));
        }
        ManifestRepair manifests = new ManifestRepair(store, executor, rewriter);
        RecoveryPoints storedPoints = new RecoveryPoints(store);
        List<BackupEntry> points = StoreTasks.mapConcurrently(
                        executor, storedPoints.listPoints(state), id -> storedPoints.findReadablePoint(state, id))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        Set<BackupId> damaged = manifests.repairManifests(
                Stream.concat(state.listBackups().stream().filter(BackupEntry::isCommitted), points.stream())
                        .toList());
        // Cleanup may have deleted a backup that expired during the scan.
        CatalogState current = catalog.read();
        List<BackupEntry> damagedPoints = points.stream()
                .filter(point -> damaged.contains(point.id())
                        && current.findSeriesOfPoint(point.id()).isPresent())
                .toList();
        if (!dryRun) {
            new DamageRecorder(store, catalog).recordDamage(actor, manifests.getLostObjects(), damagedPoints);
            storedPoints.deletePointsWithoutRoot(state, executor);
            markRemainingBackups(actor, manifests.getFirstMissingKeys());
            fault.ifPresent(description -> catalogRepair.acceptLoss(actor, description));
        }
        return new RepairReport(
                dryRun,
                fault.orElse(null),
                List.copyOf(rewrittenKeys),
                List.copyOf(lostPositions),
                damaged.stream().filter(current.backups()::containsKey).toList(),
                damagedPoints.stream().map(BackupEntry::id).toList(),
                listUnlistedWriters(dryRun && fault.isPresent()));
    }

    /** With {@code includesUnrecorded}, it adds the writers whose records are lost or follow the break in the log. */
    private List<String> listUnlistedWriters(boolean includesUnrecorded) {
        Set<WriterId> stored = includesUnrecorded ? catalogRepair.listStoredWriters() : Set.of();
        CatalogState state = catalogRepair.getCatalog().read();
        return Stream.concat(
                        state.repairs().unlistedWriters().stream(),
                        Sets.difference(stored, state.getKnownWriters()).stream())
                .distinct()
                .map(WriterId::value)
                .toList();
    }

    /** Marks all tables of each backup whose missing object no entry attributes to a table. */
    private void markRemainingBackups(String actor, Map<BackupId, String> missingKeys) {
        catalogRepair.getCatalog().appendIfPresent(actor, state -> {
            Map<BackupId, String> unmarked = Maps.filterKeys(
                    missingKeys,
                    id -> state.findBackup(id)
                            .filter(backup -> backup.damage() == null)
                            .isPresent());
            return unmarked.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new DamageEvents.DamageFound(
                            List.copyOf(unmarked.values()), Maps.transformValues(unmarked, Damage::ofAllTables)));
        });
    }

    /** Lets a full cleanup delete what the unlisted writers stored, unless a listed backup references it. Only the owner's {@code catalog} accepts this. */
    public static void discardUnlistedWriters(Catalog catalog, String actor) {
        catalog.appendIfPresent(actor, state -> {
            catalog.checkOwner(state);
            List<WriterId> ids = List.copyOf(
                    Sets.difference(new TreeSet<>(state.repairs().unlistedWriters()), state.getKnownWriters()));
            return ids.isEmpty() ? Optional.empty() : Optional.of(new RepairEvents.WritersDiscarded(ids));
        });
    }
}
