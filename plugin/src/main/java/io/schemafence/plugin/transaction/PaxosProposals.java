package io.schemafence.plugin.transaction;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DataRange;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.filter.ColumnFilter;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.sstable.SSTableReadsListener;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.DistributedMetadataLogKeyspace;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.service.paxos.PaxosState;
import org.apache.cassandra.service.paxos.uncommitted.PaxosKeyState;
import org.apache.cassandra.service.paxos.uncommitted.PaxosRows;
import org.apache.cassandra.service.paxos.uncommitted.PaxosUncommittedTracker;
import org.apache.cassandra.service.paxos.uncommitted.UncommittedPaxosKey;
import org.apache.cassandra.service.paxos.uncommitted.UncommittedTableData;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.CloseableIterator;
import org.apache.cassandra.utils.memory.HeapCloner;

/**
 * Finds the partitions for which this node may have accepted a Paxos proposal without committing it. Cassandra's own
 * iterator scans the memtables of system.paxos once for each table and copies their keys to the heap, so it is not used.
 */
public final class PaxosProposals {
    private static final Method GET_TABLE_STATE =
            findMethod(PaxosUncommittedTracker.class, "getTableState", TableId.class);
    private static final Method OPEN_ITERATOR = findMethod(UncommittedTableData.class, "iterator", Collection.class);
    private static final Method LOAD_TABLE_STATE =
            findMethod(UncommittedTableData.class, "load", File.class, TableId.class);
    private static final Pattern SHORT_ID_FILE_NAME = Pattern.compile(".*-(tid:\\p{XDigit}+)-\\d+\\.paxos");

    /** At its start, the tracker ignores the files whose table ID is not written as a UUID. Only a later flush for that table loads them. */
    private static final Supplier<Set<TableId>> IGNORED_TABLE_IDS = Suppliers.memoize(
            () -> Stream.of(PaxosState.uncommittedTracker().getDirectory().listNamesUnchecked())
                    .map(SHORT_ID_FILE_NAME::matcher)
                    .filter(Matcher::matches)
                    .map(name -> TableId.fromString(name.group(1)))
                    .collect(Collectors.toSet()));

    private static volatile boolean hadState;

    /** The operation count of each memtable of system.paxos before the last scan, which found no row of another table. */
    private static volatile Map<Long, Long> scannedOperationCounts = Map.of();

    private PaxosProposals() {}

    /** Returns whether the node has, or once had, Paxos state for any table but the metadata log. It reads no file. */
    static boolean hasState() {
        if (hadState) {
            return true;
        }
        TableId logTableId = DistributedMetadataLogKeyspace.LOG_TABLE_ID;
        // A write is counted after it is applied and before it is acknowledged.
        Map<Long, Long> operationCounts = Streams.stream(
                        getStore().getTracker().getView().getAllMemtables())
                .collect(Collectors.toMap(Memtable::getMemtableId, Memtable::operationCount));
        if ((operationCounts.equals(scannedOperationCounts)
                        || visitUnflushedRows(
                                (key, row) -> PaxosRows.getTableId(row).equals(logTableId)))
                && listFlushedTables().stream().allMatch(logTableId::equals)) {
            scannedOperationCounts = operationCounts;
            return false;
        }
        hadState = true;
        return true;
    }

    /** Returns the tables for which the node has, or once had, Paxos state. It reads no file. */
    public static Set<TableId> listTablesWithState() {
        Set<TableId> tableIds = new HashSet<>();
        visitUnflushedRows((key, row) -> {
            tableIds.add(PaxosRows.getTableId(row));
            return true;
        });
        // A flush passes a table to the tracker before it discards the memtable.
        tableIds.addAll(listFlushedTables());
        return tableIds;
    }

