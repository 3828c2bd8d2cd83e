package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.MinioServer;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Frees a repository that accepts no further byte. It needs MinIO, {@code mc}, and the right to create a mount namespace. */
@Tag("external")
class FullRepositoryIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void expiryAndCleanupFreeAFullFileSystem() throws IOException {
        Path fileSystem = mountFileSystem("36m");
        Path repository = fileSystem.resolve("repository");
        try (TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(1).repository(repository.toUri()))) {
            String large = takeLargeAndSmallBackup(cluster, new FileObjectStore(repository));
            assertThatThrownBy(() -> Files.write(fileSystem.resolve("filler"), new byte[36 << 20]))
                    .hasMessageContaining("No space left");
            assertThat(cluster.runCli("status").stdout()).contains("repository_unusable", "Free space");
            cluster.getManager(1).kill();
            cluster.getManager(1).start();
            // A backup without new rows fits into what a background cleanup frees.
            Orders.writeRows(cluster, 10, 110);
            assertThat(cluster.runCli("backup").exitCode()).isEqualTo(1);
            cluster.executeCql("TRUNCATE shop.orders");
            Orders.writeRows(cluster, 0, 10);

            cluster.runJson("expire", large, "--yes");

            assertThat(cluster.runJson("cleanup").path("deleted_bytes").asLong())
                    .isGreaterThan(500L * Orders.ROW_SIZE);
            assertNewBackupRestores(cluster);
        }
    }

    @Test
    void expiryFreesWhatAFailedBackupHasFilled() throws IOException {
        Path repository = mountFileSystem("8m").resolve("repository");
        try (TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(1).repository(repository.toUri()))) {
            Orders.createTable(cluster);
            Orders.takeBackup(cluster);
            ObjectStore store = new FileObjectStore(repository);
            awaitReserve(store);
            Orders.writeRows(cluster, 0, 500);
            JsonNode failed = cluster.runCli("backup", "--json").parseJson();
            assertThat(failed.path("status").asText()).isEqualTo("failed");
            String prefix = ObjectKeys.getNodePrefix(
                    HostId.parse(cluster.getNode(1).getHostId()),
                    BackupId.parse(failed.path("id").asText()));
            // Which of its packs fitted depends on their order, so the test completes the upload up to the last byte.
            assertThatThrownBy(() -> IntStream.range(0, 3_000)
                            .forEach(number -> store.put(prefix + "pack-a-" + number, new byte[4_096])))
                    .hasMessageContaining("No space left");

            cluster.runJson("expire", failed.path("id").asText(), "--yes");
            cluster.runJson("cleanup");

            assertThat(store.list(prefix)).isEmpty();
        }
    }

    @Test
    void cleanupFreesWhatTheLogHasFilled() throws IOException {
        Path repository = mountFileSystem("12m").resolve("repository");
        try (TestCluster cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).continuous(true).repository(repository.toUri()))) {

            Orders.createTable(cluster);
            Orders.takeBackup(cluster);
            ContinuousBackups.awaitBases(cluster);
            Orders.writeRows(cluster, 0, 5);
            String retained = Orders.takeBackup(cluster);
            ContinuousBackups.assertUsedLog(cluster, retained, "shop.orders");
            awaitReserve(new FileObjectStore(repository));
            Orders.writeRows(cluster, 5, 400);
            String large = Orders.takeBackup(cluster);
            Orders.writeRows(cluster, 400, 600);
            assertThat(cluster.runCli("backup").exitCode()).isEqualTo(1);
            cluster.executeCql("TRUNCATE shop.orders");

            cluster.runJson("expire", large, "--yes");

            assertThat(cluster.runJson("cleanup").path("deleted_bytes").asLong())
                    .isGreaterThan(395L * Orders.ROW_SIZE);
            cluster.runJson("restore", retained, "--include", "shop.orders", "--rename", "shop.orders=shop.retained");
            Orders.checkRows(cluster, "shop.retained", 5);
            ContinuousBackups.awaitBases(cluster);
            Orders.writeRows(cluster, 0, 10);
            assertNewBackupRestores(cluster);
        }
    }

    @Test
    void expiryFreesABucketThatIsFarAboveItsQuota() {
        S3Server server =
                FIXTURE.registerResource(new MinioServer(FIXTURE.createDirectory(), FIXTURE.reserveSubnet() + ".1"));
        // MinIO enforces a quota by its last scan, which this setting repeats every second instead of every minute.
        server.setCommandMapper(
                command -> Stream.concat(Stream.of("env", "MINIO_SCANNER_SPEED=fastest"), command.stream())
                        .toList());
        server.start();
        ObjectStore store = openStore(server);
        try (TestCluster cluster = FIXTURE.startCluster(
                settings -> server.configureCluster(settings, "full").nodeCount(1))) {
            String large = takeLargeAndSmallBackup(cluster, store);
            // Nothing of an open session is deleted without a record.
            cluster.closeSessions();
            CommandResult.runCommand(
                            List.of(
                                    "mc",
                                    "--config-dir",
                                    FIXTURE.createDirectory().toString(),
                                    "quota",
                                    "set",
                                    "test/" + S3Server.BUCKET,
                                    "--size",
                                    "14MiB"),
                            Map.of(
                                    "MC_HOST_test",
                                    "http://" + S3Server.ACCESS_KEY + ":" + S3Server.SECRET_KEY + "@"
                                            + server.getEndpoint().getAuthority()),
                            Polling.TIMEOUT)
                    .requireSuccess();
            Polling.waitUntil("the quota applies", () -> !acceptsWrite(store));

            CommandResult first = cluster.runCli("expire", large, "--yes");

            assertThat(store.list("").mapToLong(StoredObject::size).sum())
                    .as(first.stderr())
                    .isLessThan(10L << 20);
            assertThat(cluster.runJson("list").findValuesAsText("status")).containsOnlyOnce("restorable");
            Polling.waitUntil("the quota has noticed the deletion", () -> acceptsWrite(store));
            cluster.runJson("expire", large, "--yes");
            cluster.runJson("cleanup");
            assertThat(cluster.runJson("list").findValuesAsText("status")).containsExactly("restorable");
            cluster.runJson("verify", "latest", "--read-data");
            assertNewBackupRestores(cluster);
        }
    }

    /** journal/full-minio-volume.md */
    @Test
    void fullMinioVolumeIsReportedAndCostsNoPoint() throws IOException {
        Path volume = mountFileSystem("64m");
        Files.createDirectories(volume.resolve("data").resolve(S3Server.BUCKET));
        S3Server server =
                FIXTURE.registerResource(new MinioServer(FIXTURE.createDirectory(), FIXTURE.reserveSubnet() + ".1"));
        // The last argument is the data directory.
        server.setCommandMapper(command -> Stream.concat(
                        command.stream().limit(command.size() - 1),
                        Stream.of(volume.resolve("data").toString()))
                .toList());
        server.start();
        try (TestCluster cluster = FIXTURE.startCluster(settings -> server.configureCluster(settings, "full")
                .nodeCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "1h"))) {
            Orders.createTable(cluster);
            Orders.takeBackup(cluster);
            Polling.waitUntil(
                    "a recovery point exists", () -> !listPointIds(cluster).isEmpty());
            awaitReserve(openStore(server));
            List<String> pointIds = listPointIds(cluster);

            Polling.waitUntil("status reports the full volume", () -> {
                fillVolume(volume);
                return cluster.runCli("status").stdout().contains("Free space with");
            });
            fillVolume(volume);
            JsonNode report = cluster.runJson("cleanup");

            assertThat(report.path("store_full").asBoolean()).isTrue();
            assertThat(listPointIds(cluster)).containsAll(pointIds);
        }
    }

    private static ObjectStore openStore(S3Server server) {
        return FIXTURE.registerResource(new S3ObjectStore(
                server.getRepositoryUri("full"),
                S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY)));
    }

    /** Also occupies what background deletions have freed since the previous call. */
    private static void fillVolume(Path volume) {
        assertThatThrownBy(() -> Files.write(
                        volume.resolve("filler"),
                        new byte[64 << 20],
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND))
                .hasMessageContaining("No space left");
    }

    private static List<String> listPointIds(TestCluster cluster) {
        return cluster.runJson("list", "--recovery-window").path("points").findValuesAsText("id");
    }

    /** Returns the ID of the first backup, of 20 MB. The second needs only the packs that also hold system tables. */
    private static String takeLargeAndSmallBackup(TestCluster cluster, ObjectStore store) {
        Orders.createTable(cluster);
        Orders.writeRows(cluster, 0, 1_000);
        String large = Orders.takeBackup(cluster);
        cluster.executeCql("TRUNCATE shop.orders");
        Orders.writeRows(cluster, 0, 10);
        Orders.takeBackup(cluster);
        awaitReserve(store);
        return large;
    }

    private static void awaitReserve(ObjectStore store) {
        Polling.waitUntil(
                "the manager has reserved space",
                () -> store.list("catalog/reserve/").count() >= 5);
    }

    private static void assertNewBackupRestores(TestCluster cluster) {
        Orders.writeRows(cluster, 10, 20);
        cluster.runJson(
                "restore",
                Orders.takeBackup(cluster),
                "--include",
                "shop.orders",
                "--rename",
                "shop.orders=shop.restored");
        Orders.checkRows(cluster, "shop.restored", 20);
    }

    private static boolean acceptsWrite(ObjectStore store) {
        try {
            store.put("quota-probe", new byte[1]);
            return true;
        } catch (StoreException e) {
            assertThat(e).hasMessageContaining("quota");
            return false;
        }
    }

    /** Mounts a tmpfs in the namespace of a process that ends with this JVM, and returns a path to it for other processes. */
    private static Path mountFileSystem(String size) throws IOException {
        Path directory = FIXTURE.createDirectory();
        Process holder = new ProcessBuilder(
                        "unshare",
                        "--mount",
                        "sh",
                        "-ec",
                        "mount -t tmpfs -o size=$1 tmpfs \"$0\"; echo mounted; exec cat",
                        directory.toString(),
                        size)
                .redirectErrorStream(true)
                .start();
        FIXTURE.<AutoCloseable>registerResource(holder::destroy);
        assertThat(holder.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("mounted");
        return Path.of("/proc/" + holder.pid() + "/root" + directory);
    }
}
