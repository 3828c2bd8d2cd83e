package io.schemafence.plugin.base;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.log.MutationLog;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.TablePurge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.streaming.StreamOperation;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a table's generation at each event that invalidates its bases, before the operation that caused it returns.
 * It listens to no table until its generation is read. Thread-safe.
 */
public final class TableGenerations implements INotificationConsumer, ChangeListener, AutoCloseable {
    /** By identity, so a table that is created again with its old ID starts a new generation. */
    private final Map<Tracker, Generation> generations =
            new MapMaker().weakKeys().makeMap();

    /** Has the keys of {@link #generations}. */
    private final Map<Tracker, PurgedTombstones> purges =
            new MapMaker().weakKeys().makeMap();

    private final IncomingStreams streams =
            new IncomingStreams((operation, tableIds) -> runListener(() -> recordStream(operation, tableIds)));
    private final RangeGains rangeGains = new RangeGains();
    private final MutationLog log;
    private final AdditionPins additionPins;
    private final OnlineReplay replay;
    private GenerationListener listener = GenerationListener.NONE;
    private boolean closed;

    TableGenerations(MutationLog log, OrphanedIndexFiles indexFiles) {
        this.log = log;
        additionPins = new AdditionPins(log, indexFiles, this::findGeneration);
        replay = OnlineReplay.observeReplays(table -> runListener(() -> invalidateReplayedTable(table)));
        ClusterMetadataService.instance().log().addListener(this);
        streams.observeStreams();
    }

    /** Finds the operations of Cassandra that have ended without an event. The caller must hold no monitor. */
    void pollOperations() {
        streams.removeEndedSessions();
        rangeGains.pollCleanups();
    }

    boolean isReceivingStream(TableId tableId) {
        return streams.isReceiving(tableId);
    }

    private void recordStream(StreamOperation operation, Set<TableId> tableIds) {
        Stream<TableMetadata> tables = tableIds.stream()
                .map(ClusterMetadata.current().schema::getTableMetadata)
                .filter(Objects::nonNull);
        if (operation.requiresViewBuild()) {
            tables.forEach(table -> findTracker(table).ifPresent(this::recordViewStream));
        } else if (operation == StreamOperation.BOOTSTRAP) {
            // The rows that a table has when it is first observed count as new writes, against the bases of all nodes.
            tables.forEach(this::readGeneration);
        }
    }

    private synchronized void recordCleanup(Tracker tracker) {
        if (rangeGains.mayCleanupMissGain()) {
            startGeneration(tracker, Generation::createNext);
        } else {
            updatePurges(tracker, PurgedTombstones::recordCleanup);
        }
    }

    /** The rows that a cleanup has removed would be restored from now on. */
    public synchronized void recordRangeGain(Tracker tracker) {
        if (Optional.ofNullable(purges.get(tracker))
                .filter(PurgedTombstones::hasCleanup)
                .isPresent()) {
            startGeneration(tracker, Generation::createNext);
        }
    }

    private synchronized void recordViewStream(Tracker tracker) {
        Optional.ofNullable(generations.get(tracker)).ifPresent(Generation::recordViewStream);
        endGenerationAfterUnloggedStream(tracker);
    }

    /** The generation remembers views, because one ends before the node publishes the epoch that creates or drops them. */
    private synchronized void endGenerationAfterUnloggedStream(Tracker tracker) {
        Generation generation = generations.get(tracker);
        if (generation != null) {
            if (hasViews(tracker)) {
                generation.recordViews();
            }
            if (generation.hasUnloggedStream()) {
                startGeneration(tracker, unused -> Generation.createFirst());
            }
        }
    }

    private static boolean hasViews(Tracker tracker) {
        return BaseRules.hasViews(
                ClusterMetadata.current().schema.getKeyspaces().getNullable(tracker.cfstore.metadata.keyspace),
                tracker.cfstore.metadata.id);
    }

    /** While this holds, the table can have no base. The flush or the addition of the tombstone ends the generation. */
    synchronized boolean mayHaveCounterTombstone(TableMetadata table) {
        return table.isCounter()
                && findTracker(table)
                        .filter(tracker -> mayHaveUnflushedCounterTombstone(tracker)
                                || CounterTombstones.mayBeInSstables(tracker.getView()))
                        .isPresent();
    }

