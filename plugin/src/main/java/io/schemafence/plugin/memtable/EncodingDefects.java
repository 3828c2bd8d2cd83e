package io.schemafence.plugin.memtable;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.ClusteringBound;
import org.apache.cassandra.db.Columns;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.ComplexColumnData;
import org.apache.cassandra.db.rows.RangeTombstoneBoundMarker;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;

/**
 * Adapts partitions to two defects of Cassandra 6.0-alpha2. It overlooks a multi-cell column whose name starts with a
 * non-ASCII character when it merges rows or serializes the column's deletion. And it writes a partition deletion with a
 * negative timestamp in a form that it cannot read.
 */
public final class EncodingDefects {
    private EncodingDefects() {}

    /** Returns whether one of {@code columns} is multi-cell, but sorts before Cassandra's lower bound of such columns. */
    public static boolean hasMisorderedColumn(Iterable<ColumnMetadata> columns) {
        return Iterables.any(
                columns,
                column -> column.isComplex()
                        && column.compareTo(
                                        column.isStatic()
                                                ? Columns.FIRST_COMPLEX_STATIC
                                                : Columns.FIRST_COMPLEX_REGULAR)
                                < 0);
    }

    /** Returns the columns that an iterator must declare, so that a merge expects multi-cell values. */
    public static RegularAndStaticColumns getMergeColumns(RegularAndStaticColumns columns) {
        return new RegularAndStaticColumns(
                hasMisorderedColumn(columns.statics)
                        ? columns.statics.mergeTo(Columns.of(Columns.FIRST_COMPLEX_STATIC))
                        : columns.statics,
                hasMisorderedColumn(columns.regulars)
                        ? columns.regulars.mergeTo(Columns.of(Columns.FIRST_COMPLEX_REGULAR))
                        : columns.regulars);
    }

    /** Returns a function that gives a partition of {@code columns} an equivalent form, which Data.db stores without loss. */
    public static UnaryOperator<UnfilteredRowIterator> createAdapter(RegularAndStaticColumns columns) {
        return hasMisorderedColumn(columns)
                ? partition -> Transformation.apply(replaceNegativeDeletion(partition), new ComplexDeletionFlag())
                : EncodingDefects::replaceNegativeDeletion;
    }

    static boolean isNegative(DeletionTime deletion) {
        return !deletion.isLive() && deletion.markedForDeleteAt() < 0;
    }

    /** Row and range deletions can have any timestamp. */
    private static UnfilteredRowIterator replaceNegativeDeletion(UnfilteredRowIterator partition) {
        DeletionTime deletion = partition.partitionLevelDeletion();
        if (!isNegative(deletion)) {
            return partition;
        }
        UnfilteredRowIterator rows = Transformation.apply(partition, new Transformation<UnfilteredRowIterator>() {
            @Override
            protected DeletionTime applyToDeletion(DeletionTime unused) {
                return DeletionTime.LIVE;
            }
        });
        return UnfilteredRowIterators.merge(List.of(rows, createRowDeletions(partition, deletion)));
    }

    private static UnfilteredRowIterator createRowDeletions(UnfilteredRowIterator partition, DeletionTime deletion) {
        TableMetadata table = partition.metadata();
        Iterator<Unfiltered> deletions = table.clusteringColumns().isEmpty()
                ? Iterators.singletonIterator(
                        BTreeRow.emptyDeletedRow(Clustering.EMPTY, Row.Deletion.regular(deletion)))
                : Iterators.forArray(
                        new RangeTombstoneBoundMarker(ClusteringBound.BOTTOM, deletion),
                        new RangeTombstoneBoundMarker(ClusteringBound.TOP, deletion));
        Row deletedStaticRow = table.hasStaticColumns()
                ? BTreeRow.emptyDeletedRow(Clustering.STATIC_CLUSTERING, Row.Deletion.regular(deletion))
                : Rows.EMPTY_STATIC_ROW;
        return new AbstractUnfilteredRowIterator(
                table,
                partition.partitionKey(),
                DeletionTime.LIVE,
                getMergeColumns(table.regularAndStaticColumns()),
                deletedStaticRow,
                false,
                partition.stats()) {
            @Override
            protected Unfiltered computeNext() {
                return deletions.hasNext() ? deletions.next() : endOfData();
            }
        };
    }

    /** Makes the serializer write the deletion time of every multi-cell column. */
    private static final class ComplexDeletionFlag extends Transformation<UnfilteredRowIterator> {
        @Override
        protected Row applyToStatic(Row row) {
            return applyToRow(row);
        }

        @Override
        protected Row applyToRow(Row row) {
            if (row.hasComplexDeletion()
                    || !Iterables.any(
                            row,
                            data -> data instanceof ComplexColumnData complex
                                    && !complex.complexDeletion().isLive())) {
                return row;
            }
            return Reflection.newProxy(
                    Row.class,
                    (proxy, method, arguments) ->
                            method.getName().equals("hasComplexDeletion") ? true : method.invoke(row, arguments));
        }
    }
}
