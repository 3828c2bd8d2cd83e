package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Streams;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.plugin.InventoryChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.slf4j.LoggerFactory;

/**
 * Compares the inventory of the previous process with the SSTables that the node has opened, and then watches the replay of
 * the commit log until the new inventory listens. Thread-safe.
 */
public final class InventoryCheck implements INotificationConsumer, AutoCloseable {
    private final Map<ColumnFamilyStore, TableInventory> inventories = new HashMap<>();
    private final Set<ColumnFamilyStore> unreplayedTables = ConcurrentHashMap.newKeySet();
    private final Map<ColumnFamilyStore, String> lossesByTable = new ConcurrentHashMap<>();

    private final Path directory;
    private volatile boolean isFinished;

    private InventoryCheck(Path directory) {
        this.directory = directory;
    }

    /** Durably records a crash and the lost SSTables. The node must have opened its tables, and not yet replayed or compacted. */
    public static InventoryCheck start(Path directory) throws IOException {
        GapLedger ledger = GapLedger.open(directory);
        long observationId = CrashMonitor.recordProcess(directory, ledger, true).getObservationId();
        Map<TableId, TableInventory> recorded =
                readInventories(directory.resolve(SstableInventory.FILE_NAME), observationId);
        ClusterMetadata metadata = ClusterMetadata.current();
        if (recorded.values().stream().anyMatch(table -> table.hasDataAfter(metadata.epoch.getEpoch()))) {
            // Cassandra flushes each entry of the metadata log before it applies it.
            ledger.recordDiskLoss(DataGap.Cause.FILES_LOST);
        }
        InventoryCheck check = new InventoryCheck(directory);
        LocalReplica.streamTables(metadata).forEach(table -> {
            ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
            if (store != null) {
                check.inventories.put(store, recorded.getOrDefault(table.id, new TableInventory()));
            }
        });
        check.inventories.forEach(check::checkTable);
        check.recordLosses(ledger);
        check.inventories.keySet().forEach(store -> store.getTracker().subscribe(check));
        return check;
    }

    static Map<TableId, TableInventory> readInventories(Path file, long observationId) throws IOException {
        Map<TableId, TableInventory> inventories = new HashMap<>();
        RecordFile.readRecords(file, InventoryChange.parser(), change -> {
            if (change.getObservationId() == observationId) {
                inventories
                        .computeIfAbsent(TableId.fromString(change.getTableId()), id -> new TableInventory())
                        .applyChange(change);
            }
        });
        return inventories;
    }

    private void checkTable(ColumnFamilyStore store, TableInventory inventory) {
        Iterable<SSTableReader> sstables = store.getSSTables(SSTableSet.CANONICAL);
        inventory
                .findLostSstables(Streams.stream(sstables)
                        .map(SstableInventory::computeFingerprint)
                        .collect(Collectors.toSet()))
                .ifPresent(loss -> lossesByTable.put(store, loss));
        if (inventory.needsReplay()) {
            unreplayedTables.add(store);
            // A process that was killed during its start can have replayed them.
            checkFlush(store, sstables);
        }
    }

    private void checkFlush(ColumnFamilyStore store, Iterable<SSTableReader> flushed) {
        TableInventory inventory = inventories.get(store);
        for (SSTableReader sstable : flushed) {
            if (inventory != null
                    && inventory.isReplayedBy(
                            SstableInventory.computeFingerprint(sstable), sstable.header.stats().minTimestamp)) {
                unreplayedTables.remove(store);
            }
        }
    }

    @Override
    public void handleNotification(INotification notification, Object sender) {
        ColumnFamilyStore store = ((Tracker) sender).cfstore;
        if (notification instanceof SSTableAddedNotification added
                && added.memtable().isPresent()) {
            checkFlush(store, added.added);
        } else if (notification instanceof SSTableListChangedNotification changed
                && ScrubMonitor.hasDiscardedRows(changed)) {
            lossesByTable.put(store, "rows that a scrub has discarded");
        }
    }

    /** Durably records the losses since {@link #start}. The replay must have ended. */
    void finishCheck(GapLedger ledger) throws IOException {
        unreplayedTables.forEach(
                store -> lossesByTable.put(store, "unflushed writes, which the commit log did not replay"));
        recordLosses(ledger);
    }

    /** The new inventory has replaced the old one, and listens. */
    void endCheck() {
        isFinished = true;
        close();
    }

    private void recordLosses(GapLedger ledger) throws IOException {
        ClusterMetadata metadata = ClusterMetadata.current();
        Function<String, ImmutableRangeSet<Long>> sharedRanges = LocalReplica.indexSharedRanges(metadata);
        Map<TableId, TableGap> gaps = new HashMap<>();
        inventories.forEach((store, inventory) -> {
            String loss = lossesByTable.remove(store);
            TableMetadata table = metadata.schema.getTableMetadata(store.metadata.id);
            if (loss != null
                    && table != null
                    && store.isValid()
                    && !inventory.isTruncated(SystemKeyspace.getTruncatedAt(table.id))) {
                LoggerFactory.getLogger(InventoryCheck.class)
                        .warn("schemafence reports files_lost: table {} has lost {}", table, loss);
                gaps.put(
                        table.id,
                        TableGap.forLoss(
                                DataGap.Cause.FILES_LOST,
                                sharedRanges.apply(table.keyspace),
                                inventory.hasRepairedData()));
            }
        });
        ledger.markTables(metadata, table -> gaps.containsKey(table.id));
        ledger.recordLosses(gaps);
    }

    /** Before {@link #endCheck}, this begins a period without the plugin. */
    @Override
    public void close() {
        if (!isFinished) {
            CrashMonitor.forgetProcess(directory);
        }
        inventories.keySet().forEach(store -> store.getTracker().unsubscribe(this));
    }
}
