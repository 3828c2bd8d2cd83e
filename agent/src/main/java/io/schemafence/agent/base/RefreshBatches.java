package io.schemafence.agent.base;

import io.schemafence.protocol.id.TableId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Groups tables for refreshes. A refresh fails as a whole, so a failed batch is bisected, and a table that fails alone is
 * retried alone and after all others. Not thread-safe.
 */
final class RefreshBatches {
    private final int maxTableCount;

    /** The tables of the last failed batch that have not succeeded since. */
    private final Set<TableId> bisectedIds = new LinkedHashSet<>();

    /** In the order of their last failures. */
    private final Set<TableId> failingIds = new LinkedHashSet<>();

    RefreshBatches(int maxTableCount) {
        this.maxTableCount = maxTableCount;
    }

    /** Returns the next batch, which is empty only if {@code readyIds} is. */
    List<TableId> selectBatch(List<TableId> readyIds) {
        Set<TableId> ready = Set.copyOf(readyIds);
        bisectedIds.retainAll(ready);
        failingIds.retainAll(ready);
        if (!bisectedIds.isEmpty()) {
            return bisectedIds.stream().limit((bisectedIds.size() + 1) / 2).toList();
        }
        if (areAllFailing(readyIds)) {
            return failingIds.stream().limit(1).toList();
        }
        return readyIds.stream()
                .filter(tableId -> !failingIds.contains(tableId))
                .limit(maxTableCount)
                .toList();
    }

    boolean areAllFailing(List<TableId> tableIds) {
        return failingIds.containsAll(tableIds);
    }

    void recordSuccess(List<TableId> batch) {
        batch.forEach(bisectedIds::remove);
        batch.forEach(failingIds::remove);
    }

    void recordFailure(List<TableId> batch) {
        bisectedIds.clear();
        batch.forEach(failingIds::remove);
        (batch.size() == 1 ? failingIds : bisectedIds).addAll(batch);
    }
}
