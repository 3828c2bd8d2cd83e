package io.schemafence.manager.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import java.time.Duration;
import java.util.Optional;

/** Reaches the other managers. Only the one that holds a running backup's lease knows its progress, and only the one that runs a read-only restore knows of it. The defaults describe a manager without peers. */
@FunctionalInterface
public interface ProgressSource {
    /** Returns the backup with its progress, asked for with the caller's {@code token}, or empty if no manager has it. */
    Optional<JsonNode> findProgress(BackupId id, String token);

    /**
     * Returns the restore once it has ended or after {@code waitTimeout}, or empty if no running manager has it.
     *
     * @throws ApiException if a manager that may have it does not answer
     */
    default Optional<JsonNode> findRestore(RestoreId id, Duration waitTimeout, String token) {
        return Optional.empty();
    }

    /** Cancels the restore on the manager that has it, with the results of {@link #findRestore}. */
    default Optional<JsonNode> cancelRestore(RestoreId id, String token) {
        return Optional.empty();
    }
}
