package io.schemafence.plugin.base;

import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.format.TableBase;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * One slot for each replicated table, with the agent's base and the evidence on which an earlier plan reused that base
 * unchanged. A slot is replaced when its definition or its base changes. Not thread-safe. See journal/slot-scan.md.
 */
final class TableSlots {
    private final Map<TableId, Slot> slots = new LinkedHashMap<>();
    private final Set<Slot> unverifiedSlots = new LinkedHashSet<>();

    /** The tables that have a base and no slot. */
    private final Set<TableId> absentIds = new HashSet<>();

    /** From {@link TableFilter#key} to its bit in each slot's masks. */
    private final Map<Object, Long> filterBits = new HashMap<>();

    private DistributedSchema schema = DistributedSchema.empty();
    private KnownBases bases = KnownBases.EMPTY;

    static final class Slot {
        private final TableMetadata table;
        private final Optional<TableBase> base;
        private @Nullable ReuseEvidence evidence;
        private long evaluatedFilters;
        private long matchingFilters;

        private Slot(TableMetadata table, Optional<TableBase> base) {
            this.table = table;
            this.base = base;
        }

        TableMetadata getTable() {
            return table;
        }

        Optional<TableBase> findBase() {
            return base;
        }

        /** Returns null unless the slot is verified. */
        @Nullable
        ReuseEvidence getEvidence() {
            return evidence;
        }

        /** {@code filterBit} is the result of {@link TableSlots#getFilterBit} for {@code filter}. */
        boolean matchesFilter(TableFilter filter, long filterBit) {
            if ((evaluatedFilters & filterBit) == 0) {
                matchingFilters |= filter.predicate().test(table) ? filterBit : 0;
                evaluatedFilters |= filterBit;
            }
            return (matchingFilters & filterBit) != 0;
        }
    }

    /** Returns unverified slots for only those of {@code tableIds} that are replicated tables of {@code schema}. */
    static TableSlots createForTables(DistributedSchema schema, KnownBases bases, List<TableId> tableIds) {
        TableSlots slots = new TableSlots();
        slots.schema = schema;
        slots.bases = bases;
        tableIds.forEach(slots::replaceSlot);
        return slots;
    }

    /** Makes the slots those of {@code nextSchema} and {@code nextBases}, which may be older than the present ones. */
    void updateSlots(DistributedSchema nextSchema, KnownBases nextBases) {
        Set<TableId> changedIds = SchemaDifference.listChangedTables(nextSchema, schema);
        changedIds.addAll(nextBases.listChangedTables(bases));
        schema = nextSchema;
        bases = nextBases;
        changedIds.forEach(this::replaceSlot);
    }

    private void replaceSlot(TableId tableId) {
        unverifiedSlots.remove(slots.remove(tableId));
        absentIds.remove(tableId);
        TableMetadata table = schema.getTableMetadata(tableId);
        Optional<TableBase> base = bases.findBase(tableId);
        if (table != null && TableStores.isReplicated(schema.getKeyspaceMetadata(table.keyspace))) {
            Slot slot = new Slot(table, base);
            slots.put(tableId, slot);
            unverifiedSlots.add(slot);
        } else if (base.isPresent()) {
            absentIds.add(tableId);
        }
    }

    long getFilterBit(TableFilter filter) {
        if (filterBits.size() == Long.SIZE && !filterBits.containsKey(filter.key())) {
            filterBits.clear();
            for (Slot slot : slots.values()) {
                slot.evaluatedFilters = 0;
                slot.matchingFilters = 0;
            }
        }
        return filterBits.computeIfAbsent(filter.key(), unused -> 1L << filterBits.size());
    }

    /** Verifies {@code slot}, or with null makes the next plans examine it. */
    void setEvidence(Slot slot, @Nullable ReuseEvidence evidence) {
        slot.evidence = evidence;
        if (evidence == null) {
            unverifiedSlots.add(slot);
        } else {
            unverifiedSlots.remove(slot);
        }
    }

    DistributedSchema getSchema() {
        return schema;
    }

    Collection<Slot> listSlots() {
        return slots.values();
    }

    Collection<Slot> listUnverifiedSlots() {
        return unverifiedSlots;
    }

    /** Returns the tables that have a base and no slot. */
    Set<TableId> listAbsentIds() {
        return absentIds;
    }
}
