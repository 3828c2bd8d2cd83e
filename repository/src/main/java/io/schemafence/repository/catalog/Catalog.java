package io.schemafence.repository.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.UnknownOutcomeException;
import java.time.Clock;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The only place where a backup or a restore changes state. Thread-safe, and it holds no lock during a request, so a
 * stalled caller delays no other.
 */
public final class Catalog {
    /** Keeps a cold read at 20 requests or fewer. */
    private static final int CHECKPOINT_INTERVAL = 10;

    private final ObjectStore store;
    private final SpaceReserve reserve;
    private final RecordLog log;
    private final CatalogReader reader;
    private final Clock clock;

    private final Executor backgroundExecutor;
    private final @Nullable String location;
    private volatile ClusterMatcher writer = recorded -> ClusterMatch.SAME;

    /** Creates a catalog of a store that has no address, as {@link #Catalog(ObjectStore, Clock, Executor, String)} does. */
    public Catalog(ObjectStore store, Clock clock, Executor backgroundExecutor) {
        this(store, clock, backgroundExecutor, null, false);
    }

    /**
     * Creates a catalog that dates its records by {@code clock} and writes checkpoints on {@code backgroundExecutor}.
     *
     * @param location the address of {@code store}, by which {@link #isOriginal} tells the repository from its copies
     */
    public Catalog(ObjectStore store, Clock clock, Executor backgroundExecutor, String location) {
        this(store, clock, backgroundExecutor, location, false);
    }

    Catalog(
            ObjectStore store,
            Clock clock,
            Executor backgroundExecutor,
            @Nullable String location,
            boolean ignoresFaults) {
        this.store = store;
        reserve = new SpaceReserve(store);
        this.clock = clock;
        this.backgroundExecutor = backgroundExecutor;
        this.location = location;
        log = new RecordLog(store);
        reader = new CatalogReader(store, ignoresFaults);
    }

    /**
     * Returns a state that includes every record appended before this call. After the first call, it costs two requests
     * plus one for each new record, and at least three. If the store shows that records are lost, it returns the state
     * before them, so that backups can still be listed and read.
     *
     * @throws CatalogFaultException if the store lacks a record that this instance has seen
     * @throws StoreException if a record needs a newer version
     */
    public CatalogState read() {
        return reader.addUnrecordedDamage(reader.readState());
    }

    /**
     * Like {@link #read}, but with one round of concurrent requests if no record follows the cached state, or {@code
     * known} if that is newer.
     */
    public CompletableFuture<CatalogState> readAsync(CatalogState known, Executor executor) {
        CatalogState cached = getCachedState();
        CatalogState newest = cached.position() >= known.position() ? cached : known;
        long position = newest.position();
        return Stream.<Supplier<Boolean>>of(
                        () -> reader.isConfirmed()
                                && log.hasPrimary(position, newest.log().sha256()),
                        () -> store.find(RecordLog.getKey(position + 1)).isEmpty(),
                        () -> store.find(RecordLog.getMirrorKey(position + 1)).isEmpty())
                .map(check -> CompletableFuture.supplyAsync(check, executor).exceptionally(failure -> false))
                .reduce((first, second) -> first.thenCombine(second, Boolean::logicalAnd))
                .orElseThrow()
                .thenApplyAsync(isNewest -> isNewest ? newest : read(), executor);
    }

