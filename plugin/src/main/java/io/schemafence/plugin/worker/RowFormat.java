package io.schemafence.plugin.worker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.Columns;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.DeserializationHelper;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.schema.ColumnMetadata;

/** The regular columns of a file or an update whose rows can be {@link EncodedRow}s. */
final class RowFormat {
    private final TableLayout layout;
    private final ColumnMetadata[] columns;
    private final RegularAndStaticColumns headerColumns;
    private final int[] valueLengths;

    /** For each column, its index among the table's regular columns. */
    private final int[] tableIndexes;

    private RowFormat(TableLayout layout, List<ColumnMetadata> columns, int[] tableIndexes) {
        this.layout = layout;
        this.columns = columns.toArray(ColumnMetadata[]::new);
        this.tableIndexes = tableIndexes;
        headerColumns = new RegularAndStaticColumns(Columns.NONE, Columns.from(columns));
        valueLengths = columns.stream()
                .mapToInt(column -> column.type.valueLengthIfFixed())
                .toArray();
    }

    /**
     * Returns empty unless the cells of each column mean the same in the restored table: it is live, has one cell and the same type,
     * is no counter, and was never dropped. From 64 columns on, Cassandra encodes a row's subset of them in another way.
     *
     * @param savedColumns in the order of the encoding, with the types that they were saved with
     */
    static Optional<RowFormat> create(TableLayout layout, List<ColumnMetadata> savedColumns) {
        Columns tableColumns = layout.getMetadata().regularColumns();
        if (!layout.keepsRowsEncoded() || tableColumns.size() >= Long.SIZE) {
            return Optional.empty();
        }
        List<ColumnMetadata> columns = new ArrayList<>();
        int[] tableIndexes = new int[savedColumns.size()];
        for (ColumnMetadata saved : savedColumns) {
            ByteBuffer name = saved.name.bytes;
            ColumnMetadata live = layout.getMetadata().getColumn(name);
            if (live == null
                    || !live.isRegular()
                    || !saved.isRegular()
                    || live.isComplex()
                    || live.isCounterColumn()
                    || !live.type.equals(saved.type)
                    || layout.wasDropped(name)) {
                return Optional.empty();
            }
            int index = columns.size();
            tableIndexes[index] = tableColumns.simpleIdx(live);
            if (tableIndexes[index] <= (index == 0 ? -1 : tableIndexes[index - 1])) {
                return Optional.empty();
            }
            columns.add(live);
        }
        return Optional.of(new RowFormat(layout, columns, tableIndexes));
    }

    /** Returns a bit for each column. */
    long getAllColumns() {
        return (1L << columns.length) - 1;
    }

    ColumnMetadata getColumn(int index) {
        return columns[index];
    }

    /** Returns -1 if each value states its length. */
    int getValueLength(int index) {
        return valueLengths[index];
    }

    Columns getTableColumns() {
        return layout.getMetadata().regularColumns();
    }

    /** Returns a bit for each of {@link #getTableColumns} that is not among {@code presentColumns} of this format. */
    long findMissingTableColumns(long presentColumns) {
        long missing = (1L << getTableColumns().size()) - 1;
        for (long remaining = presentColumns; remaining != 0; remaining &= remaining - 1) {
            missing &= ~(1L << tableIndexes[Long.numberOfTrailingZeros(remaining)]);
        }
        return missing;
    }

    /** Decodes the body of an {@link EncodedRow}, which is the same in every messaging version. */
    Row decodeBody(Clustering<?> clustering, int flags, EncodingStats stats, DataInputPlus input) throws IOException {
        return decodeBody(clustering, flags, stats, input, layout.createHelper(MessagingService.VERSION_60));
    }

    /** Has Cassandra decode what follows a row's clustering, and in Data.db its sizes. The result can be empty. */
    Row decodeBody(
            Clustering<?> clustering, int flags, EncodingStats stats, DataInputPlus input, DeserializationHelper helper)
            throws IOException {
        SerializationHeader header = new SerializationHeader(false, layout.getMetadata(), headerColumns, stats);
        Row.Builder builder = BTreeRow.sortedBuilder();
        builder.newRow(clustering);
        return UnfilteredSerializer.serializer.deserializeRowBody(input, header, helper, flags, 0, builder);
    }
}
