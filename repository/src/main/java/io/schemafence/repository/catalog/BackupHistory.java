package io.schemafence.repository.catalog;

import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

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
        return findNewest(backup -> backup.hasRestorableTables()
                && !backup.requireResult().rolesIncomplete()
                && backup.getUnrestorableTables().getGlobs().stream()
                        .noneMatch(glob -> glob.startsWith(SystemKeyspaces.AUTH + ".")));
    }

    /** Returns every backup that can be the newest restorable one of some table. */
    public List<BackupEntry> listNewestOfEachTable() {
        List<BackupEntry> backups = new ArrayList<>();
        List<TableSet> newerTables = new ArrayList<>();
        for (BackupEntry backup : newestFirst) {
            TableSet tables = backup.getRestorableTables();
            if (!tables.isSubsetOf(newerTables)) {
                backups.add(backup);
                newerTables.add(tables);
            }
        }
        findNewestWithCompleteRoles().ifPresent(backups::add);
        return backups;
    }

    /** Returns the schedules that some manager has. Until each manager has published its own, all that ever ran count. */
    public Set<String> getScheduleNames() {
        Collection<ManagerPolicy> policies = state.managerPolicies().values();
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