    private boolean mayHaveUnflushedCounterTombstone(Tracker tracker) {
        PurgedTombstones tombstones = purges.get(tracker);
        return tombstones == null
                || Iterables.any(tombstones.listMemtables(tracker), CounterTombstones::mayBeInMemtable);
    }

    private void endGenerationIfCounterIsDeleted(Tracker tracker, Iterable<SSTableReader> added) {
        if (tracker.cfstore.metadata().isCounter() && CounterTombstones.mayBeInSstables(added)) {
            invalidateBases(tracker);
        }
    }

    AdditionPins getAdditionPins() {
        return additionPins;
    }

    private synchronized @Nullable Generation findGeneration(Tracker tracker) {
        return generations.get(tracker);
    }

    /** Returns empty if the table is being dropped. Any event after the call replaces the result. */
    synchronized Optional<Generation> readGeneration(TableMetadata table) {
        ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
        if (store == null || closed) {
            return Optional.empty();
        }
        endGenerationIfWriteIsHidden(store.getTracker());
        generations.computeIfAbsent(store.getTracker(), tracker -> {
            observeTable(tracker);
            return Generation.createFirst();
        });
        endGenerationAfterUnloggedStream(store.getTracker());
        return Optional.ofNullable(generations.get(store.getTracker()));
    }

    /** Returns empty if {@code generation} is no longer that of {@code table}. {@code base} has {@code additionCount} of its additions. */
    synchronized Optional<ReuseEvidence> collectEvidence(
            String logId, TableMetadata table, Generation generation, long additionCount, TableBase base) {
        return findTracker(table)
                .filter(tracker -> generation.equals(generations.get(tracker)))
                .map(tracker -> new ReuseEvidence(
                        logId,
                        tracker.cfstore,
                        generation,
                        additionCount,
                        requireNonNull(purges.get(tracker)),
                        base.getPinnedAtNanos(),
                        base.getPinnedAtNanos()
                                + BaseRules.computeRenewalAge(table, base, log.findCrashNanos())
                                        .toNanos()));
    }

    /**
     * Polls what {@link #readGeneration} and {@link #findPurge} read, without their lookups.
     *
     * @param baseStartNanos when the base was pinned, as a value of {@link System#nanoTime}
     */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean isUnchanged(TableMetadata table, ReuseEvidence evidence, long baseStartNanos) {
        return TableStores.findStore(table.keyspace, table.id) == evidence.store()
                && !evidence.generation().hasEnded()
                && evidence.generation().getAdditions().getCount() == evidence.additionCount()
                && !(table.isCounter()
                        && mayHaveUnflushedCounterTombstone(evidence.store().getTracker()))
                && !evidence.tombstones().mayHideWrite(evidence.store().getTracker())
                && evidence.tombstones().findPurge(baseStartNanos, Epoch.EMPTY).isEmpty();
    }

    /** A write causes no notification, so this precedes each use of a generation. */
    private synchronized void endGenerationIfWriteIsHidden(Tracker tracker) {
        updatePurges(tracker, tombstones -> {
            if (tombstones.mayHideWrite(tracker)) {
                startGeneration(tracker, Generation::createNext);
            }
        });
    }

    private synchronized void updatePurges(Tracker tracker, Consumer<PurgedTombstones> update) {
        Optional.ofNullable(purges.get(tracker)).ifPresent(update);
    }

    private void observeTable(Tracker tracker) {
        if (!purges.containsKey(tracker)) {
            tracker.subscribe(this);
        }
        purges.put(tracker, new PurgedTombstones(tracker));
        listener.addTable(tracker);
    }

    /** Must precede the first table. */
    public synchronized void setListener(GenerationListener listener) {
        this.listener = listener;
    }

    /** Describes an observed table's generation and history of writes. */
    public synchronized SealedTable.Builder sealGeneration(Tracker tracker, Function<SSTableReader, String> getName) {
        endGenerationIfWriteIsHidden(tracker);
        endGenerationAfterUnloggedStream(tracker);
        return requireNonNull(purges.get(tracker))
                .sealState(requireNonNull(generations.get(tracker)).sealGeneration(getName));
    }

