package io.schemafence.repository.catalog;

import com.google.common.collect.Maps;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the newest backups of tables in one catalog state. It ignores running backups and safety backups. */
public final class BackupHistory {
    private final CatalogState state;
    private final List<BackupEntry> newestFirst;

    public BackupHistory(CatalogState state) {
        this.state = state;
        newestFirst = ReuseState.sortNewestFirst(state.listBackups().stream()
                .filter(backup -> !backup.isRunning() && !backup.isSafetyBackup())
                .toList());
    }

    public List<BackupEntry> listNewestFirst() {
        return newestFirst;
    }

    public Optional<BackupEntry> findNewest(Predicate<BackupEntry> filter) {
        return newestFirst.stream().filter(filter).findFirst();
    }

    /** Returns the newest backup of exactly {@code selection} in which some table is restorable. */
    public Optional<BackupEntry> findNewestOfSelection(TableSelection selection) {
        return findNewest(backup -> backup.parameters().selection().equals(selection) && backup.hasRestorableTables());
    }

    /**
     * Returns the newest backup of the cluster that passes {@code filter}: one of all tables or, unless a schedule selects
     * all tables, a scheduled one that only has excludes.
     */
    public Optional<BackupEntry> findNewestOfCluster(Predicate<BackupEntry> filter) {
        boolean allowsExcludes = !getScheduledSelections().containsValue(TableSelection.ALL);
        return findNewest(backup -> {
            TableSelection selection = backup.parameters().selection();
            boolean isScheduled = backup.parameters().slot() != null;
            return (selection.isWholeCluster()
                            || (allowsExcludes
                                    && isScheduled
                                    && selection.includes().isEmpty()))
                    && filter.test(backup);
        });
    }

    /** Returns the newest backup from which all roles and grants can be restored. */
    public Optional<BackupEntry> findNewestWithCompleteRoles() {
        return findNewest(this::hasCompleteRoles);
    }

    public boolean hasCompleteRoles(BackupEntry backup) {
        return backup.hasRestorableTables()
                && !backup.requireResult().rolesIncomplete()
                && findUnrestoredPredecessor(backup).isEmpty()
                && backup.getUnrestorableTables().getGlobs().stream()
                        .noneMatch(glob -> glob.startsWith(SystemKeyspaces.AUTH + "."));
    }

    /** Returns every backup that can be the newest restorable one of some table. */
    public List<BackupEntry> listNewestOfEachTable() {
        List<BackupEntry> backups = listNewestOfTables(TableSet.ALL_TABLES, BackupEntry::isCommitted);
        findNewestWithCompleteRoles().ifPresent(backups::add);
        return backups;
    }

    /**
     * Returns the backups that can be the last with the rows of a table whose restore is unfinished. The catalog cannot
     * tell which one that is, since a backup from after a table's drop is restorable for its name too.
     */
    public List<BackupEntry> listBeforeUnfinishedRestores() {
        Set<String> examinedGlobs = new HashSet<>();
        List<TableSet> unfinished = new ArrayList<>();
        for (BackupEntry backup : newestFirst) {
            backup.getUnrestorableTables().reasonsByGlob().forEach((glob, reason) -> {
                if (reason == ReasonCode.RESTORE_UNFINISHED && examinedGlobs.add(glob)) {
                    TableSet tables = TableSet.of(glob)
                            .subtractGlobs(backup.parameters().selection().excludes());
                    if (!isSavedAfter(tables, backup.start())) {
                        unfinished.add(tables);
                    }
                }
            });
        }
        // Until a backup follows its end, only its own record shows that a restore may leave tables unfinished.
        Predicate<BackupEntry> isSource = backup -> state.restores().values().stream()
                .anyMatch(restore -> restore.backupId().equals(backup.id())
                        && needsSource(restore, backup.parameters().selection()));
        return newestFirst.stream()
                .filter(isSource.or(backup -> unfinished.stream()
                        .anyMatch(tables -> backup.getRestorableTables().mayOverlap(tables))))
                .toList();
    }

    /**
     * Returns whether {@code restore} may have to be repeated from its source, which has {@code selection}. That ends once later backups,
     * of that selection or, for a point, of each schedule, show that no table is unfinished. No schedule need select a renamed table.
     */
    boolean needsSource(RestoreEntry restore, TableSelection selection) {
        if (restore.isRunning() || restore.isCompleted()) {
            return restore.isRunning();
        }
        // A transient reason can hide that a table is unfinished.
        Predicate<TableSet> isFinished = tables -> isSavedAfter(
                tables,
                restore.lastUpdate(),
                backup -> !backup.getUnrestorableTables().hasTransientReason()
                        && !backup.getUnrestorableTables()
                                .reasonsByGlob()
                                .containsValue(ReasonCode.RESTORE_UNFINISHED));
        Collection<TableSelection> scheduled = getScheduledSelections().values();
        boolean areSavedTablesFinished = isFinished.test(TableSet.of(selection))
                || (state.findSeriesOfPoint(restore.backupId()).isPresent()
                        && !scheduled.isEmpty()
                        && scheduled.stream().map(TableSet::of).allMatch(isFinished));
        return !areSavedTablesFinished
                || restore.scope().renamedTargets().stream()
                        .anyMatch(glob -> !isFinished.test(TableSet.of(glob)) && !isRestoredAfter(restore, glob));
    }

    private boolean isRestoredAfter(RestoreEntry failed, String target) {
        return state.restores().values().stream()
                .anyMatch(later -> later.isCompleted()
                        && later.start().position() > failed.start().position()
                        && later.scope().renamedTargets().contains(target));
    }

