package io.schemafence.plugin.seal;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import io.schemafence.plugin.base.BaseRules;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DataRange;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.compaction.CompactionHistoryTabularData;
import org.apache.cassandra.db.filter.ColumnFilter;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.marshal.MapType;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredSource;
import org.apache.cassandra.io.sstable.SSTableReadsListener;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.TimeUUID;
import org.apache.cassandra.utils.concurrent.OpOrder;

/**
 * The recent rows of {@code system.compaction_history} whose operations change no read. A query would scan a week of rows, so
 * this reads only the memtables and the recent SSTables.
 */
final class CompactionHistory {
    record Compaction(UUID id, long endMillis, long inputBytes, long outputBytes) {}

    private final ColumnFamilyStore store =
            Keyspace.open(SchemaConstants.SYSTEM_KEYSPACE_NAME).getColumnFamilyStore(SystemKeyspace.COMPACTION_HISTORY);
    private final SetMultimap<List<String>, Compaction> compactionsByName = HashMultimap.create();
    private final long startMicros;

    private CompactionHistory(long startMillis) {
        startMicros = TimeUnit.MILLISECONDS.toMicros(startMillis);
    }

    static CompactionHistory readSince(long startMillis) {
        CompactionHistory history = new CompactionHistory(startMillis);
        history.readSources();
        return history;
    }

    /** Returns the compactions of {@code table} that ended from {@code startMillis} to {@code endMillis}. */
    List<Compaction> listCompactions(TableMetadata table, long startMillis, long endMillis) {
        return compactionsByName.get(List.of(table.keyspace, table.name)).stream()
                .filter(compaction -> compaction.endMillis() >= startMillis && compaction.endMillis() <= endMillis)
                .toList();
    }

    private void readSources() {
        OpOrder.Group memtableGuard = store.readOrdering.start();
        try (memtableGuard;
                ColumnFamilyStore.RefViewFragment view = store.selectAndReference(
                        View.select(SSTableSet.CANONICAL, sstable -> sstable.getMaxTimestamp() >= startMicros))) {
            Iterables.<UnfilteredSource>concat(view.memtables, view.sstables).forEach(this::readSource);
        }
    }

    private void readSource(UnfilteredSource source) {
        try (UnfilteredPartitionIterator partitions = source.partitionIterator(
                ColumnFilter.all(store.metadata()),
                DataRange.allData(store.getPartitioner()),
                SSTableReadsListener.NOOP_LISTENER)) {
            while (partitions.hasNext()) {
                try (UnfilteredRowIterator partition = partitions.next()) {
                    if (partition.hasNext()
                            && partition.next() instanceof Row row
                            && row.primaryKeyLivenessInfo().timestamp() >= startMicros) {
                        addCompaction(partition.partitionKey().getKey(), row);
                    }
                }
            }
        }
    }

    private void addCompaction(ByteBuffer key, Row row) {
        String type = MapType.getInstance(UTF8Type.instance, UTF8Type.instance, false)
                .compose(row.getCell(getColumn("compaction_properties")).buffer())
                .get(CompactionHistoryTabularData.COMPACTION_TYPE_PROPERTY);
        if (BaseRules.NEUTRAL_OPERATIONS.stream().anyMatch(operation -> operation.type.equals(type))) {
            compactionsByName.put(
                    List.of(readText(row, "keyspace_name"), readText(row, "columnfamily_name")),
                    new Compaction(
                            TimeUUID.deserialize(key).asUUID(),
                            readLong(row, "compacted_at"),
                            readLong(row, "bytes_in"),
                            readLong(row, "bytes_out")));
        }
    }

    private String readText(Row row, String columnName) {
        return UTF8Type.instance.compose(row.getCell(getColumn(columnName)).buffer());
    }

    private long readLong(Row row, String columnName) {
        return ByteBufferUtil.toLong(row.getCell(getColumn(columnName)).buffer());
    }

    private ColumnMetadata getColumn(String name) {
        return store.metadata().getColumn(ByteBufferUtil.bytes(name));
    }
}
