package io.schemafence.acceptance.retention;

import static io.schemafence.acceptance.retention.ClusterOperator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One table's problem or exclusion, and its effect on schedules, retention, {@code latest} and the age. */
class TableStatusIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ClusterOperator operator;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1).putConfig("retention.last", 2));
        operator = new ClusterOperator(cluster);
    }

    @BeforeEach
    void resetCluster() {
        operator.resetCluster();
        operator.createTables("shop", "items", "orders");
    }

    @Test
    void corruptTableCausesNoRetryAndStopsNothingForTheOthers() throws IOException {
        String olderId = operator.takeBackup();
        String lastGoodId = operator.takeBackup();
        addCorruptSstable();
        operator.insertRow("shop.items", 2);
        Instant scheduleStart = Instant.now();
        startSchedule(Map.of("name", "yearly", "cron", "0 0 1 1 *"));
        waitUntil(
                "the slot has a backup", () -> !listBackupsOfSchedule("yearly").isEmpty());
        // The first retry of a slot is due after 5 s.
        await().during(Duration.ofSeconds(10))
                .atMost(Duration.ofMinutes(1))
                .until(() -> listBackupsOfSchedule("yearly").size() == 1);

        List<String> newestIds =
                List.of(takeIncompleteBackup("corrupt_source_file"), takeIncompleteBackup("corrupt_source_file"));
        waitUntil("retention has run", () -> listBackupsOfSchedule("yearly").isEmpty());
        assertThat(operator.readStatuses())
                .doesNotContainKey(olderId)
                .containsOnlyKeys(lastGoodId, newestIds.get(0), newestIds.get(1));

        double scheduleAge = Duration.between(scheduleStart, Instant.now()).toMillis() / 1000.0;
        assertThat(operator.readMetric("table_backup_age_seconds\\{.*table=\"shop.orders\"}"))
                .isGreaterThan(scheduleAge);
        JsonNode repository = operator.readSystemStatus().path("repository");
        assertThat(repository.path("newest_restorable_id").asText()).isEqualTo(lastGoodId);
        assertThat(repository.path("newest_usable_id").asText()).isEqualTo(newestIds.get(1));
        assertThat(repository.at("/outdated_tables/0/table_backup_id").asText()).isEqualTo(lastGoodId);
        assertThat(cluster.runCli("status").stdout())
                .containsPattern("Newest restorable\\W+" + lastGoodId)
                .containsPattern("Newest usable\\W+" + newestIds.get(1));
        assertThat(operator.readMetric("restorable_backup_age_seconds")).isGreaterThan(scheduleAge);
        assertThat(operator.readMetric("usable_backup_age_seconds")).isLessThan((double)
                Duration.between(scheduleStart, Instant.now()).toSeconds());
        assertThat(operator.readProblems("table_not_restorable")).contains("shop.orders", lastGoodId);
        assertThat(operator.readProblems("corrupt_source_file")).contains("shop.orders", newestIds.get(1));
        assertThat(operator.readProblems("backup_overdue")).isEmpty();
        assertThat(cluster.runCli("verify", "latest").stdout())
                .containsPattern("Status\\W+incomplete")
                .contains("shop.orders");

        assertLatestIsRefused("shop.orders", lastGoodId, newestIds.get(1));
        cluster.runJson("restore", "latest", "--include", "shop.items", "--rename", "shop=copy");
        assertThat(operator.readRows("copy.items")).containsExactly(1, 2);
        JsonNode restore = cluster.runJson("restore", "latest", "--include", "shop.orders", "--rename", "shop=copy");
        assertThat(restore.path("warnings").toString()).contains(lastGoodId, newestIds.get(1));
        assertThat(operator.readRows("copy.orders")).containsExactly(1);
    }

    @Test
    void changedSelectionAgesOutAndLatestDoesNotReturnIt() {
        startSchedule(Map.of("name", "frequent", "cron", "*/3 * * * * *"));
        waitUntil("two backups exist", () -> listBackupsOfSchedule("frequent").size() >= 2);
        operator.pauseSchedules();
        List<String> wholeIds = listBackupsOfSchedule("frequent");
        String newestWholeId = wholeIds.get(wholeIds.size() - 1);
        operator.insertRow("shop.items", 2);

        startSchedule(Map.of("name", "frequent", "cron", "*/3 * * * * *", "exclude", List.of("shop.orders")));
        waitUntil(
                "two newer backups exist",
                () -> listBackupsOfSchedule("frequent").stream()
                                .filter(id -> !wholeIds.contains(id))
                                .count()
                        >= 2);
        operator.pauseSchedules();
        cluster.runJson("expire", "--yes");

        assertLatestIsRefused("--exclude 'shop.orders'", newestWholeId);
        assertThat(listBackupsOfSchedule("frequent"))
                .filteredOn(wholeIds::contains)
                .containsExactly(newestWholeId);
        cluster.runJson("restore", "latest", "--exclude", "shop.orders", "--rename", "shop=copy");
        assertThat(operator.readRows("copy.items")).containsExactly(1, 2);
        cluster.runJson("restore", "latest", "--include", "shop.orders", "--rename", "shop=copy");
        assertThat(operator.readRows("copy.orders")).containsExactly(1);
    }

    @Test
    void backupOfAnUnfinishedTableNamesItAndRestoresTheOthers() {
        cluster.executeDdl("ALTER TABLE shop.orders WITH comment = '[incomplete: schemafence " + RestoreId.generate()
                + ", then compaction enabled=default]'");

        String id = takeIncompleteBackup("restore_unfinished");

        assertLatestIsRefused("--exclude 'shop.orders'", id);
        cluster.runJson("restore", "latest", "--exclude", "shop.orders", "--rename", "shop=copy");
        assertThat(operator.readRows("copy.items")).containsExactly(1);
    }

    @Test
    void droppedTableDoesNotFailTheScheduleThatNamesIt() {
        cluster.executeDdl("DROP TABLE shop.orders");
        startSchedule(Map.of("name", "named", "cron", "0 0 1 1 *", "include", List.of("shop.items", "shop.orders")));
        waitUntil("the slot has a backup", () -> !listBackupsOfSchedule("named").isEmpty());

        cluster.runJson("restore", "latest", "--include", "shop.items", "--rename", "shop=copy");
        assertThat(operator.readRows("copy.items")).containsExactly(1);
        assertThat(operator.readProblems("table_not_restorable")).contains("shop.orders", "no_matching_tables");
    }

    /** journal/include-schedules-have-no-latest.md */
    @Test
    void metricAndVerificationCoverEachIncludeSchedule() {
        List<String> tables = List.of("items", "orders");
        operator.restartManager(
                1,
                Map.of(
                        "schedules",
                        tables.stream()
                                .map(table ->
                                        Map.of("name", table, "cron", "0 0 1 1 *", "include", List.of("shop." + table)))
                                .toList()));
        cluster.runJson("schedule", "resume");
        waitUntil(
                "each schedule has a restorable backup",
                () -> Double.isFinite(operator.readMetric("restorable_backup_age_seconds")));
        operator.pauseSchedules();

        CommandResult verification = cluster.runCli("verify", "latest").requireSuccess();

        assertThat(tables)
                .allSatisfy(table -> assertThat(verification.stdout() + verification.stderr())
                        .containsAnyOf(listBackupsOfSchedule(table).toArray(String[]::new)));
    }

    @Test
    void timeThatDaylightSavingSkipsIsScheduled() {
        ZoneId zone = ZoneId.of("Europe/Berlin");
        // 02:30 on the last Sunday of March, which never occurs there.
        startSchedule(Map.of("name", "spring", "cron", "0 30 2 * 3 7L", "time_zone", zone.getId()));
        ZoneOffsetTransition next = zone.getRules().nextTransition(Instant.now());
        ZoneOffsetTransition gap = next.isGap() ? next : zone.getRules().nextTransition(next.getInstant());

        assertThat(operator.readSystemStatus().at("/schedules/0/next_run_at").asText())
                .startsWith(gap.getInstant().toString().replace("Z", ""));
    }

    private static void addCorruptSstable() throws IOException {
        operator.insertRow("shop.orders", 2);
        cluster.getNode(1).flushTables("shop");
        Path dataFile = ClusterOperator.findFiles(
                        cluster.getNode(1).getDataDirectory().resolve("shop"), ".*/orders-\\w+/[^/]*-Data.db")
                .get(1);
        byte[] content = Files.readAllBytes(dataFile);
        content[content.length - 3] ^= 1;
        Files.write(dataFile, content);
    }

    private static void startSchedule(Map<String, Object> schedule) {
        operator.restartManager(1, Map.of("schedules", List.of(schedule)));
        cluster.runJson("schedule", "resume");
    }

    private static List<String> listBackupsOfSchedule(String name) {
        return operator.listEndedBackups().stream()
                .filter(backup -> backup.path("schedule").asText().equals(name))
                .map(backup -> backup.path("id").asText())
                .toList();
    }

    private static String takeIncompleteBackup(String expectedReasonCode) {
        JsonNode backup = cluster.runCli("backup", "--json").parseJson();
        assertThat(backup.path("status").asText()).isEqualTo("incomplete");
        assertThat(backup.path("reason_code").asText()).isEqualTo(expectedReasonCode);
        assertThat(backup.path("reason").asText()).contains("shop.orders");
        return backup.path("id").asText();
    }

    private static void assertLatestIsRefused(String... expectedTexts) {
        CommandResult result = cluster.runCli("restore", "latest", "--rename", "shop=copy");
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr()).contains(expectedTexts);
    }
}
