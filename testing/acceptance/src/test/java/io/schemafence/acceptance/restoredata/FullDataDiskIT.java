package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores into a node with four data disks of 100 MiB. It needs the right to mount a tmpfs. */
@Tag("external")
class FullDataDiskIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private final List<Path> disks = new ArrayList<>();
    private TestCluster cluster;

    @BeforeEach
    void startCluster() {
        for (int index = 0; index < 4; index++) {
            Path disk = FIXTURE.createDirectory();
            runCommand("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", disk.toString());
            disks.add(disk);
        }
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "1d")
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes)
                .configureNodes(TableRows::extendTimeouts)
                .configureNodes(node -> node.putYaml(
                        "data_file_directories",
                        disks.stream().map(Path::toString).toList())));
        createTable("saved");
    }

    @AfterEach
    void unmountDisks() {
        try {
            cluster.close();
        } finally {
            disks.forEach(disk -> runCommand("umount", "--lazy", disk.toString()));
        }
    }

    @Test
    void estimateIncludesViewsAndIndexes() {
        cluster.executeDdl(
                "CREATE TABLE saved.indexed (k int PRIMARY KEY, v blob)",
                "CREATE INDEX ON saved.indexed (v) USING 'legacy_local_table'");
        createViews("saved");
        TableRows.insertBlobs(cluster, "saved.items", 0, 200, 10_000);
        TableRows.insertBlobs(cluster, "saved.indexed", 0, 200, 10_000);
        cluster.getNodes().forEach(node -> node.flushTables("saved"));
        String backupId = Restores.backUpKeyspace(cluster, "saved");

        assertThat(estimateBytes(backupId, "saved.items*")).isBetween(9_000_000L, 13_000_000L);
        assertThat(estimateBytes(backupId, "saved.indexed")).isGreaterThan(3_500_000L);
    }

    @Test
    void viewRowsStopAtTheFloor() {
        TableRows.insertBlobs(cluster, "saved.items", 0, 800, 100_000);
        cluster.getNodes().forEach(node -> node.flushTables("saved"));
        String backupId = Restores.backUpKeyspace(cluster, "saved");
        // The backup lacks these views, so the estimate lacks them too.
        createTable("restored");
        createViews("restored");

        assertRestoreFailsAtTheFloor(backupId);
    }

    @Test
    void sortOfOnePartitionsLogStopsAtTheFloor() {
        // The worker inherits this limit, with which the log does not fit in its heap and is sorted on disk.
        cluster.getAgent(1).stop();
        cluster.getAgent(1)
                .setCommandMapper(command -> Stream.concat(Stream.of("env", "_JAVA_OPTIONS=-Xmx800m"), command.stream())
                        .toList());
        cluster.getAgent(1).start();
        TableRows.insertBlobs(cluster, "saved.items", 0, 200, 10);
        Restores.backUpKeyspace(cluster, "saved");
        Polling.waitUntil("the table has a base", () -> ContinuousBackups.hasAllBases(cluster));
        cluster.runJson("schedule", "pause");
        // A backup makes the agent learn of the pause.
        Restores.backUpKeyspace(cluster, "saved");
        for (int index = 0; index < 1600; index++) {
            TableRows.insertBlobs(cluster, "saved.items", 7, 1, 100_000);
        }
        String backupId = Restores.backUpKeyspace(cluster, "saved");

        assertThat(estimateBytes(backupId, "saved.*")).isLessThan(200_000_000L);
        assertRestoreFailsAtTheFloor(backupId);
    }

    private void assertRestoreFailsAtTheFloor(String backupId) {
        JsonNode restore =
                Restores.awaitEnd(cluster, Restores.startRestore(cluster, backupId, "--rename", "saved=restored"));

        assertThat(restore.get("status").asText()).isEqualTo("failed");
        assertThat(restore.toString()).contains("must stay free");
        assertThat(cluster.getNodes()).noneMatch(node -> node.readLog().contains("No space left on device"));
    }

    private long estimateBytes(String backupId, String tableGlob) {
        return cluster.runCli(
                        "restore",
                        backupId,
                        "--include",
                        tableGlob,
                        "--rename",
                        "saved=restored",
                        "--dry-run",
                        "--json")
                .parseJson()
                .get("nodes")
                .get(0)
                .get("restored_bytes")
                .asLong();
    }

    private void createTable(String keyspace) {
        cluster.executeDdl(
                TableRows.createKeyspace(keyspace, 1),
                "CREATE TABLE " + keyspace + ".items (k int PRIMARY KEY, v blob)");
    }

    private void createViews(String keyspace) {
        for (int index = 0; index < 4; index++) {
            cluster.executeDdl("CREATE MATERIALIZED VIEW " + keyspace + ".items_" + index + " AS SELECT * FROM "
                    + keyspace + ".items WHERE k IS NOT NULL PRIMARY KEY (k)");
        }
    }

    private static void runCommand(String... command) {
        CommandResult.runCommand(List.of(command), Map.of(), Duration.ofMinutes(1))
                .requireSuccess();
    }
}
