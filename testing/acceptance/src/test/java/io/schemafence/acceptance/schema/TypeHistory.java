package io.schemafence.acceptance.schema;

import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.google.common.base.Joiner;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A seeded sequence of changes to user types that keys, indexes, views, masks and vectors use, with writes between them.
 * Statements that Cassandra rejects are discarded. Values of user types are positional, so renames do not affect them.
 */
final class TypeHistory {
    private static final List<String> TYPE_NAMES = List.of("first_type", "second_type");
    private static final List<String> FIELD_TYPES =
            List.of("int", "text", "duration", "list<text>", "frozen<list<duration>>");
    private static final List<String> COLUMN_TYPES =
            List.of("text", "%s", "frozen<%s>", "list<frozen<%s>>", "vector<frozen<%s>, 1>");
    private static final List<String> COLUMN_NAMES = List.of("a", "b", "\"Mixed Case\"", "\"it's\"");
    private static final List<String> TEXTS = List.of("'plain'", "'O''Hare'", "'5'''''", "'a'' AND ''b'");

    private final List<String> statements = new ArrayList<>();
    private final ListMultimap<String, String> fieldTypes = ArrayListMultimap.create();

    /** By table name, a generator of values for each column. */
    private final Map<String, Map<String, Supplier<String>>> tables = new TreeMap<>();

    private final List<String> viewNames = new ArrayList<>();
    private final TestCluster cluster;
    private final String keyspace;
    private final SplittableRandom random;

    TypeHistory(TestCluster cluster, String keyspace, int seed) {
        this.cluster = cluster;
        this.keyspace = keyspace;
        random = new SplittableRandom(seed);
        for (String type : TYPE_NAMES) {
            cluster.executeCql("CREATE TYPE " + keyspace + "." + type + " (field0 int)");
            fieldTypes.put(type, "int");
        }
        createTable();
        createTable();
    }

    void applyChanges(int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            String table = drawElement(List.copyOf(tables.keySet()));
            applyChange(table);
            Map<String, Supplier<String>> columns = tables.get(table);
            String insert = "INSERT INTO " + table + " (" + String.join(", ", columns.keySet()) + ") VALUES ("
                    + columns.values().stream().map(Supplier::get).collect(Collectors.joining(", ")) + ")";
            statements.add(insert);
            cluster.executeCql(insert);
        }
    }

    /** Returns the serialized values of every table and view. */
    List<String> readRows() {
        Polling.waitUntil(
                "every view is built",
                () -> cluster.executeCql("SELECT view_name FROM system.built_views WHERE keyspace_name = ?", keyspace)
                                .all()
                                .size()
                        == viewNames.size());
        List<String> rows = new ArrayList<>();
        for (String table : Iterables.concat(tables.keySet(), viewNames)) {
            cluster.executeCql("SELECT * FROM " + table)
                    .forEach(row -> rows.add(table
                            + IntStream.range(0, row.size())
                                    .mapToObj(index -> ByteUtils.toHexString(row.getBytesUnsafe(index)))
                                    .toList()));
        }
        return rows;
    }

    @Override
    public String toString() {
        return String.join("\n", statements);
    }

    private void applyChange(String table) {
        String type = drawElement(TYPE_NAMES);
        String alterType = "ALTER TYPE " + keyspace + "." + type;
        String column = drawElement(COLUMN_NAMES);
        int fieldCount = fieldTypes.get(type).size();
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                String fieldType = drawElement(FIELD_TYPES);
                if (tryStatement(alterType + " ADD field" + fieldCount + " " + fieldType)) {
                    fieldTypes.put(type, fieldType);
                }
            }
            case 2 -> tryStatement(alterType + " RENAME field" + random.nextInt(fieldCount) + " TO " + column);
            case 3, 4 -> {
                String columnType = drawElement(COLUMN_TYPES).replace("%s", type);
                if (tryStatement("ALTER TABLE " + table + " ADD " + column + " " + columnType)) {
                    tables.get(table).put(column, createGenerator(columnType));
                }
            }
            case 5 -> {
                if (tryStatement("ALTER TABLE " + table + " DROP " + column)) {
                    tables.get(table).remove(column);
                }
            }
            case 6 -> tryStatement("CREATE INDEX ON " + table + " (" + column + ") USING 'legacy_local_table'");
            case 7 ->
                tryStatement("ALTER TABLE " + table + " ALTER " + column + " MASKED WITH mask_replace({field0: 7})");
            case 8 -> {
                String view = keyspace + ".view" + viewNames.size();
                if (tryStatement("CREATE MATERIALIZED VIEW " + view + " AS SELECT * FROM " + table + " WHERE k = "
                        + drawElement(TEXTS) + " AND c IS NOT NULL AND a IS NOT NULL PRIMARY KEY (k, a, c)")) {
                    viewNames.add(view);
                }
            }
            default -> createTable();
        }
    }

    private void createTable() {
        String table = keyspace + ".table" + tables.size();
        Map<String, String> types = new TreeMap<>(Map.of(
                "k",
                "text",
                "c",
                random.nextBoolean() ? "int" : "frozen<" + drawElement(TYPE_NAMES) + ">",
                "a",
                "frozen<" + drawElement(TYPE_NAMES) + ">",
                "b",
                drawElement(COLUMN_TYPES).replace("%s", drawElement(TYPE_NAMES))));
        if (tryStatement("CREATE TABLE " + table + " ("
                + Joiner.on(", ").withKeyValueSeparator(" ").join(types) + ", PRIMARY KEY (k, c))")) {
            tables.put(table, new TreeMap<>(Maps.transformValues(types, this::createGenerator)));
        }
    }

    /** A vector keeps the fields that its element type had when the column was added. */
    private Supplier<String> createGenerator(String type) {
        String initialValue = drawValue(type);
        return () -> type.startsWith("vector") ? initialValue : drawValue(type);
    }

    private String drawValue(String type) {
        if (type.contains("<")) {
            String element = drawValue(type.substring(type.indexOf('<') + 1).replaceFirst("(, 1)?>$", ""));
            return type.startsWith("frozen") ? element : "[" + element + "]";
        }
        return switch (type) {
            case "int" -> String.valueOf(random.nextInt(4));
            case "text" -> drawElement(TEXTS);
            case "duration" -> random.nextInt(1, 4) + "h";
            default -> fieldTypes.get(type).stream().map(this::drawValue).collect(Collectors.joining(", ", "(", ")"));
        };
    }

    @CanIgnoreReturnValue
    private boolean tryStatement(String statement) {
        try {
            cluster.executeCql(statement);
        } catch (QueryValidationException rejected) {
            return false;
        }
        statements.add(statement);
        return true;
    }

    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
