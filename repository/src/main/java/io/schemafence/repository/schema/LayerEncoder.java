package io.schemafence.repository.schema;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.repository.cql.SchemaScript;
import io.schemafence.repository.pack.Blobs;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Encodes schema layers. It renders the CQL of a keyspace's part of a layer only if that part is new. Thread-safe. */
final class LayerEncoder {
    private static final int ZSTD_SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
    private static final long MAX_CACHED_CHARACTER_COUNT = 32 << 20;

    /** A key has one keyspace, and some of its tables. */
    private final LoadingCache<ClusterSchema, String> scripts = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
            .<ClusterSchema, String>weigher((part, script) -> script.length() + part.getSerializedSize())
            .build(CacheLoader.from(SchemaScript::render));

    /** {@code reference} lacks its keys. */
    record EncodedLayer(ByteString content, SchemaLayerReference reference) {
        SchemaLayerReference createReference(String key) {
            SchemaLayerReference.Builder result = reference.toBuilder();
            result.getCqlBuilder().setKey(key);
            result.getDefinitionsBuilder().setKey(key);
            return result.build();
        }
    }

    /** The definitions follow the CQL inside a skippable frame, so {@code zstd -d} on the object prints only the CQL. */
    EncodedLayer encodeLayer(SchemaLayer layer, IndexedSchema schema) {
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
        return new EncodedLayer(
                ByteString.copyFrom(content),
                SchemaLayerReference.newBuilder()
                        .setCql(Blobs.createReference("", 0, cql))
                        .setDefinitions(Blobs.createReference("", definitionsOffset, definitions))
                        .build());
    }

    private String renderCql(ClusterSchema changed, IndexedSchema schema) {
        SortedMap<String, ClusterSchema.Builder> parts = new TreeMap<>();
        Function<String, ClusterSchema.Builder> createPart = name -> ClusterSchema.newBuilder()
                .addAllKeyspaces(schema.findKeyspace(name).stream().toList());
        changed.getKeyspacesList().forEach(keyspace -> parts.computeIfAbsent(keyspace.getName(), createPart));
        changed.getTablesList()
                .forEach(table ->
                        parts.computeIfAbsent(table.getKeyspace(), createPart).addTables(table));
        return parts.values().parallelStream()
                .map(part -> scripts.getUnchecked(part.build()))
                .filter(script -> !script.isEmpty())
                .collect(Collectors.joining("\n"));
    }
}
