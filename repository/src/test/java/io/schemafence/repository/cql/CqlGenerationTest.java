package io.schemafence.repository.cql;

import static io.schemafence.protocol.format.ColumnKind.COLUMN_KIND_PARTITION_KEY;
import static io.schemafence.protocol.format.ColumnKind.COLUMN_KIND_REGULAR;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class CqlGenerationTest {
    private static final DataType INT =
            DataType.newBuilder().setKind(DataType.Kind.NATIVE).setName("int").build();

    @Property(seed = "1")
    void textStaysOneToken(
            @ForAll @Chars({'a', 'B', '\'', '"', '$', ';', ' ', '\n'}) @StringLength(min = 1, max = 12) String text) {
        assertThat(CqlText.quoteText(text)).matches("'([^']|'')*'");
        assertThat(CqlText.quoteIdentifier(text)).matches("a+|\"([^\"]|\"\")*\"");
    }

    @Test
    void namesThatLexAsSomethingElseAreQuoted() {
        assertThat(List.of("orders", "select", "p1d", "int"))
                .map(CqlText::quoteIdentifier)
                .containsExactly("orders", "\"select\"", "\"p1d\"", "\"int\"");
    }

    @Test
    void creationReplaysDropsAndResumesAfterEachStatement() {
        TableDefinition expected = createTable("id", List.of("again"), List.of("again", "id"));
        List<String> statements = TableStatements.renderCreation(expected, List.of());
        List<TableDefinition> stateAfterEachStatement = List.of(
                createTable("id_key", List.of("again", "id"), List.of()),
                createTable("id_key", List.of("id"), List.of("again")),
                createTable("id_key", List.of(), List.of("again", "id")),
                createTable("id", List.of(), List.of("again", "id")),
                expected);

        assertThat(statements.get(0)).contains("id_key int,", "again int,", " id int,", "PRIMARY KEY ((id_key))");
        assertThat(statements)
                .endsWith(
                        "ALTER TABLE shop.orders DROP again USING TIMESTAMP 1234567",
                        "ALTER TABLE shop.orders DROP id USING TIMESTAMP 1234567",
                        "ALTER TABLE shop.orders RENAME id_key TO id",
                        "ALTER TABLE shop.orders ADD again int");
        for (int index = 0; index < statements.size(); index++) {
            assertThat(TableStatements.renderRemainingCreation(stateAfterEachStatement.get(index), expected, List.of()))
                    .isEqualTo(statements.subList(index + 1, statements.size()));
        }
    }

    @Test
    void wideTableIsCreatedByStatementsThatTheLogAccepts() {
        List<String> names = IntStream.range(0, 2_000)
                .mapToObj(index -> "column_with_a_rather_long_name_" + index)
                .toList();

        List<String> statements =
                TableStatements.renderCreation(createTable("id", names, List.of("id", "old")), List.of());

        assertThat(statements)
                .hasSizeLessThan(10)
                .allSatisfy(statement -> assertThat(statement).hasSizeLessThan(32_767));
        assertThat(String.join(";", statements))
                .containsSubsequence(names.stream().map(name -> name + " int").toList())
                .containsSubsequence(
                        "PRIMARY KEY ((id_key))", " id int, old int)", "DROP id ", "DROP old ", "RENAME id_key TO id");
    }

    @Test
    void scriptOmitsTableIdsAndSystemKeyspaces() {
        ClusterSchema schema = createSchema(createTable("id", List.of(), List.of())).toBuilder()
                .addKeyspaces(KeyspaceDefinition.newBuilder().setName("system_auth"))
                .build();

        assertThat(SchemaScript.render(schema))
                .contains("CREATE TABLE shop.orders")
                .doesNotContain("ID =", "system_auth");
    }

    @Test
    void diffNamesChangedColumnsAndARecreatedTable() {
        TableDefinition before = createTable("id", List.of("price"), List.of());
        TableDefinition altered = createTable("id", List.of("cost"), List.of("price"));
        TableDefinition recreated =
                before.toBuilder().setId(new TableId(new UUID(0, 2)).toBytes()).build();

        assertThat(SchemaDiff.compare(createSchema(before), createSchema(before)))
                .isEmpty();
        assertThat(SchemaDiff.compare(createSchema(before), createSchema(altered)))
                .map(SchemaDifference::toLine)
                .containsExactly(
                        "+ column shop.orders.cost: cost int",
                        "- column shop.orders.price: price int",
                        "+ column drop shop.orders.price: 1970-01-01T00:00:01.234567Z");
        assertThat(SchemaDiff.compare(createSchema(before), createSchema(recreated)))
                .map(SchemaDifference::element)
                .containsExactly("table");
    }

    private static ClusterSchema createSchema(TableDefinition table) {
        return ClusterSchema.newBuilder()
                .addKeyspaces(KeyspaceDefinition.newBuilder().setName("shop"))
                .addTables(table)
                .build();
    }

    private static TableDefinition createTable(String key, List<String> columns, List<String> droppedColumns) {
        TableDefinition.Builder table = TableDefinition.newBuilder()
                .setId(new TableId(new UUID(0, 1)).toBytes())
                .setKeyspace("shop")
                .setName("orders")
                .addFlags("COMPOUND");
        table.addColumnsBuilder()
                .setName(key)
                .setKind(COLUMN_KIND_PARTITION_KEY)
                .setType(INT);
        columns.forEach(name -> table.addColumnsBuilder()
                .setName(name)
                .setKind(COLUMN_KIND_REGULAR)
                .setType(INT));
        droppedColumns.forEach(name -> table.addDroppedColumnsBuilder()
                .setName(name)
                .setKind(COLUMN_KIND_REGULAR)
                .setType(INT)
                .setDroppedAtMicros(1_234_567));
        return table.build();
    }
}
