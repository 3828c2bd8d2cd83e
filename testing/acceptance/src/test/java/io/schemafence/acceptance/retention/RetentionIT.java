package io.schemafence.acceptance.retention;

import static io.schemafence.acceptance.retention.ClusterOperator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ServiceProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Retention and cleanup with two managers. */
class RetentionIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ClusterOperator operator;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).managerCount(2).putConfig("retention.last", 1));
        operator = new ClusterOperator(cluster);
        cluster.pauseRenewals();
    }

    @BeforeEach
    void resetCluster() {
        cluster.start();
        operator.resetCluster();
        operator.createTables("shop", "orders");
    }

    @Test
    void safetyBackupsStayUntilTheyAreExpiredById() {
        String backupId = operator.takeBackup();
        operator.insertRow("shop.orders", 900);
        String[] replacement = {"restore", "latest", "--include", "shop.orders", "--replace", "--yes"};
        String safetyId = cluster.runJson(replacement).path("safety_backup_id").asText();
        assertThat(cluster.runJson(replacement).path("backup_id").asText()).isEqualTo(backupId);
        operator.takeBackup();

        assertThat(applyPolicy()).containsExactly(backupId);

        cluster.runJson("restore", safetyId, "--rename", "shop=copy");
        assertThat(operator.readRows("copy.orders")).containsExactly(1, 900);
        cluster.runJson("expire", safetyId, "--yes");
        assertThat(operator.readStatuses()).doesNotContainKey(safetyId);
    }

    @Test
    void onlyWhatEveryManagersPolicyExpiresIsExpired() {
        String oldestId = operator.takeBackup();
        operator.restartManager(2, Map.of("retention.last", 3));
        try {
            List<String> keptIds = List.of(operator.takeBackup(), operator.takeBackup(), operator.takeBackup());
            String secondName = cluster.getManager(2).getAddress() + "_" + ServiceProcess.MANAGER_PORT;

            assertThat(applyPolicy()).containsExactly(oldestId);
            assertThat(operator.readProblems("retention_mismatch")).contains(secondName, "last 3", "last 1");
            assertThat(cluster.runCli("expire", "--dry-run").stderr()).contains(secondName, "last 3");

            cluster.getManager(2).stop();
            assertThat(applyPolicy()).isEmpty();

            cluster.runJson("retention", "forget", secondName, "--yes");
            assertThat(applyPolicy()).isEqualTo(keptIds.subList(0, 2));
            assertThat(operator.readProblems("retention_mismatch")).isEmpty();
        } finally {
            operator.restartManager(2, Map.of("retention.last", 1));
        }
    }

    @Test
    void policyChangeAndHeldBackupSurviveARollbackAndItsRepair() throws IOException {
        String oldestId = operator.takeBackup();
        List<String> keptIds = List.of(operator.takeBackup(), operator.takeBackup(), operator.takeBackup());
        List<Path> olderRecords = listCatalogRecords();
        operator.restartManager(2, Map.of("retention.last", 3));
        try {
            awaitPublishedPolicy("last 3");
            cluster.runJson("hold", oldestId);
            for (Path recordFile : listCatalogRecords()) {
                if (!olderRecords.contains(recordFile)) {
                    Files.delete(recordFile);
                }
            }
            waitUntil(
                    "status names the rollback",
                    () -> !operator.readProblems("catalog_damaged").isEmpty());

            cluster.runJson("repository", "repair");

            assertThat(applyPolicy()).isEmpty();
            awaitPublishedPolicy("last 3");
            assertThat(applyPolicy()).isEmpty();
            assertThat(operator.readStatuses()).containsKey(oldestId);
            assertThat(operator.readProblems("retention_mismatch")).contains("retention forget catalog-repair");

            cluster.runJson("retention", "forget", "catalog-repair", "--yes");
            assertThat(applyPolicy()).isSubsetOf(oldestId);
            assertThat(operator.readStatuses()).containsOnlyKeys(keptIds);
        } finally {
            operator.restartManager(2, Map.of("retention.last", 1));
        }
    }

    @Test
    void failingCleanupIsAProblemAndAMetricUntilItSucceeds() throws IOException {
        String brokenId = operator.takeBackup();
        cluster.runJson("hold", brokenId);
        for (Path copy : operator.listObjects(brokenId, "root")) {
            Files.delete(copy);
        }
        operator.restartManager(1, Map.of("schedules", List.of(Map.of("name", "yearly", "cron", "0 0 1 1 *"))));
        String series = "task_consecutive_failures\\{.*task=\"maintenance\"}";
        try {
            cluster.runJson("schedule", "resume");
            waitUntil(
                    "status names the failure",
                    () -> operator.readProblems("task_failing").contains(brokenId));
            assertThat(operator.readMetric(series)).isGreaterThanOrEqualTo(3);
            assertThat(operator.readMetric("task_consecutive_failures\\{.*task=\"rate-control\"}"))
                    .isZero();
        } finally {
            cluster.runJson("release", brokenId);
        }
        waitUntil(
                "the task has succeeded",
                () -> operator.readProblems("task_failing").isEmpty());
        assertThat(operator.readMetric(series)).isZero();
    }

    private static List<Path> listCatalogRecords() {
        List<Path> files = new ArrayList<>();
        for (String prefix : List.of("catalog/mirrors", "catalog/records")) {
            files.addAll(
                    ClusterOperator.findFiles(cluster.getRepositoryDirectory().resolve(prefix), ".*\\.json"));
        }
        return files;
    }

    private static void awaitPublishedPolicy(String description) {
        waitUntil(
                "status names the policy " + description,
                () -> operator.readProblems("retention_mismatch").contains(description));
    }

    private static List<String> applyPolicy() {
        return cluster.runJson("expire", "--yes")
                .path("expired")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }
}
