package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.readRows;
import static io.schemafence.acceptance.continuous.ContinuousBackups.restoreRows;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.repository.Repository;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster takes recovery points under writes, schema changes and cleanup, and is destroyed. The repository is encrypted, on S3. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecoveryPointIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String COUNTERS = "shop.counters";

    /** It has no base, and after the last backup it has more changed rows than a point uploads under the rate limit. */
    private static final String BLOBS = "scratch.blobs";

    private static final int ROW_BYTES = 256 << 10;

    /** These rows exceed the 2 MiB that a point uploads at 1 MiB/s. */
    private static final int LARGE_ROW_COUNT = 12;

    private static final Map<Integer, Instant> ACKNOWLEDGMENT_TIMES = new ConcurrentHashMap<>();
    private static TestCluster target;
    private static ObjectStore bucket;
    private static String backupId;
    private static JsonNode window;
    private static String pointId;

    @BeforeAll
    static void destroyClusterUnderTraffic() throws Exception {
        S3Server server = FIXTURE.startS3Proxy();
        Path keyFile = FIXTURE.createDirectory().resolve("keyset.json");
        var unused = Keysets.createKeyFile(keyFile);
        bucket = FIXTURE.registerResource(new S3ObjectStore(
                server.getRepositoryUri("points"),
                S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY)));
        Consumer<ClusterSettings.Builder> customizer = settings -> server.configureCluster(settings, "points")
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "20s")
                .putConfig("continuous.base_age", "10s")
                .putConfig("repository.encryption_key_file", keyFile.toString());
        CompletableFuture<TestCluster> targetStart =
                FIXTURE.startClusterAsync(customizer.andThen(settings -> settings.nodeCount(2)));
        try (TestCluster source = FIXTURE.startCluster(
                customizer.andThen(settings -> settings.nodeCount(3).managerCount(2)))) {
            runTrafficUntilDisaster(source);
        }
        target = targetStart.join();
        window = readWindow(target);
        pointId = window.path("latest_id").asText();
    }

    private static void runTrafficUntilDisaster(TestCluster source) throws Exception {
        source.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}",
                "CREATE TABLE shop.orders (k int PRIMARY KEY, v int)",
                "CREATE TABLE " + COUNTERS + " (k int PRIMARY KEY, n counter)",
                "CREATE KEYSPACE scratch WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2} AND durable_writes = false",
                "CREATE TABLE scratch.notes (k int PRIMARY KEY, v blob)",
                "CREATE TABLE " + BLOBS + " (k int PRIMARY KEY, v blob)");
        source.executeCql("UPDATE " + COUNTERS + " SET n = n + 7 WHERE k = 1");
        source.executeCql("DELETE FROM " + COUNTERS + " WHERE k = 2");
        writeBlobs(source, BLOBS, 0, 1);
        writeBlobs(source, "scratch.notes", 0, LARGE_ROW_COUNT);
        source.getNodes()
                .forEach(node -> node.runNodetool("flush", "scratch", "notes").requireSuccess());
        writeBlobs(source, "scratch.notes", LARGE_ROW_COUNT, 2 * LARGE_ROW_COUNT);
        String firstBackupId = takeBackup(source);
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> writeRows(source, stopped), task -> new Thread(task, "writer").start());
        try {
            String firstPointId = awaitNewPoint(source);
            backupId = takeBackup(source);
            source.runJson("expire", firstBackupId, "--yes");
            source.runJson("rate-limit", "1MiB/s");
            ContinuousBackups.configureAgents(source);
            writeBlobs(source, "scratch.notes", 2 * LARGE_ROW_COUNT, 2 * LARGE_ROW_COUNT + 1);
            source.executeCql("UPDATE " + COUNTERS + " SET n = n + 1 WHERE k = 1");
            assertThat(source.runJson("show", ContinuousBackups.awaitNewPoint(source))
                            .path("status")
                            .asText())
                    .isEqualTo("restorable");
            // One write, so that no point can store a part of it.
            source.executeCql(
                    "INSERT INTO " + BLOBS + " (k, v) VALUES (1, ?)", createBlob(1, 2 * LARGE_ROW_COUNT * ROW_BYTES));
            source.executeDdl("ALTER TABLE shop.orders ADD note text");
            source.executeCql("UPDATE shop.orders SET note = 'new column' WHERE k = 0");
            source.getManager(1).kill();
            await("cleanup deletes the first point")
                    .atMost(TIMEOUT)
                    .pollInterval(Duration.ofSeconds(1))
                    .until(() -> {
                        source.runJson("cleanup");
                        return bucket.list(ObjectKeys.POINTS_PREFIX)
                                .noneMatch(object -> object.key().endsWith(firstPointId));
                    });
            source.executeDdl("CREATE TABLE shop.late (k int PRIMARY KEY)");
            source.executeCql("INSERT INTO shop.late (k) VALUES (1) IF NOT EXISTS");
            source.executeCql(
                    "INSERT INTO system_auth.roles (role, can_login, is_superuser) VALUES ('late', false, false)");
            String lastId = awaitNewPoint(source);
            assertThat(source.runJson("list").findValuesAsText("id")).containsExactly(backupId);
            assertThat(source.runJson("audit").toString()).doesNotContain(lastId);
            assertThat(RestClient.create(
                                    source.getCli().configFile().path(),
                                    source.getManager(2).getUrl())
                            .sendGet("/metrics")
                            .body())
                    .contains(
                            "\nschemafence_recovery_points_enabled 1",
                            "\nschemafence_stale_tables 0",
                            "\nschemafence_recovery_point_age_seconds ",
                            "\nschemafence_recovery_point_omitted_tables 1");
            assertThat(writer).isNotDone();
            source.getManager(2).kill();
            source.getAgents().forEach(ServiceProcess::kill);
        } finally {
            stopped.set(true);
        }
        writer.join();
    }

    @Test
    @Order(1)
    void commandsReadThePointFromTheRepository() throws IOException {
        assertThat(window.path("omitted_tables")).map(JsonNode::asText).containsExactly(BLOBS);
        assertThat(target.runCli("status").stdout()).contains(pointId, BLOBS);
        assertThat(target.runCli("list", "--recovery-window").stdout())
                .contains(window.path("earliest_id").asText(), pointId);
        JsonNode point = target.runJson("show", "latest-point");
        assertThat(point.path("id").asText()).isEqualTo(pointId);
        assertThat(point.path("reason_code").asText()).isEqualTo("omitted_from_point");
        target.runJson("verify", pointId, "--read-data");
        target.runJson("verify", window.path("earliest_id").asText(), "--read-data");

        Path directory = FIXTURE.createDirectory();
        JsonNode download = target.runJson("download", pointId, "--output-directory", directory.toString());

        assertThat(download.path("warnings").toString()).contains(BLOBS);
        assertThat(Files.readString(directory.resolve("schema.cql")))
                .contains("orders", "late", "counters", "notes")
                .doesNotContain("blobs");
    }

    @Test
    @Order(2)
    void newestPointRestoresEveryWriteThatWasAcknowledgedBeforeIt() {
        assertRefused("omits the tables [" + BLOBS + "]", "restore", pointId);
        assertThat(target.runJson("restore", "latest", "--dry-run")
                        .path("warnings")
                        .toString())
                .contains(pointId);

        assertThat(target.runJson("restore", pointId, "--allow-incomplete", "--dry-run")
                        .findValuesAsText("target"))
                .contains("scratch.notes")
                .doesNotContain(BLOBS);

        CommandResult restore =
                target.runCli("restore", "latest-point", "--roles", "--json").requireSuccess();

        assertThat(restore.parseJson().path("backup_id").asText()).isEqualTo(pointId);
        String olderId = restore.parseJson().at("/older_parts/0/backup_id").asText();
        assertThat(restore.stderr()).containsPattern(BLOBS + ": as of .* " + olderId);
        assertThat(target.executeCql("SELECT k FROM " + BLOBS))
                .map(row -> row.getInt(0))
                .containsExactly(0);

        Instant time = Instant.parse(window.path("latest").asText());
        List<Row> rows = target.executeCql("SELECT k, v FROM shop.orders").all();
        assertThat(rows)
                .allMatch(row -> ACKNOWLEDGMENT_TIMES.containsKey(row.getInt(0)) && row.getInt(1) == -row.getInt(0));
        Set<Integer> expectedKeys =
                Maps.filterValues(ACKNOWLEDGMENT_TIMES, time::isAfter).keySet();
        assertThat(expectedKeys).isNotEmpty().isSubsetOf(Lists.transform(rows, row -> row.getInt(0)));
        assertThat(target.executeCql("SELECT note FROM shop.orders WHERE k = 0")
                        .one()
                        .getString(0))
                .isEqualTo("new column");
        assertThat(readRows(target, "shop.late")).hasSize(1);
        assertThat(target.executeCql("SELECT role FROM system_auth.roles WHERE role = 'late'"))
                .hasSize(1);
        assertThat(target.executeCql("SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'shop'"))
                .map(row -> row.getString(0))
                .containsExactly("counters", "late", "orders");
        assertThat(target.executeCql("SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'scratch'"))
                .map(row -> row.getString(0))
                .containsExactly("blobs", "notes");
        assertThat(target.executeCql("SELECT n FROM " + COUNTERS))
                .map(row -> row.getLong(0))
                .containsExactly(8L);
        assertThat(target.executeCql("SELECT k, v FROM scratch.notes").all())
                .hasSize(2 * LARGE_ROW_COUNT + 1)
                .allMatch(row -> createBlob(row.getInt(0), ROW_BYTES).equals(row.getByteBuffer(1)));
    }

    @Test
    @Order(3)
    void replacementLeavesAnOmittedTableAlone() {
        target.runJson("restore", "latest-point", "--include", BLOBS, "--rename", BLOBS + "=scratch.copy");
        assertThat(target.executeCql("SELECT k FROM scratch.copy"))
                .map(row -> row.getInt(0))
                .containsExactly(0);
        target.executeCql("INSERT INTO shop.late (k) VALUES (2)");

        target.runJson(
                "restore",
                pointId,
                "--exclude",
                "shop.orders",
                "--replace",
                "--skip-safety-backup",
                "--allow-incomplete",
                "--read-only",
                "--yes");

        assertThat(readRows(target, "shop.late")).hasSize(1);
        assertThat(target.executeCql("SELECT k FROM " + BLOBS))
                .map(row -> row.getInt(0))
                .containsExactly(0);
    }

    @Test
    @Order(4)
    void adoptionHoldsTheWindow() {
        // The previous test has restored with --read-only.
        assertThat(target.runCli("status").stdout()).contains("another cluster").doesNotContain("adopt");
        target.runJson("repository", "adopt");
        takeBackup(target);
        assertThat(awaitNewPoint(target)).isNotEqualTo(pointId);
        target.runJson("cleanup", "--full");

        assertThat(target.runCli("status").stdout()).doesNotContain("recovery_pending");
        assertThat(readWindow(target).path("held").asBoolean()).isTrue();
        assertThat(restoreRows(target, pointId, "shop.orders")).isEqualTo(readRows(target, "shop.orders"));
    }

    @Test
    @Order(5)
    void verificationRecordsTheDamageOfAPoint() {
        try (Repository repository = ContinuousBackups.openRepository(target)) {
            bucket.delete(Lists.transform(
                    ContinuousBackups.readNodes(repository, pointId),
                    node -> node.getManifest().getKey()));
        }

        assertThat(target.runCli("verify", pointId).exitCode()).isOne();

        assertThat(target.runJson("show", pointId).path("status").asText()).isEqualTo("damaged");
        assertRefused("is damaged", "restore", pointId, "--include", "shop.late", "--rename", "shop.late=shop.copy");
    }

    private static void writeBlobs(TestCluster cluster, String table, int firstKey, int endKey) {
        for (int key = firstKey; key < endKey; key++) {
            cluster.executeCql("INSERT INTO " + table + " (k, v) VALUES (?, ?)", key, createBlob(key, ROW_BYTES));
        }
    }

    private static ByteBuffer createBlob(int seed, int byteCount) {
        byte[] bytes = new byte[byteCount];
        new Random(seed).nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    private static void writeRows(TestCluster source, AtomicBoolean stopped) {
        for (int key = 0; !stopped.get(); key++) {
            source.executeCql("INSERT INTO shop.orders (k, v) VALUES (?, ?)", key, -key);
            ACKNOWLEDGMENT_TIMES.put(key, Instant.now());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    /** Waits for a point that follows this call, and returns its ID. */
    private static String awaitNewPoint(TestCluster cluster) {
        Instant start = Instant.now();
        return await("a new recovery point")
                .atMost(TIMEOUT)
                .until(
                        () -> readWindow(cluster),
                        current -> current.isObject()
                                && Instant.parse(current.path("latest").asText())
                                        .isAfter(start))
                .path("latest_id")
                .asText();
    }

    private static JsonNode readWindow(TestCluster cluster) {
        return cluster.runJson("list", "--recovery-window").path("recovery_window");
    }

    private static void assertRefused(String expectedMessage, String... arguments) {
        CommandResult result = target.runCli(arguments);
        assertThat(result.exitCode()).isOne();
        assertThat(result.stderr()).contains(expectedMessage);
    }
}
