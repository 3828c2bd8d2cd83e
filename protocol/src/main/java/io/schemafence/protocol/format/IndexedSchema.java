package io.schemafence.protocol.format;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable schema whose versions share what has not changed. Keyspaces and tables are hashed into buckets, so that an
 * update or a comparison costs only the buckets that differ. Two processes find those by comparing the buckets' digests.
 */
@SuppressWarnings("ReferenceEquality") // Versions share their unchanged buckets.
public final class IndexedSchema {
    private static final int BUCKET_COUNT = 1024;
    private static final int DIGEST_LENGTH = 16;

    /** Options take most of a parsed table's memory, and few of them differ. */
    private static final Interner<TableOptions> OPTIONS = Interners.newWeakInterner();

    public static final IndexedSchema EMPTY = new IndexedSchema(
            ClusterSchema.getDefaultInstance(),
            Stream.generate(() -> Bucket.EMPTY).limit(BUCKET_COUNT).toArray(Bucket[]::new));

    /** Has every field but the keyspaces and tables. */
    private final ClusterSchema header;

    private final Bucket[] buckets;

    private static final class Bucket {
        static final Bucket EMPTY = new Bucket(Map.of(), Map.of());

        final ImmutableMap<String, KeyspaceDefinition> keyspaces;
        final ImmutableMap<ByteString, TableDefinition> tables;
        final List<TableDefinition> views;
        private volatile @Nullable ByteString digest;

        Bucket(Map<String, KeyspaceDefinition> keyspaces, Map<ByteString, TableDefinition> tables) {
            this.keyspaces = ImmutableMap.copyOf(keyspaces);
            this.tables = ImmutableMap.copyOf(tables);
            views = tables.values().stream().filter(TableDefinition::hasView).toList();
        }

        ByteString getDigest() {
            ByteString result = digest;
            if (result == null) {
                result = computeDigest(
                        buildSchema(ClusterSchema.getDefaultInstance(), keyspaces.values(), tables.values()));
                digest = result;
            }
            return result;
        }
    }

    private record BucketBuilder(Map<String, KeyspaceDefinition> keyspaces, Map<ByteString, TableDefinition> tables) {
        BucketBuilder(Bucket initial) {
            this(new HashMap<>(initial.keyspaces), new HashMap<>(initial.tables));
        }

        /** Keeps the instances of {@code previous} that are equal, so that later comparisons are by identity. */
        Bucket buildBucket(Bucket previous) {
            keyspaces.replaceAll((name, keyspace) -> selectInstance(previous.keyspaces.get(name), keyspace));
            tables.replaceAll((id, table) -> internOptions(selectInstance(previous.tables.get(id), table)));
            return keyspaces.equals(previous.keyspaces) && tables.equals(previous.tables)
                    ? previous
                    : new Bucket(keyspaces, tables);
        }

        private static TableDefinition internOptions(TableDefinition table) {
            TableOptions options = table.hasOptions() ? OPTIONS.intern(table.getOptions()) : table.getOptions();
            return options == table.getOptions()
                    ? table
                    : table.toBuilder().setOptions(options).build();
        }

        private static <T> T selectInstance(@Nullable T previous, T next) {
            return previous != null && previous.equals(next) ? previous : next;
        }
    }

    private IndexedSchema(ClusterSchema header, Bucket[] buckets) {
        this.header = header;
        this.buckets = buckets;
    }

    public static IndexedSchema of(ClusterSchema schema) {
        return EMPTY.addDefinitions(new HashMap<>(), schema);
    }

    public long getEpoch() {
        return header.getEpoch();
    }

    public IndexedSchema withEpoch(long epoch) {
        return new IndexedSchema(header.toBuilder().setEpoch(epoch).build(), buckets);
    }

    public int countTables() {
        return Arrays.stream(buckets).mapToInt(bucket -> bucket.tables.size()).sum();
    }

    public Optional<KeyspaceDefinition> findKeyspace(String name) {
        return Optional.ofNullable(buckets[getBucketIndex(name)].keyspaces.get(name));
    }

