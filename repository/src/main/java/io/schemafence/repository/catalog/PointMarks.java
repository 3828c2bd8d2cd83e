package io.schemafence.repository.catalog;

import com.google.common.base.Splitter;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.store.ObjectStore;
import java.util.Optional;

/** Extends a {@link CatalogMarks catalog's mark} by a recovery point, which has no record. */
public final class PointMarks {
    private static final char SEPARATOR = ';';

    private final RecoveryPoints points;
    private final Catalog catalog;

    public PointMarks(ObjectStore store, Catalog catalog) {
        points = new RecoveryPoints(store);
        this.catalog = catalog;
    }

    /** Returns {@code mark} with a point whose entry the store has acknowledged. */
    public static String addPoint(String mark, BackupId pointId) {
        return mark + SEPARATOR + pointId;
    }

    static String removePoint(String mark) {
        return Splitter.on(SEPARATOR).splitToList(mark).get(0);
    }

    /** Returns the key of the entry of the point of {@code mark}, if that is not listed although its series is retained. */
    public Optional<String> findLostPoint(String mark) {
        String id = mark.substring(mark.indexOf(SEPARATOR) + 1);
        if (!BackupId.isValid(id)) {
            return Optional.empty();
        }
        BackupId pointId = BackupId.parse(id);
        // The second read shows an expiry after which a cleanup has deleted the entry.
        return catalog.read()
                .findSeriesOfPoint(pointId)
                .filter(series -> !points.listPoints(series).contains(pointId))
                .flatMap(series -> catalog.read().findSeriesOfPoint(pointId))
                .map(series -> RecoveryPoints.getEntryKey(series.id(), pointId));
    }
}
