package io.schemafence.manager.api;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Finds one table in many stored schemas. It reads each shared layer once and keeps only that table. Thread-safe. */
final class TableFinder {
    private final Map<BlobReference, SchemaLayer> filteredLayers = new ConcurrentHashMap<>();
    private final ObjectStore store;
    private final String qualifiedName;

    TableFinder(ObjectStore store, String qualifiedName) {
        this.store = store;
        this.qualifiedName = qualifiedName;
    }

    Optional<TableDefinition> findTable(SchemaReference reference) {
        List<SchemaLayer> layers = reference.getLayersList().stream()
                .map(layer -> filteredLayers.computeIfAbsent(layer.getDefinitions(), this::readFilteredLayer))
                .toList();
        ClusterSchema schema = layers.get(0).getSchema();
        for (SchemaLayer delta : layers.subList(1, layers.size())) {
            schema = SchemaLayers.applyDelta(schema, delta);
        }
        return findTable(schema);
    }

    Optional<TableDefinition> findTable(ClusterSchema schema) {
        return schema.getTablesList().stream()
                .filter(table -> qualifiedName.equals(table.getKeyspace() + "." + table.getName()))
                .findFirst();
    }

    private SchemaLayer readFilteredLayer(BlobReference reference) {
        SchemaLayer layer = Blobs.readMessage(store, reference, SchemaLayer.parser());
        return layer.toBuilder()
                .setSchema(ClusterSchema.newBuilder()
                        .addAllTables(findTable(layer.getSchema()).stream().toList()))
                .build();
    }
}
