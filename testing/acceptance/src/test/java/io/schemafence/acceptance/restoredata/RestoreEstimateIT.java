package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.Polling;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares the figures of a dry run with the restore, on six nodes with virtual nodes. */
@SnapshotMode
class RestoreEstimateIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(6)
                .cmsCount(1)
                .configureNodes(TableRows::extendTimeouts)
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes));
        cluster.executeDdl(TableRows.createKeyspace("saved", 3));
    }

    @Test
    void predictsTheDownloadOfFilesThatSpanTheRing() {
        createTable("plain");
        TableRows.insertBlobs(cluster, "saved.plain", 0, 7500, 10_000);
        flushTable("plain");

        assertPlanMatchesRestore("plain");
    }

    @Test
    void predictsTheSizeOfOverwrittenRowsAndOfMemtablesThatCompress() {
        createTable("overwritten");
        for (int round = 0; round < 3; round++) {
            TableRows.insertBlobs(cluster, "saved.overwritten", 0, 2000, 3000);
            flushTable("overwritten");
        }
        for (int key = 2000; key < 3000; key++) {
            cluster.executeCql("INSERT INTO saved.overwritten (k, v) VALUES (?, ?)", key, ByteBuffer.allocate(10_000));
        }

        assertPlanMatchesRestore("overwritten");
    }

    @Test
    void namesTheTablesWhoseRowsHaveExpiredSinceTheBackup() {
        List<String> tables = List.of("ttl_flushed", "ttl_unflushed", "ttl_later");
        tables.forEach(RestoreEstimateIT::createTable);
        for (String table : tables) {
            for (int key = 0; key < 40; key++) {
                int ttl = key % 2 == 0 ? 0 : table.equals("ttl_later") ? 100_000 : 20;
                cluster.executeCql("INSERT INTO saved." + table + " (k, v) VALUES (?, 0x01) USING TTL ?", key, ttl);
            }
            cluster.executeCql("DELETE FROM saved." + table + " WHERE k IN (100, 101, 102)");
        }
        flushTable("ttl_flushed");
        flushTable("ttl_later");
        String backupId = backUpTables("ttl_*");
        Polling.waitUntil(
                "the rows have expired",
                () -> TableRows.readRows(cluster, "SELECT k FROM saved.ttl_unflushed")
                                .size()
                        == 20);

        JsonNode plan = cluster.runJson(
                "restore", backupId, "--include", "saved.ttl_*", "--rename", "saved=restored", "--dry-run");

        assertThat(plan.get("warnings").toString())
                .contains("expired", "ttl_flushed", "ttl_unflushed")
                .doesNotContain("ttl_later");
    }

    private static void assertPlanMatchesRestore(String table) {
        String backupId = backUpTables(table);
        JsonNode plan = cluster.runJson(
                "restore", backupId, "--include", "saved." + table, "--rename", "saved=restored", "--dry-run");
        assertThat(cluster.getNodes())
                .allMatch(node -> TableFiles.listStagedFiles(node).isEmpty());
        JsonNode restore =
                cluster.runJson("restore", backupId, "--include", "saved." + table, "--rename", "saved=restored");

        Map<String, JsonNode> estimates =
                Maps.uniqueIndex(plan.get("nodes"), node -> node.get("address").asText());
        long downloadBytes = estimates.values().stream()
                .mapToLong(node -> node.get("download_bytes").asLong())
                .sum();
        System.out.printf("%s: planned %d, downloaded %s%n", table, downloadBytes, restore.get("downloaded_bytes"));
        assertThat(downloadBytes).isCloseTo(restore.get("downloaded_bytes").asLong(), withinPercentage(20));
        for (CassandraNode node : cluster.getNodes()) {
            long plannedBytes =
                    estimates.get(node.getAddress()).get("restored_bytes").asLong();
            long restoredBytes = TableFiles.sumSizes(TableFiles.listTableFiles(node, "restored", table));
            System.out.printf("%s: planned %d, restored %d%n", table, plannedBytes, restoredBytes);
            assertThat(plannedBytes).isCloseTo(restoredBytes, withinPercentage(20));
        }
    }

    private static void createTable(String table) {
        cluster.executeDdl(
                "CREATE TABLE saved." + table
                        + " (k int PRIMARY KEY, v blob) WITH compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
    }

    private static void flushTable(String table) {
        cluster.getNodes().forEach(node -> node.flushTables("saved", table));
    }

    private static String backUpTables(String glob) {
        return cluster.runJson("backup", "--include", "saved." + glob).get("id").asText();
    }
}
