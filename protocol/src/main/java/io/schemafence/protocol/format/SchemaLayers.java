package io.schemafence.protocol.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads stored schema layers. {@link IndexedSchema} computes them. */
public final class SchemaLayers {
    /** The order of the tables of a {@link ClusterSchema}. */
    public static final Comparator<TableDefinition> TABLE_ORDER =
            Comparator.comparing(TableDefinition::getKeyspace).thenComparing(TableDefinition::getName);

    private SchemaLayers() {}

    /** The result shares its unchanged definitions with {@code base}, so comparing the two is fast. */
    public static ClusterSchema applyDelta(ClusterSchema base, SchemaLayer delta) {
        Map<String, KeyspaceDefinition> keyspaces = indexBy(base.getKeyspacesList(), KeyspaceDefinition::getName);
        delta.getRemovedKeyspacesList().forEach(keyspaces::remove);
        keyspaces.putAll(indexBy(delta.getSchema().getKeyspacesList(), KeyspaceDefinition::getName));
        Map<ByteString, TableDefinition> tables = indexBy(base.getTablesList(), TableDefinition::getId);
        delta.getRemovedTableIdsList().forEach(tables::remove);
        tables.putAll(indexBy(delta.getSchema().getTablesList(), TableDefinition::getId));
        return delta.getSchema().toBuilder()
                .clearKeyspaces()
                .addAllKeyspaces(keyspaces.values().stream()
                        .sorted(Comparator.comparing(KeyspaceDefinition::getName))
                        .toList())
                .clearTables()
                .addAllTables(tables.values().stream().sorted(TABLE_ORDER).toList())
                .build();
    }

    /** Parses a serialized layer, but skips the tables of the keyspaces that {@code keyspaceFilter} rejects. */
    public static SchemaLayer parseKeyspaces(byte[] bytes, Predicate<String> keyspaceFilter) throws IOException {
        UnknownFieldSet layerFields = UnknownFieldSet.parseFrom(bytes);
        UnknownFieldSet schemaFields = UnknownFieldSet.parseFrom(ByteString.copyFrom(
                layerFields.getField(SchemaLayer.SCHEMA_FIELD_NUMBER).getLengthDelimitedList()));
        ClusterSchema.Builder schema =
                ClusterSchema.newBuilder().mergeFrom(omitField(schemaFields, ClusterSchema.TABLES_FIELD_NUMBER));
        for (ByteString table :
                schemaFields.getField(ClusterSchema.TABLES_FIELD_NUMBER).getLengthDelimitedList()) {
            if (keyspaceFilter.test(readKeyspaceName(table))) {
                schema.addTables(TableDefinition.parseFrom(table));
            }
        }
        return SchemaLayer.newBuilder()
                .mergeFrom(omitField(layerFields, SchemaLayer.SCHEMA_FIELD_NUMBER))
                .setSchema(schema)
                .build();
    }

    private static ByteString omitField(UnknownFieldSet fields, int fieldNumber) {
        return fields.toBuilder().clearField(fieldNumber).build().toByteString();
    }

    private static String readKeyspaceName(ByteString table) throws IOException {
        CodedInputStream input = table.newCodedInput();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == TableDefinition.KEYSPACE_FIELD_NUMBER) {
                return input.readString();
            }
            input.skipField(tag);
        }
        return "";
    }

    private static <K, V> Map<K, V> indexBy(List<V> values, Function<V, K> getKey) {
        Map<K, V> index = new LinkedHashMap<>(values.size() * 2);
        values.forEach(value -> index.put(getKey.apply(value), value));
        return index;
    }
}
