package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.RestoreBatch;
import io.schemafence.protocol.format.RestoreSlices;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.input.InvalidInputException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Tables, or one slice of a table, whose fragments the readers build and delete together.
 *
 * @param ranges the tokens of the slice, or the whole ring
 */
public record TableBatch(
        int index, List<PlannedTable> tables, ImmutableRangeSet<Long> ranges, int sliceIndex, int sliceCount) {
    /** Returns the batches of {@code plan}, and throws {@link InvalidInputException} unless they hold all tokens of every table. */
    public static List<TableBatch> groupTables(StagingPlan plan, List<PlannedTable> tables) {
        Queue<PlannedTable> remaining = new ArrayDeque<>(
                tables.stream().sorted(Comparator.comparing(PlannedTable::id)).toList());
        List<TableBatch> batches = new ArrayList<>();
        while (batches.size() < plan.getBatchesCount()) {
            RestoreBatch first = plan.getBatches(batches.size());
            TableId lastId = TableId.fromBytes(first.getLastTableId());
            List<PlannedTable> group = new ArrayList<>();
            while (!remaining.isEmpty() && remaining.element().id().compareTo(lastId) <= 0) {
                group.add(remaining.remove());
            }
            int sliceCount = Math.max(1, first.getSliceCount());
            for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
                int index = batches.size();
                InvalidInputException.checkInput(
                        index < plan.getBatchesCount()
                                && plan.getBatches(index).getSliceIndex() == sliceIndex
                                && plan.getBatches(index).getLastTableId().equals(first.getLastTableId()),
                        "batches lacks slice %s of table %s",
                        sliceIndex,
                        lastId);
                batches.add(new TableBatch(
                        index,
                        group,
                        RestoreSlices.computeRanges(plan.getSliceTokensList(), sliceIndex, sliceCount),
                        sliceIndex,
                        sliceCount));
            }
        }
        InvalidInputException.checkInput(remaining.isEmpty(), "%s tables are in no batch", remaining.size());
        return batches;
    }

    public boolean isSlice() {
        return sliceCount > 1;
    }

    /** Returns the parts of the tables that lie in this batch. */
    public List<PlannedTable> listParts() {
        return isSlice()
                ? tables.stream().map(table -> table.selectRanges(ranges)).toList()
                : tables;
    }
}
