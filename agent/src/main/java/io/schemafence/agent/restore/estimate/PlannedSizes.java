package io.schemafence.agent.restore.estimate;

import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The sizes of a restore if its merges shrink nothing. */
public record PlannedSizes(RestoreEstimate estimate, List<LogTask> logTasks) {
    /** A task that sorts logs, with the planned size of its SSTables and the free space without which it does not start. */
    public record LogTask(TableId tableId, long expectedBytes, long requiredBytes) {}

    /** Returns the most that one task needs beyond its SSTables. Overwrites shrink those by {@code sizeRatio}, but not the sort. */
    public long computeLogSortBytes(ToDoubleFunction<TableId> sizeRatio) {
        return logTasks.stream()
                .mapToLong(task -> task.requiredBytes()
                        - Math.round((double) task.expectedBytes() * sizeRatio.applyAsDouble(task.tableId())))
                .reduce(0, Math::max);
    }
}
