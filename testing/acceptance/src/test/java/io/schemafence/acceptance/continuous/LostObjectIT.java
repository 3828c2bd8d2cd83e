package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repository loses acknowledged objects while a node takes recovery points and backups. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LostObjectIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static final String FILE_PACK_PATTERN = ".*/data-.*/pack-.*";

    private static TestCluster cluster;
    private static ObjectStore store;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).continuous(true).putConfig(ClusterSettings.WINDOW_KEY, "30s"));
        store = new FileObjectStore(cluster.getRepositoryDirectory());
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.orders (k int PRIMARY KEY, v int)");
        cluster.runJson("backup");
        ContinuousBackups.awaitBases(cluster);
    }

    @Test
    @Order(1)
    void pointAfterTheLossOfALogPackRestores() {
        writeRowAndAwaitPoint(1);
        store.delete(listLogPackKeys());

        assertRestoresTable(cluster, writeRowAndAwaitPoint(2), "shop.orders");
    }

    @Test
    @Order(1)
    void pointAfterTheTruncationOfALogPackRestores() throws IOException {
        ContinuousBackups.awaitBases(cluster);
        Set<String> earlierKeys = listLogPackKeys();
        writeRowAndAwaitPoint(11);
        Set<String> packKeys = Sets.difference(listLogPackKeys(), earlierKeys);
        assertThat(packKeys).isNotEmpty();
        for (String key : packKeys) {
            try (FileChannel file =
                    FileChannel.open(cluster.getRepositoryDirectory().resolve(key), StandardOpenOption.WRITE)) {
                file.truncate(1);
            }
        }

        assertRestoresTable(cluster, writeRowAndAwaitPoint(12), "shop.orders");
    }

    @Test
    @Order(2)
    void backupUploadsAgainWhatTheStoreLosesWhileItRuns() {
        // Otherwise a point would store the rows first.
        ContinuousBackups.stopPoints(cluster);
        ContinuousBackups.configureAgents(cluster);
        cluster.executeCql("CREATE TABLE shop.events (k int PRIMARY KEY, v blob) WITH COMPACT STORAGE");
        Random random = new Random(1);
        for (int key = 0; key < 200; key++) {
            byte[] value = new byte[256 << 10];
            random.nextBytes(value);
            cluster.executeCql("INSERT INTO shop.events (k, v) VALUES (?, ?)", key, ByteBuffer.wrap(value));
        }
        cluster.runJson("rate-limit", "4MiB/s");
        Set<String> earlierKeys = listKeys(FILE_PACK_PATTERN);
        String backupId = cluster.runJson("backup", "--detach").path("id").asText();
        store.delete(await("a pack of the backup")
                .atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> Sets.difference(listKeys(FILE_PACK_PATTERN), earlierKeys), keys -> !keys.isEmpty()));
        cluster.runJson("rate-limit", "unlimited");

        await("the end of the backup")
                .atMost(TIMEOUT)
                .until(() -> !readStatus(backupId).equals("running"));

        assertThat(readStatus(backupId)).isEqualTo("restorable");
        cluster.runJson("verify", backupId, "--read-data");
    }

    @AfterEach
    void dropEventsTableAndResumePoints() {
        cluster.runJson("schedule", "resume");
        cluster.executeCql("DROP TABLE IF EXISTS shop.events");
    }

    @Test
    @Order(3)
    void repairMarksAPointThatLacksAPackAndLatestPointSkipsIt() {
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("hold", writeRowAndAwaitPoint(3));
        String pointId = damageNewestPoint(4);

        assertThat(cluster.runJson("repository", "repair").path("damaged_points"))
                .map(JsonNode::asText)
                .contains(pointId);

        assertThat(readStatus(pointId)).isEqualTo("damaged");
        JsonNode restore = cluster.runJson("restore", "latest-point", "--rename", "shop=skipped");
        assertThat(restore.path("warnings").toString()).contains("are damaged");
        assertThat(cluster.executeCql("SELECT k FROM skipped.orders"))
                .map(row -> row.getInt(0))
                .contains(3)
                .doesNotContain(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"restore", "download"})
    @Order(4)
    void commandThatMeetsAMissingPackMarksAnOlderPoint(String command) {
        cluster.runJson("schedule", "resume");
        cluster.runJson("backup");
        Set<String> earlierKeys = listLogPackKeys();
        String pointId = writeRowAndAwaitPoint(5);
        cluster.runJson("hold", pointId);
        Set<String> packKeys = Sets.difference(listLogPackKeys(), earlierKeys);
        cluster.executeCql("TRUNCATE shop.orders");
        ContinuousBackups.awaitBases(cluster);
        writeRowAndAwaitPoint(6);
        ContinuousBackups.stopPoints(cluster);
        store.delete(packKeys);

        CommandResult result = command.equals("restore")
                ? cluster.runCli(command, pointId, "--include", "shop.orders", "--rename", "shop=failed")
                : cluster.runCli(
                        command,
                        pointId,
                        "--output-directory",
                        FIXTURE.createDirectory().toString());

        assertThat(result.exitCode()).isOne();
        assertThat(readStatus(pointId)).isEqualTo("damaged");
        // An unfinished table would make later backups incomplete.
        cluster.executeDdl("DROP KEYSPACE IF EXISTS failed");
    }

    /** Stops the points first, so that none of them notices the loss. */
    private static String damageNewestPoint(int key) {
        Set<String> earlierKeys = listLogPackKeys();
        String pointId = writeRowAndAwaitPoint(key);
        cluster.runJson("hold", pointId);
        ContinuousBackups.stopPoints(cluster);
        store.delete(Sets.difference(listLogPackKeys(), earlierKeys));
        return pointId;
    }

    @CanIgnoreReturnValue
    private static String writeRowAndAwaitPoint(int key) {
        cluster.executeCql("INSERT INTO shop.orders (k, v) VALUES (?, ?)", key, -key);
        return ContinuousBackups.awaitNewPoint(cluster);
    }

    private static String readStatus(String id) {
        return cluster.runJson("show", id).path("status").asText();
    }

    private static Set<String> listLogPackKeys() {
        return listKeys(".*/log-[0-9]/pack-.*");
    }

    private static Set<String> listKeys(String pattern) {
        return store.list(ObjectKeys.NODES_PREFIX)
                .map(StoredObject::key)
                .filter(key -> key.matches(pattern))
                .collect(Collectors.toSet());
    }
}
