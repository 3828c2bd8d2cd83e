package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.awaitNoPendingNodes;
import static io.schemafence.acceptance.restoredata.Restores.backUpKeyspace;
import static io.schemafence.acceptance.restoredata.Restores.createBaseItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.readProblems;
import static io.schemafence.acceptance.restoredata.Restores.startRestoreWithFault;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * With more nodes than replicas, the view rows of one node's base rows belong to other nodes. Each test has its own
 * keyspace.
 */
class ViewRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final List<Integer> KEYS = IntStream.range(0, 100).boxed().toList();
    private static final int FIRST_CITY = 1000;
    private static final int MAX_MUTATION_KIB = 512;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(4)
                .rackCount(1)
                .cmsCount(1)
                .configureNodes(Restores::isolateReplicas)
                .configureNodes(node -> node.putYaml("max_mutation_size", MAX_MUTATION_KIB + "KiB")
                        .putYaml("write_request_timeout", "4s")));
    }

    @Test
    void tableWithAViewIsRefusedWhileAReplicaIsUnreachable() {
        String backupId = createAndBackUpPeople("refused");
        cluster.executeCql("TRUNCATE refused.people");
        cluster.getAgent(4).kill();

        assertThat(List.of(
                        cluster.runCli("restore", backupId, "--rename", "refused=refused_copy"),
                        cluster.runCli(
                                "restore", backupId, "--include", "refused.people", "--exclude", "refused.by_city")))
                .allSatisfy(result -> assertThat(result.stderr())
                        .contains(
                                "nothing was changed",
                                "materialized view",
                                cluster.getNode(4).getAddress()));
    }

    @Test
    void viewThatAClientCreatesWhileANodeIsPendingIsCompleteAfterTheFill() {
        String backupId = createAndBackUpPeople("excluded");
        cluster.getAgent(4).kill();
        cluster.runJson("restore", backupId, "--exclude", "excluded.by_city", "--rename", "excluded=late");
        createView("late");
        awaitBuiltViews("late", 1);

        cluster.start();

        awaitNoPendingNodes(cluster);
        awaitBuiltViews("late", 1);
        // Cassandra's build does not wait for its writes. Each stays in the batchlog until it is acknowledged.
        awaitEmptyBatchlogs();
        assertViewKeysOnEveryNode("late", FIRST_CITY, KEYS);
    }

    @Test
    void viewThatAClientCreatesWhileANodeIsPendingKeepsNoDeletedRowAfterTheFill() {
        String backupId = createAndBackUpPeople("omitted");
        cluster.getAgent(4).kill();
        cluster.runJson("restore", backupId, "--exclude", "omitted.by_city", "--rename", "omitted=deleted");
        createView("deleted");
        awaitBuiltViews("deleted", 1);
        awaitEmptyBatchlogs();
        for (int key : KEYS) {
            // Read repair copies the row to the view replica that is paired with node 4.
            executeAtAll("SELECT k FROM deleted.by_city WHERE city = ?", FIRST_CITY + key);
            executeAtAll("DELETE FROM deleted.people WHERE k = ?", key);
        }
        awaitEmptyBatchlogs();

        cluster.start();
        awaitNoPendingNodes(cluster);

        assertViewKeysOnEveryNode("deleted", FIRST_CITY, List.of());
    }

    @Test
    void rowsThatChangeWhileAReplicaIsUnfilledLeaveNoStaleViewRow() throws IOException {
        String backupId = createAndBackUpPeople("saved");
        String restoreId = startRestoreWithFault(
                FIXTURE, cluster, cluster.getAgent(4)::kill, backupId, "--rename", "saved=changed");
        Polling.waitUntil(
                "the restore reports node 4",
                () -> (readProblems(cluster, "operation_stalled") + readProblems(cluster, "restore_pending_nodes"))
                        .contains(restoreId));
        for (int key : KEYS) {
            executeAtAll(
                    key < 50
                            ? "UPDATE changed.people SET city = " + (5000 + key) + " WHERE k = ?"
                            : "DELETE FROM changed.people WHERE k = ?",
                    key);
        }

        cluster.start();

        assertCompleted(awaitEnd(cluster, restoreId));
        awaitNoPendingNodes(cluster);
        assertViewKeysOnEveryNode("changed", FIRST_CITY, List.of());
        assertViewKeysOnEveryNode("changed", 5000, KEYS.subList(0, 50));
    }

    @Test
    void viewOverMoreTombstonesThanAQueryMayReadIsRestoredAndReplaced() {
        cluster.executeDdl(
                TableRows.createKeyspace("sparse", 3),
                IntStream.range(0, 200)
                        .mapToObj(index -> "option" + index + " int, ")
                        .collect(joining("", "CREATE TABLE sparse.lines (p int, k int, ", "PRIMARY KEY (p, k))")));
        // Each omitted column gets a tombstone.
        IntStream.range(0, 600)
                .forEach(key -> executeAtAll("INSERT INTO sparse.lines JSON ?", "{\"p\": 1, \"k\": " + key + "}"));
        cluster.executeDdl(
                "CREATE MATERIALIZED VIEW sparse.by_key AS SELECT * FROM sparse.lines WHERE p IS NOT NULL AND k IS NOT NULL PRIMARY KEY (k, p)");
        Polling.waitUntil(
                "Cassandra's own build has failed",
                () -> cluster.getNodes().stream()
                        .anyMatch(node -> node.readLog().contains("Materialized View failed to complete")));

        JsonNode restore = cluster.runJson("restore", backUpKeyspace(cluster, "sparse"), "--replace", "--yes");

        assertThat(readSparseViewKeys(1)).hasSize(600);
        awaitBuiltViews("sparse", 1);
        cluster.runJson("restore", restore.get("safety_backup_id").asText(), "--replace", "--yes");
        assertThat(readSparseViewKeys(2)).hasSize(600);
        assertThat(cluster.getNodes()).noneMatch(node -> node.readLog().contains("Could not process the entry"));
    }

    /** Reads in small pages, because one page of over 500 rows exceeds the tombstone limit if one replica serves them all. */
    private static Set<Integer> readSparseViewKeys(int nodeNumber) {
        SimpleStatement query = SimpleStatement.newInstance("SELECT k FROM sparse.by_key")
                .setNode(CqlSessions.awaitNode(
                        cluster.getSession(), cluster.getNode(nodeNumber).getAddress()))
                .setConsistencyLevel(ConsistencyLevel.ONE)
                .setPageSize(100);
        return Set.copyOf(
                cluster.getSession().execute(query).map(row -> row.getInt(0)).all());
    }

    @Test
    void rowLargerThanAMutationAndValueLongerThanAViewKeyAreRestored() {
        cluster.executeDdl(
                TableRows.createKeyspace("large", 3),
                "CREATE TABLE large.files (k int PRIMARY KEY, name text, head blob, parts map<int, blob>)",
                "CREATE MATERIALIZED VIEW large.by_name AS SELECT * FROM large.files WHERE name IS NOT NULL AND k IS NOT NULL PRIMARY KEY (name, k)",
                "CREATE TABLE large.names (k int PRIMARY KEY, name text)");
        awaitBuiltViews("large", 1);
        ByteBuffer value = ByteBuffer.allocate(MAX_MUTATION_KIB * 1024 / 2);
        executeAtAll("INSERT INTO large.files (k, name, head) VALUES (1, 'a', ?)", value);
        IntStream.range(0, 3)
                .forEach(index -> executeAtAll("UPDATE large.files SET parts[?] = ? WHERE k = 1", index, value));
        executeAtAll("INSERT INTO large.names (k, name) VALUES (1, 'a')");
        executeAtAll("INSERT INTO large.names (k, name) VALUES (2, ?)", "b".repeat(70_000));
        executeAtAll("INSERT INTO large.names (k, name) VALUES (3, ?)", "c".repeat(65_530));
        String backupId = backUpKeyspace(cluster, "large");
        cluster.executeCql("TRUNCATE large.files");
        cluster.executeCql("TRUNCATE large.names");
        List<String> primaryKeys = List.of("(name, k)", "(k, name)", "((k, name))");
        primaryKeys.forEach(primaryKey -> cluster.executeDdl("CREATE MATERIALIZED VIEW large.view"
                + primaryKeys.indexOf(primaryKey)
                + " AS SELECT * FROM large.names WHERE name IS NOT NULL AND k IS NOT NULL PRIMARY KEY " + primaryKey));
        awaitBuiltViews("large", 4);

        cluster.runJson("restore", backupId);

        cluster.getNodes().forEach(node -> node.flushTables("large"));
        assertThat(TableRows.readRows(cluster, "SELECT k, name, head, parts FROM large.by_name"))
                .hasSize(1)
                .isEqualTo(TableRows.readRows(cluster, "SELECT k, name, head, parts FROM large.files"));
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM large.names")).containsOnly(1, 2, 3);
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM large.view0")).containsOnly(1, 3);
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM large.view1")).containsOnly(1, 3);
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM large.view2")).containsOnly(1);
    }

    @Test
    void failureOfAViewNamesItsCauseAndBlocksNeitherOtherTablesNorTheUndo() {
        String backupId = createAndBackUpPeople("failing");
        cluster.getNode(4).blockVerbs("READ_REPAIR_REQ");

        JsonNode restore = cluster.runCli("restore", backupId, "--replace", "--yes", "--json")
                .parseJson();

        assertThat(restore.path("reason").asText())
                .contains("views of table failing.people", cluster.getNode(4).getAddress(), "TIMEOUT");
        assertThat(cluster.executeCql(
                        "SELECT table_name, comment FROM system_schema.tables WHERE keyspace_name = 'failing'"))
                .filteredOn(row -> row.getString(1).startsWith("[incomplete:"))
                .extracting(row -> row.getString(0))
                .containsExactly("people");
        cluster.clearMessageFilters();
        cluster.runJson("restore", restore.get("safety_backup_id").asText(), "--replace", "--yes");
        assertViewKeysOnEveryNode("failing", FIRST_CITY, KEYS);
    }

    @Test
    void replaceLeavesNoBatchOfADroppedView() {
        String backupId = createAndBackUpPeople("batched");
        cluster.getNode(4).blockVerbs("MUTATION_REQ");
        KEYS.forEach(key ->
                cluster.executeOnNode(1, ConsistencyLevel.QUORUM, "DELETE FROM batched.people WHERE k = ?", key));
        cluster.clearMessageFilters();

        cluster.runJson("restore", backupId, "--replace", "--yes", "--skip-safety-backup");

        awaitEmptyBatchlogs();
        assertViewKeysOnEveryNode("batched", FIRST_CITY, KEYS);
    }

    @Test
    void replaceLeavesNoBatchOfADroppedTable() {
        Restores.createItems(cluster, "logged", 3);
        String backupId = Restores.backUpKeyspace(cluster, "logged");
        cluster.getNode(3).blockVerbs("MUTATION_REQ");
        cluster.getNode(4).blockVerbs("MUTATION_REQ");
        assertThatThrownBy(
                        () -> cluster.executeOnNode(
                                1,
                                ConsistencyLevel.ALL,
                                "BEGIN BATCH DELETE FROM logged.items WHERE k = 1; DELETE FROM logged.items WHERE k = 2; APPLY BATCH"))
                .isInstanceOf(WriteTimeoutException.class);
        cluster.clearMessageFilters();

        cluster.runJson("restore", backupId, "--replace", "--yes", "--skip-safety-backup");

        awaitEmptyBatchlogs();
    }

    /** Creates the tables {@code items} and {@code people} and the view {@code by_city}, and returns their backup's ID. */
    private static String createAndBackUpPeople(String keyspace) {
        createBaseItems(cluster, keyspace, 3);
        cluster.executeDdl("CREATE TABLE " + keyspace + ".people (k int PRIMARY KEY, city int)");
        createView(keyspace);
        KEYS.forEach(key ->
                executeAtAll("INSERT INTO " + keyspace + ".people (k, city) VALUES (?, ?)", key, FIRST_CITY + key));
        return backUpKeyspace(cluster, keyspace);
    }

    private static void createView(String keyspace) {
        cluster.executeDdl("CREATE MATERIALIZED VIEW " + keyspace + ".by_city AS SELECT * FROM " + keyspace
                + ".people WHERE city IS NOT NULL AND k IS NOT NULL PRIMARY KEY (city, k)");
    }

    private static void executeAtAll(String statement, Object... values) {
        cluster.executeOnNode(1, ConsistencyLevel.ALL, statement, values);
    }

    private static void awaitEmptyBatchlogs() {
        Polling.waitUntil(
                "the batchlogs are empty",
                () -> IntStream.rangeClosed(1, 4).allMatch(number -> {
                    cluster.getNode(number)
                            .getJmx()
                            .invoke("org.apache.cassandra.db:type=BatchlogManager", "forceBatchlogReplay");
                    return cluster.executeOnNode(number, ConsistencyLevel.ONE, "SELECT id FROM system.batches")
                                    .one()
                            == null;
                }));
    }

    private static void awaitBuiltViews(String keyspace, int viewCount) {
        String query = "SELECT view_name FROM system.built_views WHERE keyspace_name = ?";
        Polling.waitUntil(
                "every node has built the views of " + keyspace,
                () -> IntStream.rangeClosed(1, 4)
                        .allMatch(number -> cluster.executeOnNode(number, ConsistencyLevel.ONE, query, keyspace)
                                        .all()
                                        .size()
                                == viewCount));
    }

    /** Reads one partition at a time, so that each replica answers for itself. */
    private static void assertViewKeysOnEveryNode(String keyspace, int firstCity, List<Integer> expectedKeys) {
        String query = "SELECT k FROM " + keyspace + ".by_city WHERE city = ";
        IntStream.rangeClosed(1, 4)
                .forEach(number -> assertThat(KEYS.stream()
                                .flatMap(key -> readLocalKeys(cluster, number, query + (firstCity + key)).stream()))
                        .as("keys on node %d, from city %d", number, firstCity)
                        .isEqualTo(expectedKeys));
    }
}
