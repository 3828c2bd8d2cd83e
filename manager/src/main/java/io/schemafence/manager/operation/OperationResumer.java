package io.schemafence.manager.operation;

import io.schemafence.protocol.id.OperationId;
import io.schemafence.repository.catalog.CatalogState;
import java.util.Optional;

/** Rebuilds operations of one kind from the catalog. */
@FunctionalInterface
public interface OperationResumer {
    /** Returns the work that finishes {@code id}, or empty if it is of another kind or belongs to another cluster. */
    Optional<Operation> prepareOperation(OperationId id, CatalogState state);
}
