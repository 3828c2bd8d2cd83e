package io.schemafence.repository.schema;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.cql.SchemaScript;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and writes schemas at a cost that follows what changed since the base layer. Thread-safe. */
public final class SchemaStore {
    private static final int CACHED_LAYER_COUNT = 3;
    /** A delta that holds more than this share of the tables is written as a new base instead. */
    private static final double MAX_DELTA_SHARE = 0.25;

    private static final int ZSTD_SKIPPABLE_FRAME_MAGIC = 0x184D2A50;

    private final Cache<BlobReference, SchemaLayer> layers = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHED_LAYER_COUNT)
            .build();
    private final ObjectStore store;

    public SchemaStore(ObjectStore store) {
        this.store = store;
    }

    /** Returns the stored schema. Definitions that two results take from the same cached layer are the same objects. */
    public ClusterSchema read(SchemaReference reference) {
        return combineLayers(reference, this::readLayer);
    }

    /** Returns the stored schema with only the tables of the keyspaces that pass {@code keyspaceFilter}. Parses no other table. */
    public ClusterSchema readKeyspaces(SchemaReference reference, Predicate<String> keyspaceFilter) {
        return combineLayers(reference, layer -> {
            String key = layer.getDefinitions().getKey();
            try {
                return SchemaLayers.parseKeyspaces(
                        Blobs.decompress(key, Blobs.read(store, layer.getDefinitions())), keyspaceFilter);
            } catch (IOException e) {
                throw new CorruptObjectException(key, "it holds an invalid schema layer: " + e.getMessage());
            }
        });
    }

    private static ClusterSchema combineLayers(
            SchemaReference reference, Function<SchemaLayerReference, SchemaLayer> layerReader) {
        if (reference.getLayersCount() == 0) {
            throw new IllegalArgumentException("reference names no schema layer");
        }
        ClusterSchema schema = layerReader.apply(reference.getLayers(0)).getSchema();
        for (int index = 1; index < reference.getLayersCount(); index++) {
            schema = SchemaLayers.applyDelta(schema, layerReader.apply(reference.getLayers(index)));
        }
        return schema.toBuilder().setEpoch(reference.getEpoch()).build();
    }

    /** Returns whether the store, not the cache, holds every layer of {@code reference} with the right hash, twice, and not archived. */
    public boolean isIntact(SchemaReference reference) {
        try {
            for (SchemaLayerReference layer : reference.getLayersList()) {
                BlobReference blob = layer.getDefinitions();
                Blobs.verify(blob, store.readRange(blob.getKey(), blob.getOffset(), Math.toIntExact(blob.getLength())));
                String key = blob.getKey();
                List<String> listedKeys = store.list(key.substring(0, key.lastIndexOf('/') + 1))
                        .filter(object -> !object.archived())
                        .map(StoredObject::key)
                        .toList();
                if (!listedKeys.containsAll(List.of(key, MetadataCopies.getCopyKey(key)))) {
                    return false;
                }
            }
            return true;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return false;
        }
    }

    /**
     * Stores {@code schema} with at most one request.
     *
     * @param previous the intact schema of a backup that {@code writerId} has pinned, whose layers may be reused
     */
    public SchemaReference write(WriterId writerId, ClusterSchema schema, @Nullable SchemaReference previous) {
        SchemaReference.Builder reference = SchemaReference.newBuilder().setEpoch(schema.getEpoch());
        // Layers carry no epoch, so that a log entry that changes no definition needs no new layer.
        ClusterSchema definitions = schema.toBuilder().clearEpoch().build();
        if (previous != null) {
            // After a restart, or a capture on another node, every later write would otherwise compare all columns.
            previous.getLayersList()
                    .forEach(layer -> layers.put(
                            layer.getDefinitions(), SchemaLayers.shareTables(readLayer(layer), definitions)));
            SchemaLayerReference base = previous.getLayers(0);
            if (read(previous).toBuilder().clearEpoch().build().equals(definitions)) {
                return reference.addAllLayers(previous.getLayersList()).build();
            }
            SchemaLayer delta = SchemaLayers.computeDelta(readLayer(base).getSchema(), definitions);
            if (delta.getSchema().getTablesCount() + delta.getRemovedTableIdsCount()
                    <= MAX_DELTA_SHARE * schema.getTablesCount()) {
                return reference
                        .addLayers(base)
                        .addLayers(writeLayer(writerId, delta, schema))
                        .build();
            }
        }
        return reference
                .addLayers(writeLayer(
                        writerId,
                        SchemaLayer.newBuilder().setSchema(definitions).build(),
                        schema))
                .build();
    }

    private SchemaLayer readLayer(SchemaLayerReference reference) {
        SchemaLayer layer = layers.getIfPresent(reference.getDefinitions());
        if (layer == null) {
            layer = Blobs.readMessage(store, reference.getDefinitions(), SchemaLayer.parser());
            layers.put(reference.getDefinitions(), layer);
        }
        return layer;
    }

    /** The definitions follow the CQL inside a skippable frame, so {@code zstd -d} on the object prints only the CQL. */
    private SchemaLayerReference writeLayer(WriterId writerId, SchemaLayer layer, ClusterSchema schema) {
        byte[] cql = Blobs.compress(renderCql(layer.getSchema(), schema).getBytes(StandardCharsets.UTF_8));
        byte[] definitions = Blobs.compress(layer.toByteArray());
        int definitionsOffset = cql.length + 2 * Integer.BYTES;
        byte[] content = ByteBuffer.allocate(definitionsOffset + definitions.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(cql)
                .putInt(ZSTD_SKIPPABLE_FRAME_MAGIC)
                .putInt(definitions.length)
                .put(definitions)
                .array();
        String key = ObjectWrites.writeWithCopy(
                store, () -> ObjectKeys.createBackupKey(writerId, "schema"), unused -> content);
        SchemaLayerReference reference = SchemaLayerReference.newBuilder()
                .setCql(Blobs.createReference(key, 0, cql))
                .setDefinitions(Blobs.createReference(key, definitionsOffset, definitions))
                .build();
        layers.put(reference.getDefinitions(), layer);
        return reference;
    }

    private static String renderCql(ClusterSchema changed, ClusterSchema schema) {
        Set<String> keyspaceNames = new HashSet<>();
        changed.getKeyspacesList().forEach(keyspace -> keyspaceNames.add(keyspace.getName()));
        changed.getTablesList().forEach(table -> keyspaceNames.add(table.getKeyspace()));
        return SchemaScript.render(changed.toBuilder()
                .setEpoch(schema.getEpoch())
                .clearKeyspaces()
                .addAllKeyspaces(schema.getKeyspacesList().stream()
                        .filter(keyspace -> keyspaceNames.contains(keyspace.getName()))
                        .toList())
                .build());
    }
}