    /** The caller must then account for the time since the seal, or call {@link #invalidateBases}. */
    public synchronized void resumeGeneration(Tracker tracker, SealedTable sealed) {
        if (!generations.containsKey(tracker)) {
            observeTable(tracker);
        }
        Optional.ofNullable(generations.put(tracker, Generation.resumeGeneration(sealed)))
                .ifPresent(Generation::end);
        updatePurges(tracker, tombstones -> tombstones.resumeState(sealed));
        if (streams.isReceiving(tracker.cfstore.metadata.id)) {
            recordViewStream(tracker);
        }
    }

    /** Takes SSTables whose addition no plugin has seen. Their rows count as new writes of clients. */
    public void recordMissedSstables(Tracker tracker, List<SSTableReader> missed) {
        endGenerationIfCounterIsDeleted(tracker, missed);
        updatePurges(tracker, tombstones -> missed.forEach(sstable -> tombstones.recordAddition(tracker, sstable, 0)));
    }

    /** Adds {@code sstables} to the table's bases, because those and the log may lack their rows. */
    public void joinSstables(Tracker tracker, List<SSTableReader> sstables) {
        Optional.ofNullable(findGeneration(tracker))
                .filter(generation -> !sstables.isEmpty())
                .ifPresent(generation -> additionPins.pinAddition(generation.getAdditions(), tracker, sstables));
    }

    /** Returns what the current generation has purged during the life of a base that had {@code baseAge} at {@code nanos}. */
    synchronized Optional<TablePurge> findPurge(TableMetadata table, Duration baseAge, long nanos, Epoch epoch) {
        return findTracker(table)
                .map(purges::get)
                .flatMap(tombstones -> tombstones.findPurge(nanos - baseAge.toNanos(), epoch))
                .map(purge -> purge.setTableId(SchemaConverter.convertId(table.id))
                        .setMaxAgeMillis(baseAge.toMillis())
                        .build());
    }

    /** See {@code NodeState.unaffected_table_ids}. */
    public List<ByteString> listUnaffectedTables(List<TablePurge> peerPurges) {
        return peerPurges.stream()
                .filter(this::isUnaffectedBy)
                .map(TablePurge::getTableId)
                .toList();
    }

    synchronized boolean isUnaffectedBy(TablePurge purge) {
        return TableStores.findStore(ClusterMetadata.current(), purge.getTableId())
                .map(ColumnFamilyStore::getTracker)
                .flatMap(tracker -> Optional.ofNullable(purges.get(tracker))
                        .filter(tombstones -> !tombstones.isAffectedBy(tracker, purge)))
                .isPresent();
    }

    public void invalidateBases(Tracker tracker) {
        replaceGeneration(tracker, Generation::createNext);
    }

    /** Adds no mark, because the log has room for far fewer marks than a replay has writes. */
    private void invalidateReplayedTable(TableMetadata table) {
        findTracker(table).ifPresent(tracker -> startGeneration(tracker, Generation::createNext));
    }

    @Override
    public void handleNotification(INotification notification, Object sender) {
        if (sender instanceof Tracker tracker && BaseRules.invalidatesBase(notification)) {
            runListener(() -> invalidateBases(tracker));
        } else if (sender instanceof Tracker tracker) {
            runListener(() -> recordNotification(notification, tracker));
            runListener(() -> additionPins.handleNotification(notification, tracker));
        }
        runListener(() -> forwardNotification(notification, (Tracker) sender));
    }

    private synchronized void forwardNotification(INotification notification, Tracker tracker) {
        listener.handleNotification(notification, tracker);
    }

    private void recordNotification(INotification notification, Tracker tracker) {
        if (notification instanceof SSTableAddedNotification added) {
            endGenerationIfCounterIsDeleted(tracker, added.added);
        } else if (BaseRules.isCleanup(notification)) {
            recordCleanup(tracker);
        }
        boolean isFromReplica = notification instanceof SSTableAddedNotification added
                && added.memtable().isEmpty()
                && streams.isAddingFromReplica(tracker.cfstore.metadata.id);
        updatePurges(tracker, tombstones -> tombstones.handleNotification(notification, tracker, isFromReplica));
    }

