package io.schemafence.plugin.base;

import com.google.common.collect.MapMaker;
import io.schemafence.plugin.log.MutationLog;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.SealedTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a table's generation at each event that invalidates its bases, before the operation that caused it returns.
 * It listens to nothing until a generation is read. Thread-safe.
 */
public final class TableGenerations implements INotificationConsumer, ChangeListener, AutoCloseable {
    /** By identity, so a table that is created again with its old ID starts a new generation. */
    private final Map<Tracker, Generation> generations =
            new MapMaker().weakKeys().makeMap();

    private final NotifiedSstables notifiedSstables = new NotifiedSstables();
    private final MutationLog log;
    private final AdditionPins additionPins;
    private boolean closed;

    TableGenerations(MutationLog log, OrphanedIndexFiles indexFiles) {
        this.log = log;
        additionPins = new AdditionPins(log, indexFiles, this::findGeneration);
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
        return Optional.of(generations.computeIfAbsent(store.getTracker(), tracker -> {
            observeTable(tracker);
            return Generation.createFirst();
        }));
    }

    private void observeTable(Tracker tracker) {
        ClusterMetadataService.instance().log().addListener(this);
        tracker.subscribe(this);
        notifiedSstables.addSstables(tracker.getView().select(SSTableSet.CANONICAL));
    }

    /** Returns whether the generation of its table has handled the event that made {@code sstable} live. */
    public boolean reflectsSstable(SSTableReader sstable) {
        return notifiedSstables.containsSstable(sstable);
    }

    public Optional<SealedTable.Builder> sealGeneration(Tracker tracker) {
        return Optional.ofNullable(findGeneration(tracker)).flatMap(Generation::sealGeneration);
    }

    /** The caller must then account for the time since the seal, or call {@link #invalidateBases}. */
    public synchronized void resumeGeneration(Tracker tracker, SealedTable sealed) {
        observeTable(tracker);
        generations.put(tracker, Generation.resumeGeneration(sealed));
    }

    /** Adds {@code flushed} to the table's bases, because the log may lack their rows. */
    public void addMissedFlush(Tracker tracker, List<SSTableReader> flushed) {
        Optional.ofNullable(findGeneration(tracker))
                .ifPresent(generation -> additionPins.pinAddition(generation.getAdditions(), tracker, flushed));
    }

    public void recordMissedPurge(Tracker tracker, long maxTimestamp) {
        Optional.ofNullable(findGeneration(tracker))
                .ifPresent(generation -> generation.getAdditions().recordPurge(maxTimestamp));
    }

    public void invalidateBases(Tracker tracker) {
        replaceGeneration(tracker, Generation::createNext);
    }

    @Override
    public void handleNotification(INotification notification, Object sender) {
        if (sender instanceof Tracker tracker && BaseRules.invalidatesBase(notification)) {
            runListener(() -> invalidateBases(tracker));
        } else if (sender instanceof Tracker tracker) {
            runListener(() -> additionPins.handleNotification(notification, tracker));
        }
        runListener(() -> notifiedSstables.handleNotification(notification));
    }

    /** Whoever reads {@code next} and then a generation gets the new one. */
    @Override
    public void notifyPreCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        visitChangedTables(previous, next, change -> {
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
        if (before.isPresent() != after.isPresent()) {
            replaceGeneration(change.before(), unused -> Generation.createFirst());
        }
    }

    private void replaceGeneration(TableMetadata table, UnaryOperator<Generation> successor) {
        ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
        if (store != null) {
            replaceGeneration(store.getTracker(), successor);
        }
    }

    private void replaceGeneration(Tracker tracker, UnaryOperator<Generation> successor) {
        synchronized (this) {
            generations.computeIfPresent(tracker, (unused, generation) -> successor.apply(generation));
        }
        log.addMark();
    }

    /** An exception would fail Cassandra's operation, so it invalidates every base instead. */
    private void runListener(Runnable listener) {
        try {
            listener.run();
        } catch (RuntimeException | LinkageError | AssertionError e) {
            removeGenerations();
            PluginThreads.logFailure("Cannot follow a change of a table, so every base is invalid", e);
        }
    }

    private synchronized void removeGenerations() {
        generations.keySet().forEach(tracker -> tracker.unsubscribe(this));
        generations.clear();
    }

    @Override
    public synchronized void close() {
        closed = true;
        additionPins.close();
        removeGenerations();
        ClusterMetadataService.instance().log().removeListener(this);
    }
}
