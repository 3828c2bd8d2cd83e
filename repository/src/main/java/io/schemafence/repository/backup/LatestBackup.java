package io.schemafence.repository.backup;

import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Resolves {@code latest}. Each method throws {@link CatalogRefusalException} if there is no such backup. */
final class LatestBackup {
    private final ObjectStore store;
    private final BackupHistory history;

    LatestBackup(ObjectStore store, CatalogState state) {
        this.store = store;
        history = new BackupHistory(state);
    }

    /**
     * Returns the newest backup in which all tables of {@code selection} are restorable. It is refused if a later backup has
     * superseded it for only some of them, because either choice would return old data or omit a table. It is also refused
     * if it was taken between an adoption and the restore.
     */
    ResolvedSource resolveTables(TableSelection selection) {
        TableSet requested = TableSet.of(selection);
        Optional<BackupEntry> complete = streamRestorable(requested).findFirst();
        Optional<String> recoveryWarning = history.findNewest(
                        backup -> backup.getRestorableTables().mayOverlap(requested))
                .flatMap(history::describeUnrestored)
                .or(() -> complete.flatMap(history::describeUnrestored));
        if (recoveryWarning.isPresent()) {
            throw new CatalogRefusalException(
                    Refusal.AMBIGUOUS_LATEST, recoveryWarning.get() + "; name either by its ID");
        }
        // A schedule of a few tables does not supersede another schedule that still runs.
        boolean isStillScheduled = complete.filter(backup -> history.getScheduledSelections()
                        .containsValue(backup.parameters().selection()))
                .isPresent();
        List<BackupEntry> newer = listNewer(complete, requested).stream()
                .filter(backup -> !backup.restoresTables(requested))
                .toList();
        for (BackupEntry backup : newer) {
            if ((!isStillScheduled || selectsAll(backup, requested))
                    && backup.getRestorableTables().mayOverlap(requested)) {
                throw createAmbiguity(backup, complete, requested);
            }
        }
        return addWarning(complete.orElseThrow(() -> createNotFound(selection)), newer);
    }

    /** Returns the backups in which all of {@code tables} are restorable, newest first. */
    Stream<BackupEntry> streamRestorable(TableSet tables) {
        return history.listNewestFirst().stream()
                .filter(backup -> backup.restoresTables(tables) && !lacksUnfinishedTable(backup, tables));
    }

    /** Returns whether {@code backup} is from while one of {@code requested} was dropped, and a later restore of that table is unfinished. */
    private boolean lacksUnfinishedTable(BackupEntry backup, TableSet requested) {
        List<TableSet> unfinished = history.listNewestFirst().stream()
                .takeWhile(newer -> !newer.restoresTables(requested))
                .flatMap(newer -> newer.getUnrestorableTables().reasonsByGlob().entrySet().stream())
                .filter(entry -> entry.getValue() == ReasonCode.RESTORE_UNFINISHED)
                .map(entry -> TableSet.of(entry.getKey()))
                .distinct()
                .filter(requested::mayOverlap)
                .toList();
        if (unfinished.isEmpty()) {
            return false;
        }
        RootManifest root = RootManifests.read(store, backup.requireResult().rootManifest());
        List<TableDefinition> tables =
                new SchemaStore(store).read(root.getSchema()).getTablesList();
        return unfinished.stream()
                .anyMatch(glob -> tables.stream()
                        .noneMatch(table -> glob.mayOverlap(TableSet.of(table.getKeyspace() + "." + table.getName()))));
    }

    /** Returns the newest backup of the cluster that passes {@code filter}. */
    ResolvedSource resolveInCluster(Predicate<BackupEntry> filter) {
        BackupEntry backup = history.findNewestOfCluster(filter).orElseThrow(() -> createNotFound(TableSelection.ALL));
        return history.describeUnrestored(backup)
                .map(warning -> new ResolvedSource(backup, List.of(warning)))
                .orElseGet(() -> addWarning(backup, listNewer(Optional.of(backup), TableSet.of(TableSelection.ALL))));
    }

    /** Returns the backups after {@code chosen} that select all requested tables, or are scheduled and select some. */
    private List<BackupEntry> listNewer(Optional<BackupEntry> chosen, TableSet requested) {
        long position = chosen.map(backup -> backup.start().position()).orElse(0L);
        return history.listNewestFirst().stream()
                .filter(backup -> backup.start().position() > position)
                .filter(backup -> backup.parameters().slot() == null
                        ? selectsAll(backup, requested)
                        : TableSet.of(backup.parameters().selection()).mayOverlap(requested))
                .toList();
    }

    private static boolean selectsAll(BackupEntry backup, TableSet requested) {
        return requested.isSubsetOf(List.of(TableSet.of(backup.parameters().selection())));
    }

    private static ResolvedSource addWarning(BackupEntry chosen, List<BackupEntry> newer) {
        return new ResolvedSource(
                chosen,
                newer.stream()
                        .limit(1)
                        .map(backup -> "latest is backup " + chosen.id() + ", started at "
                                + chosen.start().time() + ". The newer backup " + backup.id()
                                + backup.findReason()
                                        .map(reason -> " is " + backup.getStatus() + ": " + reason.message())
                                        .orElse(" holds only some of the tables"))
                        .toList());
    }

    private static CatalogRefusalException createAmbiguity(
            BackupEntry partial, Optional<BackupEntry> complete, TableSet requested) {
        TableSet restorable = partial.getRestorableTables();
        boolean includesAll = requested.isSubsetOf(List.of(new TableSet(restorable.includes(), List.of())));
        String options = Stream.concat(
                        includesAll
                                ? Stream.empty()
                                : restorable.includes().stream().map(glob -> "--include '" + glob + "'"),
                        restorable.excludes().stream()
                                .filter(glob -> TableSet.of(glob).mayOverlap(requested))
                                .map(glob -> "--exclude '" + glob + "'"))
                .collect(Collectors.joining(" "));
        return new CatalogRefusalException(
                Refusal.AMBIGUOUS_LATEST,
                "The newest backup, " + partial.id() + ", restores only some of the requested tables"
                        + partial.findReason()
                                .map(reason -> " (" + reason.code() + ")")
                                .orElse("") + "; select those with " + options + ". "
                        + complete.map(backup -> "The newest backup that restores all of them is " + backup.id()
                                        + ", started at " + backup.start().time() + "; name it by its ID")
                                .orElse("No backup restores all of them"));
    }

    private static CatalogRefusalException createNotFound(TableSelection selection) {
        return new CatalogRefusalException(
                Refusal.NOT_FOUND,
                "The repository holds no restorable backup of "
                        + (selection.isWholeCluster() ? "the whole cluster" : "the selected tables"));
    }
}
