package io.schemafence.repository.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RecoveryState;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.repository.verify.DamageScanner;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the backup or recovery point of a {@link SourceName}. Each method throws {@link CatalogRefusalException} if there is none. */
public final class SourceResolver {
    private final ObjectStore store;
    private final CatalogState state;
    private final BackupHistory history;
    private final Sources sources;
    private final RecoveryPoints points;

    public SourceResolver(ObjectStore store, CatalogState state) {
        this.store = store;
        this.state = state;
        history = new BackupHistory(state);
        sources = new Sources(store, state);
        points = new RecoveryPoints(store);
    }

    /** Returns the source to show or hold: for {@code latest}, the newest restorable backup of the cluster. */
    public ResolvedSource resolveRestorable(String name) {
        return resolveInCluster(SourceName.parse(name), BackupEntry::isRestorable);
    }

    /** Returns the source to inspect: for {@code latest}, the newest backup of the cluster with a restorable table. */
    public BackupEntry resolveNewest(String name) {
        return resolveInCluster(SourceName.parse(name), BackupEntry::hasRestorableTables)
                .source();
    }

    /** Like {@link #resolveTables(String, TableSelection, boolean, Predicate)}, without roles and in the original repository. */
    public ResolvedSource resolveTables(String name, TableSelection selection) {
        return resolveTables(name, selection, false, source -> false);
    }

    /**
     * Returns the source from which to restore {@code selection}. Only an ID selects one that may lack rows: one from after an
     * unreleased loss of data, or from between an adoption and its restore.
     *
     * @param restoresRoles whether a loss in {@code system_auth} counts too
     * @param lacksObjects true of the sources that have not arrived whole in this copy of the repository. An alias selects one of
     *     those only if there is no other
     */
    public ResolvedSource resolveTables(
            String name, TableSelection selection, boolean restoresRoles, Predicate<BackupEntry> lacksObjects) {
        return SourceName.Alias.findAlias(name)
                .map(alias -> resolveAlias(alias, selection, restoresRoles, lacksObjects))
                .orElseGet(() -> resolveId(BackupId.parse(name)));
    }

    private ResolvedSource resolveAlias(
            SourceName.Alias alias,
            TableSelection selection,
            boolean restoresRoles,
            Predicate<BackupEntry> lacksObjects) {
        TableSet tables = TableSet.of(selection);
        ResolvedSource newest = switch (alias) {
            case LATEST -> warnOfNewerPoint(new LatestBackup(store, state).resolveTables(selection), selection);
            case LATEST_POINT -> resolveLatestPoint(tables);
        };
        ResolvedSource resolved =
                lacksObjects.test(newest.source()) ? skipPartialCopies(alias, newest, tables, lacksObjects) : newest;
        checkLosses(
                alias,
                resolved.source(),
                tables,
                keyspace -> SystemKeyspaces.contains(keyspace)
                        ? restoresRoles && keyspace.equals(SystemKeyspaces.AUTH)
                        : tables.mayOverlap(TableSet.of(keyspace + ".*")));
        return resolved;
    }

    /** Refuses to release {@code latestId} as {@code latest} while only other backups are held, as after {@code hold latest} and a backup. */
    public static void checkReleaseOfLatest(CatalogState state, BackupId latestId) {
        if (!state.holds().isEmpty() && !state.holds().contains(latestId)) {
            String heldIds = state.holds().stream().map(BackupId::value).collect(Collectors.joining(", "));
            throw createRefusal(
                    "latest is backup " + latestId + ", which is not held. Held: " + heldIds + ". Name one by its ID");
        }
    }

    private ResolvedSource resolveInCluster(SourceName name, Predicate<BackupEntry> filter) {
        if (name instanceof SourceName.Id named) {
            return resolveId(named.id());
        }
        return name == SourceName.Alias.LATEST
                ? new LatestBackup(store, state).resolveInCluster(filter)
                : resolveLatestPoint(TableSet.of(TableSelection.ALL));
    }

    private ResolvedSource resolveId(BackupId id) {
        BackupEntry source = sources.readSource(id);
        Optional<String> warning = history.describeUnrestored(source)
                .or(() -> state.recovery().listPendingAdoptions().stream()
                        .filter(adoption -> adoption.pointId() != null
                                && !adoption.pointId().equals(id))
                        .map(RecoveryState.Adoption::describeSources)
                        .findFirst());
        return new ResolvedSource(source, warning.stream().toList());
    }

    /** Skips the points with damage in {@code tables}, unless all have some. */
    private ResolvedSource resolveLatestPoint(TableSet tables) {
        List<BackupId> examinedIds = new ArrayList<>();
        BackupEntry newest = sources.addDamage(readNewestPoint(examinedIds));
        BackupEntry point = isDamaged(newest, tables)
                ? DamageScanner.findNewestUndamagedPoint(store, state, tables).orElse(newest)
                : newest;
        history.describeUnrestored(point).ifPresent(problem -> {
            throw createRefusal(
                    problem + "; name a backup, or a point from `schemafence list --recovery-window`, by its ID");
        });
        return new ResolvedSource(point, List.of())
                .addWarning(describeNewerBackup(point, tables))
                .addWarning(Optional.of(examinedIds.get(0))
                        .filter(id -> !id.equals(point.id()))
                        .map(id -> SourceName.Alias.LATEST_POINT + " is " + point.id()
                                + ". The newer recovery points, up to " + id + ", are damaged"));
    }

