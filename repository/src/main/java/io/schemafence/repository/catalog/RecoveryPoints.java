package io.schemafence.repository.catalog;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import io.schemafence.store.StoredObject;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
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
        String key = getEntryKey(seriesId, point.id());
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

        return Streams.stream(readNewestFirst(state)).findFirst();
    }

    /** Reads the points whose entries are readable, lazily. */
    public Iterable<BackupEntry> readNewestFirst(CatalogState state) {
        return FluentIterable.from(listNewestFirst(state))
                .transformAndConcat(id -> findReadablePoint(state, id).stream().toList());
    }

    /** Lists the points of one series at a time, lazily. */
    public Iterable<BackupId> listNewestFirst(CatalogState state) {
        return FluentIterable.from(Lists.reverse(state.pointSeries()))
                .transformAndConcat(series -> Lists.reverse(listPoints(series)));
    }

    /** Returns empty unless {@code id} names a retained point whose entry is readable. */
    public Optional<BackupEntry> findReadablePoint(CatalogState state, BackupId id) {
        try {
            return state.findSeriesOfPoint(id).flatMap(series -> findPoint(series, id));
        } catch (CorruptObjectException e) {
            LOGGER.warn("Skipping recovery point {}: {}", id, e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns {@code seriesIds} without the series whose point the newest one would name if a loss of data were confirmed. */
    public List<SessionId> excludeBaselines(CatalogState state, List<SessionId> seriesIds) {
        DataLosses losses = (seriesIds.isEmpty() ? Optional.<BackupEntry>empty() : findNewestPoint(state))
                .map(point -> point.requireResult().losses())
                .orElse(DataLosses.NONE);
        return seriesIds.stream()
                .filter(seriesId -> !losses.needsPoint(id -> id.isPointOf(seriesId)))
                .toList();
    }

    /** Returns the key of a point's entry. */
    public static String getEntryKey(SessionId seriesId, BackupId id) {
        return getPrefix(seriesId) + id;
    }

    /** Deletes the unheld entries whose root manifests are gone, as after a rollback of the catalog to before their expiry. */
    public void deletePointsWithoutRoot(CatalogState state, Executor executor) {
        for (PointSeries series : state.listExpirableSeries()) {
            StoreTasks.runConcurrently(executor, listPoints(series), id -> {
                if (findReadablePoint(state, id).filter(this::lacksRoot).isPresent()) {
                    store.delete(List.of(getEntryKey(series.id(), id)));
                }
            });
        }
    }

    static CatalogRefusalException createNotFound(BackupId id) {
        return new CatalogRefusalException(
                Refusal.NOT_FOUND, "Recovery point " + id + " does not exist or has expired");
    }

    private boolean lacksRoot(BackupEntry point) {
        String key = point.requireResult().rootManifest().getKey();
        try {
            return store.find(key).isEmpty()
                    && store.find(MetadataCopies.getCopyKey(key)).isEmpty();
        } catch (CorruptObjectException | ObjectNotFoundException e) {
            // The object exists, and is corrupt or archived.
            return false;
        }
    }

    private Optional<BackupEntry> findPoint(PointSeries series, BackupId id) {
        String key = getEntryKey(series.id(), id);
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
