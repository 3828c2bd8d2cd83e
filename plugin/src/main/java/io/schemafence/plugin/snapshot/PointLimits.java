package io.schemafence.plugin.snapshot;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.base.BasePlan;
import io.schemafence.plugin.memtable.CaptureEstimate;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.memtable.MemtableImage;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.plugin.EntryNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.index.SecondaryIndexManager;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;

/** Selects the tables that the cut of a recovery point pins, by what the agent has not stored of them. See journal/snapshots-in-points.md. */
final class PointLimits {
    private final MemtableCapture memtables;
    private final Predicate<TableMetadata> isLogged;

    PointLimits(MemtableCapture memtables, Predicate<TableMetadata> isLogged) {
        this.memtables = memtables;
        this.isLogged = isLogged;
    }

    /** Returns {@code plan} with all of system_auth, and with the cheapest other tables that fit the {@link PinBudget}. */
    BasePlan limitPlan(BasePlan plan, CutRequest request) {
        Set<Long> storedNames = Set.copyOf(request.getStoredNameHashesList());
        Map<TableId, PinBudget.Cost> costs = new HashMap<>();
        for (BasePlan.Fallback fallback : plan.fallbacks()) {
            TableMetadata table = fallback.table();
            ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
            if (store == null || table.keyspace.equals(SchemaConstants.AUTH_KEYSPACE_NAME)) {
                // Without a store, the snapshot must name the table as dropped, which costs a point no coverage.
                costs.put(table.id, PinBudget.Cost.NONE);
            } else if (!SchemaConstants.isSystemKeyspace(table.keyspace) && isLogged.test(table)) {
                costs.put(table.id, table.isView() ? PinBudget.Cost.NONE : estimateSnapshot(store, storedNames));
            }
        }
        // A base is never used without its added SSTables: after a repair or a moved range, coverage counts on their
        // rows.
        plan.reusedTables().forEach(reused -> costs.put(reused.table().id, estimateAdditions(reused)));
        Set<TableId> selectedIds = PinBudget.selectTables(costs, request.getMaxPinBytes());
        return plan.withTables(
                plan.reusedTables().stream()
                        .filter(reused -> selectedIds.contains(reused.table().id))
                        .toList(),
                plan.fallbacks().stream()
                        .filter(fallback -> selectedIds.contains(fallback.table().id))
                        .toList());
    }

    private static PinBudget.Cost estimateAdditions(BasePlan.ReusedTable reused) {
        List<SSTableReader> sstables = reused.addedSstables();
        return sstables.isEmpty()
                ? PinBudget.Cost.NONE
                : PinBudget.Cost.ofTable(PinLimits.sumAddedBytes(reused), sstables.size(), 0);
    }

    private PinBudget.Cost estimateSnapshot(ColumnFamilyStore store, Set<Long> storedNames) {
        ByteString tableId = SchemaConverter.convertId(store.metadata.id);
        CaptureEstimate capture = memtables.estimateCapture(store);
        long unstoredBytes = capture.changedBytes();
        for (MemtableImage image : capture.keptImages()) {
            if (!storedNames.contains(EntryNames.hashName(tableId, "", EntryNames.createImageName(image.sha256())))) {
                unstoredBytes += image.region().getLength();
            }
        }
        int sstableCount = 0;
        for (ColumnFamilyStore owner : store.concatWithIndexes()) {
            String indexName = owner.isIndex() ? SecondaryIndexManager.getIndexName(owner) : "";
            for (SSTableReader sstable : owner.getSSTables(SSTableSet.CANONICAL)) {
                sstableCount++;
                if (!storedNames.contains(EntryNames.hashName(
                        tableId, indexName, sstable.descriptor.baseFile().name()))) {
                    unstoredBytes += PinLimits.estimateSize(sstable);
                }
            }
        }
        return PinBudget.Cost.ofTable(unstoredBytes, sstableCount, capture.scannedBytes());
    }
}
