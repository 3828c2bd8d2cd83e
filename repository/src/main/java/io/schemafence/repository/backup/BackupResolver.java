package io.schemafence.repository.backup;

import com.google.common.collect.Streams;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordedLoss;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RecoveryState;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.repository.verify.DamageScanner;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Resolves a backup ID or {@code latest}. Each method throws {@link CatalogRefusalException} if there is no such backup. */
public final class BackupResolver {
    private BackupResolver() {}

    /**
     * Returns the backup from which to restore {@code selection}: for {@code latest}, the newest in which all of those tables
     * are restorable. It is refused if a later backup has superseded it for only some of them, because either choice would
     * return old data or omit a table. It is also refused if it was taken between an adoption and the restore.
     */
    public static ResolvedBackup resolveBackup(CatalogState state, String idOrLatest, TableSelection selection) {
        return idOrLatest.equals(BackupViews.LATEST)
                ? resolveLatest(state, selection, backup -> false)
                : resolveId(state, idOrLatest);
    }

    private static ResolvedBackup resolveLatest(
            CatalogState state, TableSelection selection, Predicate<BackupEntry> lacksTable) {
        BackupHistory history = new BackupHistory(state);
        TableSet requested = TableSet.of(selection);
        Optional<BackupEntry> complete =
                history.findNewest(backup -> backup.restoresTables(requested) && !lacksTable.test(backup));
        Optional<String> recoveryWarning = history.findNewest(
                        backup -> backup.getRestorableTables().mayOverlap(requested))
                .flatMap(backup -> describeUnrestored(history, backup))
                .or(() -> complete.flatMap(backup -> describeUnrestored(history, backup)));
        if (recoveryWarning.isPresent()) {
            throw new CatalogRefusalException(
                    Refusal.AMBIGUOUS_LATEST, recoveryWarning.get() + "; name either by its ID");
        }
        // A schedule of a few tables does not supersede another schedule that still runs.
        boolean isStillScheduled = complete.filter(backup -> history.getScheduledSelections()
                        .containsValue(backup.parameters().selection()))
                .isPresent();
        List<BackupEntry> newer = listNewer(history, complete, requested).stream()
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

    /** Like {@link #resolveBackup(CatalogState, String, TableSelection)}, but {@code name} can also stand for a recovery point. Only an ID selects a source that follows an unreleased loss of data. */
    public static ResolvedBackup resolveBackup(
            ObjectStore store, CatalogState state, String name, TableSelection selection) {
        return resolveBackup(store, state, name, selection, false, backup -> false);
    }

    /**
     * With {@code restoresRoles}, a loss in {@code system_auth} counts too.
     *
     * @param lacksObjects true of the backups and points that have not arrived whole in this copy of the repository. Only an ID selects
     *     one of those, unless there is no other
     */
    public static ResolvedBackup resolveBackup(
            ObjectStore store,
            CatalogState state,
            String name,
            TableSelection selection,
            boolean restoresRoles,
            Predicate<BackupEntry> lacksObjects) {
        ResolvedBackup newest = resolveSource(store, state, name, selection);
        if (BackupId.isValid(name)) {
            return newest;
        }
        ResolvedBackup resolved = lacksObjects.test(newest.backup())
                ? skipPartialCopies(store, state, newest, selection, lacksObjects)
                : newest;
        Predicate<String> isRequested = keyspace -> SystemKeyspaces.contains(keyspace)
                ? restoresRoles && keyspace.equals(SystemKeyspaces.AUTH)
                : TableSet.of(selection).mayOverlap(TableSet.of(keyspace + ".*"));
        List<RecordedLoss> losses = state.recovery().losses().stream()
                .filter(loss -> loss.keyspaces().stream().anyMatch(isRequested)
                        && loss.precedesSource(state, resolved.backup()))
                .toList();
        if (!losses.isEmpty()) {
            throw new CatalogRefusalException(
                    Refusal.AMBIGUOUS_LATEST,
                    name + " is " + resolved.backup().id() + ", which follows a loss of data. The last from before it: "
                            + losses.stream()
                                    .map(loss -> loss.getSourceId() + " for " + String.join(", ", loss.keyspaces()))
                                    .collect(Collectors.joining("; "))
                            + ". Name one by its ID");
        }
        if (resolved.backup().requireResult().losses().hasUncheckedKeyspace(isRequested)) {
            Optional<BackupEntry> checked = resolved.backup().id().isPoint()
                    ? Streams.stream(new RecoveryPoints(store).readNewestFirst(state))
                            .filter(point -> !point.requireResult().losses().hasUncheckedKeyspace(isRequested))
                            .findFirst()
                    : new BackupHistory(state)
                            .findNewest(backup -> backup.restoresTables(TableSet.of(selection))
                                    && !backup.requireResult().losses().hasUncheckedKeyspace(isRequested));
            throw new CatalogRefusalException(
                    Refusal.AMBIGUOUS_LATEST,
                    name + " is " + resolved.backup().id()
                            + ", for which no replica of some range had been checked for a loss of data. "
                            + checked.map(source ->
                                            "The last checked " + (source.id().isPoint() ? "point" : "backup") + " is "
                                                    + source.id() + ". Name one by its ID")
                                    .orElse("Name it or a backup by its ID"));
        }
        return resolved;
    }

    private static ResolvedBackup skipPartialCopies(
            ObjectStore store,
            CatalogState state,
            ResolvedBackup newest,
            TableSelection selection,
            Predicate<BackupEntry> lacksObjects) {
        TableSet requested = TableSet.of(selection);
        BackupHistory history = new BackupHistory(state);
        BackupEntry partial = newest.backup();
        Stream<BackupEntry> older = partial.id().isPoint()
                ? Streams.stream(new RecoveryPoints(store).readNewestFirst(state))
                        .dropWhile(point -> !point.id().equals(partial.id()))
                        .skip(1)
                        .map(point -> DamageScanner.addRecordedDamage(store, state, point))
                        .filter(point ->
                                point.damage() == null || !point.damage().mayAffect(requested))
                : history.listNewestFirst().stream()
                        .filter(backup ->
                                backup.start().position() < partial.start().position()
                                        && backup.restoresTables(requested)
                                        && !lacksUnfinishedTable(store, state, backup, requested));
        return older.filter(source -> describeUnrestored(history, source).isEmpty() && !lacksObjects.test(source))
                .findFirst()
                .map(source -> new ResolvedBackup(
                        source,
                        List.of((partial.id().isPoint() ? PointResolver.LATEST_POINT : BackupViews.LATEST) + " is "
                                + source.id() + ". This copy of the repository lacks objects of the newer ones, up to "
                                + partial.id())))
                .orElse(newest);
    }

    private static ResolvedBackup resolveSource(
            ObjectStore store, CatalogState state, String name, TableSelection selection) {
        if (!name.equals(BackupViews.LATEST)) {
            return PointResolver.findPoint(store, state, name, selection).orElseGet(() -> resolveId(state, name));
        }
        ResolvedBackup latest = resolveLatest(
                state, selection, backup -> lacksUnfinishedTable(store, state, backup, TableSet.of(selection)));
        Optional<String> warning = new RecoveryPoints(store)
                .findNewestPoint(state)
                .filter(point ->
                        point.start().position() >= latest.backup().start().position())
                .map(point -> "latest is backup " + latest.backup().id() + ". Recovery point " + point.id()
                        + " is newer; name it by its ID or as " + PointResolver.LATEST_POINT);
        return new ResolvedBackup(
                latest.backup(),
                Stream.concat(latest.warnings().stream(), warning.stream()).toList());
    }

    /** Returns whether {@code backup} is from while one of {@code requested} was dropped, and a later restore of that table is unfinished. */
    private static boolean lacksUnfinishedTable(
            ObjectStore store, CatalogState state, BackupEntry backup, TableSet requested) {
        List<TableSet> unfinished = new BackupHistory(state)
                .listNewestFirst().stream()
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

    /** Returns the backup to show or hold: for {@code latest}, the newest restorable backup of the cluster. */
    public static ResolvedBackup resolveRestorable(CatalogState state, String idOrLatest) {
        return resolveInCluster(state, idOrLatest, BackupEntry::isRestorable);
    }

    /** Like {@link #resolveRestorable(CatalogState, String)}, but {@code name} can also stand for a recovery point. */
    public static ResolvedBackup resolveRestorable(ObjectStore store, CatalogState state, String name) {
        return PointResolver.findPoint(store, state, name).orElseGet(() -> resolveRestorable(state, name));
    }

    /** Refuses to release {@code latestId} as {@code latest} while only other backups are held, as after {@code hold latest} and a backup. */
    public static void checkReleaseOfLatest(CatalogState state, BackupId latestId) {
        if (!state.holds().isEmpty() && !state.holds().contains(latestId)) {
            String heldIds = state.holds().stream().map(BackupId::value).collect(Collectors.joining(", "));
            throw new CatalogRefusalException(
                    Refusal.AMBIGUOUS_LATEST,
                    "latest is backup " + latestId + ", which is not held. Held: " + heldIds + ". Name one by its ID");
        }
    }

    /** Returns the backup to inspect: for {@code latest}, the newest backup of the cluster with a restorable table. */
    public static BackupEntry resolveNewest(CatalogState state, String idOrLatest) {
        return resolveInCluster(state, idOrLatest, BackupEntry::hasRestorableTables)
                .backup();
    }

    /** Like {@link #resolveNewest(CatalogState, String)}, but {@code name} can also stand for a recovery point. */
    public static BackupEntry resolveNewest(ObjectStore store, CatalogState state, String name) {
        return PointResolver.findPoint(store, state, name)
                .map(ResolvedBackup::backup)
                .orElseGet(() -> resolveNewest(state, name));
    }

    private static ResolvedBackup resolveInCluster(
            CatalogState state, String idOrLatest, Predicate<BackupEntry> filter) {
        if (!idOrLatest.equals(BackupViews.LATEST)) {
            return resolveId(state, idOrLatest);
        }
        BackupHistory history = new BackupHistory(state);
        BackupEntry backup = history.findNewestOfCluster(filter).orElseThrow(() -> createNotFound(TableSelection.ALL));
        return describeUnrestored(history, backup)
                .map(warning -> new ResolvedBackup(backup, List.of(warning)))
                .orElseGet(() ->
                        addWarning(backup, listNewer(history, Optional.of(backup), TableSet.of(TableSelection.ALL))));
    }

    static Optional<String> describeUnrestored(BackupHistory history, BackupEntry backup) {
        return history.findUnrestoredPredecessor(backup)
                .map(last -> (backup.id().isPoint() ? "Recovery point " : "Backup ") + backup.id()
                        + " is of a cluster that had adopted the repository without restoring all tables. "
                        + last.describeSources());
    }

    private static ResolvedBackup resolveId(CatalogState state, String id) {
        BackupEntry backup = state.getBackup(BackupId.parse(id));
        Optional<String> warning = describeUnrestored(new BackupHistory(state), backup)
                .or(() -> state.recovery().listPendingAdoptions().stream()
                        .filter(adoption -> adoption.pointId() != null)
                        .map(RecoveryState.Adoption::describeSources)
                        .findFirst());
        return new ResolvedBackup(backup, warning.stream().toList());
    }

    /** Returns the backups after {@code chosen} that select all requested tables, or are scheduled and select some. */
    private static List<BackupEntry> listNewer(
            BackupHistory history, Optional<BackupEntry> chosen, TableSet requested) {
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

    private static ResolvedBackup addWarning(BackupEntry chosen, List<BackupEntry> newer) {
        return new ResolvedBackup(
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
