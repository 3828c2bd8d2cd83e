package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The tables of a benchmark, 30 to a keyspace. Table 0 receives the most rows.
 *
 * @param seed determines the table, key and payload of every row
 * @param mixed whether payloads are compressible, streams have every {@link WriteKind}, and schema changes create and
 *     drop tables; otherwise every write inserts an incompressible row
 * @param maxPopulatedTableCount the tables from this index stay empty
 */
public record Dataset(int tableCount, long seed, boolean mixed, int maxPopulatedTableCount) {
    /** Cassandra holds up to three descriptors per SSTable, and a common limit is 20,000. */
    public static final int MAX_POPULATED_TABLE_COUNT = 4000;

    private static final int TABLES_PER_KEYSPACE = 30;

    public Dataset {
        checkArgument(tableCount > 0, "tableCount must be positive, but is %s", tableCount);
    }

    public Dataset(int tableCount, long seed, boolean mixed) {
        this(tableCount, seed, mixed, MAX_POPULATED_TABLE_COUNT);
    }

    /** Returns the number of tables in the keyspaces of the first {@code tableCount} tables. */
    public static int roundUpToKeyspace(int tableCount) {
        return (tableCount + TABLES_PER_KEYSPACE - 1) / TABLES_PER_KEYSPACE * TABLES_PER_KEYSPACE;
    }

    public int countPopulatedTables() {
        return Math.min(tableCount, maxPopulatedTableCount);
    }

    public static String getKeyspaceName(int tableIndex) {
        return "team" + tableIndex / TABLES_PER_KEYSPACE;
    }

    public static String getQualifiedName(int tableIndex) {
        return getKeyspaceName(tableIndex) + ".table" + tableIndex;
    }

    public Map<String, List<String>> createStatementsByKeyspace() {
        Map<String, List<String>> statements = IntStream.range(0, tableCount)
                .boxed()
                .collect(Collectors.groupingBy(
                        Dataset::getKeyspaceName,
                        TreeMap::new,
                        Collectors.mapping(Dataset::createTableStatement, Collectors.toCollection(ArrayList::new))));
        if (mixed) {
            requireNonNull(statements.get(getKeyspaceName(0))).add(Counters.CREATE_STATEMENT);
        }
        return statements;
    }

    private static String createTableStatement(int tableIndex) {
        return "CREATE TABLE " + getQualifiedName(tableIndex)
                + " (key bigint, stream int, sequence bigint, payload blob, PRIMARY KEY (key, stream, sequence))";
    }
}
