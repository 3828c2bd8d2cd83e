package io.schemafence.plugin.fill;

import java.util.function.Consumer;
import org.apache.cassandra.db.IMutation;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.ColumnData;
import org.apache.cassandra.db.rows.ComplexColumnData;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.db.view.View;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/** Fits derived view rows into Cassandra's limits on the size of a key and of a mutation. */
final class ViewMutations {
    private ViewMutations() {}

    /** Omits the base rows with a value that is too long for the primary key of {@code view}. */
    static UnfilteredRowIterator skipOversizedKeyValues(View view, UnfilteredRowIterator baseRows) {
        return Transformation.apply(baseRows, new Transformation<UnfilteredRowIterator>() {
            @Override
            protected @Nullable Row applyToRow(Row row) {
                boolean isOversized = view.baseNonPKColumnsInViewPK.stream()
                        .map(row::getCell)
                        .anyMatch(cell -> cell != null && cell.valueSize() > FBUtilities.MAX_UNSIGNED_SHORT);
                return isOversized ? null : row;
            }
        });
    }

    /** Passes {@code update} to {@code sender} in one or more mutations, or in none if no table can have its key. */
    static void splitUpdate(PartitionUpdate update, Consumer<Mutation> sender) {
        if (update.partitionKey().getKey().remaining() > FBUtilities.MAX_UNSIGNED_SHORT) {
            return;
        }
        Mutation mutation = new Mutation(update);
        if (mutation.serializedSize(MessagingService.current_version)
                <= IMutation.MAX_MUTATION_SIZE - CommitLogSegment.ENTRY_OVERHEAD_SIZE) {
            sender.accept(mutation);
            return;
        }
        for (Row row : update) {
            splitRow(
                    row,
                    part -> sender.accept(new Mutation(
                            PartitionUpdate.singleRowUpdate(update.metadata(), update.partitionKey(), part))));
        }
    }

    /** Passes on each cell, then the row's liveness and deletions unless it has none. */
    private static void splitRow(Row row, Consumer<Row> consumer) {
        for (Cell<?> cell : row.cells()) {
            consumer.accept(BTreeRow.singleCellRow(row.clustering(), cell));
        }
        Row.Builder builder = BTreeRow.sortedBuilder();
        builder.newRow(row.clustering());
        builder.addPrimaryKeyLivenessInfo(row.primaryKeyLivenessInfo());
        builder.addRowDeletion(row.deletion());
        for (ColumnData column : row) {
            if (column instanceof ComplexColumnData collection
                    && !collection.complexDeletion().isLive()) {
                builder.addComplexDeletion(column.column(), collection.complexDeletion());
            }
        }
        Row withoutCells = builder.build();
        if (!withoutCells.isEmpty()) {
            consumer.accept(withoutCells);
        }
    }
}
