package io.schemafence.repository.catalog;

import com.google.protobuf.ByteString;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreException;
import io.schemafence.repository.store.UnknownOutcomeException;
import java.time.Clock;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * The only place where a backup or a restore changes state. Thread-safe, and it holds no lock during a request, so a
 * stalled caller delays no other.
 */
public final class Catalog {
    /** Keeps a cold read at 20 requests or fewer. */
    private static final int CHECKPOINT_INTERVAL = 12;

    private final RecordLog log;
    private final Checkpoints checkpoints;
    private final Clock clock;
    private final Executor checkpointExecutor;
    private final AtomicReference<CatalogState> cachedState = new AtomicReference<>(CatalogState.EMPTY);
    private volatile boolean loaded;
    private volatile ClusterMatcher writer = recorded -> ClusterMatch.SAME;

    /** Creates a catalog that dates its records by {@code clock} and writes checkpoints on {@code checkpointExecutor}. */
    public Catalog(ObjectStore store, Clock clock, Executor checkpointExecutor) {
        this.log = new RecordLog(store);
        this.checkpoints = new Checkpoints(store);
        this.clock = clock;
        this.checkpointExecutor = checkpointExecutor;
    }

    /**
     * Returns a state that includes every record appended before this call. After the first call, it costs one request
     * plus one for each new record.
     *
     * @throws StoreException if a record is missing, corrupt or of an unknown type
     */
    public CatalogState read() {
        if (loaded) {
            return readRecordsAfter(getCachedState());
        }
        CatalogState state = readRecordsAfter(checkpoints.readNewest(log));
        log.checkNoGapAfter(state.position());
        loaded = true;
        return state;
    }

    /**
     * Makes every later append refuse the events that the cluster of {@code matcher} may not write. Without this call, the
     * catalog writes as the owner, which suits only a store that no cluster shares.
     */
    public void restrictWriter(ClusterMatcher matcher) {
        writer = matcher;
    }

    /** Returns whether this process writes for the cluster {@code recorded}. */
    public boolean writesFor(ClusterIdentity recorded) {
        return writer.matchCluster(recorded) == ClusterMatch.SAME;
    }

    /** Throws {@link CatalogRefusalException} unless this process may act for the owner of {@code state}. */
    public void checkOwner(CatalogState state) {
        WriterAuthorization.checkOwner(state, writer);
    }

    /** Returns the newest state that this instance has seen, without a request. It may be stale or empty. */
    public CatalogState getCachedState() {
        return Objects.requireNonNull(cachedState.get());
    }

    /** Appends an event that does not depend on the state, with the contract of {@link #append(String, Function)}. */
    public CatalogState append(String actor, CatalogEvent event) {
        return append(actor, state -> event);
    }

    /**
     * Atomically appends the event that {@code eventFactory} derives from the state directly before it.
     *
     * <p>Record {@code n + 1} is derived from and validated against state {@code n}, again after every lost race, so the
     * factory must have no side effect. It may throw to refuse. An uncontended append costs one existence check and one write.
     *
     * @param actor who asked, for the audit log
     * @return the state directly after the record, which is durable
     * @throws CatalogRefusalException if the current state does not allow the event; nothing was written
     * @throws UnknownOutcomeException if the record may have been written, or may be written later. It can only take
     *     the position for which it was validated, so any later successful append settles the outcome.
     */
    public CatalogState append(String actor, Function<CatalogState, CatalogEvent> eventFactory) {
        return appendIfPresent(actor, state -> Optional.of(eventFactory.apply(state)));
    }

    /** Like {@link #append(String, Function)}, but returns the current state if the factory derives no event from it. */
    public CatalogState appendIfPresent(String actor, Function<CatalogState, Optional<CatalogEvent>> eventFactory) {
        boolean isFresh = !loaded;
        CatalogState state = isFresh ? read() : getCachedState();
        while (true) {
            Optional<Proposal> proposal = Optional.empty();
            try {
                proposal = createProposal(state, actor, eventFactory);
            } catch (RuntimeException e) {
                // A refusal counts only if it comes from a state that was read during this call.
                if (isFresh) {
                    throw e;
                }
            }
            if (proposal.isEmpty() && isFresh) {
                return state;
            }
            if (proposal.isPresent()
                    && log.createRecord(
                            proposal.get().nextState().position(),
                            proposal.get().bytes())) {
                return finishAppend(proposal.get().nextState());
            }
            state = read();
            isFresh = true;
        }
    }

    /** Reads one record, from 1 to the position of a state. Records are never deleted, so they form the audit log. */
    public CatalogRecord readRecord(long position) {
        return log.getRecord(position);
    }

    private Optional<Proposal> createProposal(
            CatalogState state, String actor, Function<CatalogState, Optional<CatalogEvent>> eventFactory) {
        RecordHeader header =
                new RecordHeader(state.position() + 1, clock.instant().truncatedTo(ChronoUnit.MILLIS), actor);
        return eventFactory.apply(state).map(event -> {
            WriterAuthorization.checkWriter(state, event, writer);
            state.validateEvent(event);
            CatalogCodec.EncodedRecord encoded =
                    CatalogCodec.encodeRecord(header, event, state.log().sha256(), null, ObjectKeys.createToken());
            return new Proposal(encoded.bytes(), state.applyRecord(encoded.record()));
        });
    }

    private CatalogState finishAppend(CatalogState state) {
        updateCache(state);
        if (state.position() % CHECKPOINT_INTERVAL == 0) {
            checkpointExecutor.execute(() -> checkpoints.write(state));
        }
        return state;
    }

    private CatalogState readRecordsAfter(CatalogState start) {
        CatalogState state = start;
        while (true) {
            updateCache(state);
            Optional<CatalogRecord> record = log.findRecord(state.position() + 1);
            if (record.isEmpty()) {
                return state;
            }
            state = state.applyRecord(record.get());
        }
    }

    private void updateCache(CatalogState state) {
        cachedState.updateAndGet(cached -> cached.position() >= state.position() ? cached : state);
    }

    private record Proposal(ByteString bytes, CatalogState nextState) {}
}
