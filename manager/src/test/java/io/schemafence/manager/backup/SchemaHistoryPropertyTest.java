package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares what the manager derives from the changes of a schema with a computation over all its tables. */
class SchemaHistoryPropertyTest {
    private static final List<String> KEYSPACES = List.of("shop", "web", "system_traces", SystemKeyspaces.AUTH);
    private static final List<TableSelection> SELECTIONS = List.of(
            TableSelection.ALL,
            new TableSelection(List.of("shop.*", "web.table1", "web.view2"), List.of()),
            new TableSelection(List.of(), List.of("*.table0", "Web.Table1")),
            new TableSelection(List.of("shop.view?", "shop.table2"), List.of("*.view1")));
    private static final String REJECTED_NAME = "rejected";

    @Property(seed = "1", tries = 30)
    void selectionsEqualThoseOfAllTables(@ForAll long seed) {
        Random random = new Random(seed);
        TableCounts counts = new TableCounts();
        List<IndexedSchema> history = generateHistory(random);
        for (int index = 0; index < history.size(); index++) {
            // A backup and a recovery point can use their schemas in either order.
            IndexedSchema schema = history.get(Math.max(0, index - random.nextInt(3)));
            checkSelection(
                    new CapturedMetadata(schema, CaptureSchemaResponse.getDefaultInstance(), Map.of(), counts),
                    SELECTIONS.get(random.nextInt(SELECTIONS.size())));
        }
    }

    @Property(seed = "2", tries = 15)
    void rejectionsEqualThoseOfAllDefinitions(@ForAll long seed) throws InterruptedException {
        List<ApplySchemaChangesRequest> requests = new ArrayList<>();
        DefinitionValidator validator = new DefinitionValidator((endpoint, request) -> {
            requests.add(request);
            return validateChanges(request);
        });
        for (IndexedSchema schema : generateHistory(new Random(seed))) {
            Map<ByteString, String> expected =
                    findRejections(new DefinitionValidator((endpoint, request) -> validateChanges(request)), schema);

            assertThat(findRejections(validator, schema)).isEqualTo(expected);
            assertThat(schema.streamTables()
                            .filter(table -> !SystemKeyspaces.contains(table.getKeyspace()))
                            .filter(table -> table.toString().contains(REJECTED_NAME)))
                    .allMatch(table -> expected.containsKey(table.getId()));
            requests.clear();
            assertThat(findRejections(validator, IndexedSchema.of(schema.toSchema())))
                    .isEqualTo(expected);
            assertThat(requests).isEmpty();
        }
    }

    private static void checkSelection(CapturedMetadata metadata, TableSelection selection) {
        List<TableDefinition> all = metadata.schema().toSchema().getTablesList();
        List<TableDefinition> saved = all.stream()
                .filter(table -> selection.matchesDefinition(table)
                        || table.getKeyspace().equals(SystemKeyspaces.AUTH))
                .toList();
        List<TableDefinition> userTables = saved.stream()
                .filter(table -> !SystemKeyspaces.contains(table.getKeyspace()))
                .toList();
        List<TableSelection> scheduled = SELECTIONS.subList(2, 4);

        assertThat(metadata.listKeyspaces(selection))
                .isEqualTo(saved.stream()
                        .map(TableDefinition::getKeyspace)
                        .distinct()
                        .toList());
        assertThat(metadata.countUserTables(selection)).isEqualTo(userTables.size());
        assertThat(metadata.listFillingTables(selection))
                .isEqualTo(saved.stream()
                        .filter(table -> !table.getFillingRestoreId().isEmpty())
                        .toList());
        assertThat(metadata.findUnmatchedIncludes(selection))
                .isEqualTo(selection.findUnmatchedIncludes(all.stream()
                        .filter(table -> !table.hasView()
                                || selection.matches(
                                        table.getKeyspace(), table.getView().getBaseTableName()))
                        .map(SchemaHistoryPropertyTest::getName)
                        .toList()));
        assertThat(metadata.findTablesExcludedInOtherCase(selection).stream().map(TableProblem::getTableId))
                .containsExactlyElementsOf(userTables.stream()
                        .filter(table -> Stream.of(
                                        table.getName(), table.getView().getBaseTableName())
                                .anyMatch(name -> selection
                                        .findExcludeInOtherCase(table.getKeyspace(), name)
                                        .isPresent()))
                        .map(TableDefinition::getId)
                        .toList());
        assertThat(metadata.countUserTables(TableSelection.unite(scheduled)))
                .isEqualTo(all.stream()
                        .filter(table -> !SystemKeyspaces.contains(table.getKeyspace())
                                && scheduled.stream().anyMatch(other -> other.matchesDefinition(table)))
                        .count());
    }

