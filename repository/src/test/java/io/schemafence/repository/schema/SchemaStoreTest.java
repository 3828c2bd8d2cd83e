package io.schemafence.repository.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.ArchivingObjectStore;
import io.schemafence.repository.cql.SchemaScript;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SchemaStoreTest {
    private final ObjectStore store = new MemoryObjectStore();
    private final SchemaStore schemas = new SchemaStore(store);

    @Property(seed = "1", tries = 30)
    void everySchemaOfAHistoryIsReadBackWithoutTheCache(@ForAll long seed) {
        Random random = new Random(seed);
        SortedMap<String, TableDefinition> tables = new TreeMap<>();
        SchemaReference reference = null;
        SchemaStore agent = new SchemaStore(store);
        for (int epoch = 1; epoch <= 60; epoch++) {
            TableDefinition table = createTable(
                    "keyspace" + random.nextInt(8), "table" + random.nextInt(5), random.nextInt(2), random.nextInt(3));
            tables.compute(
                    table.getKeyspace() + table.getName(), (name, previous) -> random.nextInt(4) == 0 ? null : table);
            ClusterSchema schema = createSchema(epoch, tables.values());
            SchemaReference previous = reference;
            SchemaStore manager = random.nextInt(10) == 0 ? new SchemaStore(store) : schemas;
            reference = manager.write(BackupId.generate(), schema, previous);
            assertThat(new SchemaStore(store).readIndexed(reference).toSchema()).isEqualTo(schema);
            if (previous != null) {
                SchemaLayer delta = IndexedSchema.of(schema).computeDelta(agent.readIndexed(previous));
                assertThat(agent.findUpdated(reference, previous, delta).map(IndexedSchema::toSchema))
                        .contains(schema);
                assertThat(new SchemaStore(store).findUpdated(reference, previous, delta))
                        .isEmpty();
            }
            assertThat(readCql(reference.getLayers(0)))
                    .isEqualTo(SchemaScript.render(schemas.read(SchemaReference.newBuilder()
                            .addLayers(reference.getLayers(0))
                            .build())));
            assertThat(new SchemaStore(store).read(reference)).isEqualTo(schema);
            assertThat(reference.getLayersCount()).isBetween(1, 2);
            assertThat(schemas.readKeyspaces(reference, table.getKeyspace()::equals))
                    .isEqualTo(schema.toBuilder()
                            .clearTables()
                            .addAllTables(tables.values().stream()
                                    .filter(other -> other.getKeyspace().equals(table.getKeyspace()))
                                    .toList())
                            .build());
        }
    }

    @Test
    void onlyChangedTablesAreStoredAgain() throws IOException {
        List<TableDefinition> tables = new ArrayList<>(IntStream.range(100, 200)
                .mapToObj(index -> createTable("shop", "table" + index, 0, 0))
                .toList());
        SchemaReference first = schemas.write(BackupId.generate(), createSchema(1, tables), null);
        SchemaReference unchanged = schemas.write(BackupId.generate(), createSchema(2, tables), first);
        tables.set(0, createTable("shop", "table100", 0, 1));
        SchemaReference changed = schemas.write(BackupId.generate(), createSchema(3, tables), unchanged);

        assertThat(unchanged.getLayersList()).isEqualTo(first.getLayersList());
        assertThat(changed.getLayers(0)).isEqualTo(first.getLayers(0));
        try (InputStream cql = new ZstdInputStream(
                new ByteArrayInputStream(store.get(changed.getLayers(1).getCql().getKey())))) {
            assertThat(new String(cql.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("CREATE TABLE", "table100")
                    .doesNotContain("table101");
        }
    }

    @Test
    void cacheDoesNotHideADeletedLayer() {
        SchemaReference reference =
                schemas.write(BackupId.generate(), createSchema(1, List.of(createTable("shop", "orders", 0, 0))), null);
        assertThat(schemas.isIntact(reference)).isTrue();
        store.delete(List.of(reference.getLayers(0).getDefinitions().getKey()));
        assertThat(schemas.isIntact(reference)).isFalse();
    }

    @Test
    void layerOfASeriesNeedsItsCopyToo() {
        SchemaReference reference = schemas.write(
                SessionId.generate(Instant.EPOCH, new Random(1)),
                createSchema(1, List.of(createTable("shop", "orders", 0, 0))),
                null);
        assertThat(schemas.isIntact(reference)).isTrue();
        store.delete(SchemaStore.listKeys(reference).subList(1, 2));
        assertThat(schemas.isIntact(reference)).isFalse();
    }

    @Test
    void proposedReferenceIsKnownBeforeTheWrite() {
        PreparedSchema prepared = schemas.prepareWrite(
                BackupId.generate(),
                IndexedSchema.of(createSchema(1, List.of(createTable("shop", "orders", 0, 0)))),
                null);
        assertThat(schemas.isIntact(prepared.getProposedReference())).isFalse();
        assertThat(prepared.storeLayer()).isEqualTo(prepared.getProposedReference());
        assertThat(schemas.isIntact(prepared.getProposedReference())).isTrue();
    }

    @Test
    void archivedLayerIsNotReusedEvenWhileItIsTemporarilyRestored() {
        SchemaReference reference =
                schemas.write(BackupId.generate(), createSchema(1, List.of(createTable("shop", "orders", 0, 0))), null);
        String key = reference.getLayers(0).getDefinitions().getKey();
        ArchivingObjectStore archive = new ArchivingObjectStore(store);

        archive.archiveObject(key);
        assertThat(new SchemaStore(archive).isIntact(reference)).isFalse();
        archive.restoreObject(key);
        assertThat(new SchemaStore(archive).isIntact(reference)).isFalse();
    }

    private String readCql(SchemaLayerReference layer) {
        return new String(
                Blobs.decompress(layer.getCql().getKey(), Blobs.read(store, layer.getCql())), StandardCharsets.UTF_8);
    }

    private static ClusterSchema createSchema(long epoch, Collection<TableDefinition> tables) {
        return ClusterSchema.newBuilder()
                .setEpoch(epoch)
                .addAllKeyspaces(tables.stream()
                        .map(TableDefinition::getKeyspace)
                        .distinct()
                        .map(name ->
                                KeyspaceDefinition.newBuilder().setName(name).build())
                        .toList())
                .addAllTables(tables)
                .build();
    }

    private static TableDefinition createTable(String keyspace, String name, int incarnation, int version) {
        return TableDefinition.newBuilder()
                .setId(new TableId(new UUID((keyspace + name).hashCode(), incarnation)).toBytes())
                .setKeyspace(keyspace)
                .setName(name)
                .addFlags("COMPOUND")
                .addColumns(ColumnDefinition.newBuilder()
                        .setName("key" + version)
                        .setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY)
                        .setType(DataType.newBuilder()
                                .setKind(DataType.Kind.NATIVE)
                                .setName("int")))
                .build();
    }
}
