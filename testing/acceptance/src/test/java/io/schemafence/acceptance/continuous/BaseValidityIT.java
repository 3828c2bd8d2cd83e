package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Rows that a base and the log would hide or lack. Renewals are paused, so only backups store bases. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BaseValidityIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String DELETION = "DELETE FROM shop.%s USING TIMESTAMP 2000 WHERE id = 1";
    private static final Duration PURGEABLE_AGE = Duration.ofDays(11);

    /** A write counts against a base from backup.unreachable_node_timeout before it. */
    private static final Duration WRITE_MARGIN = Duration.ofSeconds(40);

    private static TestCluster cluster;
    private static Instant keptFlushTime;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .rackCount(1)
                .cmsCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "24h")
                .configureNodes(
                        node -> node.putYaml("hinted_handoff_enabled", false).putYaml("commitlog_sync", "batch")));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
        flushStatement("kept", DELETION, PURGEABLE_AGE);
        flushStatement("repaired", DELETION, PURGEABLE_AGE);
        cluster.getNode(2).blockVerbs("MUTATION_REQ");
        IntStream.range(10, 50)
                .forEach(id -> cluster.executeOnNode(
                        1,
                        ConsistencyLevel.ONE,
                        "INSERT INTO shop.repaired (id, amount) VALUES (?, 2) USING TIMESTAMP 1000",
                        id));
        flushTable("repaired");
        keptFlushTime = Instant.now();
        takeBackup(cluster);
        cluster.clearMessageFilters();
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("schedule", "pause");
    }

    @Test
    void writeAfterAForcedPurgeIsRestored() {
        storeBase("forced", DELETION, Duration.ofMinutes(1));
        cluster.getNodes()
                .forEach(node ->
                        node.runNodetool("forcecompact", "shop", "forced", "1").requireSuccess());

        cluster.executeCql(describeWrite("forced", 1000));

        assertRestoresTable(cluster, takeBackup(cluster), "shop.forced");
    }

    @Test
    void flushedWriteAfterThePurgeOfAnExpiredRowIsRestored() {
        storeBase(
                "expired",
                "INSERT INTO shop.%s (id, amount) VALUES (1, 2) USING TIMESTAMP 2000 AND TTL 864000",
                PURGEABLE_AGE);
        compactTable("expired");

        cluster.executeCql(describeWrite("expired", 1000));
        flushTable("expired");

        assertRestoresTable(cluster, takeBackup(cluster), "shop.expired");
    }

    @Test
    void writeThatOneReplicaMissedAfterItsPurgeIsRestored() {
        storeBase("missed", DELETION, PURGEABLE_AGE);
        compactTable("missed");
        cluster.getNode(2).blockVerbs("MUTATION_REQ");
        String backupId;
        try {
            cluster.executeOnNode(1, ConsistencyLevel.ONE, describeWrite("missed", 1000));
            flushTable("missed");
            backupId = takeBackup(cluster, "--require-all-replicas");
        } finally {
            cluster.clearMessageFilters();
        }

        assertRestoresTable(cluster, backupId, "shop.missed");
    }

    /** The write is older than the newest row of a compacted SSTable, as a hint or a concurrent write is. */
    @Test
    void writeThatIsNewerThanThePurgedTombstoneKeepsTheBase() {
        Polling.waitUntil(
                "the deletion is no recent write", () -> Instant.now().isAfter(keptFlushTime.plus(WRITE_MARGIN)));
        // This starts a generation, so the next backup stores a base.
        cluster.executeDdl("ALTER TABLE shop.kept WITH gc_grace_seconds = 864001");
        takeBackup(cluster);
        cluster.executeCql("DELETE FROM shop.kept USING TIMESTAMP 4000 WHERE id = 2");
        flushTable("kept");
        compactTable("kept");
        cluster.executeCql(describeWrite("kept", 3000));

        String backupId = takeBackup(cluster);

        assertUsedLog(cluster, backupId, "shop.kept");
        assertRestoresTable(cluster, backupId, "shop.kept");
    }

    /** Runs last, because it adds a node. */
    @Test
    @Order(Integer.MAX_VALUE)
    void repairAndBootstrapOfRowsThatAreOlderThanAPurgedTombstoneKeepTheBasesOfAllNodes() {
        Polling.waitUntil("the row is no recent write", () -> Instant.now().isAfter(keptFlushTime.plus(WRITE_MARGIN)));
        cluster.executeDdl("ALTER TABLE shop.repaired WITH gc_grace_seconds = 864001");
        takeBackup(cluster, "--require-all-replicas");
        compactTable("repaired");
        cluster.getNode(1).runNodetool("repair", "--full", "shop", "repaired").requireSuccess();
        cluster.executeCql("INSERT INTO shop.repaired (id, amount) VALUES (3, 3)");

        String backupId = takeBackup(cluster, "--require-all-replicas");

        assertUsedLog(cluster, backupId, "shop.repaired");
        assertThat(ContinuousBackups.readTable(cluster, backupId, "shop.repaired"))
                .anyMatch(stored -> stored.base().orElseThrow().getAddedSstableCount() > 0);
        assertRestoresTable(cluster, backupId, "shop.repaired");

        CassandraNode joined = cluster.addNode(cluster.describeNode(3)
                .putYaml("auto_bootstrap", true)
                .addJvmFlags("-Dcassandra.join_ring=false")
                .build());
        joined.start();
        // These few rows could arrive before the plugin has started.
        await().atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> new PluginClient(joined.getPluginSocket())
                                .call(PluginMethods.GET_NODE_STATE, NodeStateRequest.getDefaultInstance()),
                        state -> !state.getCassandraVersion().isEmpty());
        joined.runNodetool("join").requireSuccess();
        cluster.getAgent(3).start();
        cluster.awaitConnectivity();
        String joinedId = takeBackup(cluster, "--require-all-replicas");

        assertThat(ContinuousBackups.readTable(cluster, joinedId, "shop.repaired"))
                .filteredOn(stored -> stored.base().isPresent())
                .hasSizeGreaterThanOrEqualTo(2);
        assertRestoresTable(cluster, joinedId, "shop.repaired");
    }

    /** The cleanup removes the rows of ranges that the node has again, from a base that is newer than their return. */
    @Test
    void deletedRowsDoNotReturnWithRangesThatReturnDuringACleanup() {
        String replication = " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}";
        cluster.executeDdl(
                "CREATE KEYSPACE moved" + replication.formatted(2),
                "CREATE TABLE moved.items (id int PRIMARY KEY, payload text) WITH compression = {'enabled': false}");
        IntStream.range(0, 400)
                .forEach(id -> cluster.executeCql(
                        "INSERT INTO moved.items (id, payload) VALUES (?, ?)", id, "x".repeat(100_000)));
        cluster.executeDdl("ALTER KEYSPACE moved" + replication.formatted(1));
        List<String> purge = new ArrayList<>(List.of("forcecompact", "moved", "items"));
        for (int id = 0; id < 20; id++) {
            cluster.executeCql("DELETE FROM moved.items WHERE id = ?", id);
            purge.add(Integer.toString(id));
        }
        for (CassandraNode node : cluster.getNodes()) {
            node.flushTables("moved");
            node.runNodetool(purge.toArray(String[]::new)).requireSuccess();
        }
        cluster.getNode(2).runNodetool("cleanup", "moved").requireSuccess();

        CassandraNode node = cluster.getNode(1);
        node.runNodetool("setcompactionthroughput", "1").requireSuccess();
        var cleanup = CompletableFuture.runAsync(
                () -> node.runNodetool("cleanup", "moved").requireSuccess(), task -> new Thread(task).start());
        try {
            Polling.waitUntil(
                    "the cleanup has started",
                    () -> cleanup.isDone()
                            || cluster
                                    .executeOnNode(
                                            1, ConsistencyLevel.ONE, "SELECT kind FROM system_views.sstable_tasks")
                                    .all()
                                    .stream()
                                    .anyMatch(row -> "cleanup".equalsIgnoreCase(row.getString(0))));
            cluster.executeDdl(
                    "ALTER KEYSPACE moved" + replication.formatted(2),
                    "ALTER TABLE moved.items WITH gc_grace_seconds = 864001");
            takeBackup(cluster, "--require-all-replicas");
        } finally {
            node.runNodetool("setcompactionthroughput", "0").requireSuccess();
            cleanup.join();
        }

        String backupId = takeBackup(cluster, "--require-all-replicas");
        cluster.runJson("restore", backupId, "--include", "moved.items", "--rename", "moved.items=moved.copy");
        assertThat(cluster.executeCql("SELECT id FROM moved.copy"))
                .map(row -> row.getInt(0))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(20, 400).boxed().toList());
        cluster.executeDdl("DROP KEYSPACE moved");
    }

    @Test
    void rowsOfACommitLogReplayOnARunningNodeAreRestored() throws IOException {
        UUID tableId = UUID.randomUUID();
        createTable("replayed", tableId);
        cluster.executeCql(describeWrite("replayed", 1000));
        CassandraNode node = cluster.getNode(1);
        List<Path> segments = TableFiles.copyCommitLog(node, FIXTURE.createDirectory());
        cluster.executeDdl("DROP TABLE shop.replayed");
        createTable("replayed", tableId);
        takeBackup(cluster);

        segments.forEach(segment -> node.getJmx().invoke(TableFiles.COMMIT_LOG, "recover", segment.toString()));

        assertRestoresTable(cluster, takeBackup(cluster, "--require-all-replicas"), "shop.replayed");
    }

    private static String describeWrite(String name, long timestamp) {
        return "INSERT INTO shop." + name + " (id, amount) VALUES (1, 1) USING TIMESTAMP " + timestamp;
    }

    /** Stores a base with the result of {@code statement}, as if that had run {@code age} ago. */
    private static void storeBase(String name, String statement, Duration age) {
        flushStatement(name, statement, age);
        takeBackup(cluster);
    }

    private static void flushStatement(String name, String statement, Duration age) {
        createTable(name, UUID.randomUUID());
        cluster.getSession()
                .execute(SimpleStatement.newInstance(statement.formatted(name))
                        .setConsistencyLevel(ConsistencyLevel.ALL)
                        .setNowInSeconds(
                                Math.toIntExact(Instant.now().minus(age).getEpochSecond())));
        flushTable(name);
    }

    private static void createTable(String name, UUID id) {
        cluster.executeDdl("CREATE TABLE shop." + name + " (id int PRIMARY KEY, amount int) WITH ID = " + id
                + " AND compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
    }

    private static void flushTable(String name) {
        cluster.getNodes().forEach(node -> node.flushTables("shop", name));
    }

    private static void compactTable(String name) {
        cluster.getNodes().forEach(node -> node.compactTables("shop", name));
    }
}