    public Optional<TableDefinition> findTable(ByteString id) {
        return Optional.ofNullable(buckets[getBucketIndex(id)].tables.get(id));
    }

    /** Returns all tables and views, in no defined order. */
    public Stream<TableDefinition> streamTables() {
        return Arrays.stream(buckets).flatMap(bucket -> bucket.tables.values().stream());
    }

    /** Returns the views, in no defined order, without a visit to the other tables. */
    public List<TableDefinition> listViews() {
        List<TableDefinition> views = new ArrayList<>();
        for (Bucket bucket : buckets) {
            bucket.views.forEach(views::add);
        }
        return views;
    }

    /** Returns the stored form. Its cost follows the number of tables. */
    public ClusterSchema toSchema() {
        return computeDelta(EMPTY).getSchema();
    }

    /** Returns this schema with the instances of {@code other} where they are equal, so that comparing the two is fast. */
    public IndexedSchema shareInstances(IndexedSchema other) {
        return other.applyDelta(computeDelta(other));
    }

    /** Returns whether the two differ at most in their epochs. */
    public boolean hasSameDefinitions(IndexedSchema other) {
        return withEpoch(other.getEpoch())
                .computeDelta(other)
                .equals(SchemaLayer.newBuilder().setSchema(other.header).build());
    }

    /** Returns the layer for which {@code base.applyDelta(layer)} equals this schema. Its lists are sorted. */
    public SchemaLayer computeDelta(IndexedSchema base) {
        List<KeyspaceDefinition> keyspaces = new ArrayList<>();
        List<TableDefinition> tables = new ArrayList<>();
        List<String> removedNames = new ArrayList<>();
        List<ByteString> removedIds = new ArrayList<>();
        for (int index = 0; index < BUCKET_COUNT; index++) {
            if (buckets[index] != base.buckets[index]) {
                compareMaps(base.buckets[index].keyspaces, buckets[index].keyspaces, keyspaces::add, removedNames::add);
                compareMaps(base.buckets[index].tables, buckets[index].tables, tables::add, removedIds::add);
            }
        }
        removedNames.sort(Comparator.naturalOrder());
        removedIds.sort(ByteString.unsignedLexicographicalComparator());
        return SchemaLayer.newBuilder()
                .setSchema(buildSchema(header, keyspaces, tables))
                .addAllRemovedKeyspaces(removedNames)
                .addAllRemovedTableIds(removedIds)
                .build();
    }

    /** Removes, and then adds or replaces, what {@code delta} names. The result has the delta's epoch. */
    public IndexedSchema applyDelta(SchemaLayer delta) {
        Map<Integer, BucketBuilder> builders = new HashMap<>();
        delta.getRemovedKeyspacesList()
                .forEach(name ->
                        getBuilder(builders, getBucketIndex(name)).keyspaces().remove(name));
        delta.getRemovedTableIdsList()
                .forEach(id -> getBuilder(builders, getBucketIndex(id)).tables().remove(id));
        return addDefinitions(builders, delta.getSchema());
    }

    /** Returns what another process passes to {@link #describeDifference}. */
    public ByteString getBucketDigests() {
        byte[] digests = new byte[BUCKET_COUNT * DIGEST_LENGTH];
        for (int index = 0; index < BUCKET_COUNT; index++) {
            buckets[index].getDigest().copyTo(digests, index * DIGEST_LENGTH);
        }
        return ByteString.copyFrom(digests);
    }

    /** Returns the buckets that differ from those of a schema with {@code knownDigests}, which are empty for no schema. */
    public SchemaDifference describeDifference(ByteString knownDigests) {
        ByteString digests = getBucketDigests();
        if (!knownDigests.isEmpty() && knownDigests.size() != digests.size()) {
            throw new IllegalArgumentException(
                    "knownDigests has " + knownDigests.size() + " bytes, expected " + digests.size());
        }
        SchemaDifference.Builder difference = SchemaDifference.newBuilder().setDigest(computeDigest(digests));
        List<KeyspaceDefinition> keyspaces = new ArrayList<>();
        List<TableDefinition> tables = new ArrayList<>();
        for (int index = 0; index < BUCKET_COUNT; index++) {
            Bucket bucket = buckets[index];
            if (knownDigests.isEmpty()
                    || !bucket.getDigest()
                            .equals(knownDigests.substring(index * DIGEST_LENGTH, (index + 1) * DIGEST_LENGTH))) {
                difference.addBucketIndexes(index);
                keyspaces.addAll(bucket.keyspaces.values());
                tables.addAll(bucket.tables.values());
            }
        }
        return difference.setSchema(buildSchema(header, keyspaces, tables)).build();
    }

