package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readLogStatus;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.DriverException;
import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Each row has one replica, so no other node hides a loss. As in an installation, node 2 gets its first plugin from its agent,
 * and the later ones by {@code -javaagent}. Renewals are paused, so a new base appears as a backup's fallback.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ContinuousRestartIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int BATCH_ROW_COUNT = 40;
    private static final String INTERRUPTED_REPLAY = "io.schemafence.testnode:type=InterruptedReplay";

    private static TestCluster cluster;
    private static CassandraNode attachedNode;
    private static ServiceProcess attachingAgent;

    private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopped;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .continuous(true)
                .configureEachNode((number, node) -> node.pluginEnabled(number == 1)
                        .putYaml("auto_snapshot", false)
                        .putYaml("hinted_handoff_enabled", false)
                        .putYaml("commitlog_sync", "batch")));
        attachedNode = cluster.getNode(2);
        attachingAgent = cluster.getAgent(2);
        attachingAgent.runCli("javaagent");
        createKeyspace("shop");
        createTable("shop.first", UUID.randomUUID());
        takeBackup(cluster);
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("schedule", "pause");
    }

    @Test
    void restartsAndAPluginReplacementUnderWritesKeepEveryBase() throws IOException {
        List.of("shop.busy", "shop.compacted", "shop.dropped", "shop.recycling")
                .forEach(table -> createTable(table, UUID.randomUUID()));
        takeBackup(cluster);
        insertRows("shop.compacted", BATCH_ROW_COUNT);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(this::writeRows);
        try {
            awaitWrites();
            cluster.getNode(1).stop();
            startNode(cluster.getNode(1));
            awaitWrites();

            // As in an upgrade, the restarted agent replaces the plugin.
            attachingAgent.stop();
            Files.delete(attachingAgent.getStateDirectory().resolve("plugin.sock"));
            startAttachingAgent();
            awaitWrites();

            attachingAgent.stop();
            // To split this unread mutation, the next plugin needs the definition of a table that it never saw.
            cluster.executeCql("""
                    BEGIN UNLOGGED BATCH %s APPLY BATCH""".formatted(String.join(
                    " ",
                    IntStream.range(-BATCH_ROW_COUNT, 0)
                            .boxed()
                            .flatMap(id -> List.of("dropped", "busy", "recycling").stream()
                                    .map(table ->
                                            "INSERT INTO shop.%s (id, amount) VALUES (%d, 1);".formatted(table, id)))
                            .toList())));
            attachedNode.stop();
            cluster.executeCql("ALTER TABLE shop.busy ADD note text");
            cluster.executeCql("DROP TABLE shop.dropped");
            startNode(attachedNode);
            awaitWrites();
            attachedNode.compactTables("shop", "compacted");
            // This deletes the segments that the agent has not read.
            cluster.executeDdl("DROP TABLE shop.recycling");
            awaitWrites();
            startAttachingAgent();
            TableJournals.awaitStoredLog(cluster, 2, "shop.busy");
            attachingAgent.stop();
            awaitWrites();
            // The next start replays those writes.
            attachedNode.kill();
            startNode(attachedNode);
            awaitWrites();
            attachedNode.compactTables("shop", "compacted");
            startAttachingAgent();
            awaitWrites();
        } finally {
            isStopped = true;
            writer.join();
        }

        String backupId = takeBackup(cluster);

        for (String table : List.of("shop.busy", "shop.compacted")) {
            assertUsedLog(cluster, backupId, table);
            assertRestoresTable(cluster, backupId, table);
        }
        assertThat(Set.copyOf(cluster.executeCql("SELECT id FROM shop.busy")
                                .map(row -> row.getInt(0))
                                .all())
                        .containsAll(acknowledgedIds))
                .as("the table has every acknowledged row")
                .isTrue();
    }

    @Test
    void eachChangeAroundARestartCostsAtMostItsTableANewBase() throws IOException {
        UUID recreatedId = UUID.randomUUID();
        createKeyspace("toggled");
        List<String> changedTables = List.of(
                "shop.file_removed",
                "shop.undeleted",
                "shop.truncated",
                "shop.scrubbed",
                "shop.column_added_again",
                "toggled.items");
        changedTables.forEach(table -> createTable(table, UUID.randomUUID()));
        List.of("shop.source", "shop.file_added", "shop.imported")
                .forEach(table -> createTable(table, UUID.randomUUID()));
        insertRows("shop.source", 2 * BATCH_ROW_COUNT);
        // It has no SSTable, so only the metadata log reveals the drop.
        cluster.executeDdl(formatCreation("shop.recreated", recreatedId));
        Path exported = TableFiles.exportTable(attachedNode, "shop", "source");
        Path beforeDeletion = TableFiles.exportTable(attachedNode, "shop", "undeleted");
        takeBackup(cluster);
        insertRows("shop.source", 3 * BATCH_ROW_COUNT);
        purgeRows("undeleted");

        attachingAgent.stop();
        attachedNode.stop();
        for (Path file : listSstableFiles(exported)) {
            Files.copy(
                    file,
                    findTableDirectory("file_added")
                            .resolve(file.getFileName().toString().replaceFirst("-(\\d+)-", "-9$1-")));
        }
        for (Path file : listSstableFiles(beforeDeletion)) {
            Files.copy(file, findTableDirectory("undeleted").resolve(file.getFileName()));
        }
        for (Path file : listSstableFiles(findTableDirectory("file_removed"))) {
            Files.delete(file);
        }
        startNode(attachedNode);
        attachedNode
                .runNodetool("import", "shop", "imported", exported.toString())
                .requireSuccess();
        attachedNode.compactTables("shop", "imported");
        attachedNode.runNodetool("scrub", "shop", "scrubbed").requireSuccess();
        cluster.executeCql("TRUNCATE shop.truncated");
        cluster.executeDdl(
                "ALTER TABLE shop.column_added_again DROP amount",
                "ALTER TABLE shop.column_added_again ADD amount int",
                "DROP TABLE shop.recreated",
                formatCreation("shop.recreated", recreatedId),
                "ALTER KEYSPACE toggled WITH durable_writes = false");
        insertRows("toggled.items", BATCH_ROW_COUNT);
        cluster.executeDdl("ALTER KEYSPACE toggled WITH durable_writes = true");
        startAttachingAgent();

        String backupId = takeBackup(cluster);

        assertUsedLog(cluster, backupId, "shop.source");
        assertRestoresTable(cluster, backupId, "shop.undeleted");
        assertThat(changedTables).allSatisfy(table -> assertAttachedNodeFellBack(backupId, table));
        assertAttachedNodeFellBack(backupId, "shop.recreated");
        List.of("shop.file_added", "shop.imported", "toggled.items")
                .forEach(table -> assertRestoresTable(cluster, backupId, table));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void rowsOfAnInterruptedReplayWithoutThePluginAreRestored() throws IOException {
        UUID tableId = UUID.randomUUID();
        createTable("shop.replayed", tableId);
        IntStream.rangeClosed(1, 5).forEach(index -> insertRows("shop.replayed", index * BATCH_ROW_COUNT));
        List<Path> segments = TableFiles.copyCommitLog(attachedNode, FIXTURE.createDirectory());
        cluster.executeDdl("DROP TABLE shop.replayed");
        createTable("shop.replayed", tableId);
        takeBackup(cluster);
        attachingAgent.stop();
        attachingAgent.runCli("javaagent", "--remove");
        attachedNode.stop();
        startNode(attachedNode);

        attachedNode.getJmx().createMBean(INTERRUPTED_REPLAY, "io.schemafence.testnode.InterruptedReplay");
        segments.forEach(
                segment -> attachedNode.getJmx().invoke(INTERRUPTED_REPLAY, "replaySegment", segment.toString()));
        Polling.waitUntil(
                "the table has replayed rows",
                () -> ContinuousBackups.readRows(cluster, "shop.replayed").size() > BATCH_ROW_COUNT);
        attachingAgent.start();
        Polling.waitUntil(
                "the log has a gap",
                () -> readLogStatus(cluster, attachingAgent).getLastGapCause().contains("without the plugin"));

        assertThat(ContinuousBackups.restoreRows(cluster, takeBackup(cluster), "shop.replayed"))
                .as("rows after the replay")
                .isEqualTo(ContinuousBackups.readRows(cluster, "shop.replayed"));
    }

    /** Leaves the attached node without an SSTable of {@code table}, so that only the stored log has the tombstones. */
    private static void purgeRows(String table) {
        List<String> ids =
                IntStream.range(0, BATCH_ROW_COUNT).mapToObj(Integer::toString).toList();
        cluster.executeCql("DELETE FROM shop.%s WHERE id IN (%s)".formatted(table, String.join(", ", ids)));
        attachedNode.flushTables("shop", table);
        attachedNode
                .runNodetool(Stream.concat(Stream.of("forcecompact", "shop", table), ids.stream())
                        .toArray(String[]::new))
                .requireSuccess();
        Polling.waitUntil(
                table + " has no SSTable",
                () -> listSstableFiles(findTableDirectory(table)).isEmpty());
    }

    private static void assertAttachedNodeFellBack(String backupId, String table) {
        String logId = readLogStatus(cluster, attachingAgent).getLogId();
        assertThat(ContinuousBackups.readTable(cluster, backupId, table))
                .filteredOn(stored -> stored.manifest().getCut().getLogId().equals(logId))
                .extracting(ContinuousBackups.StoredTable::base)
                .as(table)
                .containsExactly(Optional.empty());
    }

    private void writeRows() {
        for (int id = BATCH_ROW_COUNT; !isStopped; id++) {
            try {
                cluster.executeCql("INSERT INTO shop.busy (id, amount) VALUES (?, ?)", id, id);
                acknowledgedIds.add(id);
            } catch (DriverException e) {
                // The row's only replica is down.
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
        }
    }

    private void awaitWrites() {
        int expectedCount = acknowledgedIds.size() + 200;
        Polling.waitUntil(expectedCount + " writes are acknowledged", () -> acknowledgedIds.size() >= expectedCount);
    }

    private static void startNode(CassandraNode node) {
        node.start();
        cluster.awaitConnectivity();
        // Until then, a compaction would cost its table the base.
        Polling.waitUntil(
                "the plugin has resumed or is absent",
                () -> Boolean.FALSE.equals(node.getJmx()
                        .getAttribute(
                                "org.apache.cassandra.db:type=Tables,keyspace=system_auth,table=roles",
                                "AutoCompactionDisabled")));
    }

    private static void startAttachingAgent() {
        attachingAgent.start();
        Polling.waitUntil("the agent has a valid base", () -> {
            var status = readLogStatus(cluster, attachingAgent);
            assertThat(status.getLastGapCause()).isEmpty();
            return status.getBaseCount() > 0;
        });
    }

    private static Path findTableDirectory(String table) throws IOException {
        return MoreFiles.listFiles(attachedNode.getDataDirectory().resolve("shop")).stream()
                .filter(directory -> directory.getFileName().toString().startsWith(table + "-"))
                .collect(MoreCollectors.onlyElement());
    }

    private static List<Path> listSstableFiles(Path directory) throws IOException {
        return MoreFiles.listFiles(directory).stream()
                .filter(file -> file.getFileName().toString().contains("-"))
                .toList();
    }

    private static void createKeyspace(String name) {
        cluster.executeDdl(
                "CREATE KEYSPACE " + name + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    }

    private static void createTable(String table, UUID id) {
        cluster.executeDdl(formatCreation(table, id));
        insertRows(table, 0);
    }

    private static String formatCreation(String table, UUID id) {
        return "CREATE TABLE %s (id int PRIMARY KEY, amount int) WITH id = %s AND compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}"
                .formatted(table, id);
    }

    private static void insertRows(String table, int firstId) {
        IntStream.range(firstId, firstId + BATCH_ROW_COUNT)
                .forEach(id -> cluster.executeCql("INSERT INTO " + table + " (id, amount) VALUES (?, ?)", id, id));
    }
}
