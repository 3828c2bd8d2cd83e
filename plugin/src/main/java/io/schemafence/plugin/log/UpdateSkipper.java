package io.schemafence.plugin.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.ClusteringBoundOrBoundary;
import org.apache.cassandra.db.ClusteringPrefix;
import org.apache.cassandra.db.Columns;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIteratorSerializer;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;

/**
 * Finds the end of a serialized partition update, which has no length. Cassandra's deserializer would allocate every
 * cell, and would take a dropped column for the key column that now has its name.
 */
final class UpdateSkipper {
    private static final int HAS_PARTITION_DELETION = 0x04;
    private static final int HAS_STATIC_ROW = 0x08;
    private static final int HAS_ROW_ESTIMATE = 0x10;

    private final TableMetadata table;
    private final SerializationHeader header;
    private final DataInputBuffer input;

    private UpdateSkipper(TableMetadata table, ByteBuffer bytes) {
        this.table = table;
        this.header = new SerializationHeader(false, table, RegularAndStaticColumns.NONE, EncodingStats.NO_STATS);
        this.input = new DataInputBuffer(bytes, false);
    }

    /** Advances {@code bytes} past one update, which was written with {@code table} or an earlier definition of it. */
    static void skipUpdate(TableMetadata table, ByteBuffer bytes) throws IOException {
        new UpdateSkipper(table, bytes).skipPartition();
    }

    private void skipPartition() throws IOException {
        ByteBufferUtil.skipWithVIntLength(input);
        int flags = input.readUnsignedByte();
        if ((flags & UnfilteredRowIteratorSerializer.IS_EMPTY) != 0) {
            return;
        }
        EncodingStats.serializer.deserialize(input);
        boolean hasStaticRow = (flags & HAS_STATIC_ROW) != 0;
        Columns staticColumns = hasStaticRow ? readColumns() : Columns.NONE;
        Columns regularColumns = readColumns();
        if ((flags & HAS_PARTITION_DELETION) != 0) {
            header.skipDeletionTime(input);
        }
        if (hasStaticRow) {
            skipRow(input.readUnsignedByte(), staticColumns);
        }
        if ((flags & HAS_ROW_ESTIMATE) != 0) {
            input.readUnsignedVInt();
        }
        for (int rowFlags = input.readUnsignedByte();
                !UnfilteredSerializer.isEndOfPartition(rowFlags);
                rowFlags = input.readUnsignedByte()) {
            if (UnfilteredSerializer.isTombstoneMarker(rowFlags)) {
                skipRangeTombstoneMarker();
            } else {
                skipRow(rowFlags, regularColumns);
            }
        }
    }

    private Columns readColumns() throws IOException {
        List<ColumnMetadata> columns = new ArrayList<>();
        for (int remaining = input.readUnsignedVInt32(); remaining > 0; remaining--) {
            ByteBuffer name = ByteBufferUtil.readBytes(input.buffer(), input.readUnsignedVInt32());
            ColumnMetadata live = table.getColumn(name);
            ColumnMetadata column = live == null || live.isPrimaryKeyColumn() ? table.getDroppedColumn(name) : live;
            if (column == null) {
                // The message omits the name, which could be row data if the definition does not match.
                throw new IOException("An update of " + table + " has a column that is neither live nor dropped");
            }
            columns.add(column);
        }
        return Columns.from(columns);
    }

    private void skipRangeTombstoneMarker() throws IOException {
        ClusteringPrefix.Kind kind = ClusteringPrefix.Kind.fromOrdinal(input.readByte());
        ClusteringBoundOrBoundary.serializer.skipValues(
                input, kind, MutationSplitter.MESSAGING_VERSION, header.clusteringTypes());
        header.skipDeletionTime(input);
        if (kind.isBoundary()) {
            header.skipDeletionTime(input);
        }
    }

    private void skipRow(int flags, Columns headerColumns) throws IOException {
        if (!UnfilteredSerializer.isStatic(UnfilteredSerializer.readExtendedFlags(input, flags))) {
            Clustering.serializer.skip(input, MutationSplitter.MESSAGING_VERSION, header.clusteringTypes());
        }
        if (UnfilteredSerializer.hasTimestamp(flags)) {
            header.skipTimestamp(input);
        }
        if (UnfilteredSerializer.hasTTL(flags)) {
            header.skipTTL(input);
            header.skipLocalDeletionTime(input);
        }
        if (UnfilteredSerializer.hasDeletion(flags)) {
            header.skipDeletionTime(input);
        }
        Columns columns = UnfilteredSerializer.hasAllColumns(flags)
                ? headerColumns
                : Columns.serializer.deserializeSubset(headerColumns, input);
        for (ColumnMetadata column : columns) {
            if (column.isComplex() && UnfilteredSerializer.hasComplexDeletion(flags)) {
                header.skipDeletionTime(input);
            }
            for (int cellCount = column.isComplex() ? input.readUnsignedVInt32() : 1; cellCount > 0; cellCount--) {
                Cell.serializer.skip(input, column, header);
            }
        }
    }
}
