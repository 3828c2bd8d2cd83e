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

/** Computes and applies the difference between two schemas, by keyspace and by table. */
public final class SchemaLayers {
    private static final Comparator<TableDefinition> TABLE_ORDER =
            Comparator.comparing(TableDefinition::getKeyspace).thenComparing(TableDefinition::getName);

    private SchemaLayers() {}

    /** Returns the layer for which {@code applyDelta(base, layer)} equals {@code target}. */
    public static SchemaLayer computeDelta(ClusterSchema base, ClusterSchema target) {
        Map<String, KeyspaceDefinition> keyspaces = indexBy(base.getKeyspacesList(), KeyspaceDefinition::getName);
        Map<ByteString, TableDefinition> tables = indexBy(base.getTablesList(), TableDefinition::getId);
        ClusterSchema.Builder changed = target.toBuilder().clearKeyspaces().clearTables();
        for (KeyspaceDefinition keyspace : target.getKeyspacesList()) {
            if (!keyspace.equals(keyspaces.remove(keyspace.getName()))) {
                changed.addKeyspaces(keyspace);
            }
        }
        for (TableDefinition table : target.getTablesList()) {
            if (!table.equals(tables.remove(table.getId()))) {
                changed.addTables(table);
            }
        }
        return SchemaLayer.newBuilder()
                .setSchema(changed)
                .addAllRemovedKeyspaces(keyspaces.keySet())
                .addAllRemovedTableIds(tables.keySet())
                .build();
    }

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

    /**
     * Returns a layer equal to {@code layer} that holds the instances of {@code source} for the tables that are equal in
     * both, so that later comparisons are by identity.
     */
    @SuppressWarnings("ReferenceEquality")
    public static SchemaLayer shareTables(SchemaLayer layer, ClusterSchema source) {
        ClusterSchema.Builder shared = layer.getSchema().toBuilder().clearTables();
        int index = 0;
        for (TableDefinition table : layer.getSchema().getTablesList()) {
            while (index < source.getTablesCount()
                    && source.getTables(index) != table
                    && TABLE_ORDER.compare(source.getTables(index), table) < 0) {
                index++;
            }
            boolean isEqual =
                    index < source.getTablesCount() && source.getTables(index).equals(table);
            shared.addTables(isEqual ? source.getTables(index++) : table);
        }
        return layer.toBuilder().setSchema(shared).build();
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
