package io.schemafence.manager.status;

import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the age of the cluster's newest backup, and of each table whose newest restorable backup is older. */
final class BackupAges {
    /** See {@link SavedTableCache#lacksTable}. */
    @FunctionalInterface
    interface TableCheck {
        boolean lacksTable(BackupEntry backup, String glob, Set<String> allGlobs);
    }

    private BackupAges() {}

    static SystemStatus.RepositoryStatus describeRepository(
            boolean reachable, boolean foreign, CatalogState state, TableCheck tableCheck, Instant now) {
        BackupHistory history = new BackupHistory(foreign ? CatalogState.EMPTY : state);
        Optional<BackupEntry> newest = history.findNewestOfCluster(BackupEntry::hasRestorableTables);
        Optional<BackupEntry> restorable = history.findNewestOfCluster(BackupEntry::isRestorable);
        Map<String, SystemStatus.OutdatedTable> outdatedByGlob = new TreeMap<>();
        Stream.concat(
                        newest.stream(),
                        history.getScheduledSelections().values().stream()
                                .flatMap(selection -> history.findNewestOfSelection(selection).stream()))
                .flatMap(backup -> listOutdatedTables(history, backup, tableCheck, now).stream())
                .forEach(table -> outdatedByGlob.putIfAbsent(table.table(), table));
        return new SystemStatus.RepositoryStatus(
                reachable,
                foreign,
                state.backups().size(),
                state.leases().keySet().stream().map(OperationId::value).toList(),
                getId(restorable),
                computeAgeSeconds(restorable, now),
                getId(newest),
                computeAgeSeconds(newest, now),
                List.copyOf(outdatedByGlob.values()),
                state.rateLimitBytesPerSecond());
    }

    private static List<SystemStatus.OutdatedTable> listOutdatedTables(
            BackupHistory history, BackupEntry backup, TableCheck tableCheck, Instant now) {
        List<SystemStatus.OutdatedTable> tables = new ArrayList<>();
        backup.getUnrestorableTables().reasonsByGlob().forEach((glob, reason) -> {
            TableSet selected = TableSet.of(glob)
                    .subtractGlobs(backup.parameters().selection().excludes());
            Optional<BackupEntry> newest = history.findNewest(other -> other.restoresTables(selected)
                    && (other.start().position() >= backup.start().position()
                            || !tableCheck.lacksTable(
                                    other, glob, backup.getUnrestorableTables().getGlobs())));
            if (newest.filter(
                            other -> other.start().position() >= backup.start().position())
                    .isEmpty()) {
                tables.add(new SystemStatus.OutdatedTable(glob, reason, getId(newest), computeAgeSeconds(newest, now)));
            }
        });
        return tables;
    }

    private static @Nullable String getId(Optional<BackupEntry> backup) {
        return backup.map(entry -> entry.id().value()).orElse(null);
    }

    private static @Nullable Long computeAgeSeconds(Optional<BackupEntry> backup, Instant now) {
        return backup.map(entry -> Duration.between(entry.start().time(), now).toSeconds())
                .orElse(null);
    }
}
