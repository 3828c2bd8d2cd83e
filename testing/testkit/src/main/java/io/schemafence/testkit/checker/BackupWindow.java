package io.schemafence.testkit.checker;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.workload.Operation;

/**
 * The interval, on the workload's clock, from before a backup was requested until after it had ended.
 *
 * @param allReplicas whether the backup claims the coverage {@code all}
 */
public record BackupWindow(long requestMicros, long endMicros, boolean allReplicas) {
    public BackupWindow {
        checkArgument(requestMicros <= endMicros, "requestMicros %s is after endMicros %s", requestMicros, endMicros);
    }

    /** Takes the coverage from {@code backup}, the JSON document of the {@code backup} command. */
    public static BackupWindow fromBackup(long requestMicros, long endMicros, JsonNode backup) {
        return new BackupWindow(
                requestMicros, endMicros, backup.path("coverage").asText().equals("all"));
    }

    /** Returns whether the backup must hold the effect of {@code operation}. */
    boolean requires(Operation operation) {
        return operation.endMicros() < requestMicros
                && switch (operation.outcome()) {
                    case ACKNOWLEDGED_BY_ALL, ACKNOWLEDGED -> true;
                    case ACKNOWLEDGED_BY_ONE -> allReplicas;
                    case PARTIALLY_APPLIED, UNKNOWN -> false;
                };
    }

    /** Returns whether the backup may hold the effect of {@code operation}. */
    boolean permits(Operation operation) {
        return operation.startMicros() < endMicros;
    }
}
