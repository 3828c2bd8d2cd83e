package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.WriterId;
import java.util.List;

/**
 * The part of the catalog's state that tells accepted losses from new ones.
 *
 * @param recordHashes the SHA-256 of each {@code catalog_repaired} record
 */
public record RepairState(List<String> recordHashes, List<String> dismissedWitnesses, List<WriterId> unlistedWriters) {
    static final RepairState EMPTY = new RepairState(List.of(), List.of(), List.of());

    public RepairState {
        recordHashes = List.copyOf(recordHashes);
        dismissedWitnesses = List.copyOf(dismissedWitnesses);
        unlistedWriters = List.copyOf(unlistedWriters);
    }
}