    /**
     * Returns the schema that {@code difference} describes.
     *
     * @throws IllegalArgumentException if it was computed from the digests of another schema
     */
    public IndexedSchema applyDifference(SchemaDifference difference) {
        Map<Integer, BucketBuilder> builders = new HashMap<>();
        difference.getBucketIndexesList().forEach(index -> builders.put(index, new BucketBuilder(Bucket.EMPTY)));
        IndexedSchema result = addDefinitions(builders, difference.getSchema());
        if (!computeDigest(result.getBucketDigests()).equals(difference.getDigest())) {
            throw new IllegalArgumentException(
                    "The schema difference of epoch " + result.getEpoch() + " does not apply to epoch " + getEpoch());
        }
        return result;
    }

    private IndexedSchema addDefinitions(Map<Integer, BucketBuilder> builders, ClusterSchema added) {
        for (KeyspaceDefinition keyspace : added.getKeyspacesList()) {
            getBuilder(builders, getBucketIndex(keyspace.getName())).keyspaces().put(keyspace.getName(), keyspace);
        }
        for (TableDefinition table : added.getTablesList()) {
            getBuilder(builders, getBucketIndex(table.getId())).tables().put(table.getId(), table);
        }
        Bucket[] result = buckets.clone();
        builders.forEach((index, builder) -> result[index] = builder.buildBucket(buckets[index]));
        return new IndexedSchema(
                added.toBuilder().clearKeyspaces().clearTables().build(), result);
    }

    private BucketBuilder getBuilder(Map<Integer, BucketBuilder> builders, int bucketIndex) {
        return builders.computeIfAbsent(bucketIndex, index -> new BucketBuilder(buckets[index]));
    }

    private static int getBucketIndex(String keyspaceName) {
        return getBucketIndex(ByteString.copyFromUtf8(keyspaceName));
    }

    /** Cassandra assigns consecutive table IDs, whose own hash codes collide. */
    private static int getBucketIndex(ByteString key) {
        return IntMath.mod(
                Hashing.murmur3_32_fixed().hashBytes(key.toByteArray()).asInt(), BUCKET_COUNT);
    }

    private static <K, V> void compareMaps(Map<K, V> base, Map<K, V> target, Consumer<V> changed, Consumer<K> removed) {
        target.forEach((key, value) -> {
            if (!value.equals(base.get(key))) {
                changed.accept(value);
            }
        });
        base.forEach((key, value) -> {
            if (!target.containsKey(key)) {
                removed.accept(key);
            }
        });
    }

    private static ClusterSchema buildSchema(
            ClusterSchema header, Collection<KeyspaceDefinition> keyspaces, Collection<TableDefinition> tables) {
        return header.toBuilder()
                .addAllKeyspaces(keyspaces.stream()
                        .sorted(Comparator.comparing(KeyspaceDefinition::getName))
                        .toList())
                .addAllTables(tables.stream().sorted(SchemaLayers.TABLE_ORDER).toList())
                .build();
    }

    private static ByteString computeDigest(ClusterSchema schema) {
        byte[] bytes = new byte[schema.getSerializedSize()];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        output.useDeterministicSerialization();
        try {
            schema.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return computeDigest(bytes);
    }

    private static ByteString computeDigest(ByteString bytes) {
        return computeDigest(bytes.toByteArray());
    }

    private static ByteString computeDigest(byte[] bytes) {
        return ByteString.copyFrom(Hashing.sha256().hashBytes(bytes).asBytes(), 0, DIGEST_LENGTH);
    }
}
