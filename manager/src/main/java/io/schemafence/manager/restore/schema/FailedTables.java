package io.schemafence.manager.restore.schema;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.protocol.format.TablePlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The tables that a restore cannot finish, as when another client's change conflicts with them. It finishes the others
 * before it fails, since it may already have dropped their predecessors.
 */
public final class FailedTables {
    private static final int MAX_REASON_COUNT = 10;

    private final Map<TableName, String> reasons = new LinkedHashMap<>();
    private final List<TablePlan> allTables;

    FailedTables(List<TablePlan> allTables) {
        this.allTables = allTables;
    }

    public List<TablePlan> listTables() {
        return allTables.stream().filter(this::containsTable).toList();
    }

    /** Returns the failure with which the restore ends, once the other tables are complete. */
    public TargetChangedException createFailure() {
        int restoredCount = allTables.size() - reasons.size();
        return new TargetChangedException(describeReasons()
                + (restoredCount > 0 ? ". Restored " + restoredCount + " of " + allTables.size() + " tables" : ""));
    }

    String describeReasons() {
        return reasons.values().stream().distinct().limit(MAX_REASON_COUNT).collect(joining("; "))
                + (reasons.size() > MAX_REASON_COUNT ? "; " + reasons.size() + " tables failed in all" : "");
    }

    boolean containsTable(TablePlan table) {
        return reasons.containsKey(TableName.of(table.getTarget()));
    }

    /** Throws {@link #createFailure} if no table is left. */
    public void addTable(TablePlan table, RuntimeException cause) {
        reasons.putIfAbsent(TableName.of(table.getTarget()), String.valueOf(cause.getMessage()));
        if (reasons.size() == allTables.size()) {
            throw createFailure();
        }
    }

    /** Runs the idempotent {@code step} on {@code batch}, and after a conflict on each half, down to the tables that fail. */
    CompletableFuture<Void> isolateConflicts(
            List<TablePlan> batch, Function<List<TablePlan>, CompletableFuture<Void>> step) {
        return step.apply(batch).exceptionallyCompose(failure -> {
            if (!(Throwables.getRootCause(failure) instanceof TargetChangedException conflict)) {
                return CompletableFuture.failedFuture(failure);
            }
            if (batch.size() == 1) {
                addTable(batch.get(0), conflict);
                return CompletableFuture.allOf();
            }
            int middleIndex = batch.size() / 2;
            return isolateConflicts(batch.subList(0, middleIndex), step)
                    .thenCompose(unused -> isolateConflicts(batch.subList(middleIndex, batch.size()), step));
        });
    }
}
