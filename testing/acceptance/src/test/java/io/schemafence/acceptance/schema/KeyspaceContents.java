package io.schemafence.acceptance.schema;

import static java.util.stream.Collectors.joining;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.ReadFailureException;
import io.schemafence.acceptance.TestCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;

/**
 * Everything that CQL shows of one keyspace, without its name, its replication and its table IDs.
 *
 * @param schema the keyspace's rows in system_schema, and its DESCRIBE output
 * @param rows each table's and view's rows with write times and TTLs, and the rows that each index finds
 */
record KeyspaceContents(SortedSet<String> schema, SortedSet<String> rows) {
    private static final List<String> SCHEMA_TABLES = List.of(
            "tables",
            "columns",
            "dropped_columns",
            "column_masks",
            "types",
            "indexes",
            "views",
            "functions",
            "aggregates");
    /** Table IDs, and an option that system_schema shows only if Accord is enabled but DESCRIBE always does. */
    private static final Pattern CLUSTER_SPECIFIC_FIELD = Pattern.compile("\"(base_table_id|id|fast_path)\": [^,]+");
    /**
     * Every read uses this time, so that remaining TTLs are comparable. It follows every write and precedes every
     * expiry: a read at an earlier time returns the view rows that later updates removed.
     */
    @SuppressWarnings("TimeInStaticInitializer")
    private static final int READ_TIME_SECONDS =
            (int) Instant.now().plus(Duration.ofHours(12)).getEpochSecond();

    static KeyspaceContents readContents(TestCluster cluster, String keyspace) {
        SortedSet<String> rows = new TreeSet<>();
        for (Row table : runQuery(
                cluster,
                "SELECT table_name FROM system_schema.columns WHERE keyspace_name = ? GROUP BY keyspace_name, table_name",
                keyspace)) {
            rows.addAll(readRows(cluster, keyspace, table.getString(0)));
        }
        for (Row index : runQuery(cluster, "SELECT * FROM system_schema.indexes WHERE keyspace_name = ?", keyspace)) {
            // A node refuses index queries while it builds the index, or loads it after a restart.
            rows.addAll(Awaitility.await()
                    .pollDelay(Duration.ZERO)
                    .atMost(Duration.ofMinutes(2))
                    .ignoreExceptionsInstanceOf(ReadFailureException.class)
                    .until(() -> readThroughIndex(cluster, keyspace, index), Objects::nonNull));
        }
        return new KeyspaceContents(readSchema(cluster, keyspace), rows);
    }

    static List<String> readRows(TestCluster cluster, String keyspace, String table) {
        String selectors = runQuery(
                        cluster,
                        "SELECT * FROM system_schema.columns WHERE keyspace_name = ? AND table_name = ?",
                        keyspace,
                        table)
                .stream()
                .filter(column -> !column.getString("type").equals("empty"))
                .map(KeyspaceContents::renderSelectors)
                .collect(joining(", "));
        return runQuery(cluster, "SELECT " + selectors + " FROM " + quoteName(keyspace) + "." + quoteName(table))
                .stream()
                .map(row -> table + " " + row.getFormattedContents())
                .toList();
    }

    static String quoteName(String name) {
        return CqlIdentifier.fromInternal(name).asCql(false);
    }

    private static SortedSet<String> readSchema(TestCluster cluster, String keyspace) {
        List<String> schema = new ArrayList<>();
        for (String table : SCHEMA_TABLES) {
            runQuery(cluster, "SELECT JSON * FROM system_schema." + table + " WHERE keyspace_name = ?", keyspace)
                    .forEach(row -> schema.add(
                            CLUSTER_SPECIFIC_FIELD.matcher(row.getString(0)).replaceAll("")));
        }
        runQuery(cluster, "DESCRIBE KEYSPACE " + quoteName(keyspace))
                .forEach(
                        row -> schema.add(row.getString("create_statement").replaceFirst("replication = \\{.*?}", "")));
        return new TreeSet<>(
                schema.stream().map(text -> text.replace(keyspace, "KEYSPACE")).toList());
    }

    private static String renderSelectors(Row column) {
        String name = quoteName(column.getString("column_name"));
        boolean hasWriteTime =
                column.getInt("position") < 0 && !column.getString("type").equals("counter");
        return hasWriteTime ? "%1$s, writetime(%1$s), ttl(%1$s)".formatted(name) : name;
    }

    /** Looks up every value of a scalar column. */
    private static List<String> readThroughIndex(TestCluster cluster, String keyspace, Row index) {
        String column = index.getMap("options", String.class, String.class).get("target");
        String table = quoteName(keyspace) + "." + quoteName(index.getString("table_name"));
        if (column.endsWith(")")) {
            return List.of();
        }
        return runQuery(cluster, "SELECT " + column + " FROM " + table).stream()
                .<ByteBuffer>map(row -> row.getBytesUnsafe(0))
                .filter(Objects::nonNull)
                .distinct()
                .flatMap(value ->
                        runQuery(cluster, "SELECT JSON * FROM " + table + " WHERE " + column + " = ?", value).stream())
                .map(row -> "index " + index.getString("index_name") + " " + row.getString(0))
                .toList();
    }

    private static List<Row> runQuery(TestCluster cluster, String cql, Object... values) {
        return cluster.getSession()
                .execute(SimpleStatement.newInstance(cql, values)
                        .setConsistencyLevel(ConsistencyLevel.ALL)
                        .setNowInSeconds(READ_TIME_SECONDS))
                .all();
    }
}
