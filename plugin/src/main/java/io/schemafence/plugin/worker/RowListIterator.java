package io.schemafence.plugin.worker;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;

/** A partition of live rows with simple cells. Sorting them costs far less than a merge with one input for each. */
final class RowListIterator extends AbstractUnfilteredRowIterator {
    private final Iterator<Row> rows;

    /** {@code versions} can be in any order, and can repeat a clustering. */
    RowListIterator(TableLayout layout, DecoratedKey key, List<Row> versions) {
        super(
                layout.getMetadata(),
                key,
                DeletionTime.LIVE,
                layout.getMergeColumns(),
                Rows.EMPTY_STATIC_ROW,
                false,
                EncodingStats.NO_STATS);
        rows = (versions.size() > 1 ? reconcileVersions(versions) : versions).iterator();
    }

    private List<Row> reconcileVersions(List<Row> versions) {
        versions.sort(metadata.comparator);
        List<Row> merged = new ArrayList<>(versions.size());
        for (Row row : versions) {
            int lastIndex = merged.size() - 1;
            if (lastIndex >= 0 && metadata.comparator.compare(merged.get(lastIndex), row) == 0) {
                Row.Merger merger = new Row.Merger(2, false);
                merger.add(0, merged.get(lastIndex));
                merger.add(1, row);
                merged.set(lastIndex, merger.merge(DeletionTime.LIVE));
            } else {
                merged.add(row);
            }
        }
        return merged;
    }

    @Override
    protected Unfiltered computeNext() {
        return rows.hasNext() ? rows.next() : endOfData();
    }
}
