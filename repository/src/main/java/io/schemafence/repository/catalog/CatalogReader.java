package io.schemafence.repository.catalog;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one process's newest catalog state, and notices when the store contradicts it. Thread-safe without locks. */
final class CatalogReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogReader.class);

    private final ObjectStore store;
    private final RecordLog log;
    private final boolean ignoresFaults;
    private final AtomicReference<CatalogState> cachedState = new AtomicReference<>(CatalogState.EMPTY);
    private volatile boolean loaded;
    private volatile boolean confirmed;
    private volatile boolean writing;
    private volatile @Nullable String fault;
    private volatile Set<BackupId> backupsWithoutRoot = Set.of();

    CatalogReader(ObjectStore store, boolean ignoresFaults) {
        this.store = store;
        this.ignoresFaults = ignoresFaults;
        log = new RecordLog(store);
    }

    CatalogState getCachedState() {
        return requireNonNull(cachedState.get());
    }

    /** Returns whether {@link #confirmState} has succeeded, and no fault is known. */
    boolean isConfirmed() {
        return confirmed && fault == null;
    }

    /** See {@link Catalog#read}. */
    CatalogState readState() {
        if (loaded && fault == null) {
            CatalogState known = getCachedState();
            CatalogState state = log.replayRecords(known);
            if (state.position() > known.position() || log.containsState(known)) {
                updateCache(state);
                return state;
            }
        }
        return reloadState();
    }

    /** See {@link Catalog#confirmState}. */
    @CanIgnoreReturnValue
    CatalogState confirmState() {
        writing = true;
        CatalogState state = reloadState();
        checkNoFault();
        confirmed = true;
        return state;
    }

    void checkNoFault() {
        String knownFault = fault;
        if (knownFault != null) {
            throw new CatalogFaultException(knownFault);
        }
    }

    void updateCache(CatalogState state) {
        cachedState.updateAndGet(cached -> cached.position() >= state.position() ? cached : state);
    }

    /** Shows as damaged the backups that lost their root manifests while the catalog could not record it. */
    CatalogState addUnrecordedDamage(CatalogState state) {
        return backupsWithoutRoot.isEmpty() ? state : StoredRoots.markDamaged(state, backupsWithoutRoot);
    }

    private CatalogState reloadState() {
        CatalogState known = getCachedState();
        CatalogLoader.LoadedCatalog stored = new CatalogLoader(store).loadCatalog(writing);
        CatalogState state = stored.state();
        if (state.position() < known.position() || !log.containsState(known)) {
            if (known.repairs().recordHashes().containsAll(state.repairs().recordHashes())) {
                throw reportLostState(known, state);
            }
            // An operator has accepted the loss.
            cachedState.compareAndSet(known, state);
        }
        updateCache(state);
        if (!ignoresFaults) {
            setFault(stored.fault());
            if (stored.needsWitness()) {
                writeWitness(state.position() + 1, Witnesses.ANY_SHA256, state);
            }
            boolean isUnwritable = stored.fault() != null || new SpaceReserve(store).isExhausted();
            backupsWithoutRoot = isUnwritable ? StoredRoots.listRoots(store).findBackupsWithoutRoot(state) : Set.of();
        }
        loaded = true;
        return state;
    }

    private CatalogFaultException reportLostState(CatalogState known, CatalogState stored) {
        String lostRecord = CatalogLoader.describeLostRecord(known.position())
                + (stored.position() == 0
                        ? ", and the log is empty (mount the repository or undelete its objects; if it was emptied on purpose, restart the managers and run `schemafence repository adopt`)"
                        : "");
        setFault(lostRecord);
        writeWitness(known.position(), known.log().sha256(), stored);
        return new CatalogFaultException(lostRecord);
    }

    /** Skips an empty log, which may be a bare mount point, and a process that only reads, which may be reading a replica. */
    private void writeWitness(long position, String sha256, CatalogState stored) {
        if (writing && stored.position() > 0) {
            try {
                new Witnesses(store).writeWitness(position, sha256, stored);
            } catch (StoreException e) {
                LOGGER.warn("Cannot tell the other writers that record {} is lost: {}", position, e.getMessage());
            }
        }
    }

    private void setFault(@Nullable String newFault) {
        if (newFault != null && !newFault.equals(fault)) {
            LOGGER.warn("{}", new CatalogFaultException(newFault).getMessage());
        }
        fault = newFault;
    }
}
