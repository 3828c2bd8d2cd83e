package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readRows;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.google.common.collect.Iterables;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups.StoredTable;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.Polling;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Streamed rows are not in the commit log. While renewals are paused, only backups store bases and added SSTables. */
class ContinuousStreamingIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int BASE_BYTES = 1 << 20;

    private TestCluster cluster;
    private int downloadCount;

    @Test
    void streamsAndCleanupKeepBasesUntilCleanedRangesReturn() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .continuous(true)
                .configureNodes(node -> node.putYaml("hinted_handoff_enabled", false)
                        .putYaml("transfer_hints_on_decommission", false)));
        createTable("moved", 1);
        insertRows("moved.items", 0, 100, 1, ConsistencyLevel.ALL);
        cluster.executeDdl("CREATE TABLE moved.kept (id int PRIMARY KEY, amount int)");
        insertRows("moved.kept", 0, 100, 1, ConsistencyLevel.ALL);
        cluster.executeDdl("CREATE TABLE moved.undeleted (id int PRIMARY KEY, amount int)");
        IntStream.range(0, 50).forEach(id -> cluster.executeCql("DELETE FROM moved.undeleted WHERE id = ?", id));
        takeBackup(cluster);
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("schedule", "pause");

        CassandraNode joined = cluster.addNode(
                cluster.describeNode(2).putYaml("auto_bootstrap", true).build());
        cluster.getAgent(2).start();
        joined.start();
        cluster.awaitConnectivity();
        Polling.waitUntil(
                "node 2 has a log",
                () -> !ContinuousBackups.readLogStatus(cluster, cluster.getAgent(2))
                        .getLogId()
                        .isEmpty());
        IntStream.range(0, 50).forEach(id -> cluster.executeCql("DELETE FROM moved.items WHERE id = ?", id));
        assertOneNodeFallsBack("moved.items");

        cluster.getNode(1).flushTables("moved");
        cluster.getNode(1).runNodetool("cleanup", "moved", "items").requireSuccess();
        cluster.getNode(1)
                .runNodetool("upgradesstables", "--include-all-sstables", "moved")
                .requireSuccess();
        cluster.getNode(1).runNodetool("relocatesstables", "moved").requireSuccess();
        cluster.getNode(1).runNodetool("garbagecollect", "moved").requireSuccess();
        // The next plugin must know of the cleanup when the ranges return.
        cluster.getNode(1).stop();
        cluster.getNode(1).start();
        cluster.awaitConnectivity();
        assertRestoresFromLog("moved.items", 100);
        assertCleanedRowsAreNotRestored();

        assertRepairsKeepBases();
        assertDecommissionKeepsUncleanedBase();
    }

    /** The base of node 1 still has the rows of node 2's ranges, among them deleted ones whose tombstones only node 2 has. */
    private void assertCleanedRowsAreNotRestored() {
        String backupId = takeBackup(cluster);
        assertUsedLog(cluster, backupId, "moved.items");
        cluster.runJson(
                "restore", backupId, "--own-files", "--include", "moved.items", "--rename", "moved.items=moved.own");
        Path output = FIXTURE.createDirectory();
        cluster.runJson("download", backupId, "--output-directory", output.toString(), "--include", "moved.items");
        cluster.executeDdl("CREATE TABLE moved.loaded (id int PRIMARY KEY, amount int)");
        for (CassandraNode node : cluster.getNodes()) {
            // This fails for a row outside the node's ranges.
            node.runNodetool(
                            "import",
                            "--extended-verify",
                            "moved",
                            "loaded",
                            output.resolve(Path.of(node.getHostId(), "moved", "items"))
                                    .toString())
                    .requireSuccess();
        }
        assertThat(readRows(cluster, "moved.loaded")).isEqualTo(readRows(cluster, "moved.items"));
    }

    private void assertRepairsKeepBases() {
        createTable("repaired", 2);
        cluster.executeDdl("ALTER TABLE repaired.items ADD payload blob");
        byte[] payload = new byte[BASE_BYTES];
        new Random(1).nextBytes(payload);
        cluster.executeCql("INSERT INTO repaired.items (id, payload) VALUES (-1, ?)", ByteBuffer.wrap(payload));
        takeBackup(cluster);
        List<StoredTable> initial = ContinuousBackups.readTable(cluster, takeBackup(cluster), "repaired.items");

        repairDivergedRows(0, "repair", "--full", "repaired");
        assertExtended(initial, takeBackup(cluster));

        cluster.runJson("schedule", "resume");
        repairDivergedRows(20, "repair", "repaired");
        ContinuousBackups.awaitBases(cluster);
        String backupId = takeBackup(cluster);
        assertExtended(initial, backupId);
        assertThat(ContinuousBackups.readTable(cluster, backupId, "repaired.items"))
                .flatExtracting(StoredTable::dataEntries)
                .flatExtracting(DataEntries::listExtents)
                .noneMatch(extent -> extent.getBlob().getKey().contains(backupId));
    }

    /** The streamed rows are older than a compacted tombstone, and compaction replaces their files. */
    private void repairDivergedRows(int firstId, String... repairCommand) {
        cluster.getNodes().forEach(node -> node.blockVerbs("MUTATION_REQ"));
        insertRows("repaired.items", firstId, firstId + 10, 1, ConsistencyLevel.ONE);
        insertRows("repaired.items", firstId + 10, firstId + 20, 2, ConsistencyLevel.ONE);
        cluster.clearMessageFilters();
        cluster.executeCql("DELETE FROM repaired.items WHERE id = ?", firstId);
        for (CassandraNode node : cluster.getNodes()) {
            node.flushTables("repaired", "items");
            node.compactTables("repaired", "items");
        }
        cluster.getNode(1).runNodetool(repairCommand).requireSuccess();
        cluster.getNodes().forEach(node -> node.compactTables("repaired", "items"));
    }

    /** Requires that each node has kept its {@code initial} base, has added only streamed bytes, and alone restores every row. */
    private void assertExtended(List<StoredTable> initial, String backupId) {
        List<StoredTable> extended = ContinuousBackups.readTable(cluster, backupId, "repaired.items");
        // Both nodes send each differing range, which can include the large row.
        long maxBytes = BASE_BYTES / 10
                + cluster.executeOnNode(
                                1, ConsistencyLevel.ONE, "SELECT sum(bytes_received) FROM system_views.streaming")
                        .one()
                        .getLong(0);
        for (int index = 0; index < initial.size(); index++) {
            TableBase base = extended.get(index).base().orElseThrow();
            assertThat(base.getReplayFrom())
                    .isEqualTo(initial.get(index).base().orElseThrow().getReplayFrom());
            assertThat(base.getAddedSstableCount()).isPositive();
            assertThat(extended.get(index).manifest().getUploadedBytes()).isLessThan(maxBytes);
            assertThat(sumBytes(extended.get(index)) - sumBytes(initial.get(index)))
                    .isBetween(1L, maxBytes);
        }
        Path output = FIXTURE.createDirectory();
        cluster.runJson("download", backupId, "--output-directory", output.toString(), "--include", "repaired.items");
        for (CassandraNode node : cluster.getNodes()) {
            String copy = "downloaded" + downloadCount++;
            cluster.executeDdl("CREATE TABLE repaired." + copy + " (id int PRIMARY KEY, amount int, payload blob)");
            Path files = output.resolve(Path.of(node.getHostId(), "repaired", "items"));
            node.runNodetool("import", "repaired", copy, files.toString()).requireSuccess();
            assertThat(readRows(cluster, "repaired." + copy)).isEqualTo(readRows(cluster, "repaired.items"));
        }
    }

    /** Node 2's ranges return to node 1, as entire SSTables and without the tombstones of the rows that it has cleaned up. */
    private void assertDecommissionKeepsUncleanedBase() {
        cluster.executeDdl("DROP KEYSPACE repaired");
        insertRows("moved.kept", 100, 120, 1, ConsistencyLevel.ALL);
        List.of("items", "own").forEach(table -> purgeTombstones(cluster.getNode(2), table));
        cluster.getNodes().forEach(node -> purgeTombstones(node, "undeleted"));
        writeOldRowsTo(cluster.getNode(2));
        cluster.getNode(2).runNodetool("decommission", "--force").requireSuccess();
        cluster.getAgent(2).stop();
        cluster.getNode(2).kill();

        String backupId = takeBackup(cluster);

        StoredTable stored = Iterables.getOnlyElement(ContinuousBackups.readTable(cluster, backupId, "moved.kept"));
        assertThat(stored.base().orElseThrow().getAddedSstableCount()).isPositive();
        assertRestoresTable(cluster, backupId, "moved.kept");
        assertRestoresTable(cluster, backupId, "moved.undeleted");
        assertThat(ContinuousBackups.restoreRows(cluster, backupId, "moved.items"))
                .hasSize(70)
                .isEqualTo(readRows(cluster, "moved.own"))
                .isEqualTo(readRows(cluster, "moved.items"));
    }

    private static void purgeTombstones(CassandraNode node, String table) {
        List<String> command = new ArrayList<>(List.of("forcecompact", "moved", table));
        IntStream.range(0, 50).forEach(id -> command.add(Integer.toString(id)));
        node.flushTables("moved", table);
        node.runNodetool(command.toArray(String[]::new)).requireSuccess();
    }

    /** The other node's base has tombstones that would hide these rows, and no backup saves {@code node} again. */
    private void writeOldRowsTo(CassandraNode node) {
        for (int id = 0; id < 50; id++) {
            Object replicas = node.getJmx()
                    .invoke(
                            JmxClient.STORAGE_SERVICE,
                            "getNaturalEndpointsWithPort",
                            "moved",
                            "undeleted",
                            Integer.toString(id))
                    .orElseThrow();
            if (replicas.toString().contains(node.getAddress() + ":")) {
                cluster.executeCql("INSERT INTO moved.undeleted (id, amount) VALUES (?, 1) USING TIMESTAMP 1", id);
            }
        }
    }

    private static long sumBytes(StoredTable stored) {
        return stored.dataEntries().stream().mapToLong(DataEntries::getSize).sum();
    }

    private void assertOneNodeFallsBack(String table) {
        String backupId = takeBackup(cluster);
        assertThat(ContinuousBackups.readTable(cluster, backupId, table))
                .extracting(stored -> stored.base().isPresent())
                .containsExactlyInAnyOrderElementsOf(List.of(true, false));
        assertRestoresTable(cluster, backupId, table);
    }

    private void assertRestoresFromLog(String table, int firstId) {
        insertRows(table, firstId, firstId + 20, 1, ConsistencyLevel.ALL);
        String backupId = takeBackup(cluster);
        assertUsedLog(cluster, backupId, table);
        assertRestoresTable(cluster, backupId, table);
    }

    private void createTable(String keyspace, int replicationFactor) {
        cluster.executeDdl(
                "CREATE KEYSPACE %s WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}"
                        .formatted(keyspace, replicationFactor),
                "CREATE TABLE " + keyspace + ".items (id int PRIMARY KEY, amount int)");
    }

    private void insertRows(String table, int firstId, int endId, int nodeNumber, ConsistencyLevel consistency) {
        IntStream.range(firstId, endId)
                .forEach(id -> cluster.executeOnNode(
                        nodeNumber, consistency, "INSERT INTO " + table + " (id, amount) VALUES (?, ?)", id, id));
    }
}
