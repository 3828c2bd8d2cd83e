package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.quoteName;
import static java.util.stream.Collectors.joining;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import io.schemafence.acceptance.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A seeded sequence of schema changes and writes in one keyspace. Names come from small pools, so they are often used
 * again after a drop. Statements are drawn without regard to validity, and those that Cassandra rejects are discarded.
 */
final class SchemaHistory {
    /** Rows written during a backup, which it may or may not hold, have partition keys from this value up. */
    private static final int FIRST_CONCURRENT_KEY = 7_000_000;

    private static final Pattern CONCURRENT_KEY = Pattern.compile(": ?7\\d{6}\\b");
    private static final List<String> TABLES = List.of("orders", "\"Items\"");
    private static final List<String> COLUMNS = List.of("a", "b", "c", "\"Mixed Case\"");
    private static final List<String> TYPES = List.of(
            "int",
            "int",
            "text",
            "text",
            "ascii",
            "blob",
            "varint",
            "set<int>",
            "list<text>",
            "map<text, int>",
            "frozen<list<int>>",
            "frozen<tuple<int, text>>",
            "vector<float, 2>",
            "point",
            "frozen<point>",
            "frozen<shape>",
            "list<frozen<point>>");

    private final List<String> statements = new ArrayList<>();
    private final TestCluster cluster;
    private final String keyspace;
    private final SplittableRandom random;
    private int nextConcurrentKey = FIRST_CONCURRENT_KEY;

    SchemaHistory(TestCluster cluster, int seed, String replication) {
        this.cluster = cluster;
        keyspace = "history_" + seed;
        random = new SplittableRandom(seed);
        tryChange("CREATE KEYSPACE KS WITH replication = " + replication);
        tryChange("CREATE TYPE KS.point (x int)");
        tryChange("CREATE TYPE KS.shape (origin frozen<point>, name text)");
        TABLES.forEach(table -> tryChange(drawTableCreation("KS." + table)));
    }

    static boolean isConcurrentRow(String row) {
        return CONCURRENT_KEY.matcher(row).find();
    }

    String getKeyspace() {
        return keyspace;
    }

    /** Makes {@code changeCount} schema changes, each after a few writes. */
    void advanceHistory(int changeCount, boolean isBackupRunning) {
        for (int index = 0; index < changeCount; index++) {
            TABLES.forEach(table -> writeRows(table, isBackupRunning));
            if (random.nextInt(3) == 0) {
                int nodeNumber = 1 + random.nextInt(2);
                statements.add("-- flush node " + nodeNumber);
                cluster.getNode(nodeNumber).flushTables(keyspace);
            }
            List<String> change;
            do {
                change = drawChange(drawElement(TABLES), isBackupRunning);
            } while (!tryChange(change.get(0)));
            change.stream().skip(1).forEach(this::tryChange);
        }
        statements.add("-- end of phase");
    }

    @Override
    public String toString() {
        return String.join("\n", statements);
    }

    private List<String> drawChange(String tableName, boolean isBackupRunning) {
        String table = "KS." + tableName;
        List<String> keys = readColumns(tableName).stream()
                .filter(column -> column.getInt("position") >= 0)
                .map(SchemaHistory::getName)
                .toList();
        if (keys.isEmpty()) {
            return List.of(drawTableCreation(table));
        }
        String column = drawElement(COLUMNS);
        String add = "ALTER TABLE " + table + " ADD " + column + " " + drawElement(TYPES)
                + (random.nextInt(6) == 0 ? " STATIC" : "");
        String drop = "ALTER TABLE " + table + " DROP " + column;
        String createIndex = "CREATE INDEX lookup ON " + table + " (" + drawScalarColumn(tableName) + ") USING "
                + drawIndexType(tableName);
        return switch (random.nextInt(16)) {
            case 0, 1 -> List.of(add);
            case 2 -> List.of(drop);
            case 3 -> List.of(drop, "ALTER TABLE " + table + " ADD " + column + " " + findType(tableName, column));
            case 4 -> List.of(drop, add, "ALTER TABLE " + table + " ADD " + column + " blob");
            case 5 -> List.of(drop, "ALTER TABLE " + table + " RENAME " + drawElement(keys) + " TO " + column);
            case 6 ->
                List.of("ALTER TABLE " + table + " RENAME " + drawElement(keys) + " TO "
                        + drawElement(List.of("p", "k", "renamed")));
            case 7 ->
                List.of("ALTER TYPE KS." + drawElement(List.of("point", "shape")) + " ADD " + column + " "
                        + drawElement(List.of("int", "text")));
            case 8 -> List.of("ALTER TYPE KS.point RENAME x TO " + column);
            case 9 -> List.of(createIndex);
            case 10 -> List.of("DROP INDEX KS.lookup", createIndex);
            case 11 -> List.of(drawViewCreation(table, drawScalarColumn(tableName), keys));
            case 12 -> List.of("DROP MATERIALIZED VIEW KS.by_value");
            case 13 ->
                random.nextBoolean()
                        ? List.of("DROP TABLE " + table)
                        : List.of("DROP TABLE " + table, drawTableCreation(table));
            // During a backup, a truncation would make every node take a new snapshot, after all other changes.
            case 14 -> List.of(isBackupRunning ? drop : "TRUNCATE " + table);
            default ->
                List.of("ALTER TABLE " + table + " WITH "
                        + drawElement(List.of(
                                "comment = 'it''s " + random.nextInt(100) + "'",
                                "compaction = {'class': 'LeveledCompactionStrategy'}",
                                "compression = {'enabled': false}",
                                "compression = {'class': 'ZstdCompressor', 'chunk_length_in_kb': 4}")));
        };
    }

