package io.schemafence.testkit.dataset;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The schema changes that accompany a stream. Each cycle adds a column, sets a comment and drops the column. In a mixed
 * dataset it then creates a temporary table with one row, drops that of the previous cycle, and adds five columns to
 * the new one. Nodes apply a drop seconds apart, and a change of a busy table in that time stalls all requests.
 *
 * <p>The statements on one table keep their order. Those on different tables do not wait for each other.
 */
final class SchemaChanges {
    private static final String KEYSPACE = Dataset.getKeyspaceName(0);
    private static final int CREATE_STEP = 3;
    private static final int DROP_STEP = 4;
    private static final int MIXED_CYCLE_LENGTH = 10;

    private final RowClient client;
    private final RowStream stream;
    private final Map<String, OrderedStatements> statementsByTable = new HashMap<>();

    SchemaChanges(RowClient client, RowStream stream) {
        this.client = client;
        this.stream = stream;
    }

    /** Starts change {@code index}. One thread calls this, with consecutive indexes from 0. */
    RequestSeries.Request startChange(long index) {
        int cycleLength = stream.isMixed() ? MIXED_CYCLE_LENGTH : CREATE_STEP;
        long cycle = index / cycleLength;
        String column = "extra_" + stream.getId() + "_" + cycle;
        return switch ((int) (index % cycleLength)) {
            case 0 -> alterTable(cycle, "ADD IF NOT EXISTS " + column + " text");
            case 1 -> alterTable(cycle, "WITH comment = '" + column + "'");
            case 2 -> alterTable(cycle, "DROP IF EXISTS " + column);
            case CREATE_STEP -> createTable(cycle);
            case DROP_STEP -> dropTable(cycle - 1);
            default -> extendTemporaryTable(cycle, "column_" + index);
        };
    }

    /** Checks that the cluster has the temporary tables that {@code prefix} requires, each with its row. */
    static void checkTemporaryTables(RowClient client, StreamPrefix prefix, Differences differences) {
        Set<String> tableNames = new HashSet<>();
        client.scanRows(
                "SELECT table_name FROM system_schema.tables WHERE keyspace_name = '" + KEYSPACE + "'",
                row -> tableNames.add(row.getString(0)));
        for (String name : checkTableNames(tableNames, prefix, differences)) {
            List<String> values = new ArrayList<>();
            client.scanRows("SELECT name FROM " + KEYSPACE + "." + name, row -> values.add(row.getString(0)));
            if (!values.equals(List.of(name))) {
                differences.addDifference("table %s holds %s instead of its own name", name, values);
            }
        }
    }

    /** Finds missing created tables and existing dropped ones. Returns the temporary tables that must and do exist. */
    static List<String> checkTableNames(Set<String> tableNames, StreamPrefix prefix, Differences differences) {
        RequestCounts changes = prefix.schemaChanges();
        List<String> requiredNames = new ArrayList<>();
        for (long cycle = 0; changes.isAcknowledged(cycle * MIXED_CYCLE_LENGTH + CREATE_STEP); cycle++) {
            String name = getTableName(prefix.stream(), cycle);
            long dropIndex = (cycle + 1) * MIXED_CYCLE_LENGTH + DROP_STEP;
            if (changes.isAcknowledged(dropIndex) && tableNames.contains(name)) {
                differences.addDifference("the dropped table %s exists", name);
            } else if (!changes.isSent(dropIndex) && tableNames.contains(name)) {
                requiredNames.add(name);
            } else if (!changes.isSent(dropIndex)) {
                differences.addDifference("the created table %s is missing", name);
            }
        }
        return requiredNames;
    }

    private RequestSeries.Request alterTable(long cycle, String change) {
        String table = Dataset.getQualifiedName(stream.getTableIndex(Integer.MAX_VALUE + cycle));
        return new RequestSeries.Request(executeOnTable(table, "ALTER TABLE " + table + " " + change));
    }

    private RequestSeries.Request createTable(long cycle) {
        String name = getTableName(stream, cycle);
        String table = KEYSPACE + "." + name;
        return new RequestSeries.Request(
                executeOnTable(table, "CREATE TABLE IF NOT EXISTS " + table + " (name text PRIMARY KEY)"),
                executeOnTable(table, "INSERT INTO " + table + " (name) VALUES ('" + name + "')"));
    }

    private RequestSeries.Request extendTemporaryTable(long cycle, String column) {
        String table = KEYSPACE + "." + getTableName(stream, cycle);
        return new RequestSeries.Request(
                executeOnTable(table, "ALTER TABLE " + table + " ADD IF NOT EXISTS " + column + " text"));
    }

    private RequestSeries.Request dropTable(long cycle) {
        String table = KEYSPACE + "." + getTableName(stream, cycle);
        CompletableFuture<?> result = executeOnTable(table, "DROP TABLE IF EXISTS " + table);
        statementsByTable.remove(table);
        return new RequestSeries.Request(result);
    }

    private CompletableFuture<?> executeOnTable(String table, String statement) {
        return statementsByTable
                .computeIfAbsent(table, key -> new OrderedStatements(client))
                .executeNext(statement);
    }

    private static String getTableName(RowStream stream, long cycle) {
        return "temporary_" + stream.getId() + "_" + (cycle + 1);
    }
}
