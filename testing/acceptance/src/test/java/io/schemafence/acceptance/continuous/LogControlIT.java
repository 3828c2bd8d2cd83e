package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.awaitBases;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.repository.Repository;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an operator sees and controls of continuous backup. Only the first of two managers has a schedule. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LogControlIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String ORDERS = "shop.orders";
    private static final String SECRETS = "shop.secrets";
    private static final Duration BASE_AGE = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Random RANDOM = new Random(1);

    private static TestCluster cluster;
    private static Repository repository;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .managerCount(2)
                .continuous(true)
                .putConfig("continuous.base_age", BASE_AGE.toSeconds() + "s"));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE " + ORDERS + " (k int PRIMARY KEY, v blob)",
                "CREATE TABLE " + SECRETS + " (k int PRIMARY KEY, v blob)",
                "CREATE TABLE shop.counters (k int PRIMARY KEY, n counter)");
        cluster.executeCql("DELETE FROM shop.counters WHERE k = 0");
        assertThat(cluster.runCli("status").stdout())
                .containsPattern("Continuous backup +starts once a backup has ended");
        restartManager(
                1, "schedules", List.of(Map.of("name", "yearly", "cron", "0 0 1 1 *", "exclude", List.of(SECRETS))));
        awaitBases(cluster);
        repository = FIXTURE.registerResource(ContinuousBackups.openRepository(cluster));
    }

    @Test
    @Order(1)
    void rowsOfAnExcludedTableNeverReachTheRepository() {
        byte[] order = createValue();
        byte[] secret = createValue();
        long baseBytes = readLogStatus().getUploadedBaseBytes();

        // With one partition key, this is a single commit log record.
        cluster.executeCql(
                "BEGIN BATCH INSERT INTO shop.secrets (k, v) VALUES (1, ?); INSERT INTO shop.orders (k, v) VALUES (1, ?); APPLY BATCH",
                ByteBuffer.wrap(secret),
                ByteBuffer.wrap(order));
        // With two, the batch is also written to system.batches.
        cluster.executeCql(
                "BEGIN BATCH INSERT INTO shop.secrets (k, v) VALUES (2, ?); INSERT INTO shop.orders (k) VALUES (3); APPLY BATCH",
                ByteBuffer.wrap(secret));
        cluster.getNode(1).flushTables("shop");
        await().atMost(TIMEOUT).until(() -> readLogStatus().getUploadedBaseBytes() > baseBytes + order.length);
        assertRestoresTable(cluster, takeBackup(), ORDERS);

        assertThat(findObjects(order)).anyMatch(key -> key.contains("/session-"));
        assertThat(findObjects(secret)).isEmpty();
    }

    @Test
    @Order(2)
    void statusAndMetricsShowTheLogAndTheCauseOfAFallback() throws IOException {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.runCli("status").stdout())
                        .containsPattern("Continuous backup +on")
                        .containsPattern("counter +1 +shop.counters")
                        .doesNotContain(SECRETS));

        JsonNode node = cluster.runJson("status").at("/continuous/nodes/0");
        assertThat(node.path("storing").asBoolean()).isTrue();
        assertThat(node.path("base_count").asInt()).isPositive();
        assertThat(node.path("gap_count").asInt(-1)).isZero();
        String rules = Files.readString(Path.of("../../distribution/src/main/share/prometheus/alerts.yaml"));
        assertThat(readMetrics())
                .containsPattern("schemafence_log_fallback_tables\\{.*cause=\"counter\".*} 1.0")
                .contains(Pattern.compile("schemafence_log_\\w+")
                        .matcher(rules)
                        .results()
                        .map(name -> "# TYPE " + name.group() + " ")
                        .toList());
    }

    @Test
    @Order(3)
    void pauseStopsTheRenewalOfBasesButNotTheLog() {
        cluster.runJson("schedule", "pause");
        // A backup hands the pause to the agent at once.
        takeBackup();
        insertOrder();
        await().pollDelay(BASE_AGE.multipliedBy(2)).atMost(TIMEOUT).until(() -> true);
        long replayFrom = readReplayPosition(takeBackup());
        insertOrder();
        await().pollDelay(BASE_AGE.multipliedBy(2)).atMost(TIMEOUT).until(() -> true);

        String paused = takeBackup();
        assertUsedLog(cluster, paused, ORDERS);
        assertThat(readReplayPosition(paused)).isEqualTo(replayFrom);

        cluster.runJson("schedule", "resume");
        await().atMost(TIMEOUT).pollInterval(BASE_AGE).until(() -> readReplayPosition(takeBackup()) > replayFrom);
    }

    @Test
    @Order(4)
    void backupAfterVerifyAvoidsACorruptRun() throws IOException {
        cluster.runJson("schedule", "pause");
        takeBackup();
        byte[] order = insertOrder();
        String damaged = takeBackup();
        assertUsedLog(cluster, damaged, ORDERS);
        List<String> keys = findObjects(order);
        assertThat(keys).isNotEmpty().allMatch(key -> key.contains("/session-"));
        for (String key : keys) {
            Path file = cluster.getRepositoryDirectory().resolve(key);
            byte[] content = Files.readAllBytes(file);
            content[Bytes.indexOf(content, selectMarker(order))] ^= 1;
            Files.write(file, content);
        }

        assertThat(cluster.runCli("verify", damaged, "--read-data").exitCode()).isEqualTo(1);

        assertThat(repository.getCatalog().read().reuse().damagedKeys().keySet())
                .containsAnyElementsOf(keys);
        assertRestoresTable(cluster, takeBackup(), ORDERS);
        cluster.runJson("schedule", "resume");
    }

    @Test
    @Order(5)
    void metricsFollowAGapAFallbackAndALag() {
        String temporaryCause = "cause=\"(no_base|log_gap|generation_changed)\",";
        assertThat(findMetric("log_gaps", "")).contains(0.0);
        cluster.runJson("schedule", "pause");
        takeBackup();

        // Other selections start a new log.
        restartManager(
                1,
                "schedules",
                List.of(Map.of("name", "yearly", "cron", "0 0 1 1 *", "exclude", List.of(SECRETS, "shop.counters"))));

        awaitMetric("log_gaps", "", value -> value == 1);
        int tableCount = cluster.executeCql("SELECT id FROM system_schema.tables WHERE keyspace_name = 'shop'")
                        .all()
                        .size()
                - 2;
        awaitMetric("log_fallback_tables", temporaryCause, value -> value == tableCount);
        awaitMetric("log_base_tables", "", value -> value == 0);
        cluster.runJson("schedule", "resume");
        awaitMetric("log_base_tables", "", value -> value == tableCount);
        assertThat(findMetric("log_fallback_tables", temporaryCause)).isEmpty();

        awaitMetric("log_lag_seconds", "", value -> value < 5);
        cluster.getAgent(1).kill();
        awaitMetric("log_lag_seconds", "", value -> value > 5);
        cluster.getAgent(1).start();
        awaitMetric("log_lag_seconds", "", value -> value < 5);
    }

    @Test
    @Order(6)
    void oneManagerTurnsItOffAndCleanupKeepsOnlyWhatBackupsNeed() {
        // Recovery points keep their sessions for the longest window of any manager, even a stopped one.
        restartManager(1, "continuous.window", 0);
        cluster.runJson("schedule", "pause");
        takeBackup();
        insertOrder();
        String backup = takeBackup();
        assertUsedLog(cluster, backup, ORDERS);
        List<String> expectedRows = ContinuousBackups.readRows(cluster, ORDERS);
        cluster.runJson("schedule", "resume");
        byte[] unreferenced = insertOrder();
        await().atMost(TIMEOUT).until(() -> !findObjects(unreferenced).isEmpty());

        cluster.getManager(1).stop();
        restartManager(2, "continuous.enabled", false);

        await().atMost(TIMEOUT).until(() -> readLogStatus().getLogId().isEmpty());
        await().atMost(TIMEOUT).until(() -> findObjects(unreferenced).isEmpty());
        assertThat(repository.getCatalog().read().sessions().open()).isEmpty();
        assertThat(cluster.runCli("status").stdout())
                .containsPattern("Continuous backup +off")
                .contains(cluster.getManager(2).getAddress() + "_8480 [continuous_mismatch]");
        assertThat(ContinuousBackups.restoreRows(cluster, backup, ORDERS)).isEqualTo(expectedRows);
        ContinuousBackups.assertFellBack(cluster, takeBackup(), ORDERS);
    }

    private static void restartManager(int number, String key, Object value) {
        cluster.getManager(number).stop();
        cluster.getManager(number).putConfig(key, value);
        cluster.getManager(number).start();
    }

    private static String readMetrics() {
        return RestClient.create(
                        cluster.getCli().configFile().path(),
                        cluster.getManager(1).getUrl())
                .sendGet("/metrics")
                .body();
    }

    /** Finds the node's series that has exactly the labels of the alert rules, with {@code causePattern} among them. */
    private static Optional<Double> findMetric(String name, String causePattern) {
        return Pattern.compile("(?m)^schemafence_%s\\{address=\"%s[:0-9]*\",%shost_id=\"%s\"} (\\S+)$"
                        .formatted(
                                name,
                                cluster.getNode(1).getAddress(),
                                causePattern,
                                cluster.getNode(1).getHostId()))
                .matcher(readMetrics())
                .results()
                .findFirst()
                .map(series -> Double.valueOf(series.group(series.groupCount())));
    }

    private static void awaitMetric(String name, String causePattern, Predicate<Double> condition) {
        await(name)
                .atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(500))
                .until(
                        () -> findMetric(name, causePattern),
                        value -> value.filter(condition).isPresent());
    }

    private static String takeBackup() {
        return ContinuousBackups.takeBackup(cluster, "--exclude", SECRETS);
    }

    private static LogStatus readLogStatus() {
        return ContinuousBackups.readLogStatus(cluster, cluster.getAgent(1));
    }

    private static long readReplayPosition(String backupId) {
        return ContinuousBackups.readTable(cluster, backupId, ORDERS)
                .get(0)
                .base()
                .orElseThrow()
                .getReplayFrom();
    }

    private static byte[] insertOrder() {
        byte[] value = createValue();
        cluster.executeCql("INSERT INTO " + ORDERS + " (k, v) VALUES (?, ?)", RANDOM.nextInt(), ByteBuffer.wrap(value));
        return value;
    }

    /** Random bytes survive every compression unchanged, so a search of the objects finds them. */
    private static byte[] createValue() {
        byte[] value = new byte[32_768];
        RANDOM.nextBytes(value);
        return value;
    }

    private static byte[] selectMarker(byte[] value) {
        return Arrays.copyOf(value, 16);
    }

    private static List<String> findObjects(byte[] value) {
        return repository
                .getStore()
                .list(ObjectKeys.NODES_PREFIX)
                .map(StoredObject::key)
                .filter(key -> repository
                        .getStore()
                        .find(key)
                        .filter(content -> Bytes.indexOf(content, selectMarker(value)) >= 0)
                        .isPresent())
                .toList();
    }
}
