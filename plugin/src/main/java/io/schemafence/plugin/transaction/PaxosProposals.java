package io.schemafence.plugin.transaction;

import com.google.common.collect.Iterators;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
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
final class PaxosProposals {
    private static final Method GET_TABLE_STATE =
            findMethod(PaxosUncommittedTracker.class, "getTableState", TableId.class);
    private static final Method OPEN_ITERATOR = findMethod(UncommittedTableData.class, "iterator", Collection.class);

    private PaxosProposals() {}

    /** Returns whether the node has Paxos state for any table but the metadata log. It reads no file. */
    static boolean hasState() {
        TableId logTableId = DistributedMetadataLogKeyspace.LOG_TABLE_ID;
        return !visitUnflushedRows((key, row) -> PaxosRows.getTableId(row).equals(logTableId))
                || !PaxosState.uncommittedTracker().tableIds().stream().allMatch(logTableId::equals);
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
    @SuppressWarnings("unchecked")
    static boolean visitFlushedKeys(TableId tableId, Predicate<DecoratedKey> visitor)
            throws ReflectiveOperationException {
        Object state = GET_TABLE_STATE.invoke(PaxosState.uncommittedTracker(), tableId);
        if (state == null) {
            return true;
        }
        Token minimum = DatabaseDescriptor.getPartitioner().getMinimumToken();
        try (CloseableIterator<UncommittedPaxosKey> keys =
                PaxosKeyState.toUncommittedInfo((CloseableIterator<PaxosKeyState>)
                        OPEN_ITERATOR.invoke(state, List.of(new Range<>(minimum, minimum))))) {
            return Iterators.all(keys, key -> visitor.test(key.getKey()));
        }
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

    private static Method findMethod(Class<?> owner, String name, Class<?> parameterType) {
        try {
            Method method = owner.getDeclaredMethod(name, parameterType);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }
}
