package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Known issues of a directory repository that is damaged or unmounted. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DirectoryFaultsIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ObjectStore store;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).continuous(true).putConfig(ClusterSettings.WINDOW_KEY, "90s"));
        store = new FileObjectStore(cluster.getRepositoryDirectory());
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.orders (k int PRIMARY KEY)");
    }

    /** journal/table-failure-isolation.md. Runs first, so that its backup is a snapshot. */
    @Test
    @Order(1)
    @ExpectedFailure("keys of the intact table")
    void corruptTableFailsAloneInAReplacement() throws IOException {
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        cluster.executeDdl(
                "CREATE TABLE shop.corrupt (k int PRIMARY KEY, v blob) WITH compression = {'enabled': false}");
        cluster.executeCql("INSERT INTO shop.corrupt (k, v) VALUES (1, ?)", ByteBuffer.wrap(value));
        cluster.executeCql("INSERT INTO shop.orders (k) VALUES (1)");
        String backupId = ContinuousBackups.takeBackup(cluster);
        cluster.executeCql("INSERT INTO shop.orders (k) VALUES (2)");
        for (String key : ContinuousBackups.readTable(cluster, backupId, "shop.corrupt")
                .get(0)
                .listPackKeys()) {
            Path pack = cluster.getRepositoryDirectory().resolve(key);
            int offset = Bytes.indexOf(
                    Files.readAllBytes(pack), Arrays.copyOfRange(value, value.length / 2, value.length / 2 + 16));
            if (offset >= 0) {
                try (FileChannel channel = FileChannel.open(pack, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.allocate(16), offset);
                }
            }
        }

        CommandResult restore =
                cluster.runCli("restore", backupId, "--replace", "--skip-safety-backup", "--yes", "--json");

        cluster.executeDdl("DROP TABLE shop.corrupt");
        assertThat(restore.parseJson().path("status").asText())
                .as("%s", restore)
                .isEqualTo("failed");
        assertThat(restore.parseJson().path("reason").asText())
                .as("%s", restore)
                .contains("shop.corrupt")
                .doesNotContain("shop.orders");
        assertThat(cluster.executeCql("SELECT k FROM shop.orders")
                        .map(row -> row.getInt(0))
                        .all())
                .as("keys of the intact table")
                .containsExactly(1);
    }

    /** journal/manual-contradictions.md */
    @Test
    @Order(2)
    @ExpectedFailure("exit code of the restore without the entry")
    void pointSurvivesTheLossOfItsEntry() {
        String pointId = writeRowAndPauseAfterPoint(3);
        ContinuousBackups.assertRestoresTable(cluster, pointId, "shop.orders");
        Set<String> entryKeys = listKeys(ObjectKeys.POINTS_PREFIX + "[^/]+/" + pointId);
        assertThat(entryKeys).hasSize(1);

        store.delete(entryKeys);

        CommandResult restore = cluster.runCli("restore", pointId, "--include", "shop.orders", "--rename", "shop=copy");
        if (restore.exitCode() != 0) {
            assertThat(restore.stderr()).contains(pointId + " does not exist");
        }
        assertThat(restore.exitCode())
                .as("exit code of the restore without the entry")
                .isZero();
    }

    /** journal/damage-of-points.md */
    @Test
    @Order(3)
    void recoveryWindowMarksADamagedPoint() {
        String pointId = writeRowAndPauseAfterPoint(4);
        store.delete(listKeys(".*/pack-.*"));
        cluster.runCli("verify", pointId);
        assertThat(cluster.runJson("show", pointId).path("status").asText()).isEqualTo("damaged");

        List<String> lines = cluster.runCli("list", "--recovery-window")
                .requireSuccess()
                .stdout()
                .lines()
                .filter(line -> line.startsWith(pointId))
                .toList();

        assertThat(lines).hasSize(1);
        assertThat(lines.get(0)).as("listing of the damaged point").contains("damaged");
    }

    /** journal/second-repository-on-mount-point.md. Runs last, because the directory stays unmounted. */
    @Test
    @Order(4)
    void listAndCleanupFailOnABareMountPoint() throws IOException {
        ContinuousBackups.takeBackup(cluster);
        List<String> commands = List.of("list", "cleanup", "audit");
        commands.forEach(command -> cluster.runCli(command).requireSuccess());
        cluster.getManager(1).kill();
        Files.move(cluster.getRepositoryDirectory(), FIXTURE.createDirectory().resolve("unmounted"));
        Files.createDirectories(cluster.getRepositoryDirectory());
        cluster.getManager(1).start();
        assertThat(cluster.runCli("backup").stderr()).contains("Mount it");

        assertThat(commands.stream()
                        .filter(command -> cluster.runCli(command).exitCode() == 0)
                        .toList())
                .as("commands that succeed on the mount point")
                .isEmpty();
    }

    /** Returns the ID of a point that has the row. No point expires during the pause. */
    private static String writeRowAndPauseAfterPoint(int key) {
        cluster.runJson("schedule", "resume");
        ContinuousBackups.takeBackup(cluster);
        ContinuousBackups.awaitBases(cluster);
        cluster.executeCql("INSERT INTO shop.orders (k) VALUES (?)", key);
        Instant writeTime = Instant.now();
        JsonNode window = await("a new recovery point")
                .atMost(Polling.TIMEOUT)
                .until(
                        () -> cluster.runJson("list", "--recovery-window").path("recovery_window"),
                        candidate -> candidate.isObject()
                                && Instant.parse(candidate.path("latest").asText())
                                        .isAfter(writeTime)
                                && candidate.path("omitted_tables").isEmpty());
        cluster.runJson("schedule", "pause");
        return window.path("latest_id").asText();
    }

    private static Set<String> listKeys(String pattern) {
        return Stream.of(ObjectKeys.NODES_PREFIX, ObjectKeys.POINTS_PREFIX)
                .flatMap(store::list)
                .map(StoredObject::key)
                .filter(key -> key.matches(pattern))
                .collect(Collectors.toSet());
    }
}