    /** Cassandra 6.0-alpha2 cannot flush a table with SAI after a user type in its key has gained a field. */
    private String drawIndexType(String table) {
        boolean hasUserTypeInKey = readColumns(table).stream()
                .anyMatch(column -> column.getInt("position") >= 0
                        && column.getString("type").contains("point"));
        return random.nextBoolean() || hasUserTypeInKey ? "'legacy_local_table'" : "'sai'";
    }

    private String drawTableCreation(String table) {
        return "CREATE TABLE %s (p int, k %s, a %s, b %s, c text, PRIMARY KEY (p, k)) WITH CLUSTERING ORDER BY (k %s)"
                .formatted(
                        table,
                        drawElement(List.of("int", "text", "frozen<point>")),
                        drawElement(TYPES),
                        drawElement(TYPES),
                        drawElement(List.of("ASC", "DESC")));
    }

    private static String drawViewCreation(String table, String column, List<String> keys) {
        return ("CREATE MATERIALIZED VIEW KS.by_value AS SELECT * FROM %1$s WHERE %2$s IS NOT NULL AND %3$s IS NOT NULL AND %4$s IS NOT NULL"
                        + " PRIMARY KEY (%2$s, %3$s, %4$s)")
                .formatted(table, column, keys.get(0), keys.get(1));
    }

    private String drawScalarColumn(String table) {
        List<String> names = readColumns(table).stream()
                .filter(column -> column.getString("kind").equals("regular")
                        && List.of("int", "text").contains(column.getString("type")))
                .map(SchemaHistory::getName)
                .toList();
        return names.isEmpty() ? "absent" : drawElement(names);
    }

    private String findType(String table, String name) {
        return readColumns(table).stream()
                .filter(column -> column.getString("column_name").equals(name.replace("\"", "")))
                .map(column -> column.getString("type"))
                .findFirst()
                .orElse("int");
    }

    private void writeRows(String table, boolean isBackupRunning) {
        List<Row> columns = readColumns(table);
        for (int index = 0; index < 3 && !columns.isEmpty(); index++) {
            String key = String.valueOf(isBackupRunning ? nextConcurrentKey++ : random.nextInt(8));
            List<Row> written = columns.stream()
                    .filter(column -> column.getInt("position") >= 0 || random.nextInt(5) > 0)
                    .toList();
            String insert = "INSERT INTO KS." + table
                    + written.stream().map(SchemaHistory::getName).collect(joining(", ", " (", ")"))
                    + written.stream()
                            .map(column -> isPartitionKey(column) ? key : drawCell(column))
                            .collect(joining(", ", " VALUES (", ")"))
                    + (random.nextInt(4) == 0 ? " USING TTL 86400" : "");
            String delete = "DELETE FROM KS." + table + " WHERE "
                    + getName(columns.stream()
                            .filter(SchemaHistory::isPartitionKey)
                            .findFirst()
                            .orElseThrow()) + " = " + key;
            executeStatement(!isBackupRunning && random.nextInt(8) == 0 ? delete : insert);
        }
    }

    private String drawCell(Row column) {
        return column.getInt("position") < 0 && random.nextInt(10) == 0 ? "null" : drawValue(column.getString("type"));
    }

    private String drawValue(String type) {
        int number = random.nextInt(4);
        return switch (type) {
            case "int", "varint" -> String.valueOf(number);
            case "text", "ascii" -> "'v" + number + "'";
            case "blob" -> "0xff0" + number;
            case "set<int>" -> "{9, " + number + "}";
            case "list<text>" -> "['w', 'v" + number + "']";
            case "map<text, int>" -> "{'v" + number + "': 1}";
            case "frozen<list<int>>", "vector<float, 2>" -> "[1, " + number + "]";
            case "frozen<tuple<int, text>>" -> "(" + number + ", 'w')";
            case "point", "frozen<point>" -> drawUserValue("point");
            case "frozen<shape>" -> drawUserValue("shape");
            case "list<frozen<point>>" -> "[" + drawUserValue("point") + "]";
            default -> throw new IllegalArgumentException("No generator for type " + type);
        };
    }

    private String drawUserValue(String typeName) {
        Row type = cluster.executeOnNode(
                        1,
                        ConsistencyLevel.ONE,
                        "SELECT * FROM system_schema.types WHERE keyspace_name = ? AND type_name = ?",
                        keyspace,
                        typeName)
                .one();
        List<String> names = type.getList("field_names", String.class);
        List<String> types = type.getList("field_types", String.class);
        return IntStream.range(0, names.size())
                .mapToObj(index -> quoteName(names.get(index)) + ": " + drawValue(types.get(index)))
                .collect(joining(", ", "{", "}"));
    }

    private List<Row> readColumns(String table) {
        return cluster.executeOnNode(
                        1,
                        ConsistencyLevel.ONE,
                        "SELECT * FROM system_schema.columns WHERE keyspace_name = ? AND table_name = ?",
                        keyspace,
                        table.replace("\"", ""))
                .all();
    }

    private boolean tryChange(String statement) {
        if (statement.contains("compression")) {
            // In Cassandra 6.0-alpha2, the flush that this change starts can fail.
            cluster.getNodes().forEach(node -> node.flushTables(keyspace));
        }
        try {
            executeStatement(statement);
        } catch (QueryValidationException rejected) {
            return false;
        }
        statements.add(statement);
        cluster.awaitSchemaAgreement();
        return true;
    }

    private void executeStatement(String statement) {
        cluster.executeOnNode(1, ConsistencyLevel.ALL, statement.replace("KS", keyspace));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static String getName(Row column) {
        return quoteName(column.getString("column_name"));
    }

    private static boolean isPartitionKey(Row column) {
        return column.getString("kind").equals("partition_key");
    }
}
