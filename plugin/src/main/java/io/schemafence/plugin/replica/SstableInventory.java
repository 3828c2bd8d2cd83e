package io.schemafence.plugin.replica;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.MemtableRenewedNotification;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableDeletingNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.notifications.SSTableRepairStatusChanged;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Appends each change of the node's SSTables to a file, from which the next plugin instance learns what must exist.
 * The thread that flushes or compacts writes the record, and a removal is durable before the file is deleted.
 * Only one thread may call {@link #refreshInventory}.
 */
final class SstableInventory implements INotificationConsumer, AutoCloseable {
    static final String FILE_NAME = "sstable-inventory";
    /** Longer than Cassandra takes to make a write replayable after SIGKILL. */
    private static final Duration UNFLUSHED_DELAY = Duration.ofSeconds(1);

    private final Map<Tracker, WatchedTable> tables = new ConcurrentHashMap<>();
    private final RecordFile file;
    private final long observationId;
    private final ScrubMonitor scrubs;
    private @Nullable DistributedSchema watchedSchema;

    private static final class WatchedTable {
        final ColumnFamilyStore store;
        final long epoch;
        volatile boolean unflushed;

        /** The current memtable, if it was empty when it was last checked. No notification reports its first write. */
        volatile @Nullable Memtable emptyMemtable;

        OptionalLong dirtySinceNanos = OptionalLong.empty();
        /** The memtable's at {@code dirtySinceNanos}. */
        long minTimestamp;

        WatchedTable(ColumnFamilyStore store, long epoch) {
            this.epoch = epoch;
            this.store = store;
        }
    }

    SstableInventory(Path directory, long observationId, ScrubMonitor scrubs) {
        this.scrubs = scrubs;
        this.observationId = observationId;
        file = new RecordFile(directory.resolve(FILE_NAME));
    }

    /** Subscribes to new tables, records which tables have unflushed writes, and rewrites a file that has grown. */
    @SuppressWarnings("ReferenceEquality") // Epochs share an unchanged DistributedSchema object.
    void refreshInventory(ClusterMetadata metadata) throws IOException {
        if (metadata.schema != watchedSchema) {
            watchTables(metadata);
            watchedSchema = metadata.schema;
        }
        for (WatchedTable table : tables.values()) {
            Memtable memtable = table.emptyMemtable;
            if (!table.unflushed && (memtable == null || memtable.operationCount() > 0)) {
                checkMemtable(table);
            }
        }
        if (file.needsRewrite()) {
            // Holds the monitor for one table at a time, so that a flush never waits for the whole file or for a sync.
            file.rewriteFile(() -> tables.values().forEach(this::appendTable));
        }
    }

    /** A node creates and invalidates the stores of an epoch before it publishes that epoch. */
    void watchTables(ClusterMetadata metadata) {
        tables.values().removeIf(table -> !table.store.isValid());
        LocalReplica.streamKeyspaces(metadata)
                .map(keyspace -> metadata.schema.getKeyspace(keyspace.name))
                .filter(Objects::nonNull)
                .flatMap(keyspace -> keyspace.getColumnFamilyStores().stream())
                .filter(store -> !tables.containsKey(store.getTracker()))
                .forEach(store -> watchTable(store, metadata.epoch.getEpoch()));
    }

    @Override
    public void handleNotification(INotification notification, Object tracker) {
        WatchedTable table = tables.get(tracker);
        if (table == null) {
            return;
        }
        if (notification instanceof SSTableListChangedNotification changed) {
            scrubs.checkChange(table.store, changed);
        }
        recordNotification(table, notification);
        // A truncation or a drop marks none as compacting, and is durable elsewhere.
        if (notification instanceof SSTableDeletingNotification deletion
                && table.store.getTracker().getCompacting().contains(deletion.deleting)) {
            file.syncRecords();
        }
    }

    /** A failure here would fail Cassandra's flush or compaction, so it only causes a rewrite. */
    private synchronized void recordNotification(WatchedTable table, INotification notification) {
        // Each replacement of the memtable is followed by a notification.
        table.emptyMemtable = null;
        try {
            if (notification instanceof SSTableAddedNotification added) {
                added.memtable().ifPresent(memtable -> markFlushed(table));
                appendChange(table, added.added, List.of());
            } else if (notification instanceof SSTableListChangedNotification changed) {
                appendChange(table, changed.added, changed.removed);
            } else if (notification instanceof SSTableDeletingNotification deletion) {
                // Cassandra can delete the file before it reports the change of the list.
                appendChange(table, List.of(), List.of(deletion.deleting));
            } else if (notification instanceof SSTableRepairStatusChanged repaired) {
                appendChange(table, repaired.sstables, List.of());
            } else if (notification instanceof MemtableRenewedNotification) {
                markFlushed(table);
                appendChange(table, List.of(), List.of());
            }
        } catch (RuntimeException | LinkageError | AssertionError e) {
            file.discardFile();
            PluginThreads.logFailure("Cannot record the SSTables of table " + table.store.name, e);
        }
    }

    private static SstableSummary summarizeSstable(SSTableReader sstable) {
        return SstableSummary.newBuilder()
                .setFingerprint(computeFingerprint(sstable))
                .setId(sstable.descriptor.id.toString())
                .setSize(sstable.onDiskLength())
                .setRepaired(sstable.isRepaired() || sstable.isPendingRepair())
                .build();
    }

    /** After a restart, Cassandra uses the ID of a deleted SSTable again, and {@code onDiskLength()} can differ. */
    static long computeFingerprint(SSTableReader sstable) {
        return Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(sstable.descriptor.id.toString())
                .putLong(sstable.uncompressedLength())
                .putLong(sstable.getMinTimestamp())
                .putLong(sstable.getMaxTimestamp())
                .hash()
                .asLong();
    }

    private void watchTable(ColumnFamilyStore store, long epoch) {
        WatchedTable table = new WatchedTable(store, epoch);
        tables.put(store.getTracker(), table);
        store.getTracker().subscribe(this);
        appendTable(table);
    }

    private static void markFlushed(WatchedTable table) {
        table.unflushed = false;
        table.dirtySinceNanos = OptionalLong.empty();
    }

    /** Accord replays its own journal, and without a flush. A stream updates views without the commit log, and does not flush them. */
    private synchronized void checkMemtable(WatchedTable table) {
        Memtable memtable = table.store.getCurrentMemtable();
        // Empty updates make a memtable dirty, but its flush writes no file.
        boolean isEmpty = memtable.operationCount() == 0;
        table.emptyMemtable = isEmpty ? memtable : null;
        if (table.unflushed
                || table.store.metadata().requiresAccordSupport()
                || table.store.metadata().isView()) {
            return;
        }
        if (isEmpty) {
            table.dirtySinceNanos = OptionalLong.empty();
        } else if (table.dirtySinceNanos.isEmpty()) {
            table.dirtySinceNanos = OptionalLong.of(System.nanoTime());
            table.minTimestamp = memtable.getMinTimestamp();
        } else if (System.nanoTime() - table.dirtySinceNanos.getAsLong() >= UNFLUSHED_DELAY.toNanos()) {
            table.unflushed = true;
            appendChange(table, List.of(), List.of());
        }
    }

    private synchronized void appendTable(WatchedTable table) {
        appendChange(table, table.store.getSSTables(SSTableSet.CANONICAL), List.of());
    }

    private void appendChange(WatchedTable table, Iterable<SSTableReader> added, Iterable<SSTableReader> removed) {
        InventoryChange.Builder change = InventoryChange.newBuilder()
                .setTableId(table.store.metadata.id.toLongString())
                .setTimeMillis(System.currentTimeMillis())
                .setObservationId(observationId)
                .setEpoch(table.epoch)
                .setUnflushed(table.unflushed);
        if (table.unflushed && table.minTimestamp != Memtable.NO_MIN_TIMESTAMP) {
            change.setUnflushedMinTimestamp(table.minTimestamp);
        }
        // The notification of a compaction can overtake that of the flush which wrote its input.
        Streams.stream(added)
                .filter(sstable -> !sstable.isMarkedCompacted())
                .forEach(sstable -> change.addAdded(summarizeSstable(sstable)));
        removed.forEach(sstable -> change.addRemovedFingerprints(computeFingerprint(sstable)));
        file.appendRecord(change.build());
    }

    /** Deletes the file, so that a restart is an unobserved period unless another plugin instance has taken over. */
    @Override
    public void close() {
        tables.keySet().forEach(tracker -> tracker.unsubscribe(this));
        file.discardFile();
    }
}
