package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clusters that start from copies of the owner's disks, and an owner whose nodes move. */
class CloneIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** The current slot of this schedule is due when a manager starts, and no other one during the test. */
    private static final Map<String, Object> SCHEDULE_WITH_RETENTION =
            Map.of("schedules", List.of(Map.of("name", "yearly", "cron", "0 0 1 1 *")), "retention.last", 1);

    @Test
    void cloneAtOtherAddressesChangesNothingUntilItAdoptsAndThenShutsOutTheOriginal() {
        URI repository = FIXTURE.createDirectory().toUri();
        Consumer<ClusterSettings.Builder> settings =
                builder -> builder.nodeCount(1).repository(repository).putConfig("manager.name", "backup1");
        try (TestCluster production = FIXTURE.startCluster(settings);
                TestCluster clone = FIXTURE.createCluster(settings)) {
            Orders.createTable(production);
            Orders.writeRows(production, 0, 20);
            String first = Orders.takeBackup(production);
            copyDisk(production.getNode(1), clone.getNode(1).getStorageDirectory());
            production.runJson("rate-limit", "1B/s");
            Orders.writeRows(production, 20, 40);
            String running = production.runJson("backup", "--detach").path("id").asText();
            production.getManager(1).kill();
            JsonNode expectedAudit = production.runJson("audit");

            clone.getCli().configFile().putValues(SCHEDULE_WITH_RETENTION);
            startClone(production.getNode(1), clone);

            assertRefused(clone, "clone", first);
            assertThat(clone.runCli("cancel", running).stderr()).contains("repository adopt");
            await().during(Duration.ofSeconds(8))
                    .atMost(Polling.TIMEOUT)
                    .failFast(() -> assertThat(production.runJson("audit")).isEqualTo(expectedAudit))
                    .until(clone.getManager(1)::isRunning);

            production.start();
            awaitReadyNode(production);
            production.runJson("rate-limit", "unlimited");
            Polling.waitUntil(
                    "the backup is restorable",
                    () -> production
                            .runJson("show", running)
                            .path("status")
                            .asText()
                            .equals("restorable"));
            clone.runJson("restore", running, "--include", "shop.orders", "--rename", "shop.orders=shop.copy");
            Orders.checkRows(clone, "shop.copy", 40);

            assertThat(clone.runCli("repository", "adopt").stderr()).contains("still writing");
            clone.runJson("repository", "adopt", "--yes");
            // The new owner's retention must not expire the backup that the former owner tries to expire.
            clone.runJson("schedule", "pause");
            String adopted = Orders.takeBackup(clone);
            clone.runJson("verify", adopted, "--read-data");
            assertRefused(production, "clone", adopted);
        }
    }

    @Test
    void copyAtTheSameAddressIsRefusedButARestartIsNot() throws IOException {
        try (TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1))) {
            CassandraNode node = cluster.getNode(1);
            Path storage = node.getStorageDirectory();
            Path original = storage.resolveSibling("original");
            Path image = storage.resolveSibling("image");
            Orders.createTable(cluster);
            String first = Orders.takeBackup(cluster);
            copyDisk(node, image);
            node.kill();
            cluster.getManager(1).kill();
            cluster.start();
            Orders.takeBackup(cluster);

            // A copy of the files that is newer than the last backup.
            node.kill();
            Files.move(storage, original);
            copyDirectory(original, storage);
            node.start();
            assertRefused(cluster, "recorded address, machine and files", first);

            // An older image of the block device, which keeps the inode numbers.
            node.kill();
            Directories.deleteRecursively(storage);
            Files.move(image, storage);
            Path fingerprint = Path.of("data/schemafence-plugin/node-fingerprint");
            Files.move(
                    original.resolve(fingerprint), storage.resolve(fingerprint), StandardCopyOption.REPLACE_EXISTING);
            node.start();
            assertRefused(cluster, "older copies", first);

            cluster.runJson("repository", "adopt");
            Orders.takeBackup(cluster);
        }
    }

    @Test
    void clusterStaysTheOwnerWhenEveryNodeChangesItsAddressInTurn() {
        try (TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3))) {
            Orders.createTable(cluster);
            Orders.writeRows(cluster, 0, 20);
            String first = Orders.takeBackup(cluster);

            for (int number = 1; number <= 3; number++) {
                changeAddress(cluster, number, number + 3);
            }
            cluster.getManager(1).kill();
            cluster.getManager(1).putConfig("manager.seed_agents", cluster.getRunningAddresses());
            cluster.getManager(1).start();

            assertThat(cluster.runJson("backup").path("nodes").findValuesAsText("address"))
                    .containsExactlyInAnyOrderElementsOf(cluster.getRunningAddresses());
            cluster.runJson("expire", first, "--yes");
        }
    }

    /**
     * A node commits its new address through the CMS at the old one, which would remove the original from its own ring. So
     * a temporary copy answers there meanwhile.
     */
    private static void startClone(CassandraNode original, TestCluster clone) {
        CassandraNode temporary = new CassandraNode(FIXTURE.createDirectory(), original.getSettings());
        FIXTURE.<AutoCloseable>registerResource(temporary::kill);
        copyDirectory(clone.getNode(1).getStorageDirectory(), temporary.getStorageDirectory());
        original.kill();
        temporary.start();
        clone.start();
        temporary.kill();
        original.launch();
    }

    private static void changeAddress(TestCluster cluster, int oldNumber, int newNumber) {
        cluster.getAgent(oldNumber).kill();
        cluster.getNode(oldNumber).stop();
        CassandraNode moved = cluster.addNode(cluster.describeNode(newNumber)
                .seedAddress(cluster.getRunningAddresses().get(0))
                .build());
        Unchecked.run(() -> {
            Files.createDirectories(moved.getDirectory());
            Files.move(cluster.getNode(oldNumber).getStorageDirectory(), moved.getStorageDirectory());
        });
        cluster.getAgent(newNumber).launch();
        moved.start();
        cluster.awaitAllNodesLive();
        Polling.waitUntil(
                "the manager reaches " + moved,
                () -> cluster.runCli("status", "--json")
                        .parseJson()
                        .path("nodes")
                        .valueStream()
                        .anyMatch(node -> node.path("address").asText().equals(moved.getAddress())
                                && node.path("ready").asBoolean()));
    }

    private static void awaitReadyNode(TestCluster cluster) {
        Polling.waitUntil(
                "the node is ready",
                () -> cluster.runCli("status", "--json")
                        .parseJson()
                        .at("/nodes/0/ready")
                        .asBoolean());
    }

    private static void assertRefused(TestCluster cluster, String expectedReason, String backupId) {
        awaitReadyNode(cluster);
        assertThat(cluster.runCli("status").stdout())
                .contains("foreign_repository", expectedReason, "repository adopt");
        for (CommandResult result : List.of(cluster.runCli("backup"), cluster.runCli("expire", backupId, "--yes"))) {
            assertThat(result.stderr()).contains(expectedReason, "repository adopt");
            assertThat(result.exitCode()).isEqualTo(1);
        }
    }

    private static void copyDisk(CassandraNode node, Path target) {
        node.pause();
        copyDirectory(node.getStorageDirectory(), target);
        node.resume();
    }

    private static void copyDirectory(Path source, Path target) {
        Unchecked.run(() -> Files.createDirectories(target.getParent()));
        CommandResult.runCommand(List.of("cp", "-a", source.toString(), target.toString()), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
    }
}
