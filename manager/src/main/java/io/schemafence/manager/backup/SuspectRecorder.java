package io.schemafence.manager.backup;

import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the damage that nodes have found in objects which their new manifests do not need. A node reports such an
 * object once, so one that cannot be read again now is kept for later, and does not stop the backup. Thread-safe.
 */
public final class SuspectRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(SuspectRecorder.class);

    private final DamageRecorder recorder;
    private final Executor executor;
    private ReferencedObjects postponed = new ReferencedObjects();
    private boolean retrying;

    SuspectRecorder(ObjectStore store, Catalog catalog, Executor executor) {
        recorder = new DamageRecorder(store, catalog);
        this.executor = executor;
    }

    /** Records {@code suspects} now if the store permits that, and the postponed ones in the background. */
    void recordSuspects(String actor, ReferencedObjects suspects) {
        beginRetry()
                .ifPresent(earlier -> executor.execute(() -> {
                    try {
                        recordOrPostpone(actor, earlier);
                    } catch (CatalogFaultException | CatalogRefusalException e) {
                        postpone(earlier);
                    } finally {
                        endRetry();
                    }
                }));
        recordOrPostpone(actor, suspects);
    }

    private void recordOrPostpone(String actor, ReferencedObjects suspects) {
        try {
            recorder.recordDamage(actor, suspects);
        } catch (CatalogFaultException e) {
            throw e;
        } catch (StoreException e) {
            LOGGER.warn("Cannot check yet whether objects of earlier backups are damaged: {}", e.getMessage());
            postpone(suspects);
        }
    }

    private synchronized void postpone(ReferencedObjects suspects) {
        postponed.addAll(suspects);
    }

    private synchronized Optional<ReferencedObjects> beginRetry() {
        if (retrying || postponed.streamKeys().findAny().isEmpty()) {
            return Optional.empty();
        }
        ReferencedObjects earlier = postponed;
        postponed = new ReferencedObjects();
        retrying = true;
        return Optional.of(earlier);
    }

    private synchronized void endRetry() {
        retrying = false;
    }
}
