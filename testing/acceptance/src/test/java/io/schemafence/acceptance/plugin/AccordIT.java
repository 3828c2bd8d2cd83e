package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Accord acknowledges a transaction before a quorum has applied it. */
class AccordIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int MIN_ROW_COUNT = 20;

    private static TestCluster cluster;

    /** Inserts consecutive keys into one table through node 1, each with a conditional statement. */
    private static final class Writer {
        private final String table;
        private final Set<Integer> acknowledgedKeys = ConcurrentHashMap.newKeySet();
        private final AtomicInteger nextKey = new AtomicInteger();
        private final CompletableFuture<Void> task;
        private Set<Integer> requiredKeys = Set.of();
        private volatile boolean stopped;

        Writer(String keyspace, String table) {
            this.table = table;
            task = CompletableFuture.runAsync(
                    () -> {
                        while (!stopped) {
                            insertNextKey(keyspace + "." + table);
                        }
                    },
                    work -> new Thread(work, "writer").start());
        }

        void awaitMoreRows() {
            int rowCount = acknowledgedKeys.size() + MIN_ROW_COUNT;
            Polling.waitUntil(table + " has " + rowCount + " rows", () -> acknowledgedKeys.size() >= rowCount);
        }

        private void insertNextKey(String name) {
            int key = nextKey.getAndIncrement();
            try {
                if (insertKey(name, key)) {
                    acknowledgedKeys.add(key);
                }
            } catch (DriverException e) {
                System.err.println("The outcome of key " + key + " of " + name + " is unknown: " + e);
            }
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
    }

    private final List<Writer> writers = new ArrayList<>();

    @BeforeAll
    static void startCluster() {
        // A replica whose messages a test drops lags by fetch_txn.
        // A node's catch-up can last for its whole limit, by default 900 s (journal/accord-shutdown-blocks-start.md).
        Map<String, Object> accord = Map.of("enabled", true, "fetch_txn", "5s", "catchup_on_start_fail_latency", "90s");
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .configureNodes(node -> node.putYaml("accord", accord).putYaml("paxos_variant", "v2")));
    }

    @AfterEach
    void endLoad() {
        stopWriters();
    }

    @Test
    void transactionsThatNoSavedReplicaHadAppliedAreRestored() {
        startWriters("lagging", Map.of("accounts", "full"));
        cluster.getAgent(1).stop();
        cluster.getNode(2).blockVerbs("ACCORD_APPLY_REQ");
        cluster.getNode(3).blockVerbs("ACCORD_APPLY_REQ");

        assertRestoresTransactions("lagging", "quorum");
    }

    @Test
    void transactionsAreRestoredWithAReplicaDown() {
        startWriters("degraded", Map.of("accounts", "full", "transfers", "mixed_reads"));
        cluster.getNode(3).stop();

        assertRestoresTransactions("degraded", "quorum");
    }

    @Test
    void transactionsAreRestoredInEachModeAndDuringMigrations() {
        startWriters(
                "modes",
                Map.of("accounts", "full", "transfers", "mixed_reads", "to_accord", "off", "to_paxos", "full"));
        cluster.executeDdl(
                "ALTER TABLE modes.to_accord WITH transactional_mode = 'full'",
                "ALTER TABLE modes.to_paxos WITH transactional_mode = 'off'");

        assertRestoresTransactions("modes", "all");
    }

    @Test
    void failedSyncPointAffectsOnlyItsTable() {
        startWriters("stuck", Map.of("accounts", "full"));
        stopWriters();
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("plain", 3), "CREATE TABLE plain.branches (id int PRIMARY KEY)");
        cluster.executeCql("INSERT INTO plain.branches (id) VALUES (1)");
        cluster.getNodes().forEach(node -> node.blockVerbs("ACCORD_GET_MAX_CONFLICT_REQ"));

        JsonNode backup = cluster.runCli("backup", "--include", "stuck.*", "--include", "plain.*", "--json")
                .parseJson();

        assertThat(backup.get("status").asText()).isEqualTo("incomplete");
        assertThat(backup.get("reason").asText()).contains("stuck.accounts", "Accord");
        assertThat(backup.get("table_problems").findValuesAsText("table")).containsOnly("stuck.accounts");
        String copy = RestoredKeys.restoreKeyspace(cluster, backup, "plain");
        assertThat(RestoredKeys.readKeys(cluster, copy + ".branches")).containsExactly(1);
    }

    private void startWriters(String keyspace, Map<String, String> modesByTable) {
        cluster.executeDdl(RestoredKeys.describeKeyspace(keyspace, 3));
        modesByTable.forEach((table, mode) -> cluster.executeDdl("CREATE TABLE " + keyspace + "." + table
                + " (id int PRIMARY KEY, value int) WITH transactional_mode = '" + mode + "'"));
        modesByTable.keySet().forEach(table -> writers.add(new Writer(keyspace, table)));
        writers.forEach(Writer::awaitMoreRows);
    }

    private void stopWriters() {
        writers.forEach(writer -> writer.stopped = true);
        writers.forEach(writer -> writer.task.join());
    }

    private void assertRestoresTransactions(String keyspace, String expectedCoverage) {
        writers.forEach(Writer::awaitMoreRows);
        writers.forEach(writer -> writer.requiredKeys = new HashSet<>(writer.acknowledgedKeys));
        // By default, a backup omits a slow node that coverage does not need.
        JsonNode backup = expectedCoverage.equals("all")
                ? cluster.runJson("backup", "--include", keyspace + ".*", "--require-all-replicas")
                : cluster.runJson("backup", "--include", keyspace + ".*");
        stopWriters();
        FIXTURE.endFaults();
        assertThat(backup.get("coverage").asText()).as("%s", backup).isEqualTo(expectedCoverage);

        String copy = RestoredKeys.restoreKeyspace(cluster, backup, keyspace);

        for (Writer writer : writers) {
            String table = copy + "." + writer.table;
            assertThat(RestoredKeys.readKeys(cluster, table))
                    .as(table)
                    .containsAll(writer.requiredKeys)
                    .allMatch(key -> key < writer.nextKey.get());
            assertThat(insertKey(table, writer.requiredKeys.iterator().next())).isFalse();
            assertThat(insertKey(table, -1)).isTrue();
        }
        cluster.executeCql("BEGIN TRANSACTION LET account = (SELECT * FROM " + copy + ".accounts WHERE id = -1);"
                + " IF account IS NOT NULL THEN UPDATE " + copy
                + ".accounts SET value += 1 WHERE id = -1; END IF COMMIT TRANSACTION");
        assertThat(cluster.executeCql("SELECT value FROM " + copy + ".accounts WHERE id = -1")
                        .one()
                        .getInt(0))
                .isEqualTo(2);
    }

    private static boolean insertKey(String table, int key) {
        return cluster.executeOnNode(
                        1,
                        ConsistencyLevel.QUORUM,
                        "INSERT INTO " + table + " (id, value) VALUES (?, 1) IF NOT EXISTS",
                        key)
                .wasApplied();
    }
}
