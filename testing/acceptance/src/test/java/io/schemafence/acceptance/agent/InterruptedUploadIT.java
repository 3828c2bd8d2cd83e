package io.schemafence.acceptance.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Interrupts rate-limited uploads of a real node, and checks what is uploaded again and that the pins go. */
class InterruptedUploadIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int ROW_BYTES = 512 << 10;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).configureNodes(node -> node.putYaml("auto_snapshot", false)));
        cluster.pauseRenewals();
    }

    @Test
    void uploadOfAFailedBackupServesTheNextAfterTheAgentIsKilled() throws IOException {
        TextTable table = TextTable.create(cluster, "resumed", "items");
        StoredBackup.create(cluster, "resumed");
        Map<Integer, String> rows = generateRows(100);
        table.writeAndFlush(rows);
        cluster.getNode(1).compactTables("resumed");
        String failedId = startLimitedBackup(table, "2MiB/s");
        Polling.waitUntil("a pack is stored", () -> !listFullPacks(failedId).isEmpty());
        List<String> storedPacks = listFullPacks(failedId);
        // A pack is listed before the agent has recorded its acknowledgement. The next one takes seconds.
        Polling.waitUntil(
                "another pack is stored", () -> listFullPacks(failedId).size() > storedPacks.size());
        cluster.getAgent(1).kill();
        cancelBackup(failedId);
        cluster.runJson("cleanup");
        cluster.getAgent(1).start();
        cluster.runJson("rate-limit", "unlimited");

        StoredBackup backup = StoredBackup.create(cluster, "resumed");

        assertThat(backup.getOnlyFile(table.readId(), "-Data.db").getExtentsList())
                .extracting(extent -> extent.getBlob().getKey())
                .containsAll(storedPacks);
        assertThat(table.restoreRows(backup).equals(rows))
                .as("the restored rows equal the written ones")
                .isTrue();
    }

    @Test
    void cancellingReleasesThePinOfAnUnfinishedFile() throws IOException {
        TextTable table = TextTable.create(cluster, "cancelled", "items");
        table.writeAndFlush(generateRows(8));
        Path dataFile = table.listDataFiles().get(0);
        String id = startLimitedBackup(table, "1KiB/s");
        awaitSnapshot(id);
        cluster.getNode(1).compactTables("cancelled");
        assertThat(table.listDataFiles()).hasSizeGreaterThan(1).contains(dataFile);

        cancelBackup(id);

        Polling.waitUntil("the compacted SSTable is deleted", () -> Files.notExists(dataFile));
        assertThat(cluster.getAgent(1).readLog()).containsPattern("Backup " + id + ".*the backup has ended");
    }

    @Test
    void backupFailsBelowTheFreeSpaceFloorAndTheNodeKeepsServing() {
        TextTable table = TextTable.create(cluster, "floor", "items");
        restartAgentWithFloor("1000TB");
        try {
            CommandResult result = cluster.runCli("backup", "--include", "floor.*", "--json");

            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.parseJson().get("reason").asText()).containsIgnoringCase("free");
            table.writeAndFlush(Map.of(1, "value"));
        } finally {
            restartAgentWithFloor("1MB");
        }
        assertThat(StoredBackup.create(cluster, "floor").listEntries(table.readId()))
                .hasSize(1);
    }

    private static void restartAgentWithFloor(String minFreeSpace) {
        cluster.getAgent(1).stop();
        cluster.getAgent(1).putConfig("agent.min_free_space", minFreeSpace);
        cluster.getAgent(1).start();
    }

    private static String startLimitedBackup(TextTable table, String rate) {
        cluster.invalidateBases(table.toString());
        cluster.runJson("rate-limit", rate);
        return cluster.runJson("backup", "--include", table.toString(), "--detach")
                .get("id")
                .asText();
    }

    private static void awaitSnapshot(String id) {
        Polling.waitUntil(
                "the snapshot is taken",
                () -> cluster.runJson("show", id).path("total_bytes").asLong() > 0);
    }

    private static void cancelBackup(String id) {
        // Without its only agent, the backup may have failed already.
        cluster.runCli("cancel", id);
        assertThat(cluster.runCli("show", id, "--json")
                        .parseJson()
                        .get("status")
                        .asText())
                .isEqualTo("failed");
    }

    private static List<String> listFullPacks(String backupId) {
        return new FileObjectStore(cluster.getRepositoryDirectory())
                .list(ObjectKeys.NODES_PREFIX)
                .filter(object -> object.key().contains(backupId) && object.size() > Extents.MAX_LENGTH)
                .map(StoredObject::key)
                .toList();
    }

    private static Map<Integer, String> generateRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .boxed()
                .collect(Collectors.toMap(id -> id, id -> "%08d".formatted(id).repeat(ROW_BYTES / 8)));
    }
}
