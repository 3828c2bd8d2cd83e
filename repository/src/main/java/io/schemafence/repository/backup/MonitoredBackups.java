package io.schemafence.repository.backup;

import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Selects the backups that the age metrics and {@code verify latest} cover: the newest backup of the cluster or, if the
 * schedules have include globs or differ, and none selects all tables, the newest of each schedule. A newer backup of all tables counts for each schedule.
 */
public final class MonitoredBackups {
    private static final Comparator<BackupEntry> OLDEST_FIRST =
            Comparator.comparingLong(backup -> backup.start().position());

    private final BackupHistory history;

    public MonitoredBackups(CatalogState state) {
        history = new BackupHistory(state);
    }

    /** Returns the monitored backups in which some table is restorable, newest first. */
    public List<BackupEntry> listUsable() {
        return findNewestOfEach(BackupEntry::hasRestorableTables).stream()
                .flatMap(Optional::stream)
                .distinct()
                .sorted(OLDEST_FIRST.reversed())
                .toList();
    }

    /** Returns the oldest monitored backup among those that pass {@code filter}, or empty if a schedule has none. */
    public Optional<BackupEntry> findOldest(Predicate<BackupEntry> filter) {
        List<Optional<BackupEntry>> backups = findNewestOfEach(filter);
        return backups.stream().anyMatch(Optional::isEmpty)
                ? Optional.empty()
                : backups.stream().flatMap(Optional::stream).min(OLDEST_FIRST);
    }

    private List<Optional<BackupEntry>> findNewestOfEach(Predicate<BackupEntry> filter) {
        Map<String, TableSelection> selections = history.getScheduledSelections();
        if (selections.values().stream().anyMatch(TableSelection::isWholeCluster)
                || (Set.copyOf(selections.values()).size() <= 1
                        && selections.values().stream()
                                .allMatch(selection -> selection.includes().isEmpty()))) {
            return List.of(history.findNewestOfCluster(filter));
        }
        return history.getScheduleNames().stream()
                .map(name -> history.findNewest(filter.and(backup -> {
                    TableSelection selection = backup.parameters().selection();
                    return selection.isWholeCluster() || selection.equals(selections.get(name));
                })))
                .toList();
    }
}