    /**
     * Passes the partitions of {@code tableIds} whose proposal is in a memtable. Call it before {@link #visitFlushedKeys},
     * because a flush moves them there. {@code visitor} must not block.
     */
    static void visitUnflushedKeys(Set<TableId> tableIds, BiConsumer<TableId, DecoratedKey> visitor) {
        ColumnMetadata proposalColumn = getStore().metadata().getColumn(ByteBufferUtil.bytes("proposal_ballot"));
        visitUnflushedRows((key, row) -> {
            // A commit deletes the proposal.
            Cell<?> proposal = row.getCell(proposalColumn);
            if (proposal != null
                    && !proposal.isTombstone()
                    && tableIds.contains(PaxosRows.getTableId(row))
                    && mayWriteRows(row)) {
                visitor.accept(PaxosRows.getTableId(row), HeapCloner.instance.clone(key));
            }
            return true;
        });
    }

    /** Passes the partitions that Cassandra's files of uncommitted state list for {@code tableId}. Returns false as soon as {@code visitor} does. */
    static boolean visitFlushedKeys(TableId tableId, Predicate<DecoratedKey> visitor)
            throws ReflectiveOperationException {
        try (CloseableIterator<UncommittedPaxosKey> keys = PaxosKeyState.toUncommittedInfo(openFlushedKeys(tableId))) {
            return Iterators.all(keys, key -> visitor.test(key.getKey()));
        }
    }

    @SuppressWarnings("unchecked")
    private static CloseableIterator<PaxosKeyState> openFlushedKeys(TableId tableId)
            throws ReflectiveOperationException {
        PaxosUncommittedTracker tracker = PaxosState.uncommittedTracker();
        Token minimum = DatabaseDescriptor.getPartitioner().getMinimumToken();
        List<Range<Token>> ring = List.of(new Range<>(minimum, minimum));
        if (!tracker.tableIds().contains(tableId)) {
            if (!IGNORED_TABLE_IDS.get().contains(tableId)) {
                return CloseableIterator.empty();
            }
            // The lock excludes flushes, whose temporary files a load deletes. The state stays outside the tracker,
            // whose own repairs ignore truncations.
            synchronized (tracker) {
                if (!tracker.tableIds().contains(tableId)) {
                    return (CloseableIterator<PaxosKeyState>)
                            OPEN_ITERATOR.invoke(LOAD_TABLE_STATE.invoke(null, tracker.getDirectory(), tableId), ring);
                }
            }
        }
        return (CloseableIterator<PaxosKeyState>) OPEN_ITERATOR.invoke(GET_TABLE_STATE.invoke(tracker, tableId), ring);
    }

    private static Set<TableId> listFlushedTables() {
        return Sets.union(PaxosState.uncommittedTracker().tableIds(), IGNORED_TABLE_IDS.get());
    }

    /** Reads and failed conditions propose empty updates, which are never committed. */
    private static boolean mayWriteRows(Row row) {
        try {
            return !PaxosRows.getAccepted(row, 0, 0).update.isEmpty();
        } catch (RuntimeException e) {
            // The failure recurs when the table's proposals are loaded, where it affects no other table.
            return true;
        }
    }

    /** Returns false as soon as {@code visitor} does. */
    private static boolean visitUnflushedRows(BiPredicate<DecoratedKey, Row> visitor) {
        ColumnFamilyStore store = getStore();
        try (var readGroup = store.readOrdering.start()) {
            for (Memtable memtable : store.getTracker().getView().getAllMemtables()) {
                try (UnfilteredPartitionIterator partitions = memtable.partitionIterator(
                        ColumnFilter.all(store.metadata()),
                        DataRange.allData(store.getPartitioner()),
                        SSTableReadsListener.NOOP_LISTENER)) {
                    if (!Iterators.all(partitions, partition -> visitRows(partition, visitor))) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private static boolean visitRows(UnfilteredRowIterator partition, BiPredicate<DecoratedKey, Row> visitor) {
        try (partition) {
            return Iterators.all(
                    partition, item -> !(item instanceof Row row) || visitor.test(partition.partitionKey(), row));
        }
    }

    private static ColumnFamilyStore getStore() {
        return Keyspace.open(SchemaConstants.SYSTEM_KEYSPACE_NAME).getColumnFamilyStore(SystemKeyspace.PAXOS);
    }

    static Method findMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
        try {
            Method method = owner.getDeclaredMethod(name, parameterTypes);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }
}
