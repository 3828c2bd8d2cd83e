package io.schemafence.testkit.fault;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.TableWriter;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * The keyspace that a restore campaign restores, and what its clients wrote before the backup.
 *
 * @param itemOperations the mutations of the table {@code items}
 * @param valuesByKey the rows of {@code indexed}, which has an index and the view {@code by_value}, and of {@code counters}
 */
public record SavedKeyspace(String backupId, List<Operation> itemOperations, Map<Integer, Long> valuesByKey) {
    static final String NAME = "saved";
    static final int PARTITION_COUNT = 500;

    private static final int ROWS_PER_PARTITION = 4;
    private static final int MUTATIONS_PER_NODE = 600;
    private static final int VALUE_COUNT = 200;

    /** Each node misses a part of the mutations of {@code items}, so a restore must reconcile the saved replicas. */
    static SavedKeyspace createAndBackUp(
            LocalCluster cluster, CqlSession session, long seed, Runnable afterFirstWrites) {
        // A read at ONE must neither reach nor repair a second replica.
        String options = " WITH read_repair = 'NONE' AND speculative_retry = 'NONE'";
        for (String statement : List.of(
                "CREATE KEYSPACE saved WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}",
                WorkloadSettings.formatCreateTable("saved.items") + options,
                "CREATE TABLE saved.counters (pk int PRIMARY KEY, value counter)" + options,
                "CREATE TABLE saved.indexed (pk int PRIMARY KEY, value bigint)" + options,
                "CREATE INDEX ON saved.indexed (value) USING 'sai'",
                "CREATE MATERIALIZED VIEW saved.by_value AS SELECT * FROM saved.indexed"
                        + " WHERE value IS NOT NULL AND pk IS NOT NULL PRIMARY KEY (value, pk)" + options)) {
            session.execute(statement);
            cluster.awaitSchemaAgreement();
        }
        Random random = new Random(seed);
        Map<Integer, Long> valuesByKey = new HashMap<>();
        for (int key = 0; key < VALUE_COUNT; key++) {
            long value = random.nextLong(1, 100);
            valuesByKey.put(key, value);
            for (String update : List.of(
                    "UPDATE saved.indexed SET value = ? WHERE pk = ?",
                    "UPDATE saved.counters SET value = value + ? WHERE pk = ?")) {
                session.execute(
                        SimpleStatement.newInstance(update, value, key).setConsistencyLevel(ConsistencyLevel.ALL));
            }
        }
        TableWriter writer = new TableWriter(session, "saved.items");
        for (CassandraNode node : cluster.getNodes()) {
            node.flushTables(NAME);
            node.blockVerbs("MUTATION_REQ");
            for (int index = 0; index < MUTATIONS_PER_NODE; index++) {
                writer.sendMutation(
                        random.nextInt(8) == 0 ? Operation.Kind.DELETE_ROW : Operation.Kind.INSERT,
                        random.nextInt(PARTITION_COUNT),
                        random.nextInt(ROWS_PER_PARTITION));
            }
            writer.awaitOperations();
            node.clearMessageFilters();
            if (node.equals(cluster.getNode(1))) {
                afterFirstWrites.run();
            }
        }
        String backupId = cluster.getCli()
                .runJson("backup", "--include", "saved.*")
                .path("id")
                .asText();
        return new SavedKeyspace(backupId, writer.awaitOperations(), Map.copyOf(valuesByKey));
    }

    static List<String> listDropStatements(boolean dropsAllTables) {
        List<String> statements = List.of(
                "DROP TABLE IF EXISTS saved.items",
                "DROP MATERIALIZED VIEW IF EXISTS saved.by_value",
                "DROP TABLE IF EXISTS saved.indexed",
                "DROP TABLE IF EXISTS saved.counters");
        return dropsAllTables ? statements : statements.subList(0, 1);
    }
}
