package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.awaitNoPendingNodes;
import static io.schemafence.acceptance.restoredata.Restores.backUpKeyspace;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpItems;
import static io.schemafence.acceptance.restoredata.Restores.createItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.Polling;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a restore leaves on each replica, with hints enabled. Each test has its own keyspaces. */
class ReplicaStateAfterRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.cmsCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "1h")
                .configureNodes(node -> node.skipSchemaFlushes().putYaml("dynamic_snitch", false)));
    }

    @BeforeEach
    void awaitFill() {
        awaitNoPendingNodes(cluster);
    }

    @Test
    void existingTableIsRefusedWhileAReplicaCannotConfirmThatItIsEmpty() {
        String backupId = createAndBackUpItems(cluster, "truncated", 3);
        cluster.executeCql("TRUNCATE truncated.items");
        cluster.getAgent(3).kill();

        assertThat(cluster.runCli("restore", backupId).stderr())
                .contains(
                        "nothing was changed",
                        "may hold data",
                        cluster.getNode(3).getAddress(),
                        "--replace");
    }

    @Test
    void hintsOfAReplacedTableDoNotBlockThoseOfOtherTables() {
        String backupId = createAndBackUpItems(cluster, "replaced", 3);
        createItems(cluster, "hinted", 3);
        cluster.getNode(3).stop();
        cluster.executeOnNode(1, ConsistencyLevel.QUORUM, "INSERT INTO replaced.items (k) VALUES (-1)");
        cluster.runJson("restore", backupId, "--replace", "--yes");
        // Hints are sent in pages of 512 KiB, and a failure stops the later pages.
        IntStream.range(100, 150)
                .forEach(key -> cluster.executeOnNode(
                        1,
                        ConsistencyLevel.QUORUM,
                        "INSERT INTO hinted.items (k, v) VALUES (?, ?)",
                        key,
                        ByteBuffer.allocate(50_000)));
        cluster.start();
        cluster.awaitConnectivity();

        Polling.waitUntil(
                "node 3 has its hints",
                () -> readLocalKeys(cluster, 3, "SELECT k FROM hinted.items").size() == 150);
    }

    @Test
    void hintOfABatchKeepsTheRowsOfTheTablesThatWereNotReplaced() {
        List<String> tables = List.of("items", "first", "second", "third");
        createItems(cluster, "batched", 3);
        cluster.executeDdl(tables.stream()
                .skip(1)
                .map(table -> "CREATE TABLE batched." + table + " (k int PRIMARY KEY, v blob)")
                .toArray(String[]::new));
        String backupId = backUpKeyspace(cluster, "batched");
        cluster.getNode(3).stop();
        String batch = tables.stream()
                .map(table -> "INSERT INTO batched." + table + " (k, v) VALUES (-1, 0x01);")
                .collect(Collectors.joining(" ", "BEGIN UNLOGGED BATCH ", " APPLY BATCH"));
        cluster.executeOnNode(1, ConsistencyLevel.QUORUM, batch);
        // With two dropped tables, at least one is not the hint's last update, whose end needs no definition.
        cluster.runJson(
                "restore", backupId, "--include", "batched.items", "--include", "batched.second", "--replace", "--yes");
        cluster.start();
        cluster.awaitConnectivity();

        for (String table : List.of("batched.first", "batched.third")) {
            Polling.waitUntil(
                    "node 3 has the hinted row of " + table,
                    () -> readLocalKeys(cluster, 3, "SELECT k FROM " + table).contains(-1));
        }
    }

    @Test
    void nodeWithoutAnAgentHasTheTableWhenTheRestoreCompletes() {
        String backupId = createAndBackUpItems(cluster, "saved", 3);
        cluster.getAgent(3).kill();
        cluster.getNode(3).blockLogReplication();
        Instant earliestTimeout = Instant.now().plusSeconds(30);
        String restoreId = startRestore(cluster, backupId, "--rename", "saved=copied");
        Polling.waitUntil(
                "the table is complete",
                () -> cluster
                        .executeOnNode(
                                1,
                                ConsistencyLevel.ONE,
                                "SELECT comment FROM system_schema.tables WHERE keyspace_name = 'copied'")
                        .all()
                        .stream()
                        .anyMatch(row -> row.getString(0).isEmpty()));
        long requestCount = countEpochRequests();
        Polling.waitUntil(
                "the restore has asked node 3 for its epoch three more times, or has ended",
                () -> countEpochRequests() >= requestCount + 3
                        || cluster.runCli("show", restoreId, "--json")
                                .parseJson()
                                .hasNonNull("finished_at"));
        Instant catchUpTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        cluster.clearMessageFilters();

        JsonNode restore = awaitEnd(cluster, restoreId);

        assertCompleted(restore);
        assertThat(Instant.parse(restore.get("finished_at").asText()))
                .isAfterOrEqualTo(Comparators.min(catchUpTime, earliestTimeout));
    }

    @Test
    @ExpectedFailure("tables of the lagging node")
    void nodeThatCannotFetchTheLogHasTheTableWhenTheRestoreCompletes() {
        String backupId = createAndBackUpItems(cluster, "known", 3);
        cluster.getAgent(3).kill();
        cluster.getNode(3).blockLogReplication();

        cluster.runJson("restore", backupId, "--rename", "known=lagging");

        int tableCount = cluster.executeOnNode(
                        3, ConsistencyLevel.ONE, "SELECT id FROM system_schema.tables WHERE keyspace_name = 'lagging'")
                .all()
                .size();
        cluster.clearMessageFilters();
        assertThat(tableCount).as("tables of the lagging node").isOne();
    }

    @Test
    void viewRowsAreFlushedOnEveryReplicaWhenTheRestoreCompletes() {
        createItems(cluster, "base", 3);
        cluster.executeDdl(
                "CREATE MATERIALIZED VIEW base.by_value AS SELECT * FROM base.items WHERE k IS NOT NULL AND v IS NOT NULL PRIMARY KEY (v, k)");

        cluster.runJson("restore", backUpKeyspace(cluster, "base"), "--rename", "base=flushed");

        assertThat(cluster.getNodes())
                .allSatisfy(node -> assertThat(
                                TableFiles.listFiles(node.getDataDirectory().resolve("flushed")))
                        .anyMatch(file -> file.toString().matches(".*/by_value-[^/]*/[^/]*-Data.db")));
    }

    private static long countEpochRequests() {
        return (Long) cluster.getNode(3)
                .getJmx()
                .getAttribute(
                        "org.apache.cassandra.metrics:type=Messaging,name=TCM_CURRENT_EPOCH_REQ-WaitLatency", "Count");
    }
}
