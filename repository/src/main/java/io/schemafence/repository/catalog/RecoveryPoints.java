package io.schemafence.repository.catalog;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.MetadataCopies;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreTasks;
import io.schemafence.repository.store.StoredObject;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores one entry for each recovery point, outside the log. A point exists while the catalog retains its series. Thread-safe. */
public final class RecoveryPoints {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryPoints.class);

    private final ObjectStore store;

    public RecoveryPoints(ObjectStore store) {
        this.store = store;
    }

    /** Publishes {@code point}. Everything that it references must be stored already. */
    public void writePoint(SessionId seriesId, BackupEntry point) {
        String key = getPrefix(seriesId) + point.id();
        if (!store.createIfAbsent(key, CatalogCodec.encodePoint(point))) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Recovery point " + point.id() + " already exists");
        }
    }

    /** Returns the points of one series, oldest first. */
    public List<BackupId> listPoints(PointSeries series) {
        return selectPoints(listKeys(getPrefix(series.id())), series).toList();
    }

    /** Returns all points, oldest first, with one request for each 1,000. */
    public List<BackupId> listPoints(CatalogState state) {
        if (state.pointSeries().isEmpty()) {
            return List.of();
        }
        NavigableSet<String> keys = listKeys(ObjectKeys.POINTS_PREFIX);
        return state.pointSeries().stream()
                .flatMap(series -> selectPoints(keys, series))
                .toList();
    }

    /** Returns a point as it was published, without later damage.
     *
     * @throws CatalogRefusalException if it never existed or has expired
     */
    public BackupEntry readPoint(CatalogState state, BackupId id) {
        return findPoint(state.getSeriesOfPoint(id), id).orElseThrow(() -> createNotFound(id));
    }

    /** Returns the newest point whose entry is readable. */
    public Optional<BackupEntry> findNewestPoint(CatalogState state) {
        for (PointSeries series : Lists.reverse(state.pointSeries())) {
            for (BackupId id : Lists.reverse(listPoints(series))) {
                try {
                    Optional<BackupEntry> point = findPoint(series, id);
                    if (point.isPresent()) {
                        return point;
                    }
                } catch (CorruptObjectException e) {
                    LOGGER.warn("Skipping recovery point {}: {}", id, e.getMessage());
                }
            }
        }
        return Optional.empty();
    }

    /** Deletes the entries whose root manifests are gone, as after a rollback of the catalog to before their expiry. */
    public void deletePointsWithoutRoot(CatalogState state, Executor executor) {
        for (PointSeries series : state.pointSeries()) {
            List<BackupId> ids = listPoints(series);
            Set<String> rootKeys = listKeys(ObjectKeys.getBackupPrefix(series.id())).stream()
                    .map(MetadataCopies::getOriginalKey)
                    .collect(Collectors.toSet());
            StoreTasks.runConcurrently(executor, ids, id -> {
                if (!hasRoot(series, id, rootKeys)) {
                    store.delete(List.of(getPrefix(series.id()) + id));
                }
            });
        }
    }

    static CatalogRefusalException createNotFound(BackupId id) {
        return new CatalogRefusalException(
                Refusal.NOT_FOUND, "Recovery point " + id + " does not exist or has expired");
    }

    private boolean hasRoot(PointSeries series, BackupId id, Set<String> rootKeys) {
        try {
            return findPoint(series, id)
                    .filter(point -> rootKeys.contains(
                            point.requireResult().rootManifest().getKey()))
                    .isPresent();
        } catch (CorruptObjectException e) {
            return false;
        }
    }

    private Optional<BackupEntry> findPoint(PointSeries series, BackupId id) {
        String key = getPrefix(series.id()) + id;
        return store.find(key).map(stored -> CatalogCodec.decodePoint(key, stored));
    }

    private NavigableSet<String> listKeys(String prefix) {
        return store.list(prefix).map(StoredObject::key).collect(Collectors.toCollection(TreeSet::new));
    }

    private static Stream<BackupId> selectPoints(NavigableSet<String> keys, PointSeries series) {
        String prefix = getPrefix(series.id());
        return keys.tailSet(prefix).stream()
                .takeWhile(key -> key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()))
                .filter(BackupId::isValid)
                .map(BackupId::parse)
                .filter(id -> id.isPointOf(series.id()));
    }

    private static String getPrefix(SessionId seriesId) {
        return ObjectKeys.POINTS_PREFIX + seriesId + "/";
    }
}