    /**
     * Reads the state from the store alone, and checks that no record is known to be lost. Whatever deletes starts from
     * this state. From the first call on, this instance tells other processes about the losses that it notices.
     *
     * @throws CatalogFaultException if the catalog was rolled back, forked or damaged
     */
    @CanIgnoreReturnValue
    public CatalogState confirmState() {
        CatalogState state = reader.confirmState();
        checkWriterVersion(state);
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

    /** Throws {@link CatalogFaultException} if the last read found that records are lost. Sends no request. */
    public void checkNoFault() {
        reader.checkNoFault();
    }

    /**
     * Runs one short deletion that {@code state} justifies, between two checks that the store still holds that state. No
     * store can make the deletion conditional, so a rollback between the checks stops all writers until a repair has
     * found what the listed backups lack.
     *
     * @throws CatalogFaultException if either check fails
     */
    public void runDeletion(CatalogState state, Runnable deletion) {
        reader.checkNoFault();
        if (log.containsState(state)) {
            deletion.run();
            if (log.containsState(state)) {
                return;
            }
            new Witnesses(store)
                    .writeUniqueWitness(state.position(), state.log().sha256());
        }
        throw new CatalogFaultException(CatalogLoader.describeLostRecord(state.position()));
    }

    /**
     * Returns whether the owner backs up to the address under which this catalog was opened. If not, an append could fork a
     * replica, or stop the managers of a catalog that is still in format 1.
     */
    public boolean isOriginal(CatalogState state) {
        return Objects.equals(location, state.log().location());
    }

    /** Returns the newest state that this instance has seen, without a request. It may be stale or empty. */
    public CatalogState getCachedState() {
        return reader.addUnrecordedDamage(reader.getCachedState());
    }

    /** Appends an event that does not depend on the state, with the contract of {@link #append(String, Function)}. */
    public CatalogState append(String actor, CatalogEvent event) {
        return append(actor, state -> event);
    }

    /**
     * Atomically appends the event that {@code eventFactory} derives from the state directly before it.
     *
     * <p>Record {@code n + 1} is derived from and validated against state {@code n}, again after every lost race, so the
     * factory must have no side effect. It may throw to refuse. An uncontended append costs one read and two writes.
     *
     * @param actor who asked, for the audit log
     * @return the state directly after the record, which is durable
     * @throws CatalogRefusalException if the current state does not allow the event; nothing was written
     * @throws CatalogFaultException if the catalog has lost records; nothing was written
     * @throws UnknownOutcomeException if the record may have been written, or may be written later. It can only take
     *     the position for which it was validated, so any later successful append settles the outcome.
     */
    public CatalogState append(String actor, Function<CatalogState, CatalogEvent> eventFactory) {
        return appendIfPresent(actor, state -> Optional.of(eventFactory.apply(state)));
    }

    /** Like {@link #append(String, Function)}, but returns the current state if the factory derives no event from it. */
    public CatalogState appendIfPresent(String actor, Function<CatalogState, Optional<CatalogEvent>> eventFactory) {
        return appendIfPresent(actor, eventFactory, CatalogState.EMPTY);
    }

    /** Like {@link #append(String, Function)}, but does not repeat a {@link #confirmPredecessor} of {@code confirmed}. */
    public CatalogState append(
            String actor, Function<CatalogState, CatalogEvent> eventFactory, CatalogState confirmed) {
        return appendIfPresent(actor, state -> Optional.of(eventFactory.apply(state)), confirmed);
    }

    /** Derives a record from the cached state, without a request. Returns empty where only a fresh state can decide. */
    public Optional<Proposal> proposeRecord(String actor, Function<CatalogState, Optional<CatalogEvent>> eventFactory) {
        try {
            return reader.isConfirmed()
                    ? createProposal(reader.getCachedState(), actor, eventFactory)
                    : Optional.empty();
        } catch (RuntimeException e) {
            // An append throws it again if it holds.
            return Optional.empty();
        }
    }

    /**
     * Appends {@code proposal} at its position or not at all, and otherwise has the contract of {@link #append(String, Function)}.
     *
     * @param onCreated runs once readers see the record, one request before it is durable
     * @return empty if the store holds another log than the one for which the record was proposed
     */
    public Optional<CatalogState> tryAppend(Proposal proposal, Runnable onCreated) {
        return confirmPredecessor(proposal.state) && createRecord(proposal.encoded, onCreated)
                ? Optional.of(finishAppend(proposal.state, proposal.nextState))
                : Optional.empty();
    }

    private CatalogState appendIfPresent(
            String actor, Function<CatalogState, Optional<CatalogEvent>> eventFactory, CatalogState confirmed) {
        boolean isFresh = !reader.isConfirmed();
        CatalogState state = isFresh ? reader.confirmState() : reader.getCachedState();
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
                    && ((!isFresh && state.log().equals(confirmed.log())) || confirmPredecessor(state))
                    && createRecord(proposal.get().encoded, () -> {})) {
                return finishAppend(state, proposal.get().nextState);
            }
            state = readAfterConflict(state, proposal.isPresent());
            isFresh = true;
        }
    }

    /** Reads one record, unless both of its objects are lost. Records are never deleted, so they form the audit log. */
    public Optional<CatalogRecord> findRecord(long position) {
        return log.findIntactRecord(position).map(RecordLog.StoredRecord::record);
    }

    /** Like {@link #findRecord}, but throws {@link ObjectNotFoundException} for a lost record. */
    public CatalogRecord readRecord(long position) {
        return findRecord(position).orElseThrow(() -> new ObjectNotFoundException(RecordLog.getKey(position)));
    }

    private Optional<Proposal> createProposal(
            CatalogState state, String actor, Function<CatalogState, Optional<CatalogEvent>> eventFactory) {
        RecordHeader header =
                new RecordHeader(state.position() + 1, clock.instant().truncatedTo(ChronoUnit.MILLIS), actor);
        return eventFactory.apply(state).map(event -> {
            WriterAuthorization.checkWriter(state, event, writer);
            checkWriterVersion(state);
            state.validateEvent(event);
            CatalogCodec.EncodedRecord encoded = CatalogCodec.encodeRecord(
                    header,
                    event,
                    state.log().sha256(),
                    location,
                    state.log().minWriterVersion(),
                    ObjectKeys.createToken());
            return new Proposal(state, encoded, state.applyRecord(encoded.record()));
        });
    }

    /** Returns whether the store holds the newest record of {@code state}, and creates its mirror if its writer has not. */
    public boolean confirmPredecessor(CatalogState state) {
        return state.position() == 0
                || log.findIntactRecord(state.position())
                        .filter(stored ->
                                stored.record().sha256().equals(state.log().sha256()))
                        .filter(stored -> stored.isMirror() || createMirror(stored.record(), stored.bytes()))
                        .isPresent();
    }

    /** Returns false if another record has the position. */
    private boolean createRecord(CatalogCodec.EncodedRecord encoded, Runnable onCreated) {
        String key = RecordLog.getKey(encoded.record().header().position());
        byte[] bytes = encoded.bytes().toByteArray();
        // A backup, session or series that cannot store its start would only use up the reserve.
        CatalogEvent event = encoded.record().event();
        if (event instanceof BackupEvents.BackupStarted) {
            // The records of repeated failures would leave no piece for an expiry.
            reserve.refillAfterUse(reader.getCachedState());
        }
        boolean hasPrimary = (event instanceof BackupEvents.BackupStarted
                        || event instanceof SessionEvents.SessionOpened
                        || event instanceof PointEvents.SeriesOpened)
                ? store.createIfAbsent(key, bytes)
                : reserve.createIfAbsent(key, bytes);
        if (hasPrimary) {
            onCreated.run();
        }
        try {
            return hasPrimary && createMirror(encoded.record(), encoded.bytes());
        } catch (StoreException e) {
            throw new UnknownOutcomeException(key, e);
        }
    }

    /** Another writer's encrypted mirror of the same record has other bytes, so the hash decides. */
    private boolean createMirror(CatalogRecord record, ByteString bytes) {
        long position = record.header().position();
        return reserve.createIfAbsent(RecordLog.getMirrorKey(position), bytes.toByteArray())
                || log.containsRecord(position, record.sha256());
    }

    /** A proposal that was not stored although no later record is readable can only mean a damaged log. */
    private CatalogState readAfterConflict(CatalogState previous, boolean hasProposed) {
        CatalogState state = reader.readState();
        reader.checkNoFault();
        if (hasProposed && state.log().equals(previous.log())) {
            state = reader.confirmState();
            if (state.log().equals(previous.log())) {
                throw new CatalogFaultException(
                        "position " + (state.position() + 1) + " is taken, but holds no readable record");
            }
        }
        return state;
    }

    /** The first record in a new format is followed by a checkpoint, so that no read depends on an unmirrored record. */
    private CatalogState finishAppend(CatalogState previous, CatalogState state) {
        reader.updateCache(state);
        boolean isUpgrade = previous.position() > 0
                && previous.log().minWriterVersion() < state.log().minWriterVersion();
        if (isUpgrade || state.position() % CHECKPOINT_INTERVAL == 0) {
            backgroundExecutor.execute(new Checkpoints(store)::writeCheckpoint);
        }
        return state;
    }

    private static void checkWriterVersion(CatalogState state) {
        if (state.log().minWriterVersion() > CatalogCodec.FORMAT_VERSION) {
            throw new NewerFormatException(
                    "Changing a catalog of format " + state.log().minWriterVersion());
        }
    }

    /** A validated record for the position after one state. */
    public static final class Proposal {
        private final CatalogState state;
        private final CatalogCodec.EncodedRecord encoded;
        private final CatalogState nextState;

        private Proposal(CatalogState state, CatalogCodec.EncodedRecord encoded, CatalogState nextState) {
            this.state = state;
            this.encoded = encoded;
            this.nextState = nextState;
        }

        /** Returns the state that the record gives if it gets its position. */
        public CatalogState getNextState() {
            return nextState;
        }
    }
}
