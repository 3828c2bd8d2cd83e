package io.schemafence.plugin.replica;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.commitlog.IntervalSet;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.FileUtils;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.MemtableRenewedNotification;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.notifications.SSTableRepairStatusChanged;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Appends each change of the node's SSTables to a file, from which the next plugin instance learns what must exist.
 * The thread that flushes or compacts writes the record, without a sync, so even the flush at shutdown is recorded.
 * Only one thread may call {@link #refreshInventory}.
 */
public final class SstableInventory implements INotificationConsumer, AutoCloseable {
    private static final long MIN_REWRITE_BYTES = 1 << 20;
    /** Longer than Cassandra takes to make a write replayable after SIGKILL. */
    private static final Duration UNFLUSHED_DELAY = Duration.ofSeconds(1);

    private final Map<Tracker, WatchedTable> tables = new ConcurrentHashMap<>();
    /** The file and, while that is being rewritten, its replacement. */
    private final List<FileOutputStream> outputs = new ArrayList<>();

    private final Path file;
    private final ScrubMonitor scrubs;
    private long bytesUntilRewrite;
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

    SstableInventory(Path file, ScrubMonitor scrubs) {
        this.scrubs = scrubs;
        this.file = file;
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
        if (needsRewrite()) {
            rewriteFile();
        }
    }

    /** A node creates and invalidates the stores of an epoch before it publishes that epoch. */
    private void watchTables(ClusterMetadata metadata) {
        tables.values().removeIf(table -> !table.store.isValid());
        LocalReplica.streamKeyspaces(metadata)
                .map(keyspace -> metadata.schema.getKeyspace(keyspace.name))
                .filter(Objects::nonNull)
                .flatMap(keyspace -> keyspace.getColumnFamilyStores().stream())
                .filter(store -> !tables.containsKey(store.getTracker()))
                .forEach(store -> watchTable(store, metadata.epoch.getEpoch()));
    }

    /** The loss in a scrub is durable before the inventory forgets the scrubbed file. */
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
            } else if (notification instanceof SSTableRepairStatusChanged repaired) {
                appendChange(table, repaired.sstables, List.of());
            } else if (notification instanceof MemtableRenewedNotification) {
                markFlushed(table);
                appendChange(table, List.of(), List.of());
            }
        } catch (RuntimeException | LinkageError | AssertionError e) {
            bytesUntilRewrite = 0;
            PluginThreads.logFailure("Cannot record the SSTables of table " + table.store.name, e);
        }
    }

    static SstableSummary summarizeSstable(SSTableReader sstable) {
        SstableSummary.Builder summary = SstableSummary.newBuilder()
                .setFingerprint(computeFingerprint(sstable))
                .setId(sstable.descriptor.id.toString())
                .setSize(sstable.onDiskLength())
                .setFirstToken(sstable.getFirst().getToken().getLongValue())
                .setLastToken(sstable.getLast().getToken().getLongValue())
                .setMaxLocalDeletionSeconds(sstable.getMaxLocalDeletionTime())
                .setRepaired(sstable.isRepaired() || sstable.isPendingRepair())
                .setPartitionCount(countPartitions(sstable))
                .setMinTimestamp(sstable.getMinTimestamp())
                .setMaxTimestamp(sstable.getMaxTimestamp());
        // The upper bound itself is also the lower bound of the next flush.
        getLocalIntervals(sstable)
                .upperBound()
                .ifPresent(bound -> summary.setCommitLogSegment(bound.segmentId)
                        .setCommitLogOffset(Math.max(0, bound.position - 1)));
        getLocalIntervals(sstable)
                .lowerBound()
                .ifPresent(bound ->
                        summary.setCommitLogStartSegment(bound.segmentId).setCommitLogStartOffset(bound.position));
        return summary.build();
    }

    /** The histogram's sizes are estimates, but its count is exact. */
    static long countPartitions(SSTableReader sstable) {
        return sstable.getEstimatedPartitionSize().count();
    }

    /** Cassandra's offline tools record no host ID. */
    static boolean isWrittenLocally(SSTableReader sstable) {
        UUID origin = sstable.getSSTableMetadata().originatingHostId;
        return origin == null || origin.equals(StorageService.instance.getLocalHostUUID());
    }

    /** A file that was streamed whole or imported has another node's intervals, which a compaction drops. */
    public static IntervalSet<CommitLogPosition> getLocalIntervals(SSTableReader sstable) {
        return isWrittenLocally(sstable) ? sstable.getSSTableMetadata().commitLogIntervals : IntervalSet.empty();
    }

    /** After a restart, Cassandra uses the ID of a deleted SSTable again, and {@code onDiskLength()} can differ. */
    private static long computeFingerprint(SSTableReader sstable) {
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

    private synchronized boolean needsRewrite() {
        return bytesUntilRewrite <= 0;
    }

    /** Holds the monitor for one table at a time, so that a flush never waits for the whole file or for a sync. */
    private void rewriteFile() throws IOException {
        FileOutputStream replacement = LedgerFiles.openReplacement(file);
        try {
            synchronized (this) {
                outputs.add(replacement);
            }
            tables.values().forEach(this::appendTable);
            // If a write has failed, the stream is closed and this throws.
            LedgerFiles.commitReplacement(file, replacement);
        } catch (IOException | RuntimeException e) {
            closeOutputs(replacement::equals);
            throw e;
        }
        long fileBytes = Files.size(file);
        synchronized (this) {
            closeOutputs(output -> !output.equals(replacement));
            bytesUntilRewrite = outputs.isEmpty() ? 0 : Math.max(MIN_REWRITE_BYTES, fileBytes);
        }
    }

    private synchronized void appendTable(WatchedTable table) {
        appendChange(table, table.store.getSSTables(SSTableSet.CANONICAL), List.of());
    }

    private void appendChange(WatchedTable table, Iterable<SSTableReader> added, Iterable<SSTableReader> removed) {
        InventoryChange.Builder change = InventoryChange.newBuilder()
                .setTableId(table.store.metadata.id.toString())
                .setTimeMillis(System.currentTimeMillis())
                .setProcessStartMillis(TransactionFinisher.getProcessStartMillis())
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
        InventoryChange record = change.build();
        bytesUntilRewrite -= record.getSerializedSize();
        for (FileOutputStream output : List.copyOf(outputs)) {
            try {
                record.writeDelimitedTo(output);
            } catch (IOException e) {
                // The rewrite reports the failure if it lasts.
                bytesUntilRewrite = 0;
                closeOutputs(output::equals);
            }
        }
    }

    private synchronized void closeOutputs(Predicate<FileOutputStream> isSelected) {
        outputs.stream().filter(isSelected).forEach(FileUtils::closeQuietly);
        outputs.removeIf(isSelected);
    }

    @Override
    public void close() {
        tables.keySet().forEach(tracker -> tracker.unsubscribe(this));
        closeOutputs(output -> true);
    }
}
