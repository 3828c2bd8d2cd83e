package io.schemafence.protocol.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.protocol.id.TableId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class IndexedSchemaTest {
    @Property(seed = "1", tries = 20)
    void deltaBetweenAnyTwoVersionsEqualsTheFullComparison(@ForAll long seed) {
        Random random = new Random(seed);
        List<ClusterSchema> history = generateHistory(random);
        List<IndexedSchema> versions = new ArrayList<>(List.of(IndexedSchema.of(history.get(0))));
        for (int index = 1; index < history.size(); index++) {
            ClusterSchema schema = history.get(index);
            IndexedSchema version = versions.get(index - 1).applyDelta(compareAll(history.get(index - 1), schema));
            versions.add(version);
            int baseIndex = random.nextInt(index + 1);
            SchemaLayer expected = compareAll(history.get(baseIndex), schema);

            assertThat(version.toSchema()).isEqualTo(schema);
            assertThat(version.computeDelta(versions.get(baseIndex))).isEqualTo(expected);
            assertThat(SchemaLayers.applyDelta(history.get(baseIndex), expected))
                    .isEqualTo(schema);
            assertThat(version.shareInstances(versions.get(baseIndex)).toSchema())
                    .isEqualTo(schema);
            assertThat(version.hasSameDefinitions(versions.get(baseIndex)))
                    .isEqualTo(history.get(baseIndex).toBuilder()
                            .setEpoch(schema.getEpoch())
                            .build()
                            .equals(schema));
            assertThat(version.countTables()).isEqualTo(schema.getTablesCount());
            assertThat(version.listViews())
                    .containsExactlyInAnyOrderElementsOf(schema.getTablesList().stream()
                            .filter(TableDefinition::hasView)
                            .toList());
        }
    }

    @Property(seed = "2", tries = 10)
    void differenceFromAnotherProcessGivesItsSchema(@ForAll long seed) throws InvalidProtocolBufferException {
        Random random = new Random(seed);
        List<ClusterSchema> history = generateHistory(random);
        IndexedSchema known = IndexedSchema.EMPTY;
        for (int index = 0; index < history.size(); index++) {
            ClusterSchema schema = history.get(random.nextInt(history.size()));
            SchemaDifference difference = IndexedSchema.of(schema).describeDifference(known.getBucketDigests());
            known = known.applyDifference(SchemaDifference.parseFrom(difference.toByteString()));
            assertThat(known.toSchema()).isEqualTo(schema);
        }
    }

    @Test
    void differenceHoldsOnlyTheBucketOfAChangedTable() {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder();
        IntStream.range(0, 9_000).forEach(index -> schema.addTables(createTable("shop", 10_000 + index, 0)));
        IndexedSchema known = IndexedSchema.of(schema.build());
        schema.getTablesBuilder(7).addFlags("changed");

        SchemaDifference difference = IndexedSchema.of(schema.build()).describeDifference(known.getBucketDigests());

        assertThat(difference.getBucketIndexesList()).hasSize(1);
        assertThat(difference.getSchema().getTablesCount()).isLessThan(30);
        assertThat(known.applyDifference(difference).streamTables().filter(table -> isNewInstance(table, known)))
                .containsExactly(schema.getTables(7));
    }

    @Test
    void tablesShareEqualOptions() throws InvalidProtocolBufferException {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder();
        IntStream.range(0, 2)
                .forEach(index -> schema.addTablesBuilder()
                        .mergeFrom(createTable("shop", index, 0))
                        .getOptionsBuilder());

        ClusterSchema indexed = IndexedSchema.of(
                        ClusterSchema.parseFrom(schema.build().toByteString()))
                .toSchema();

        assertThat(indexed).isEqualTo(schema.build());
        assertThat(indexed.getTables(0).getOptions())
                .isSameAs(indexed.getTables(1).getOptions());
    }

    @Test
    void refusesADifferenceFromAnotherSchema() {
        IndexedSchema schema = IndexedSchema.of(
                ClusterSchema.newBuilder().addTables(createTable("shop", 1, 0)).build());
        SchemaDifference difference = schema.describeDifference(schema.getBucketDigests());

        assertThatThrownBy(() -> IndexedSchema.EMPTY.applyDifference(difference))
                .hasMessageContaining("does not apply");
        assertThatThrownBy(() -> schema.describeDifference(ByteString.copyFromUtf8("short")))
                .hasMessageContaining("knownDigests has 5 bytes");
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isNewInstance(TableDefinition table, IndexedSchema known) {
        return known.findTable(table.getId()).orElseThrow() != table;
    }

    private static SchemaLayer compareAll(ClusterSchema base, ClusterSchema target) {
        return SchemaLayer.newBuilder()
                .setSchema(target.toBuilder()
                        .clearKeyspaces()
                        .addAllKeyspaces(target.getKeyspacesList().stream()
                                .filter(keyspace -> !base.getKeyspacesList().contains(keyspace))
                                .toList())
                        .clearTables()
                        .addAllTables(target.getTablesList().stream()
                                .filter(table -> !base.getTablesList().contains(table))
                                .toList()))
                .addAllRemovedKeyspaces(base.getKeyspacesList().stream()
                        .map(KeyspaceDefinition::getName)
                        .filter(name -> target.getKeyspacesList().stream()
                                .noneMatch(keyspace -> keyspace.getName().equals(name)))
                        .toList())
                .addAllRemovedTableIds(base.getTablesList().stream()
                        .map(TableDefinition::getId)
                        .filter(id -> target.getTablesList().stream()
                                .noneMatch(table -> table.getId().equals(id)))
                        .sorted(ByteString.unsignedLexicographicalComparator())
                        .toList())
                .build();
    }

    /** Tables are created, altered, dropped and created again under a new ID. Some epochs change no definition. */
    private static List<ClusterSchema> generateHistory(Random random) {
        SortedMap<String, TableDefinition> tables = new TreeMap<>();
        List<ClusterSchema> history = new ArrayList<>();
        int keyspaceVersion = 0;
        for (int epoch = 1; epoch <= 40; epoch++) {
            for (int count = random.nextInt(3) * random.nextInt(10); count > 0; count--) {
                TableDefinition.Builder table =
                        createTable("keyspace" + random.nextInt(6), 100 + random.nextInt(30), random.nextInt(2))
                                .toBuilder()
                                .putTriggers("trigger" + random.nextInt(2), "class");
                if (random.nextInt(5) == 0) {
                    table.getViewBuilder().setBaseTableName("base");
                }
                tables.compute(
                        table.getKeyspace() + table.getName(),
                        (name, previous) -> random.nextInt(3) == 0 ? null : table.build());
            }
            keyspaceVersion += random.nextInt(8) == 0 ? 1 : 0;
            ClusterSchema.Builder schema = ClusterSchema.newBuilder()
                    .setEpoch(epoch)
                    .setPartitioner("partitioner")
                    .addAllTables(tables.values());
            for (String name : tables.values().stream()
                    .map(TableDefinition::getKeyspace)
                    .distinct()
                    .toList()) {
                schema.addKeyspacesBuilder().setName(name).putOptions("version", String.valueOf(keyspaceVersion));
            }
            history.add(schema.build());
        }
        return history;
    }

    private static TableDefinition createTable(String keyspace, int number, int incarnation) {
        return TableDefinition.newBuilder()
                .setId(new TableId(UUID.nameUUIDFromBytes(ByteString.copyFromUtf8(keyspace + number + "-" + incarnation)
                                .toByteArray()))
                        .toBytes())
                .setKeyspace(keyspace)
                .setName("table" + number)
                .build();
    }
}
