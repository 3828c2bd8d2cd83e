package io.schemafence.repository.cleanup;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * The series of recovery points that pin the backup {@code backupId}. If it has expired and is unreadable, the manifests of
 * their points tell what is still needed of its objects. See journal/point-pin-stops-cleanup.md.
 */
record PinningSeries(CatalogState state, BackupId backupId) {
    /** Returns whether nothing but these series protects the backup. */
    boolean areOnlyProtection() {
        return state.findBackup(backupId).isEmpty()
                && Stream.concat(state.reuse().pins().values().stream(), state.sessions().open().values().stream())
                        .noneMatch(pins -> pins.backups().contains(backupId))
                && state.restores().values().stream()
                        .noneMatch(restore ->
                                restore.isRunning() && restore.backupId().equals(backupId));
    }

    /** Returns the opening that closes the open one of these series, whose later points could reference any object of the backup. */
    Optional<CatalogEvent> findSuccessorOpening(SessionId successorId) {
        return streamSeries()
                .filter(PointSeries::open)
                .findAny()
                .map(series -> new PointEvents.SeriesOpened(successorId, series.selection(), Pins.NONE));
    }

    /** A point stores its root manifest while its series is open, but may be published later. So every stored root counts. */
    List<BackupReferences> readReferences(ObjectStore store, Executor executor) {
        return streamSeries()
                .flatMap(series -> StoreTasks.mapConcurrently(
                        executor,
                        listRoots(store, executor, series),
                        root -> BackupReferences.read(
                                store,
                                root,
                                true,
                                cause -> new UnreadableManifestException(backupId, series.id(), cause)))
                        .stream())
                .flatMap(Optional::stream)
                .toList();
    }

    private List<BlobReference> listRoots(ObjectStore store, Executor executor, PointSeries series) {
        RecoveryPoints points = new RecoveryPoints(store);
        Map<String, BlobReference> rootsByKey = new TreeMap<>();
        StoreTasks.mapConcurrently(executor, points.listPoints(series), id -> points.findReadablePoint(state, id))
                .stream()
                .flatMap(Optional::stream)
                .map(point -> point.requireResult().rootManifest())
                .forEach(root -> rootsByKey.put(root.getKey(), root));
        store.list(ObjectKeys.getBackupPrefix(series.id()))
                .map(object -> MetadataCopies.getOriginalKey(object.key()))
                .filter(key -> ObjectKeys.hasKind(key, "root"))
                .forEach(key -> rootsByKey.computeIfAbsent(
                        key,
                        unused -> Blobs.createReference(key, 0, MetadataCopies.readWithFallback(key, store::get))));
        return List.copyOf(rootsByKey.values());
    }

    private Stream<PointSeries> streamSeries() {
        return state.pointSeries().stream()
                .filter(series -> series.pins().backups().contains(backupId));
    }
}
