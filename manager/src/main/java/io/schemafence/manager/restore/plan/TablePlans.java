package io.schemafence.manager.restore.plan;

import com.google.common.collect.Lists;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.cql.TableStatements;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects and groups the tables of a restore plan. */
public final class TablePlans {
    private static final int MIN_BATCH_SIZE = 125;
    private static final int MAX_BATCH_SIZE = 2_500;
    private static final int LARGEST_BATCH_SIZE = 10_000;
    private static final int PREFERRED_BATCH_COUNT = 4;
    private static final Set<String> ACCORD_READ_MODES = Set.of("full", "test_interop_read");

    private TablePlans() {}

    public static List<TablePlan> filterByAction(RestorePlan plan, TablePlan.Action... actions) {
        Set<TablePlan.Action> selected = Set.of(actions);
        return plan.getTablesList().stream()
                .filter(table -> selected.contains(table.getAction()))
                .toList();
    }

    /**
     * Returns the groups whose schema is committed together. Several batches let the parsing of statements and the import
     * overlap the creation of tables; each batch sends the whole schema to every node.
     */
    public static List<List<TablePlan>> splitIntoBatches(List<TablePlan> tables) {
        return splitIntoBatches(tables, PREFERRED_BATCH_COUNT);
    }

    /** Returns about {@code batchCount} groups, unless they would be too small or too large. */
    public static List<List<TablePlan>> splitIntoBatches(List<TablePlan> tables, int batchCount) {
        return splitAtKeyspaces(tables, Math.max(MIN_BATCH_SIZE, tables.size() / batchCount));
    }

    /**
     * Returns the tables that bulk log entries can create, then those that take one entry per statement. Once a mask or
     * a constraint exists, it can rule out bulk entries for every later table too.
     */
    public static List<List<TablePlan>> splitByBulkEligibility(List<TablePlan> tables) {
        Map<Boolean, List<TablePlan>> groups =
                tables.stream().collect(Collectors.partitioningBy(TablePlans::isBulkEligible));
        return List.of(groups.getOrDefault(true, List.of()), groups.getOrDefault(false, List.of()));
    }

    private static boolean isBulkEligible(TablePlan table) {
        return TableStatements.selectEarlyViews(table.getTarget(), table.getViewsList())
                        .isEmpty()
                && table.getTarget().getColumnsList().stream()
                        .noneMatch(column -> column.hasMask() || column.getConstraintsCount() > 0);
    }

    /** Returns few batches, for changes that are short and cheap to apply. */
    public static List<List<TablePlan>> splitIntoLargestBatches(List<TablePlan> tables) {
        return Lists.partition(tables, LARGEST_BATCH_SIZE);
    }

    /** Ends a batch between keyspaces if it can, since batches that share one cannot be prepared side by side. */
    private static List<List<TablePlan>> splitAtKeyspaces(List<TablePlan> tables, int preferredSize) {
        List<List<TablePlan>> batches = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= tables.size(); end++) {
            if (end == tables.size()
                    || end - start == MAX_BATCH_SIZE
                    || (end - start >= preferredSize
                            && getKeyspaceNames(tables.subList(end - 1, end + 1))
                                            .size()
                                    > 1)) {
                batches.add(tables.subList(start, end));
                start = end;
            }
        }
        return batches;
    }

    /**
     * Returns the tables that may have no pending replica. One without a base row cannot derive the deletion of its view
     * row when a client changes it, and nothing repairs that later.
     */
    public static List<TablePlan> filterNeedingAllReplicas(RestorePlan plan) {
        return plan.getTablesList().stream()
                .filter(table -> table.getUsedAccord()
                        || isTransactional(table.getTarget())
                        || table.getViewsCount() > 0
                        || (table.getAction() == TablePlan.Action.FILL && table.getHadViews()))
                .toList();
    }

    /** Returns the tables on which an Accord transaction may read a single replica, so that all replicas must be equal. */
    static List<TablePlan> filterTransactional(RestorePlan plan) {
        return plan.getTablesList().stream()
                .filter(table -> table.getUsedAccord() || isTransactional(table.getTarget()))
                .toList();
    }

    /** Returns whether Accord may execute writes to {@code table}, as it also does until a migration from Accord has ended. */
    static boolean mayUseAccord(TableDefinition table) {
        return isTransactional(table)
                || !Set.of("", "none", "off").contains(table.getOptions().getTransactionalMigrationFrom());
    }

    /** Returns whether Cassandra may reject the non-transactional reads with which it builds a legacy index of {@code table}. */
    static boolean rejectsLegacyIndexBuild(TableDefinition table) {
        return ACCORD_READ_MODES.contains(table.getOptions().getTransactionalMode())
                || ACCORD_READ_MODES.contains(table.getOptions().getTransactionalMigrationFrom());
    }

    static boolean hasLegacyIndex(TableDefinition table) {
        return table.getIndexesList().stream()
                .anyMatch(index -> !index.getKind().equals("CUSTOM"));
    }

    /** Returns whether the table that {@code plan} creates must have the mode mixed_reads until its indexes are built. */
    static boolean needsMixedReads(TablePlan plan) {
        return (plan.getAction() == TablePlan.Action.CREATE || plan.getAction() == TablePlan.Action.REPLACE)
                && ACCORD_READ_MODES.contains(plan.getTarget().getOptions().getTransactionalMode())
                && hasLegacyIndex(plan.getTarget());
    }

    private static boolean isTransactional(TableDefinition table) {
        return !Set.of("", "off").contains(table.getOptions().getTransactionalMode());
    }

    /** Returns whether a client has created {@code current}, which has the name of the table that {@code plan} replaces. */
    public static boolean isRecreatedByClient(TablePlan plan, TableDefinition current) {
        return plan.getAction() == TablePlan.Action.REPLACE
                && !current.hasView()
                && !current.getId().equals(plan.getReplacedId())
                && !TableId.fromBytes(current.getId()).isDerived();
    }

    public static List<TableId> getTargetIds(List<TablePlan> tables) {
        return tables.stream()
                .map(table -> TableId.fromBytes(table.getTarget().getId()))
                .toList();
    }

    public static List<String> getKeyspaceNames(List<TablePlan> tables) {
        return tables.stream()
                .map(table -> table.getTarget().getKeyspace())
                .distinct()
                .toList();
    }
}
