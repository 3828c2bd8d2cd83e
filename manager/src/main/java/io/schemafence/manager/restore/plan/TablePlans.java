package io.schemafence.manager.restore.plan;

import com.google.common.collect.Lists;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.Set;

/** Selects and groups the tables of a restore plan. */
public final class TablePlans {
    private static final int MIN_BATCH_SIZE = 125;
    private static final int MAX_BATCH_SIZE = 1_000;
    private static final int PREFERRED_BATCH_COUNT = 8;

    private TablePlans() {}

    public static List<TablePlan> filterByAction(RestorePlan plan, TablePlan.Action... actions) {
        Set<TablePlan.Action> selected = Set.of(actions);
        return plan.getTablesList().stream()
                .filter(table -> selected.contains(table.getAction()))
                .toList();
    }

    /**
     * Returns the groups whose schema is committed together. Several batches let the import, and the other nodes'
     * table creation, overlap that of the committing node; each batch sends the whole schema to every node.
     */
    public static List<List<TablePlan>> splitIntoBatches(List<TablePlan> tables) {
        return Lists.partition(
                tables, Math.max(MIN_BATCH_SIZE, Math.min(MAX_BATCH_SIZE, tables.size() / PREFERRED_BATCH_COUNT)));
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
