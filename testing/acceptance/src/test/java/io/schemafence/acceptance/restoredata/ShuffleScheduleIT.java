package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.protocol.format.ShufflePlan;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.Repository;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.CommandResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The manager's plans and schedules on real nodes: two datacenters of two nodes, and a source with other tokens. */
@Tag("external")
class ShuffleScheduleIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final long TABLE_BYTES = 60_000_000;
    private static final Map<String, List<String>> EXPECTED_ROWS = new HashMap<>();

    private static TestCluster target;
    private static Path smallDisk;
    private static String backupId;

    @BeforeAll
    static void backUpSourceAndStartTarget() {
        Path repository = FIXTURE.createDirectory();
        smallDisk = FIXTURE.createDirectory();
        runCommand("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", smallDisk.toString());
        CompletableFuture<TestCluster> startingTarget =
                FIXTURE.startClusterAsync(settings -> configureCluster(settings, repository)
                        .nodeCount(4)
                        .rackCount(1)
                        .managerCount(2)
                        .configureEachNode((number, node) -> {
                            node.datacenter(number <= 2 ? "east" : "west");
                            if (number == 4) {
                                node.putYaml("data_file_directories", List.of(smallDisk.toString()));
                            }
                        }));
        try (TestCluster source = FIXTURE.startCluster(
                settings -> configureCluster(settings, repository).nodeCount(2))) {
            source.executeDdl(
                    TableRows.createKeyspace("shop", 2),
                    "CREATE TABLE shop.counts (k int PRIMARY KEY, n counter)",
                    "CREATE TABLE shop.orders (k int PRIMARY KEY, v blob) WITH compaction = {'class': 'LeveledCompactionStrategy', 'sstable_size_in_mb': 4}");
            for (int key = 0; key < 200; key++) {
                source.executeOnNode(
                        1 + key % 2,
                        ConsistencyLevel.ALL,
                        "UPDATE shop.counts SET n = n + ? WHERE k = ?",
                        1L + key,
                        key % 50);
            }
            TableRows.insertBlobs(source, "shop.orders", 0, 3000, 20_000);
            source.renewBases("shop.orders");
            for (int key = 0; key < 3000; key += 30) {
                source.executeOnNode(1, ConsistencyLevel.ALL, "DELETE FROM shop.orders WHERE k = ?", key);
            }
            List.of("counts", "orders")
                    .forEach(table ->
                            EXPECTED_ROWS.put(table, TableRows.readRows(source, "SELECT * FROM shop." + table)));
            backupId = source.runJson("backup", "--require-all-replicas", "--include", "shop.*")
                    .get("id")
                    .asText();
        }
        target = startingTarget.join();
    }

    @AfterAll
    static void unmountDisk() {
        try {
            Optional.ofNullable(target).ifPresent(TestCluster::close);
        } finally {
            runCommand("umount", "--lazy", smallDisk.toString());
        }
    }

    @Test
    void datacenterWithoutReplicasReadsNothingAndLimitsNoBatch() {
        JsonNode restore = target.runJson("restore", backupId, "--rename", "shop=whole", "--replication", "east=2");

        // A pack that has the counters' log is read whole, with up to 8 MB of rows that the base has too.
        assertThat(restore.get("downloaded_bytes").asLong())
                .isBetween(2 * TABLE_BYTES * 9 / 10, 2 * (TABLE_BYTES + 10_000_000));
        assertRows("whole");
    }

    @Test
    void bothDatacentersGetATableInSlicesIfOneDiskIsSmall() {
        String restoreId = Restores.startRestore(
                target,
                backupId,
                "--rename",
                "shop=sliced",
                "--replication",
                "east=2",
                "--replication",
                "west=2",
                "--rate-limit",
                "20MiB/s");
        ShufflePlan plan = readShufflePlan(restoreId);
        JsonNode restore = Restores.awaitEnd(target, restoreId);

        Restores.assertCompleted(restore);
        assertThat(plan.getBatchesList()).anyMatch(batch -> batch.getSliceCount() > 3);
        // Each datacenter reads each of the two saved nodes, and each slice the extents of 16 MiB at its ends again.
        assertThat(restore.get("downloaded_bytes").asLong())
                .isBetween(4 * TABLE_BYTES * 9 / 10, 4 * (TABLE_BYTES + plan.getBatchesCount() * (32L << 20)));
        assertRows("sliced");
        target.executeDdl("DROP KEYSPACE sliced");
    }

    @Test
    void restoreOutlastsTheDeathOfItsManagerAndOfAReaderAtOnce() {
        String restoreId = Restores.startRestore(
                target, backupId, "--rename", "shop=resumed", "--replication", "east=2", "--rate-limit", "4MiB/s");
        JsonNode running = Restores.awaitRestore(
                target,
                restoreId,
                "has read",
                restore -> restore.get("downloaded_bytes").asLong() > TABLE_BYTES / 2);
        assertThat(running.get("status").asText()).isEqualTo("running");

        target.getManager(1).kill();
        target.getAgent(2).kill();
        target.getAgent(2).start();
        try {
            Restores.assertCompleted(Restores.awaitEnd(target, restoreId));
        } finally {
            target.getManager(1).start();
        }

        assertRows("resumed");
    }

    private static ClusterSettings.Builder configureCluster(ClusterSettings.Builder settings, Path repository) {
        return settings.repository(repository.toUri())
                .cmsCount(1)
                .configureNodes(TableRows::extendTimeouts)
                .configureNodes(node -> node.skipSchemaFlushes().putYaml("auto_snapshot", false));
    }

    private static ShufflePlan readShufflePlan(String restoreId) {
        try (Repository repository = ContinuousBackups.openRepository(target)) {
            return repository
                    .getCatalog()
                    .read()
                    .findRestore(RestoreId.parse(restoreId))
                    .orElseThrow()
                    .decodePlan()
                    .getShuffle();
        }
    }

    /** A read repair would hide a replica that lacks rows, so the sizes of the files are compared first. */
    private static void assertRows(String keyspace) {
        assertThat(target.getNodes())
                .filteredOn(node ->
                        !TableFiles.listDataFiles(node, keyspace, "orders").isEmpty())
                .hasSizeGreaterThanOrEqualTo(2)
                .allSatisfy(node -> assertThat(TableFiles.sumSizes(TableFiles.listDataFiles(node, keyspace, "orders")))
                        .isCloseTo(TABLE_BYTES * 29 / 30, withinPercentage(2)));
        EXPECTED_ROWS.forEach(
                (table, rows) -> assertThat(TableRows.readRows(target, "SELECT * FROM " + keyspace + "." + table))
                        .as(table)
                        .isEqualTo(rows));
    }

    private static void runCommand(String... command) {
        CommandResult.runCommand(List.of(command), Map.of(), Duration.ofMinutes(1))
                .requireSuccess();
    }
}
