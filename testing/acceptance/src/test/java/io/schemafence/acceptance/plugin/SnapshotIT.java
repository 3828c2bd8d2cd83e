package io.schemafence.acceptance.plugin;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.plugin.PluginProbe.OpenSnapshot;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PinnedMemtableImage;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

/** The plugin's guarantees to the agent and to the node that it runs in. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SnapshotIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String MONITOR_STALL = "io.schemafence.testkit:type=MonitorStall";
    private static final int ROW_BYTES = 10_000;
    private static TestCluster cluster;
    private static CassandraNode node;
    private static PluginProbe plugin;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .disableServices()
                .configureNodes(nodeSettings -> nodeSettings.putYaml("memtable_allocation_type", "offheap_objects")));
        node = cluster.getNode(1);
        plugin = new PluginProbe(node);
        plugin.awaitReady();
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    }

    @Test
    void capturesOnlyRowsThatChanged() {
        UUID tableId = createTable("incremental", 200);
        try (OpenSnapshot first = plugin.openSnapshot("shop.incremental");
                OpenSnapshot unchanged = plugin.openSnapshot("shop.incremental")) {
            List<PinnedEntry> firstEntries = first.describeTable(tableId);
            assertThat(firstEntries).hasSize(1).allMatch(PinnedEntry::hasMemtableImage);
            assertThat(unchanged.describeTable(tableId)).isEqualTo(firstEntries);

            insertRows("incremental", 200, 210);

            try (OpenSnapshot changed = plugin.openSnapshot("shop.incremental")) {
                List<PinnedEntry> entries = changed.describeTable(tableId);
                assertThat(entries).hasSize(2).containsAll(firstEntries);
                assertThat(PluginProbe.sumBytes(entries) - PluginProbe.sumBytes(firstEntries))
                        .isBetween(10L * ROW_BYTES, 11L * ROW_BYTES);
            }
        }
    }

    @Test
    void pinnedFilesOutliveDropUntilSnapshotEnds() {
        UUID tableId = createTable("dropped", 10);
        node.flushTables("shop", "dropped");
        List<Path> files;
        try (OpenSnapshot snapshot = plugin.openSnapshot("shop.dropped")) {
            files = PluginProbe.listFiles(snapshot.describeTable(tableId).get(0));
            cluster.executeDdl("DROP TABLE shop.dropped");
            assertThat(files).isNotEmpty().allMatch(Files::exists);
        }
        Polling.waitUntil("the files are deleted", () -> files.stream().noneMatch(Files::exists));
    }

    @Test
    void expiredLeaseReleasesPinsAndFlushDeletesImages() {
        createTable("abandoned", 10);
        node.flushTables("shop", "abandoned");
        insertRows("abandoned", 10, 20);
        OpenSnapshot snapshot = plugin.openSnapshot(PluginProbe.describeSnapshot("shop.abandoned")
                .setLeaseMillis(500)
                .build());
        assertThat(findFiles(".*/shop/abandoned-[^/]*/[^/]*Data.db")).isNotEmpty();
        assertThat(findFiles(".*\\.images")).isNotEmpty();

        cluster.executeDdl("TRUNCATE shop.abandoned");
        List.of("shop", "system_auth").forEach(node::flushTables);

        Polling.waitUntil(
                "the files are deleted",
                () -> findFiles(".*/shop/abandoned-[^/]*/[^/]*Data.db|.*\\.(images|hashes)")
                        .isEmpty());
        assertThatThrownBy(snapshot::describeEntries).hasMessageContaining("lease expired");
    }

    @Test
    void capturesUnchangedMemtableAgainIfItsImageWasDeleted() throws IOException {
        UUID tableId = createTable("deleted", 10);
        try (OpenSnapshot first = plugin.openSnapshot("shop.deleted")) {
            Files.delete(
                    PluginProbe.listFiles(first.describeTable(tableId).get(0)).get(0));
        }
        try (OpenSnapshot second = plugin.openSnapshot("shop.deleted")) {
            assertThat(PluginProbe.listFiles(second.describeTable(tableId).get(0)))
                    .allMatch(Files::exists);
        }
    }

    @Test
    void listsEntriesInOrderOfTableIds() {
        List.of("sorted_c", "sorted_a", "sorted_d", "sorted_b").forEach(name -> createTable(name, 1));
        try (OpenSnapshot snapshot = plugin.openSnapshot("shop.sorted_*")) {
            assertThat(snapshot.describeEntries())
                    .extracting(entry -> TableId.fromBytes(entry.getTableId()))
                    .hasSizeGreaterThanOrEqualTo(4)
                    .isSorted();
        }
    }

    @Test
    void refusesSnapshotBelowMinimumFreeSpace() {
        assertThatThrownBy(() -> plugin.openSnapshot(PluginProbe.describeSnapshot("shop.*")
                        .setMinimumFreeBytes(Long.MAX_VALUE)
                        .setLeaseMillis(1)
                        .build()))
                .isInstanceOfSatisfying(
                        PluginException.class,
                        error -> assertThat(error.getCode()).isEqualTo(CallStatus.Code.RESOURCE_EXHAUSTED))
                .hasMessageContaining("free space");
    }

    @Test
    void repeatedAttemptReturnsFirstResult() {
        createTable("repeated", 1);
        CreateSnapshotRequest request =
                PluginProbe.describeSnapshot("shop.repeated").build();
        try (OpenSnapshot first = plugin.openSnapshot(request)) {
            insertRows("repeated", 1, 2);
            assertThat(plugin.openSnapshot(request).pinned()).isEqualTo(first.pinned());
        }
    }

    @Test
    void schemaChangesAndMemoryReclamationCompleteWhileCaptureIsStalled() throws Exception {
        createTable("stalled", 200);
        try (SpoolStall stall = new SpoolStall(node, () -> plugin.openSnapshot("shop.stalled"))) {
            cluster.executeDdl(
                    "CREATE TABLE shop.other (id int PRIMARY KEY)", "ALTER TABLE shop.stalled ADD note text");
            node.flushTables("shop", "stalled");
            Polling.waitUntil(
                    "the memtable's memory is freed",
                    () -> getReclaimTaskCount("Pending") + getReclaimTaskCount("Active") == 0);
            cluster.executeDdl("TRUNCATE shop.stalled", "DROP TABLE shop.stalled");

            assertThat(stall.getSnapshot()).isNotDone();
        }
    }

    /** journal/slow-snapshot-during-drop.md */
    @Test
    void dropsCompleteWhileSnapshotWaitsForTheMonitorOfATable() {
        UUID lockedId = createTable("waiting_locked", 10);
        createTable("waiting_other", 10);
        node.getJmx().createMBean(MONITOR_STALL, "io.schemafence.testnode.MonitorStall");
        node.getJmx().invoke(MONITOR_STALL, "lockTable", "shop", "waiting_locked");
        CompletableFuture<OpenSnapshot> pending = CompletableFuture.supplyAsync(
                () -> plugin.openSnapshot("shop.waiting_*"), task -> new Thread(task).start());
        try {
            Polling.waitUntil(
                    "the snapshot waits for the monitor",
                    () -> node.getJmx()
                            .invoke(MONITOR_STALL, "listBlockedClasses")
                            .orElseThrow()
                            .toString()
                            .contains("TablePinner"));

            cluster.executeDdl("DROP TABLE shop.waiting_other", "DROP TABLE shop.waiting_locked");

            assertThat(pending).isNotDone();
        } finally {
            node.getJmx().invoke(MONITOR_STALL, "unlockTable");
        }
        try (OpenSnapshot snapshot = pending.join()) {
            assertThat(snapshot.pinned().getTableIdsList()).doesNotContain(new TableId(lockedId).toBytes());
        }
    }

    @Test
    void failureOfOneTableFailsSnapshotAndNamesTable() throws Exception {
        UUID tableId = createTable("failing", 200);
        SpoolStall stall = new SpoolStall(node, () -> plugin.openSnapshot("shop.failing"));

        stall.close();

        assertThatThrownBy(stall.getSnapshot()::join).hasMessageContaining("Cannot snapshot table shop.failing");
        try (OpenSnapshot retry = plugin.openSnapshot("shop.failing")) {
            PinnedMemtableImage image = retry.describeTable(tableId).get(0).getMemtableImage();
            assertThat(image.getLength()).isGreaterThan(200L * ROW_BYTES);
            assertThat(MoreFiles.asByteSource(Path.of(image.getPath()))
                            .slice(image.getOffset(), image.getLength())
                            .hash(Hashing.sha256())
                            .asBytes())
                    .isEqualTo(image.getSha256().toByteArray());
        }
    }

    @Test
    void memtableFlushedDuringCaptureIsPinnedAsSstable() throws IOException {
        UUID tableId = createTable("flushed", 200);
        try (SpoolStall stall = new SpoolStall(node, () -> plugin.openSnapshot("shop.flushed"))) {
            node.flushTables("shop", "flushed");

            try (OpenSnapshot snapshot = stall.resumeCapture()) {
                assertThat(snapshot.describeTable(tableId)).hasSize(1).allMatch(PinnedEntry::hasSstable);
            }
        }
    }

    @Test
    void columnFirstWrittenDuringCaptureStartsImageWithWiderHeader() throws IOException {
        UUID tableId = createTable("widened", 0);
        cluster.executeDdl("ALTER TABLE shop.widened ADD note text");
        insertRows("widened", 0, 200);
        try (SpoolStall stall = new SpoolStall(node, () -> plugin.openSnapshot("shop.widened"))) {
            IntStream.range(0, 20)
                    .forEach(bucket -> cluster.executeCql(
                            "INSERT INTO shop.widened (bucket, id, note) VALUES (?, -1, 'new')", bucket));

            try (OpenSnapshot snapshot = stall.resumeCapture()) {
                assertThat(snapshot.describeTable(tableId))
                        .extracting(entry -> entry.getHeader().getColumnsCount())
                        .containsExactly(1, 2);
            }
        }
    }

    @Test
    void tableDroppedDuringCaptureIsLeftOutAtEpochOfDrop() throws IOException {
        UUID tableId = createTable("vanishing", 200);
        try (SpoolStall stall = new SpoolStall(node, () -> plugin.openSnapshot("shop.vanishing"))) {
            cluster.executeDdl("DROP TABLE shop.vanishing");
            long dropEpoch = node.getEpoch();

            try (OpenSnapshot snapshot = stall.resumeCapture()) {
                assertThat(snapshot.pinned().getTableIdsList()).doesNotContain(new TableId(tableId).toBytes());
                assertThat(snapshot.pinned().getEpoch()).isGreaterThanOrEqualTo(dropEpoch);
            }
        }
    }

    @Test
    void placementHistoryHoldsRevertedReplicationChange() {
        String replication = "KEYSPACE moving WITH replication = {'class': 'SimpleStrategy', 'replication_factor': ";
        cluster.executeDdl("CREATE " + replication + "1}");
        long firstEpoch = node.getEpoch();
        cluster.executeDdl("ALTER " + replication + "2}", "ALTER " + replication + "1}");

        assertThat(readFactors(firstEpoch)).containsExactlyInAnyOrder(1, 2);
        assertThat(readFactors(node.getEpoch())).containsExactly(1);
    }

    /** journal/pins-outlast-drain.md. It leaves the cluster without its node. */
    @Test
    @Order(Integer.MAX_VALUE)
    void rowsOfAPinnedSstableStayDeletedIfAKilledNodeIsMoved() throws IOException {
        createTable("moved", 2);
        node.flushTables("shop", "moved");
        var unused = plugin.openSnapshot("shop.moved");
        cluster.executeCql("DELETE FROM shop.moved WHERE bucket = 1");
        node.flushTables("shop", "moved");
        // An unfinished compaction of another table would not survive the move either.
        node.runNodetool("disableautocompaction").requireSuccess();
        node.runNodetool("forcecompact", "shop", "moved", "1").requireSuccess();
        Polling.waitUntil(
                "only the pinned SSTable and the compaction's output remain",
                () -> findFiles(".*/shop/moved-[^/]*/[^/]*Data.db").size() <= 2);
        node.kill();

        CassandraNode movedNode = new CassandraNode(FIXTURE.createDirectory(), node.getSettings());
        Files.createDirectories(movedNode.getStorageDirectory());
        Files.move(node.getDataDirectory(), movedNode.getDataDirectory());
        try {
            movedNode.start();
            try (CqlSession session = CqlSessions.openSession(List.of(movedNode.getAddress()))) {
                assertThat(session.execute("SELECT id FROM shop.moved WHERE bucket = 1")
                                .all())
                        .as("deleted rows")
                        .isEmpty();
            }
        } finally {
            movedNode.kill();
        }
    }

    private static List<Integer> readFactors(long fromEpoch) {
        PlacementHistory history = plugin.client()
                .call(
                        PluginMethods.CAPTURE_SCHEMA,
                        CaptureSchemaRequest.newBuilder()
                                .setPlacementHistoryFromEpoch(fromEpoch)
                                .build())
                .getPlacementHistory();
        assertThat(history.getComplete()).isTrue();
        return history.getPlacementsList().stream()
                .filter(placement -> placement.getKeyspacesList().contains("moving"))
                .map(placement -> placement.getReplicationFactorsOrThrow(""))
                .toList();
    }

    private static int getReclaimTaskCount(String state) {
        return (Integer) node.getJmx()
                .getAttribute(
                        "org.apache.cassandra.metrics:type=ThreadPools,path=internal,scope=MemtableReclaimMemory,name="
                                + state + "Tasks",
                        "Value");
    }

    /** Unlike {@code Files.walk}, tolerates files that the node deletes meanwhile. */
    private static List<File> findFiles(String pathPattern) {
        return Streams.stream(
                        fileTraverser().breadthFirst(node.getDataDirectory().toFile()))
                .filter(file -> file.getPath().matches(pathPattern))
                .toList();
    }

    private static UUID createTable(String name, int rowCount) {
        cluster.executeDdl(
                "CREATE TABLE shop." + name + " (bucket int, id int, payload text, PRIMARY KEY (bucket, id))");
        insertRows(name, 0, rowCount);
        return cluster.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = 'shop' AND table_name = ?", name)
                .one()
                .getUuid(0);
    }

    private static void insertRows(String name, int firstId, int endId) {
        IntStream.range(firstId, endId)
                .forEach(id -> cluster.executeCql(
                        "INSERT INTO shop." + name + " (bucket, id, payload) VALUES (?, ?, ?)",
                        id % 20,
                        id,
                        "x".repeat(ROW_BYTES)));
    }
}
