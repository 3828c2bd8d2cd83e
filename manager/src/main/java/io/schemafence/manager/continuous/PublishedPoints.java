package io.schemafence.manager.continuous;

import com.google.common.collect.Sets;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Notices that recovery points have vanished, as after a rollback of the repository that loses no catalog record. For one thread only. */
final class PublishedPoints {
    private final RecoveryPoints points;
    private final DamageRecorder recorder;
    private final Catalog catalog;
    private final String managerId;
    private final Set<BackupId> expectedIds = new TreeSet<>();

    PublishedPoints(ObjectStore store, Catalog catalog, String managerId) {
        this.catalog = catalog;
        this.managerId = managerId;
        points = new RecoveryPoints(store);
        recorder = new DamageRecorder(store, catalog);
    }

    /** Notes a point whose entry the store has acknowledged. */
    void addPoint(BackupId id) {
        expectedIds.add(id);
    }

    /** Returns the points of the open series, and records the loss of each that the previous call returned or that was added since. */
    List<BackupId> pollOpenSeries() {
        List<BackupId> openIds = List.of();
        ReferencedObjects unlistedKeys = new ReferencedObjects();
        for (PointSeries series : catalog.getCachedState().pointSeries()) {
            Set<BackupId> seriesIds = Sets.filter(expectedIds, id -> id.isPointOf(series.id()));
            if (series.open() || !seriesIds.isEmpty()) {
                List<BackupId> listedIds = points.listPoints(series);
                Set<BackupId> unlistedIds = Sets.difference(seriesIds, Set.copyOf(listedIds));
                // The cached state may lack the expiry after which a cleanup has deleted the entries.
                if (!unlistedIds.isEmpty()
                        && catalog.read()
                                .findSeriesOfPoint(unlistedIds.iterator().next())
                                .isPresent()) {
                    unlistedIds.forEach(id -> unlistedKeys.add(RecoveryPoints.getEntryKey(series.id(), id)));
                }
                openIds = series.open() ? listedIds : openIds;
            }
        }
        recorder.recordLostObjects(managerId, unlistedKeys);
        expectedIds.clear();
        expectedIds.addAll(openIds);
        return openIds;
    }
}
