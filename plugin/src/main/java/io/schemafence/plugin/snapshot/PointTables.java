package io.schemafence.plugin.snapshot;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.base.BasePlan;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;

/** Bounds what the cut of a recovery point pins. See journal/recovery-points.md. */
final class PointTables {
    private static final long MAX_PINNED_BYTES = 8 << 20;
    private static final int MAX_PINNED_TABLE_COUNT = 64;

    /** About the size of a small SSTable's components other than Data.db. */
    private static final long SSTABLE_METADATA_BYTES = 8 << 10;

    private PointTables() {}

    /** Returns {@code plan} with all of system_auth, and what fits the limits: the smallest fallbacks that yield a base, added SSTables. */
    static BasePlan limitPlan(BasePlan plan) {
        List<Map.Entry<BasePlan.Fallback, Long>> candidates = plan.fallbacks().stream()
                .filter(fallback -> !holdsRoles(fallback) && fallback.newBase().isPresent())
                .map(fallback -> Map.entry(fallback, estimateSize(fallback.table())))
                .sorted(Map.Entry.comparingByValue())
                .limit(MAX_PINNED_TABLE_COUNT)
                .toList();
        List<BasePlan.Fallback> pinned = new ArrayList<>();
        plan.fallbacks().stream().filter(PointTables::holdsRoles).forEach(pinned::add);
        long remainingBytes = MAX_PINNED_BYTES;
        for (Map.Entry<BasePlan.Fallback, Long> candidate : candidates) {
            if (candidate.getValue() <= remainingBytes) {
                pinned.add(candidate.getKey());
                remainingBytes -= candidate.getValue();
            }
        }
        return new BasePlan(plan.cut(), limitReusedTables(plan.reusedTables(), remainingBytes), pinned);
    }

    /** A base is never used without its added SSTables: after a repair or a moved range, coverage counts on their rows. */
    private static List<BasePlan.ReusedTable> limitReusedTables(List<BasePlan.ReusedTable> tables, long maxBytes) {
        List<BasePlan.ReusedTable> selected = new ArrayList<>();
        long remainingBytes = maxBytes;
        for (BasePlan.ReusedTable reused : tables) {
            long addedBytes = reused.addedSstables().stream()
                    .mapToLong(sstable -> sstable.onDiskLength() + SSTABLE_METADATA_BYTES)
                    .sum();
            if (addedBytes <= remainingBytes) {
                selected.add(reused);
                remainingBytes -= addedBytes;
            }
        }
        return selected;
    }

    /** Returns the IDs of those of {@code tables} that {@code plan} neither reuses nor pins. */
    static List<ByteString> listUnsavedIds(List<TableMetadata> tables, BasePlan plan) {
        Set<TableId> savedIds = new HashSet<>();
        plan.reusedTables().forEach(reused -> savedIds.add(reused.table().id));
        plan.fallbacks().forEach(fallback -> savedIds.add(fallback.table().id));
        return tables.stream()
                .filter(table -> !savedIds.contains(table.id))
                .map(table -> SchemaConverter.convertId(table.id))
                .toList();
    }

    private static boolean holdsRoles(BasePlan.Fallback fallback) {
        return fallback.table().keyspace.equals(SchemaConstants.AUTH_KEYSPACE_NAME);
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
