package io.schemafence.plugin.replica;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Streams;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.plugin.InventoryChange;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;
import org.slf4j.LoggerFactory;

/** Compares the SSTable inventory that the previous plugin instance left with the node's live SSTables. */
final class InventoryCheck {
    private static final int PAGE_ROW_COUNT = 1_000;
    private static final Pattern SCRUB_SNAPSHOT = Pattern.compile("(\\d{1,18})-pre-scrub-.*");

    private record TableState(TableId id, TableInventory recorded, TableInventory.LiveTable live, long scrubMillis) {}

    private InventoryCheck() {}

    /**
     * Returns a gap for each table that has lost data since an earlier process recorded it.
     *
     * @throws IOException also if {@code metadata} is older than a recorded table
     */
    static Map<TableId, TableGap> findLosses(Path file, ClusterMetadata metadata) throws IOException {
        Function<String, ImmutableRangeSet<Long>> ownedRanges = LocalReplica.indexRanges(metadata, 1);
        Function<String, ImmutableRangeSet<Long>> sharedRanges = LocalReplica.indexSharedRanges(metadata);
        List<TableState> tables = new ArrayList<>();
        for (Map.Entry<TableId, TableInventory> entry : readInventories(file).entrySet()) {
            TableId id = entry.getKey();
            TableInventory inventory = entry.getValue();
            ColumnFamilyStore store = ColumnFamilyStore.getIfExists(id);
            if (store == null || metadata.schema.getTableMetadata(id) == null) {
                if (inventory.getEpoch() > metadata.epoch.getEpoch()) {
                    throw new IOException("File %s holds table %s of epoch %d, but the node is at epoch %d"
                            .formatted(file, id, inventory.getEpoch(), metadata.epoch.getEpoch()));
                }
            } else if (!inventory.isRecordedByProcess(TransactionFinisher.getProcessStartMillis())) {
                // Read before the files, so that a flush in between does not look rewritten.
                long flushedBytes = store.metric.bytesFlushed.getCount();
                boolean isFlushing =
                        !store.getTracker().getView().flushingMemtables.isEmpty();
                Supplier<Set<String>> obsoleteIds = Suppliers.memoize(() -> listObsoleteIds(store));
                tables.add(new TableState(
                        id,
                        inventory,
                        new TableInventory.LiveTable(
                                listLiveSstables(store),
                                ownedRanges.apply(store.getKeyspaceName()),
                                TransactionFinisher.getProcessStartMillis(),
                                SystemKeyspace.getTruncatedAt(id),
                                store.gcBefore(FBUtilities.nowInSeconds()),
                                isFlushing ? 0 : estimateRewrittenFlushBytes(store, flushedBytes),
                                sstableId -> obsoleteIds.get().contains(sstableId)
                                        ? System.currentTimeMillis()
                                        : readDeletionMillis(store, sstableId)),
                        readScrubMillis(store)));
            }
        }
        // Read after the files of all tables, so that it has each compaction that has replaced one of them.
        Supplier<ListMultimap<String, TableInventory.Compaction>> compactions =
                Suppliers.memoize(() -> readCompactions(file.toFile().lastModified()));
        Map<TableId, TableGap> gaps = new HashMap<>();
        for (TableState table : tables) {
            TableMetadata schema = metadata.schema.getTableMetadata(table.id());
            String name = schema.keyspace + "." + schema.name;
            Optional<String> loss = table.recorded()
                    .findLoss(table.live(), () -> compactions.get().get(name))
                    .or(() -> table.recorded().findScrubLoss(table.live(), table.scrubMillis()));
            if (loss.isPresent()) {
                LoggerFactory.getLogger(InventoryCheck.class)
                        .warn("schemafence reports files_lost: table {} has lost {}", name, loss.get());
                gaps.put(
                        table.id(),
                        TableGap.forLoss(
                                DataGap.Cause.FILES_LOST,
                                sharedRanges.apply(schema.keyspace),
                                table.recorded().hasRepairedData()));
            }
        }
        return gaps;
    }

