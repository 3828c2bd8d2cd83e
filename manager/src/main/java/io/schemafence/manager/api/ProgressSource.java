package io.schemafence.manager.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.protocol.id.BackupId;
import java.util.Optional;

/** Reaches the other managers. Only the one that holds a running backup's lease knows its progress. */
@FunctionalInterface
public interface ProgressSource {
    /** Returns the backup with its progress, asked for with the caller's {@code token}, or empty if no manager has it. */
    Optional<JsonNode> findProgress(BackupId id, String token);
}