    /** Whoever reads {@code next} and then a generation gets the new one. */
    @Override
    public void notifyPreCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        runListener(() -> rangeGains.recordEpoch(previous, next).stream()
                .flatMap(keyspace -> keyspace.tables.stream())
                .forEach(table -> findTracker(table).ifPresent(this::recordRangeGain)));
        visitChangedTables(previous, next, change -> {
            findTracker(change.before())
                    .ifPresent(tracker -> updatePurges(
                            tracker, tombstones -> tombstones.recordGcGrace(change.before().params.gcGraceSeconds)));
            applyEligibilityChange(change);
            // The epochs that a snapshot skips can have dropped a column or the table, and created it again.
            if (fromSnapshot
                    ? !change.before().equals(change.after())
                    : BaseRules.invalidatesBase(change.before(), change.after())) {
                replaceGeneration(change.before(), Generation::createNext);
            }
        });
    }

    private record TableChange(
            KeyspaceMetadata keyspaceBefore,
            TableMetadata before,
            KeyspaceMetadata keyspaceAfter,
            TableMetadata after) {}

    /** Visits the tables of each changed keyspace that exist at both epochs. */
    @SuppressWarnings("ReferenceEquality") // Epochs share an unchanged KeyspaceMetadata object.
    private void visitChangedTables(ClusterMetadata previous, ClusterMetadata next, Consumer<TableChange> visitor) {
        runListener(() -> {
            for (KeyspaceMetadata keyspace : next.schema.getKeyspaces()) {
                if (keyspace == previous.schema.getKeyspaces().getNullable(keyspace.name)) {
                    continue;
                }
                for (TableMetadata after : keyspace.tables) {
                    TableMetadata before = previous.schema.getTableMetadata(after.id);
                    if (before != null) {
                        visitor.accept(new TableChange(
                                previous.schema.getKeyspaceMetadata(before.keyspace), before, keyspace, after));
                    }
                }
            }
        });
    }

    private void applyEligibilityChange(TableChange change) {
        Optional<FallbackCause> before = BaseRules.findIneligibility(change.keyspaceBefore(), change.before());
        Optional<FallbackCause> after = BaseRules.findIneligibility(change.keyspaceAfter(), change.after());
        if (before.isPresent() != after.isPresent()
                || BaseRules.hasViews(change.keyspaceBefore(), change.before().id)
                        != BaseRules.hasViews(change.keyspaceAfter(), change.after().id)) {
            replaceGeneration(change.before(), unused -> Generation.createFirst());
        }
    }

    private static Optional<Tracker> findTracker(TableMetadata table) {
        return Optional.ofNullable(TableStores.findStore(table.keyspace, table.id))
                .map(ColumnFamilyStore::getTracker);
    }

    private void replaceGeneration(TableMetadata table, UnaryOperator<Generation> successor) {
        findTracker(table).ifPresent(tracker -> replaceGeneration(tracker, successor));
    }

    private void replaceGeneration(Tracker tracker, UnaryOperator<Generation> successor) {
        startGeneration(tracker, successor);
        log.addMark();
    }

    private synchronized void startGeneration(Tracker tracker, UnaryOperator<Generation> successor) {
        generations.computeIfPresent(tracker, (unused, generation) -> {
            generation.end();
            return successor.apply(generation);
        });
        updatePurges(tracker, tombstones -> tombstones.clearPurges(tracker));
        listener.endGeneration(tracker);
    }

    /** An exception would fail Cassandra's operation, so it invalidates every base instead. */
    private void runListener(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | LinkageError | AssertionError e) {
            removeGenerations();
            PluginThreads.logFailure("Cannot follow a change of a table, so every base is invalid", e);
        }
    }

    private synchronized void removeGenerations() {
        generations.keySet().forEach(tracker -> tracker.unsubscribe(this));
        generations.values().forEach(Generation::end);
        generations.clear();
        purges.clear();
        listener.removeTables();
    }

    @Override
    public synchronized void close() {
        closed = true;
        replay.close();
        streams.close();
        additionPins.close();
        removeGenerations();
        ClusterMetadataService.instance().log().removeListener(this);
    }
}
