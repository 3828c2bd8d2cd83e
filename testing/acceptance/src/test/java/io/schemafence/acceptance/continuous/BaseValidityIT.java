package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Rows that a base and the log would hide or lack. Renewals are paused, so only backups store bases. */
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
                .cmsCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "24h")
                .configureNodes(
                        node -> node.putYaml("hinted_handoff_enabled", false).putYaml("commitlog_sync", "batch")));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
        flushStatement("kept", DELETION, PURGEABLE_AGE);
        keptFlushTime = Instant.now();
        takeBackup(cluster);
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