    private boolean isSavedAfter(TableSet tables, RecordHeader header) {
        return isSavedAfter(tables, header, backup -> true);
    }

    private boolean isSavedAfter(TableSet tables, RecordHeader header, Predicate<BackupEntry> filter) {
        return findNewest(backup -> backup.start().position() > header.position()
                        && filter.test(backup)
                        && tables.isSubsetOf(
                                List.of(TableSet.of(backup.parameters().selection())))
                        && backup.getRestorableTables().mayOverlap(tables))
                .isPresent();
    }

    /**
     * Returns the last backups of each table of {@code keyspace} that start at or before {@code position}. One with an unchecked
     * node may lack rows already, so the last checked ones are added. A restorable backup lacks roles while their only replica is down.
     */
    public List<BackupEntry> listLastBeforeLoss(String keyspace, long position) {
        Predicate<BackupEntry> isEarlier =
                backup -> backup.isCommitted() && backup.start().position() <= position;
        return Stream.of(
                        isEarlier,
                        isEarlier.and(backup -> !backup.requireResult().losses().unchecked()))
                .flatMap(filter -> keyspace.equals(SystemKeyspaces.AUTH)
                        ? findNewest(filter.and(backup -> hasCompleteRoles(backup)
                                        && backup.parameters().selection().matches(keyspace, "roles")))
                                .stream()
                        : listNewestOfTables(keyspace + ".*", filter).stream())
                .distinct()
                .toList();
    }

    /** Returns the backups that a loss of data would hold if the next backup found it. */
    public List<BackupEntry> listLastBeforeAnyLoss() {
        List<BackupEntry> backups = new ArrayList<>(listLastBeforeLoss("*", Long.MAX_VALUE));
        backups.addAll(listLastBeforeLoss(SystemKeyspaces.AUTH, Long.MAX_VALUE));
        findNewest(BackupEntry::isCommitted).stream()
                .flatMap(newest -> newest.requireResult().losses().baselines().stream())
                .forEach(baseline -> baseline.keyspaces()
                        .forEach(keyspace -> backups.addAll(listLastBeforeLoss(keyspace, baseline.position()))));
        return backups;
    }

    /** Returns the newest adoption that {@code backup} follows, and whose restore it precedes. */
    public Optional<RecoveryState.Adoption> findUnrestoredPredecessor(BackupEntry backup) {
        long position = backup.start().position();
        return state.recovery().adoptions().stream()
                .filter(adoption -> position >= adoption.getFirstPosition(state)
                        && (adoption.restoredPosition() == null || position < adoption.restoredPosition()))
                // Without the adoption's position, the former owner's points are known by the backup that they pin.
                .filter(adoption -> state.findSeriesOfPoint(backup.id())
                        .filter(series -> series.pins().backups().contains(adoption.backupId()))
                        .isEmpty())
                .reduce((older, newer) -> newer);
    }

    /** Returns why {@code source} lacks the former owner's data, if it does. */
    public Optional<String> describeUnrestored(BackupEntry source) {
        return findUnrestoredPredecessor(source)
                .map(last -> "The " + source.id().getKindName() + " " + source.id()
                        + " is of a cluster that had adopted the repository without restoring all tables. "
                        + last.describeSources());
    }

    /** Returns each table's newest restorable backup that is not from between an adoption and its restore, newest first. */
    public List<BackupEntry> listRecoverySources() {
        return listNewestOfTables(
                TableSet.ALL_TABLES,
                backup -> backup.isCommitted()
                        && findUnrestoredPredecessor(backup).isEmpty());
    }

    /** Returns the lowest start position of the owner's backups while a recovery is pending, and otherwise 0. */
    public long getPendingAdoptionPosition() {
        return state.recovery().listPendingAdoptions().stream()
                .mapToLong(adoption -> adoption.getFirstPosition(state))
                .max()
                .orElse(0);
    }

    private List<BackupEntry> listNewestOfTables(String glob, Predicate<BackupEntry> filter) {
        TableSet requested = TableSet.of(glob);
        List<BackupEntry> backups = new ArrayList<>();
        List<TableSet> newerTables = new ArrayList<>();
        for (BackupEntry backup : newestFirst) {
            TableSet tables = backup.getRestorableTables();
            if (filter.test(backup)
                    && !tables.isSubsetOf(newerTables)
                    && tables.mayOverlap(requested)
                    && !requested.isSubsetOf(newerTables)) {
                backups.add(backup);
                newerTables.add(tables);
            }
        }
        return backups;
    }

    /** Returns the schedules that some manager has. Until each manager has published its own, all that ever ran count. */
    public Set<String> getScheduleNames() {
        Collection<ManagerPolicy> policies = Maps.filterKeys(
                        state.managerPolicies(), name -> !ManagerPolicy.isInheritedName(name))
                .values();
        Set<String> names = new TreeSet<>();
        policies.forEach(policy -> names.addAll(policy.scheduleNames()));
        if (policies.isEmpty() || policies.contains(ManagerPolicy.UNPUBLISHED)) {
            names.addAll(state.slots().keySet());
        }
        return names;
    }

    /** Returns the selection of the newest backup of each of {@link #getScheduleNames} that has one. */
    public Map<String, TableSelection> getScheduledSelections() {
        Set<String> names = getScheduleNames();
        Map<String, TableSelection> selections = new TreeMap<>();
        for (BackupEntry backup : newestFirst) {
            ScheduleSlot slot = backup.parameters().slot();
            if (slot != null && names.contains(slot.scheduleName())) {
                selections.putIfAbsent(slot.scheduleName(), backup.parameters().selection());
            }
        }
        return selections;
    }
}
