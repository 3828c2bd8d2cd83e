package io.schemafence.plugin.schema;

import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.SerializationHeader;
import java.util.List;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.schema.ColumnMetadata;

/** Converts the serialization header of an SSTable or a memtable to the stored form. */
public final class HeaderConverter {
    private HeaderConverter() {}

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
