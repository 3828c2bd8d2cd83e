package io.schemafence.manager.operation;

import io.schemafence.repository.catalog.Lease;

/** The work of one backup or restore. */
@FunctionalInterface
public interface Operation {
    /**
     * Runs the operation and records its end in the catalog. If it returns or throws while its lease remains, as when
     * the store is unavailable, it is resumed a few seconds later.
     *
     * @throws InterruptedException if the operation was cancelled or taken over, or the manager is stopping
     */
    void run(Lease lease) throws InterruptedException;
}
