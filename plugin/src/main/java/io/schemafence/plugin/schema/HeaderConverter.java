package io.schemafence.plugin.schema;

import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.SerializationHeader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;

/** Converts the serialization header of an SSTable or a memtable to the stored form. */
public final class HeaderConverter {
    private HeaderConverter() {}

    /**
     * Returns a header with every live and dropped column of {@code table}. A column that was added again has its live
     * type. A dropped column is included even if a key column now has its name.
     */
    public static SerializationHeader createLogHeader(TableMetadata table) {
        Map<ByteBuffer, ColumnMetadata> columns = new HashMap<>();
        table.droppedColumns.forEach((name, dropped) -> columns.put(name, dropped.column));
        table.regularAndStaticColumns().forEach(column -> columns.put(column.name.bytes, column));
        return convertHeader(new org.apache.cassandra.db.SerializationHeader(
                true,
                table,
                RegularAndStaticColumns.builder().addAll(columns.values()).build(),
                EncodingStats.NO_STATS));
    }

    /** Returns the types with which the data was written, which can be older than the table's. */
    public static SerializationHeader convertHeader(org.apache.cassandra.db.SerializationHeader header) {
        SerializationHeader.Builder result = SerializationHeader.newBuilder()
                .addAllPartitionKeyTypes(TypeConverter.toDataTypes(
                        header.keyType() instanceof CompositeType composite
                                ? composite.types
                                : List.of(header.keyType())))
                .addAllClusteringTypes(TypeConverter.toDataTypes(header.clusteringTypes()));
        for (ColumnMetadata column : ColumnConverter.sortColumns(header.columns())) {
            result.addColumns(HeaderColumn.newBuilder()
                    .setName(column.name.toString())
                    .setKind(ColumnConverter.convertKind(column))
                    .setType(TypeConverter.toDataType(header.getType(column))));
        }
        return result.build();
    }
}
