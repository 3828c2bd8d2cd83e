package io.schemafence.manager.status;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.schemafence.manager.restore.BackupReader;
import io.schemafence.manager.restore.RestoreRefusedException;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.Globs;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out whether a backup has a table, which the catalog does not record. Thread-safe. */
final class SavedTableCache {
    private static final int MAX_RESULT_COUNT = 100_000;

    private final Cache<Map.Entry<BackupId, String>, Boolean> results =
            CacheBuilder.newBuilder().maximumSize(MAX_RESULT_COUNT).build();
    private final ObjectStore store;

    SavedTableCache(ObjectStore store) {
        this.store = store;
    }

    /**
     * Returns true only if the schema of {@code backup} is readable and no table matches {@code glob}.
     *
     * @param allGlobs includes {@code glob}; one read of the schema serves all of them
     */
    boolean lacksTable(BackupEntry backup, String glob, Set<String> allGlobs) {
        Map.Entry<BackupId, String> key = Map.entry(backup.id(), glob);
        if (results.getIfPresent(key) == null) {
            Optional<List<String>> names = readTableNames(backup);
            allGlobs.forEach(each -> results.put(
                    Map.entry(backup.id(), each),
                    names.filter(found -> found.stream().noneMatch(name -> Globs.matchesGlob(each, name)))
                            .isPresent()));
        }
        return isKnownToLackTable(backup, glob);
    }

    boolean isKnownToLackTable(BackupEntry backup, String glob) {
        return Boolean.TRUE.equals(results.getIfPresent(Map.entry(backup.id(), glob)));
    }

    private Optional<List<String>> readTableNames(BackupEntry backup) {
        try {
            RootManifest root = RootManifests.read(store, backup.requireResult().rootManifest());
            return Optional.of(Stream.concat(
                            new BackupReader(store).readNewestSchema(root).getTablesList().stream(),
                            root.getDroppedTablesList().stream().map(StandaloneTable::getTable))
                    .map(table -> table.getKeyspace() + "." + table.getName())
                    .toList());
        } catch (ObjectNotFoundException | CorruptObjectException | RestoreRefusedException e) {
            return Optional.empty();
        }
    }
}
