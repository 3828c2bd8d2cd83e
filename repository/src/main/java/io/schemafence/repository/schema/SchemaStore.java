package io.schemafence.repository.schema;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes schemas at a cost that follows what changed since the base layer. Thread-safe. */
public final class SchemaStore {
    private static final int CACHED_LAYER_COUNT = 3;
    private static final int CACHED_VERSION_COUNT = 8;
    /** A delta that holds more than this share of the tables is written as a new base instead. */
    private static final double MAX_DELTA_SHARE = 0.25;

    private final Cache<BlobReference, SchemaLayer> layers = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHED_LAYER_COUNT)
            .build();
    /** By {@link #listHashes}. They share their equal definitions. */
    private final Cache<List<ByteString>, IndexedSchema> versions = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(CACHED_VERSION_COUNT)
            .build();

    private final LayerEncoder encoder = new LayerEncoder();
    private final ObjectStore store;
    private volatile IndexedSchema newestVersion = IndexedSchema.EMPTY;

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

    /** Like {@link #read}, but a repeated call, or one for a schema that this object has written, costs nothing. */
    @CanIgnoreReturnValue
    public IndexedSchema readIndexed(SchemaReference reference) {
        if (reference.getLayersCount() == 0) {
            throw new IllegalArgumentException("reference names no schema layer");
        }
        return readVersion(reference.getLayersList()).withEpoch(reference.getEpoch());
    }

    /**
     * Returns the schema of {@code reference}, which differs from that of {@code base} by {@code delta}, without a request.
     * Returns empty if neither is in the cache.
     */
    public Optional<IndexedSchema> findUpdated(SchemaReference reference, SchemaReference base, SchemaLayer delta) {
        List<ByteString> hashes = listHashes(reference);
        return Optional.ofNullable(versions.getIfPresent(hashes))
                .or(() -> Optional.ofNullable(versions.getIfPresent(listHashes(base)))
                        .map(known -> cacheVersion(hashes, known.applyDelta(delta))))
                .map(schema -> schema.withEpoch(reference.getEpoch()));
    }

    /** Returns what identifies the definitions of {@code reference}, under whichever keys they are stored. */
    public static List<ByteString> listHashes(SchemaReference reference) {
        return listHashes(reference.getLayersList());
    }

    /** Returns the keys of the layers and of their copies. */
    public static List<String> listKeys(SchemaReference reference) {
        return reference.getLayersList().stream()
                .map(layer -> layer.getDefinitions().getKey())
                .flatMap(key -> Stream.of(key, MetadataCopies.getCopyKey(key)))
                .toList();
    }

    /**
     * Returns whether the store, not the cache, holds every layer of {@code reference} with the right hash, twice, and not
     * archived. The requests are concurrent.
     */
    public boolean isIntact(SchemaReference reference) {
        List<CompletableFuture<Boolean>> checks = reference.getLayersList().stream()
                .map(SchemaLayerReference::getDefinitions)
                .flatMap(blob -> Stream.<Supplier<Boolean>>of(() -> hasContent(blob), () -> hasCopy(blob.getKey())))
                .map(check -> CompletableFuture.supplyAsync(check, store.getRequestExecutor()))
                .toList();
        return checks.stream().allMatch(CompletableFuture::join);
    }

    private boolean hasContent(BlobReference blob) {
        try {
            Blobs.verify(blob, store.readRange(blob.getKey(), blob.getOffset(), Math.toIntExact(blob.getLength())));
            return true;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return false;
        }
    }

    /**
     * Only a listing shows that a readable object is archived, and restored for a few days. The directory of a series of recovery
     * points grows with each point, and its layers are reused only while that series is open.
     */
    private boolean hasCopy(String key) {
        String copyKey = MetadataCopies.getCopyKey(key);
        String directory = key.substring(0, key.lastIndexOf('/'));
        if (WriterId.parse(directory.substring(directory.lastIndexOf('/') + 1)) instanceof SessionId) {
            return store.findSize(copyKey).isPresent();
        }
        return store.list(directory + "/")
                .filter(object -> !object.archived())
                .map(StoredObject::key)
                .toList()
                .containsAll(List.of(key, copyKey));
    }

    /** Stores {@code schema} at once, as {@link #prepareWrite} describes. */
    public SchemaReference write(WriterId writerId, ClusterSchema schema, @Nullable SchemaReference previous) {
        return prepareWrite(writerId, IndexedSchema.of(schema), previous).storeLayer();
    }

    /**
     * Encodes {@code schema} as at most one new layer.
     *
     * @param previous the intact schema of a backup that {@code writerId} has pinned, whose layers may be reused
     */
    public PreparedSchema prepareWrite(WriterId writerId, IndexedSchema schema, @Nullable SchemaReference previous) {
        // Layers carry no epoch, so that a log entry that changes no definition needs no new layer.
        IndexedSchema definitions = schema.withEpoch(0);
        SchemaReference.Builder reference = SchemaReference.newBuilder().setEpoch(schema.getEpoch());
        if (previous != null) {
            if (definitions.hasSameDefinitions(readVersion(previous.getLayersList()))) {
                SchemaReference reused =
                        reference.addAllLayers(previous.getLayersList()).build();
                cacheVersion(listHashes(reused), definitions);
                return new PreparedSchema(schema, reused, () -> reused);
            }
            List<SchemaLayerReference> baseLayers = previous.getLayersList().subList(0, 1);
            // After a restart, every later write would otherwise compare all columns.
            IndexedSchema base =
                    cacheVersion(listHashes(baseLayers), readVersion(baseLayers).shareInstances(definitions));
            SchemaLayer delta = definitions.computeDelta(base);
            if (delta.getSchema().getTablesCount() + delta.getRemovedTableIdsCount()
                    <= MAX_DELTA_SHARE * schema.countTables()) {
                return prepareLayer(
                        writerId, schema, reference.addAllLayers(baseLayers).build(), delta);
            }
        }
        return prepareLayer(writerId, schema, reference.build(), definitions.computeDelta(IndexedSchema.EMPTY));
    }

    private PreparedSchema prepareLayer(
            WriterId writerId, IndexedSchema schema, SchemaReference lowerLayers, SchemaLayer layer) {
        LayerEncoder.EncodedLayer encoded = encoder.encodeLayer(layer, schema);
        Function<String, SchemaReference> createReference = key ->
                lowerLayers.toBuilder().addLayers(encoded.createReference(key)).build();
        Supplier<String> keyFactory = () -> ObjectKeys.createBackupKey(writerId, "schema");
        String firstKey = keyFactory.get();
        Queue<String> unusedKeys = new ConcurrentLinkedQueue<>(List.of(firstKey));
        SchemaReference proposed = createReference.apply(firstKey);
        cacheVersion(listHashes(proposed), schema.withEpoch(0));
        return new PreparedSchema(
                schema,
                proposed,
                () -> createReference.apply(ObjectWrites.writeWithCopy(
                        store,
                        () -> Objects.requireNonNullElseGet(unusedKeys.poll(), keyFactory),
                        unused -> encoded.content().toByteArray())));
    }

    private IndexedSchema readVersion(List<SchemaLayerReference> stack) {
        if (stack.isEmpty()) {
            return IndexedSchema.EMPTY;
        }
        IndexedSchema cached = versions.getIfPresent(listHashes(stack));
        if (cached != null) {
            return cached;
        }
        int topIndex = stack.size() - 1;
        SchemaLayer top = Blobs.readMessage(store, stack.get(topIndex).getDefinitions(), SchemaLayer.parser());
        return cacheVersion(
                listHashes(stack),
                readVersion(stack.subList(0, topIndex)).applyDelta(top).shareInstances(newestVersion));
    }

    @CanIgnoreReturnValue
    private IndexedSchema cacheVersion(List<ByteString> hashes, IndexedSchema schema) {
        versions.put(hashes, schema);
        newestVersion = schema;
        return schema;
    }

    private static List<ByteString> listHashes(List<SchemaLayerReference> stack) {
        return stack.stream().map(layer -> layer.getDefinitions().getSha256()).toList();
    }

    private SchemaLayer readLayer(SchemaLayerReference reference) {
        SchemaLayer layer = layers.getIfPresent(reference.getDefinitions());
        if (layer == null) {
            layer = Blobs.readMessage(store, reference.getDefinitions(), SchemaLayer.parser());
            layers.put(reference.getDefinitions(), layer);
        }
        return layer;
    }
}
