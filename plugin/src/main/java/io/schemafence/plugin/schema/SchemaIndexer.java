package io.schemafence.plugin.schema;

import com.google.common.collect.Streams;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaLayer;
import java.util.HashSet;
import java.util.Set;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Keeps the last converted schema, and converts only the keyspaces that can differ from it. Thread-safe. */
public final class SchemaIndexer {
    private final SchemaConverter converter;
    private Keyspaces lastKeyspaces = Keyspaces.none();
    private IndexedSchema lastSchema = IndexedSchema.EMPTY;

    public SchemaIndexer(SchemaConverter converter) {
        this.converter = converter;
    }

    /** Returns the content of {@link SchemaConverter#convertSchema(ClusterMetadata)}. The epochs of calls need not ascend. */
    @SuppressWarnings("ReferenceEquality") // Epochs share their unchanged keyspaces.
    public synchronized IndexedSchema indexSchema(ClusterMetadata metadata) {
        Keyspaces keyspaces = metadata.schema.getKeyspaces();
        SchemaLayer.Builder delta = SchemaLayer.newBuilder();
        Set<String> unchangedNames = new HashSet<>();
        for (KeyspaceMetadata last : lastKeyspaces) {
            KeyspaceMetadata current = keyspaces.getNullable(last.name);
            if (current != last) {
                delta.addRemovedKeyspaces(last.name);
                Streams.stream(last.tablesAndViews())
                        .filter(table -> metadata.schema.getTableMetadata(table.id) == null)
                        .forEach(table -> delta.addRemovedTableIds(SchemaConverter.convertId(table.id)));
            } else if (last.views.isEmpty()) {
                // A view's filter also depends on the functions of other keyspaces.
                unchangedNames.add(last.name);
            }
        }
        delta.setSchema(converter.convertSchema(metadata, name -> !unchangedNames.contains(name)));
        lastSchema = lastSchema.applyDelta(delta.build());
        lastKeyspaces = keyspaces;
        return lastSchema;
    }
}
