package io.schemafence.plugin.base;

import io.schemafence.plugin.base.TableSlots.Slot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.cassandra.schema.TableId;

/**
 * One plan over {@link TableSlots}. It reads the generations, the position, the schema, the streams, and the generations
 * again. The order matters:
 *
 * <ul>
 *   <li>A new base's generation precedes its position, or the log after it could hold rows that were truncated. For a
 *       verified slot, an earlier plan has read it.
 *   <li>The schema follows the position, so it has the columns of every record.
 *   <li>A known base is compared after the schema was read, so it is invalid if it lacks an import of a restore whose
 *       mark is gone, or the writes of a period of ineligibility that has ended.
 * </ul>
 *
 * <p>The caller calls the methods in their order, and excludes other users of the slots meanwhile.
 */
final class SlotScan {
    private final TableSlots slots;
    private final TableGenerations generations;
    private final TableFilter filter;
    private final long filterBit;

    /** The slots to examine, each with a generation that was read before the position. */
    private final Map<Slot, Optional<Generation>> candidates = new LinkedHashMap<>();

    private final List<TableId> absentBaseIds;
    private int unchangedCount;

    /** Reads the generations of the unverified slots. */
    SlotScan(TableSlots slots, TableGenerations generations, TableFilter filter) {
        this.slots = slots;
        this.generations = generations;
        this.filter = filter;
        filterBit = slots.getFilterBit(filter);
        absentBaseIds = new ArrayList<>(slots.listAbsentIds());
        for (Slot slot : slots.listUnverifiedSlots()) {
            if (selectSlot(slot)) {
                candidates.put(slot, generations.readGeneration(slot.getTable()));
            }
        }
    }

    /**
     * Polls each verified slot, and makes it a candidate if anything differs. Returns false if the generation of one has
     * ended: only a later position can give that table a new base.
     */
    boolean pollVerifiedSlots(TablePlanner planner) {
        Set<TableId> alteredIds = SchemaDifference.listChangedTables(slots.getSchema(), planner.getSchema());
        boolean hasAllGenerations = true;
        for (Slot slot : slots.listSlots()) {
            ReuseEvidence evidence = slot.getEvidence();
            if (evidence == null || !selectSlot(slot)) {
                continue;
            }
            if ((alteredIds.isEmpty() || !alteredIds.contains(slot.getTable().id))
                    && planner.confirmsEvidence(slot.getTable(), evidence)) {
                unchangedCount++;
            } else {
                Optional<Generation> generation =
                        generations.readGeneration(slot.getTable()).filter(evidence.generation()::equals);
                hasAllGenerations &= generation.isPresent();
                candidates.put(slot, generation);
                slots.setEvidence(slot, null);
            }
        }
        return hasAllGenerations;
    }

    /** Examines the candidates, and verifies those that are unchanged. See {@link TablePlanner#planTable}. */
    BasePlan createPlan(TablePlanner planner, boolean releasesAdditions) {
        Set<TableId> alteredIds = SchemaDifference.listChangedTables(slots.getSchema(), planner.getSchema());
        candidates.forEach((slot, generation) -> planner.planTable(
                        slot.getTable(), generation, slot.findBase(), releasesAdditions)
                .ifPresent(evidence -> {
                    unchangedCount++;
                    if (!alteredIds.contains(slot.getTable().id)) {
                        slots.setEvidence(slot, evidence);
                    }
                }));
        return planner.createPlan(unchangedCount, absentBaseIds);
    }

    /** Returns whether the filter selects {@code slot}, and otherwise notes that its base is not used. */
    private boolean selectSlot(Slot slot) {
        boolean isSelected = slot.matchesFilter(filter, filterBit);
        if (!isSelected && slot.findBase().isPresent()) {
            absentBaseIds.add(slot.getTable().id);
        }
        return isSelected;
    }
}
