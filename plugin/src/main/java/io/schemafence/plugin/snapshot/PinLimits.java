package io.schemafence.plugin.snapshot;

import com.google.common.collect.Streams;
import io.schemafence.plugin.base.BasePlan;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.log.CutRequest;
import java.util.List;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.TableMetadata;

/** Bounds what the cut of a backup with {@code max_pin_bytes} pins. */
final class PinLimits {
    /** Pinning and storing an empty table's base takes about a millisecond. */
    private static final int MAX_BACKUP_TABLE_COUNT = 256;

    /** About the size of a small SSTable's components other than Data.db. */
    private static final long SSTABLE_METADATA_BYTES = 8 << 10;

    private PinLimits() {}

    /** Returns {@code plan} without the tables that exceed the limits of {@code request}. */
    static BasePlan limitPlan(BasePlan plan, CutRequest request) {
        if (request.getMaxPinBytes() == 0 || fitsBackup(plan, request.getMaxPinBytes())) {
            return plan;
        }
        // A backup uses no node that lacks a table, so any pin would only delay the answer.
        return plan.withTables(
                plan.reusedTables().stream()
                        .filter(reused -> reused.addedSstables().isEmpty())
                        .toList(),
                List.of());
    }

    private static boolean fitsBackup(BasePlan plan, long maxBytes) {
        List<TableMetadata> newBases = plan.fallbacks().stream()
                .filter(fallback -> fallback.newBase().isPresent())
                .map(BasePlan.Fallback::table)
                .toList();
        long addedBytes =
                plan.reusedTables().stream().mapToLong(PinLimits::sumAddedBytes).sum();
        return newBases.size() <= MAX_BACKUP_TABLE_COUNT
                && newBases.stream().mapToLong(PinLimits::estimateSize).sum() + addedBytes <= maxBytes;
    }

    static long sumAddedBytes(BasePlan.ReusedTable reused) {
        return reused.addedSstables().stream()
                .mapToLong(PinLimits::estimateSize)
                .sum();
    }

    static long estimateSize(SSTableReader sstable) {
        return sstable.onDiskLength() + SSTABLE_METADATA_BYTES;
    }

    static long estimateSize(TableMetadata table) {
        ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
        if (store == null) {
            return 0;
        }
        View view = store.getTracker().getView();
        return view.liveSSTables().stream()
                        .mapToLong(SSTableReader::onDiskLength)
                        .sum()
                + Streams.stream(view.getAllMemtables())
                        .mapToLong(Memtable::getLiveDataSize)
                        .sum();
    }
}