    /** Ignores a last record that a crash or a full disk has cut short. */
    static Map<TableId, TableInventory> readInventories(Path file) throws IOException {
        Map<TableId, TableInventory> inventories = new HashMap<>();
        if (Files.exists(file)) {
            try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
                for (InventoryChange change; (change = InventoryChange.parseDelimitedFrom(input)) != null; ) {
                    inventories
                            .computeIfAbsent(TableId.fromString(change.getTableId()), id -> new TableInventory())
                            .applyChange(change);
                }
            } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
                PluginThreads.logFailure("File " + file + " ends with an incomplete record", e);
            }
        }
        return inventories;
    }

    private static List<TableInventory.LiveSstable> listLiveSstables(ColumnFamilyStore store) {
        return Streams.stream(store.getSSTables(SSTableSet.CANONICAL))
                .map(sstable -> new TableInventory.LiveSstable(
                        SstableInventory.summarizeSstable(sstable),
                        SstableInventory.isWrittenLocally(sstable),
                        SstableInventory.getLocalIntervals(sstable),
                        sstable.header.stats().minTimestamp))
                .toList();
    }

    /** Returns when {@code nodetool scrub} last took its snapshot of the table, or -1. */
    private static long readScrubMillis(ColumnFamilyStore store) {
        return store.getDirectories().getCFDirectories().stream()
                .flatMap(directory -> Stream.ofNullable(directory
                        .toPath()
                        .resolve(Directories.SNAPSHOT_SUBDIR)
                        .toFile()
                        .list()))
                .flatMap(Arrays::stream)
                .map(SCRUB_SNAPSHOT::matcher)
                .filter(Matcher::matches)
                .mapToLong(name -> Long.parseLong(name.group(1)))
                .max()
                .orElse(-1);
    }

    /** Cassandra's average of flush sizes is exact after one flush. Otherwise, the uncompressed size is the upper bound. */
    private static long estimateRewrittenFlushBytes(ColumnFamilyStore store, long flushedBytes) {
        long uncompressedBytes = Math.max(0, flushedBytes - sumLiveFlushedBytes(store));
        return uncompressedBytes > 0 && store.metric.memtableSwitchCount.getCount() == 1
                ? Math.max(1, (long) store.metric.flushSizeOnDisk.get())
                : uncompressedBytes;
    }

    /** Adds up the files with writes only from this process's commit log, whose segment IDs start at or after its start time. */
    private static long sumLiveFlushedBytes(ColumnFamilyStore store) {
        return Streams.stream(store.getSSTables(SSTableSet.CANONICAL))
                .filter(sstable -> SstableInventory.getLocalIntervals(sstable)
                        .lowerBound()
                        .filter(bound -> bound.segmentId >= TransactionFinisher.getProcessStartMillis())
                        .isPresent())
                .mapToLong(SSTableReader::uncompressedLength)
                .sum();
    }

    /** Lists the files that a transaction is about to delete. Call it first, since their tombstones precede their deletion. */
    private static Set<String> listObsoleteIds(ColumnFamilyStore store) {
        return store.getDirectories().getCFDirectories().stream()
                .flatMap(directory -> LifecycleTransaction.getFiles(
                        directory.toPath(),
                        (file, type) -> type == Directories.FileType.TEMPORARY
                                && file.name().endsWith("-Data.db"),
                        Directories.OnTxnErr.IGNORE)
                        .stream())
                .map(file -> Descriptor.fromFile(file).id.toString())
                .collect(Collectors.toSet());
    }

    /**
     * Cassandra writes a tombstone to system.sstable_activity_v2 for each SSTable that it deletes. Under
     * {@code best_effort}, those include unreadable ones, whose loss {@link UnreadableDirectories} reports.
     */
    private static long readDeletionMillis(ColumnFamilyStore store, String sstableId) {
        ColumnFamilyStore activity = Keyspace.open(SchemaConstants.SYSTEM_KEYSPACE_NAME)
                .getColumnFamilyStore(SystemKeyspace.SSTABLE_ACTIVITY_V2);
        ByteBuffer key = ((CompositeType) activity.metadata().partitionKeyType)
                .decompose(store.getKeyspaceName(), store.name, sstableId);
        SinglePartitionReadCommand command =
                SinglePartitionReadCommand.fullPartitionRead(activity.metadata(), FBUtilities.nowInSeconds(), key);
        try (ReadExecutionController controller = command.executionController();
                UnfilteredRowIterator partition = command.queryMemtableAndDisk(activity, controller)) {
            long millis = TimeUnit.MICROSECONDS.toMillis(
                    partition.partitionLevelDeletion().markedForDeleteAt());
            // The output of an earlier process's rewrite may have been lost since.
            return millis >= TransactionFinisher.getProcessStartMillis() ? millis : 0;
        }
    }

    /** Returns, by qualified table name, the compactions that ended after the inventory's last record. */
    private static ListMultimap<String, TableInventory.Compaction> readCompactions(long lastRecordMillis) {
        ListMultimap<String, TableInventory.Compaction> compactions =
                MultimapBuilder.hashKeys().arrayListValues().build();
        for (UntypedResultSet.Row row : QueryProcessor.executeInternalWithPaging(
                "SELECT keyspace_name, columnfamily_name, compacted_at, bytes_in, bytes_out FROM system.compaction_history",
                PAGE_ROW_COUNT)) {
            if (row.getLong("compacted_at") >= lastRecordMillis) {
                compactions.put(
                        row.getString("keyspace_name") + "." + row.getString("columnfamily_name"),
                        new TableInventory.Compaction(
                                row.getLong("compacted_at"), row.getLong("bytes_in"), row.getLong("bytes_out")));
            }
        }
        return compactions;
    }
}
