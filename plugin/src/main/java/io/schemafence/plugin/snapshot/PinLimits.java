package io.schemafence.plugin.snapshot;

import com.google.common.collect.Streams;
import io.schemafence.plugin.base.BasePlan;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.log.CutRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;

/** Bounds what the cut of a recovery point, or one with {@code max_pin_bytes}, pins. See journal/recovery-points.md. */
final class PinLimits {
    private static final long MAX_POINT_BYTES = 8 << 20;
    private static final int MAX_POINT_TABLE_COUNT = 64;

    /** Pinning and storing an empty table's base takes about a millisecond. */
    private static final int MAX_BACKUP_TABLE_COUNT = 256;

    /** About the size of a small SSTable's components other than Data.db. */
    private static final long SSTABLE_METADATA_BYTES = 8 << 10;

    private PinLimits() {}

    /** Returns {@code plan} without the tables that exceed the limits of {@code request}. */
    static BasePlan limitPlan(BasePlan plan, CutRequest request) {
        if (request.getPoint()) {
            return limitPoint(plan);
        } else if (request.getMaxPinBytes() == 0 || fitsBackup(plan, request.getMaxPinBytes())) {
            return plan;
        }
        // A backup uses no node that lacks a table, so any pin would only delay the answer.
        return plan.withTables(limitReusedTables(plan.reusedTables(), 0), List.of());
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

    /** Keeps all of system_auth, and what fits the limits: the smallest fallbacks that yield a base, then added SSTables. */
    private static BasePlan limitPoint(BasePlan plan) {
        List<Map.Entry<BasePlan.Fallback, Long>> candidates = plan.fallbacks().stream()
                .filter(fallback ->
                        !isAlwaysKept(fallback) && fallback.newBase().isPresent())
                .map(fallback -> Map.entry(fallback, estimateSize(fallback.table())))
                .sorted(Map.Entry.comparingByValue())
                .limit(MAX_POINT_TABLE_COUNT)
                .toList();
        List<BasePlan.Fallback> pinned = new ArrayList<>();
        plan.fallbacks().stream().filter(PinLimits::isAlwaysKept).forEach(pinned::add);
        long remainingBytes = MAX_POINT_BYTES;
        for (Map.Entry<BasePlan.Fallback, Long> candidate : candidates) {
            if (candidate.getValue() <= remainingBytes) {
                pinned.add(candidate.getKey());
                remainingBytes -= candidate.getValue();
            }
        }
        return plan.withTables(limitReusedTables(plan.reusedTables(), remainingBytes), pinned);
    }

    /** A base is never used without its added SSTables: after a repair or a moved range, coverage counts on their rows. */
    private static List<BasePlan.ReusedTable> limitReusedTables(List<BasePlan.ReusedTable> tables, long maxBytes) {
        List<BasePlan.ReusedTable> selected = new ArrayList<>();
        long remainingBytes = maxBytes;
        for (BasePlan.ReusedTable reused : tables) {
            long addedBytes = sumAddedBytes(reused);
            if (addedBytes <= remainingBytes) {
                selected.add(reused);
                remainingBytes -= addedBytes;
            }
        }
        return selected;
    }

    private static long sumAddedBytes(BasePlan.ReusedTable reused) {
        return reused.addedSstables().stream()
                .mapToLong(sstable -> sstable.onDiskLength() + SSTABLE_METADATA_BYTES)
                .sum();
    }

    /** A table without a store pins nothing, and the snapshot must name it as dropped, which costs a point no coverage. */
    private static boolean isAlwaysKept(BasePlan.Fallback fallback) {
        TableMetadata table = fallback.table();
        return table.keyspace.equals(SchemaConstants.AUTH_KEYSPACE_NAME)
                || TableStores.findStore(table.keyspace, table.id) == null;
    }

    private static long estimateSize(TableMetadata table) {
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