    /** Returns the newest point whose entry is readable, and adds the ID of each point up to it to {@code examinedIds}. */
    private BackupEntry readNewestPoint(List<BackupId> examinedIds) {
        for (BackupId id : points.listNewestFirst(state)) {
            examinedIds.add(id);
            Optional<BackupEntry> point = sources.findEntry(id);
            if (point.isPresent()) {
                return point.get();
            }
        }
        throw new CatalogRefusalException(Refusal.NOT_FOUND, "The repository holds no recovery point");
    }

    private Optional<String> describeNewerBackup(BackupEntry point, TableSet tables) {
        return history.findNewest(backup -> Sources.OLDEST_FIRST.compare(backup, point) > 0
                        && backup.getRestorableTables().mayOverlap(tables)
                        && history.findUnrestoredPredecessor(backup).isEmpty())
                .map(backup -> "Backup " + backup.id() + " is newer than the newest recovery point, " + point.id()
                        + (backup.restoresTables(tables) ? "" : ", for some of the tables"));
    }

    private ResolvedSource warnOfNewerPoint(ResolvedSource latest, TableSelection selection) {
        return latest.addWarning(points.findNewestPoint(state)
                .filter(point -> Sources.OLDEST_FIRST.compare(point, latest.source()) > 0)
                .map(point -> "latest is backup " + latest.source().id()
                        + (hasIncludedTables(point, selection)
                                ? ". Recovery point " + point.id() + " is newer; name it by its ID or as "
                                        + SourceName.Alias.LATEST_POINT
                                : ". The newest recovery point lacks a selected table; `schemafence list --table KEYSPACE.TABLE`"
                                        + " names the last one that has it")));
    }

    private boolean hasIncludedTables(BackupEntry source, TableSelection selection) {
        if (selection.includes().isEmpty()) {
            return true;
        }
        try {
            RootManifest root = RootManifests.read(store, source.requireResult().rootManifest());
            ClusterSchema schema = new SchemaStore(store).readKeyspaces(root.getSchema(), selection::mayMatchKeyspace);
            return selection
                    .findUnmatchedIncludes(Lists.transform(
                            schema.getTablesList(), table -> table.getKeyspace() + "." + table.getName()))
                    .isEmpty();
        } catch (CorruptObjectException | ObjectNotFoundException e) {
            return false;
        }
    }

    private ResolvedSource skipPartialCopies(
            SourceName.Alias alias, ResolvedSource newest, TableSet tables, Predicate<BackupEntry> lacksObjects) {
        BackupId partialId = newest.source().id();
        return streamCandidates(alias, tables)
                .dropWhile(source -> !source.id().equals(partialId))
                .skip(1)
                .filter(source -> history.findUnrestoredPredecessor(source).isEmpty() && !lacksObjects.test(source))
                .findFirst()
                .map(source -> new ResolvedSource(
                        source,
                        List.of(alias + " is " + source.id()
                                + ". This copy of the repository lacks objects of the newer ones, up to " + partialId)))
                .orElse(newest);
    }

    private void checkLosses(
            SourceName.Alias alias, BackupEntry source, TableSet tables, Predicate<String> isRequested) {
        String earlierSources = state.recovery().losses().stream()
                .filter(loss -> loss.keyspaces().stream().anyMatch(isRequested) && loss.precedesSource(state, source))
                .map(loss -> loss.getSourceId() + " for " + String.join(", ", loss.keyspaces()))
                .collect(Collectors.joining("; "));
        if (!earlierSources.isEmpty()) {
            throw createRefusal(
                    alias + " is " + source.id() + ", which follows a loss of data. The last from before it: "
                            + earlierSources + ". Name one by its ID");
        }
        Predicate<BackupEntry> isUnchecked =
                entry -> entry.requireResult().losses().hasUncheckedKeyspace(isRequested);
        if (isUnchecked.test(source)) {
            throw createRefusal(alias + " is " + source.id()
                    + ", for which no replica of some range had been checked for a loss of data. "
                    + streamCandidates(alias, tables)
                            .filter(isUnchecked.negate())
                            .findFirst()
                            .map(checked -> "The last checked " + checked.id().getKindName() + " is " + checked.id()
                                    + ". Name one by its ID")
                            .orElse("Name it or a backup by its ID"));
        }
    }

    /** Returns the sources that {@code alias} can stand for, newest first. */
    private Stream<BackupEntry> streamCandidates(SourceName.Alias alias, TableSet tables) {
        return switch (alias) {
            case LATEST -> new LatestBackup(store, state).streamRestorable(tables);
            case LATEST_POINT ->
                Streams.stream(points.readNewestFirst(state))
                        .map(sources::addDamage)
                        .filter(point -> !isDamaged(point, tables));
        };
    }

    private static boolean isDamaged(BackupEntry source, TableSet tables) {
        return source.damage() != null && source.damage().mayAffect(tables);
    }

    private static CatalogRefusalException createRefusal(String message) {
        return new CatalogRefusalException(Refusal.AMBIGUOUS_LATEST, message);
    }
}
