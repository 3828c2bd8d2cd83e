package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readLogStatus;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Kills node 2. The rows of keyspace {@code shop} have one replica, so no other node hides a loss, and those of {@code shared}
 * have two. Renewals are paused, so a new base appears as a backup's fallback.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CrashContinuityIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int BATCH_ROW_COUNT = 40;

    /** The check of purges adds this to the age of a base. */
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);

    private static TestCluster cluster;
    private static CassandraNode node;
    private static Instant purgedFlushTime;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .continuous(true)
                .putConfig("backup.unreachable_node_timeout", NODE_TIMEOUT.toSeconds() + "s")
                .configureNodes(each -> each.putYaml("auto_snapshot", false)
                        .putYaml("hinted_handoff_enabled", false)
                        .putYaml("commitlog_sync", "batch")));
        node = cluster.getNode(2);
        cluster.executeDdl(formatKeyspace("shop", 1), formatKeyspace("shared", 2));
        createTables("shared.purged");
        takeBackup();
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("schedule", "pause");
        cluster.executeCql("DELETE FROM shared.purged WHERE id = 1");
        cluster.getNodes().forEach(each -> each.flushTables("shared"));
        purgedFlushTime = Instant.now();
    }

    @Test
    @Order(1)
    void tableKeepsItsBaseAcrossCrashesUnlessAChangeIsInNeitherTheLogNorAnSstable() {
        List<String> keptTables = List.of("shop.compacted", "shop.idle", "shop.imported", "shop.widened");
        List<String> renewedTables = List.of("shop.purged_late", "shop.hidden", "shop.altered", "shop.truncated");
        createTables(Stream.concat(keptTables.stream(), renewedTables.stream()).toArray(String[]::new));
        createTables("shop.recycling");
        cluster.executeDdl("CREATE TABLE shop.counted (id int PRIMARY KEY, total counter)");
        incrementCounters();
        node.flushTables("shop");
        takeBackup();
        insertRows("shop.compacted", BATCH_ROW_COUNT);
        node.flushTables("shop", "compacted");
        node.compactTables("shop", "compacted");
        purgeRows("hidden");
        cluster.executeDdl("ALTER TABLE shop.widened ADD note text");
        TableJournals.awaitStoredLog(cluster, 2, "shop.idle");
        String logId = readLogId(2);
        Map<String, Optional<Long>> initialBases = readReplayPositions(takeBackup(), keptTables, logId);

        // The log lacks all of the following.
        cluster.getAgent(2).stop();
        insertRows("shop.compacted", 2 * BATCH_ROW_COUNT);
        insertRows("shop.widened", BATCH_ROW_COUNT);
        node.flushTables("shop", "compacted", "widened");
        node.runNodetool(
                        "import",
                        "shop",
                        "imported",
                        TableFiles.exportTable(node, "shop", "compacted").toString())
                .requireSuccess();
        insertRows("shop.purged_late", BATCH_ROW_COUNT);
        purgeRows("purged_late");
        // This deletes the segments, whose replay would bring the purged tombstones back.
        cluster.executeDdl("DROP TABLE shop.recycling");
        cluster.executeCql("DELETE FROM shop.compacted WHERE id IN (" + String.join(", ", listIds()) + ")");
        cluster.executeCql("TRUNCATE shop.truncated");
        insertRows("shop.truncated", BATCH_ROW_COUNT);
        incrementCounters();
        node.kill();
        cluster.executeCql("ALTER TABLE shop.altered DROP amount");
        cluster.executeCql("ALTER TABLE shop.altered ADD amount int");
        startNode();
        insertRows("shop.compacted", 3 * BATCH_ROW_COUNT);
        node.kill();
        startNode();
        // The purged tombstones would hide these.
        listIds()
                .forEach(id -> cluster.executeCql(
                        "INSERT INTO shop.hidden (id, amount) VALUES (" + id + ", -1) USING TIMESTAMP 1"));
        cluster.getAgent(2).start();
        awaitLog();

        String backupId = takeBackup();

        assertThat(readLogId(2)).isEqualTo(logId);
        assertThat(readReplayPositions(backupId, keptTables, logId))
                .isEqualTo(initialBases)
                .doesNotContainValue(Optional.empty());
        assertThat(readReplayPositions(backupId, renewedTables, logId).values()).containsOnly(Optional.empty());
        assertThat(findBase(backupId, "shop.counted", logId)).isEmpty();
        assertThat(findBase(backupId, "shop.idle", logId).orElseThrow().getAddedSstableCount())
                .isZero();
        assertThat(node.readLog()).doesNotContain("reports files_lost");
        cluster.runJson("restore", backupId, "--include", "shop.*", "--rename", "shop=copy");
        assertThat(Stream.of(keptTables, renewedTables, List.of("shop.counted")).flatMap(List::stream))
                .allSatisfy(table -> assertThat(readRows(cluster, table.replace("shop", "copy")))
                        .isNotEmpty()
                        .isEqualTo(readRows(cluster, table)));
        assertThat(isCompactionDisabled("shop", "idle")).isTrue();
        assertThat(isCompactionDisabled("system_auth", "roles")).isFalse();
        cluster.executeDdl("DROP KEYSPACE copy");
    }

    @Test
    @Order(2)
    void peerKeepsTheBaseOfATableThatPurgesAlsoIfTheMachineHasCrashed() throws IOException {
        Polling.waitUntil(
                "a new base would follow the rows by the margin of the check",
                () -> Instant.now().isAfter(purgedFlushTime.plus(NODE_TIMEOUT.multipliedBy(2))));
        cluster.executeDdl("ALTER TABLE shared.purged WITH gc_grace_seconds = 900000");
        takeBackup();
        cluster.getNodes()
                .forEach(each -> each.runNodetool("forcecompact", "shared", "purged", "1")
                        .requireSuccess());
        String peerLogId = readLogId(1);
        TableBase expectedBase =
                findBase(takeBackup(), "shared.purged", peerLogId).orElseThrow();
        String logId = readLogId(2);

        node.kill();
        TableJournals.changeBootId(node);
        startNode();
        Polling.waitUntil("the log has a gap", () -> !List.of("", logId).contains(readLogId(2)));
        String backupId = takeBackup();

        assertThat(readLogStatus(cluster, cluster.getAgent(2)).getLastGapCause())
                .contains("The machine has crashed");
        assertThat(findBase(backupId, "shared.purged", peerLogId)).contains(expectedBase);
        assertRestoresTable(cluster, backupId, "shared.purged");
    }

    @Test
    @Order(3)
    void rowThatOnlyTheLogHasDoesNotReturnAfterAnotherReplicaHasPurgedItsDeletion() throws IOException {
        createTables("shared.lost");
        takeBackup();
        // The flush records the new generation at once.
        cluster.getNodes().forEach(each -> each.flushTables("shared"));
        cluster.executeOnNode(2, ConsistencyLevel.ALL, "INSERT INTO shared.lost (id, amount) VALUES (-1, 0)");
        TableJournals.awaitStoredLog(cluster, 2, "shared.lost");
        String logId = readLogId(2);
        node.kill();
        for (Path file : MoreFiles.listFiles(node.getStorageDirectory().resolve("commitlog"))) {
            if (Files.isRegularFile(file)) {
                Files.delete(file);
            }
        }
        cluster.executeOnNode(1, ConsistencyLevel.ONE, "DELETE FROM shared.lost WHERE id = -1");
        startNode();
        awaitLog();
        assertThat(findBase(takeBackup(), "shared.lost", logId)).isPresent();

        cluster.executeDdl("ALTER TABLE shared.lost WITH gc_grace_seconds = 0");
        cluster.getNode(1).flushTables("shared");
        cluster.getNode(1)
                .runNodetool("forcecompact", "shared", "lost", "--", "-1")
                .requireSuccess();
        // Node 1's own base and log would still have the tombstone.
        cluster.getNode(1)
                .runNodetool("scrub", "--no-snapshot", "shared", "lost")
                .requireSuccess();
        String backupId = takeBackup();

        assertThat(ContinuousBackups.restoreRows(cluster, backupId, "shared.lost"))
                .hasSize(BATCH_ROW_COUNT)
                .isEqualTo(readRows(cluster, "shared.lost"));
    }

    @Test
    @Order(4)
    void pluginThatFailsAfterItHasPausedCompactionLeavesItRunningAndCausesAGap() throws IOException {
        String logId = readLogId(2);
        node.stop();
        int logLength = node.readLog().length();
        // The plugin replaces this file only when it resumes.
        Path obstacle =
                Files.createDirectory(node.getDataDirectory().resolve("schemafence-plugin/sstable-inventory.new"));

        startNode();

        Polling.waitUntil("the plugin has failed", () -> node.readLog().contains("plugin could not start"));
        assertThat(isCompactionDisabled("system_auth", "roles")).isFalse();
        assertThat(isCompactionDisabled("shop", "idle")).isTrue();

        node.compactTables("shop");
        node.stop();
        Files.delete(obstacle);
        startNode();

        Polling.waitUntil("the log has a gap", () -> !List.of("", logId).contains(readLogId(2)));
        assertThat(node.readLog().substring(logLength)).doesNotContain("Resumed log");
        assertThat(node.readLog()).doesNotContain("has lost the SSTables");
    }

    private static boolean isCompactionDisabled(String keyspace, String table) {
        return Boolean.TRUE.equals(node.getJmx()
                .getAttribute(
                        "org.apache.cassandra.db:type=Tables,keyspace=%s,table=%s".formatted(keyspace, table),
                        "AutoCompactionDisabled"));
    }

    private static String takeBackup() {
        return ContinuousBackups.takeBackup(cluster, "--require-all-replicas");
    }

    private static String readLogId(int number) {
        return readLogStatus(cluster, cluster.getAgent(number)).getLogId();
    }

    private static void awaitLog() {
        Polling.waitUntil(
                "the agent has a valid base",
                () -> readLogStatus(cluster, cluster.getAgent(2)).getBaseCount() > 0);
    }

    private static Optional<TableBase> findBase(String backupId, String table, String logId) {
        return ContinuousBackups.readTable(cluster, backupId, table).stream()
                .filter(stored -> stored.manifest().getCut().getLogId().equals(logId))
                .findFirst()
                .flatMap(ContinuousBackups.StoredTable::base);
    }

    private static Map<String, Optional<Long>> readReplayPositions(String backupId, List<String> tables, String logId) {
        return Maps.toMap(tables, table -> findBase(backupId, table, logId).map(TableBase::getReplayFrom));
    }

    /** Returns once the plugin has resumed, so that the next kill does not race with that. */
    private static void startNode() {
        node.start();
        cluster.awaitConnectivity();
        Polling.waitUntil("compaction is running", () -> !isCompactionDisabled("system_auth", "roles"));
    }

    /** Deletes the first rows of {@code table}, and leaves node 2 without them and without their tombstones. */
    private static void purgeRows(String table) {
        cluster.executeCql("DELETE FROM shop.%s WHERE id IN (%s)".formatted(table, String.join(", ", listIds())));
        node.flushTables("shop", table);
        node.runNodetool(Stream.concat(Stream.of("forcecompact", "shop", table), listIds().stream())
                        .toArray(String[]::new))
                .requireSuccess();
    }

    private static List<String> listIds() {
        return IntStream.range(0, BATCH_ROW_COUNT).mapToObj(Integer::toString).toList();
    }

    private static void incrementCounters() {
        listIds().forEach(id -> cluster.executeCql("UPDATE shop.counted SET total = total + 1 WHERE id = " + id));
    }

    private static String formatKeyspace(String name, int replicaCount) {
        return "CREATE KEYSPACE %s WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}"
                .formatted(name, replicaCount);
    }

    private static void createTables(String... tables) {
        cluster.executeDdl(Stream.of(tables)
                .map(table -> "CREATE TABLE " + table + " (id int PRIMARY KEY, amount int)"
                        + " WITH compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}")
                .toArray(String[]::new));
        Stream.of(tables).forEach(table -> insertRows(table, 0));
    }

    private static void insertRows(String table, int firstId) {
        cluster.executeCql(IntStream.range(firstId, firstId + BATCH_ROW_COUNT)
                .mapToObj(id -> "INSERT INTO %s (id, amount) VALUES (%d, %d);".formatted(table, id, id))
                .collect(Collectors.joining("", "BEGIN UNLOGGED BATCH ", "APPLY BATCH")));
    }
}