    private static String getName(TableDefinition table) {
        return table.getKeyspace() + "." + table.getName();
    }

    private static Map<ByteString, String> findRejections(DefinitionValidator validator, IndexedSchema schema)
            throws InterruptedException {
        EventLoop loop = new EventLoop(new VirtualTaskQueue());
        CompletableFuture<Map<ByteString, String>> rejections = validator.findRejections(loop, List.of("node"), schema);
        loop.runUntil(rejections::isDone);
        return rejections.join();
    }

    private static CompletableFuture<ApplySchemaChangesResponse> validateChanges(ApplySchemaChangesRequest request) {
        return CompletableFuture.completedFuture(ApplySchemaChangesResponse.newBuilder()
                .addAllRejections(request.getChangesList().stream()
                        .filter(change -> change.getStatementsList().toString().contains(REJECTED_NAME))
                        .map(change -> change.getKeyspace() + ": invalid name")
                        .toList())
                .build());
    }

    /** A table is rejected for a column of its own, of its base table, or for a field of its keyspace's type. */
    private static List<IndexedSchema> generateHistory(Random random) {
        Map<String, KeyspaceDefinition> keyspaces = new HashMap<>();
        KEYSPACES.forEach(name -> keyspaces.put(name, createKeyspace(name, "field")));
        Map<String, TableDefinition> tables = new HashMap<>();
        List<IndexedSchema> history = new ArrayList<>(List.of(IndexedSchema.EMPTY));
        for (int epoch = 1; epoch <= 80; epoch++) {
            String keyspace = KEYSPACES.get(random.nextInt(KEYSPACES.size()));
            int number = random.nextInt(3);
            String tableName = keyspace + ".table" + number;
            String viewName = keyspace + ".view" + number;
            TableDefinition base = tables.get(tableName);
            int choice = random.nextInt(10);
            if (choice == 0) {
                keyspaces.put(keyspace, createKeyspace(keyspace, random.nextBoolean() ? REJECTED_NAME : "field"));
            } else if (choice <= 2) {
                tables.remove(tables.containsKey(viewName) ? viewName : tableName);
            } else if (choice <= 4 && base != null) {
                TableDefinition.Builder view = createTable(keyspace, "view" + number, random);
                view.getViewBuilder()
                        .setBaseTableId(base.getId())
                        .setBaseTableName(base.getName())
                        .setWhereClause("id IS NOT NULL")
                        .setWhereClauseEscaped(true);
                tables.put(
                        viewName, view.clearFillingRestoreId().removeColumns(1).build());
            } else {
                TableDefinition.Builder table = createTable(keyspace, "table" + number, random);
                tables.put(
                        tableName,
                        table.setId(base == null ? table.getId() : base.getId()).build());
            }
            ClusterSchema schema = ClusterSchema.newBuilder()
                    .setEpoch(epoch)
                    .addAllKeyspaces(keyspaces.values())
                    .addAllTables(tables.values().stream()
                            .sorted(SchemaLayers.TABLE_ORDER)
                            .toList())
                    .build();
            history.add(IndexedSchema.of(schema).shareInstances(history.get(epoch - 1)));
        }
        return history;
    }

    private static KeyspaceDefinition createKeyspace(String name, String fieldName) {
        KeyspaceDefinition.Builder keyspace = KeyspaceDefinition.newBuilder().setName(name);
        keyspace.addTypesBuilder().setType(createUserType(fieldName));
        return keyspace.build();
    }

    private static DataType createUserType(String fieldName) {
        return DataType.newBuilder()
                .setKind(DataType.Kind.USER)
                .setName("address")
                .addFieldNames(fieldName)
                .addParameters(createIntegerType())
                .build();
    }

    private static DataType createIntegerType() {
        return DataType.newBuilder()
                .setKind(DataType.Kind.NATIVE)
                .setName("int")
                .build();
    }

    private static TableDefinition.Builder createTable(String keyspace, String name, Random random) {
        TableDefinition.Builder table = TableDefinition.newBuilder()
                .setId(new TableId(new UUID(random.nextLong(), random.nextLong())).toBytes())
                .setKeyspace(keyspace)
                .setName(name)
                .addFlags("COMPOUND")
                .setFillingRestoreId(random.nextInt(4) == 0 ? "restore" : "");
        table.addColumnsBuilder()
                .setName("id")
                .setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY)
                .setType(createIntegerType());
        table.addColumnsBuilder()
                .setName(random.nextInt(4) == 0 ? REJECTED_NAME : "value")
                .setKind(ColumnKind.COLUMN_KIND_REGULAR)
                .setType(random.nextBoolean() ? createUserType("field") : createIntegerType());
        return table;
    }
}
