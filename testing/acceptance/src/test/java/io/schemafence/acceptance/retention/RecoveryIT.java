package io.schemafence.acceptance.retention;

import static io.schemafence.acceptance.retention.ClusterOperator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backups that follow the loss of a cluster or of a sole replica neither displace nor hide the earlier ones. */
class RecoveryIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void adoptionBeforeTheRestoreExpiresAndHidesNothing() {
        URI repository = FIXTURE.createDirectory().toUri();
        CompletableFuture<TestCluster> targetStart = FIXTURE.startClusterAsync(
                settings -> settings.nodeCount(1).repository(repository).putConfig("retention.last", 1));
        List<String> lostIds;
        String lostManager;
        try (TestCluster lost = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).repository(repository).putConfig("retention.last", 200))) {
            ClusterOperator operator = new ClusterOperator(lost);
            operator.createTables("shop", "orders");
            operator.createTables("billing", "invoices");
            // A recovery point that follows the last backup would replace it as the source to restore.
            lost.runJson("schedule", "pause");
            lostIds = Stream.generate(operator::takeBackup).limit(3).toList();
            lost.runJson("expire", "--yes");
            lostManager = operator.readSystemStatus().at("/managers/0/name").asText();
        }
        String lastId = lostIds.get(2);
        try (TestCluster target = targetStart.join()) {
            ClusterOperator operator = new ClusterOperator(target);
            SoftAssertions softly = new SoftAssertions();
            softly.assertThat(operator.readProblems("foreign_repository"))
                    .containsSubsequence("schemafence restore", "repository adopt");
            target.runJson("repository", "adopt", "--yes");
            target.runJson("schedule", "resume");
            operator.takeBackup();
            target.runJson("expire", "--yes");
            softly.assertThat(operator.readStatuses().keySet()).containsAll(lostIds);
            softly.assertThat(operator.readProblems("retention_mismatch")).contains("retention forget " + lostManager);
            softly.assertThat(operator.readProblems("recovery_pending")).contains("schemafence restore " + lastId);
            softly.check(() -> assertLatestIsRefused(target, lastId));
            softly.assertAll();

            target.runJson("restore", lastId, "--include", "system_auth.*", "--roles");
            target.runJson("restore", lastId, "--include", "billing.*");
            assertThat(operator.readProblems("recovery_pending")).contains(lastId);
            target.runJson("repository", "adopt");
            assertThat(operator.readProblems("recovery_pending")).contains(lastId);
            target.executeDdl("DROP KEYSPACE billing");
            target.runJson("restore", lastId, "--schema-only");
            target.runJson("repository", "adopt");
            operator.takeBackup();
            assertLatestIsRefused(target, lastId);

            target.runJson("restore", lastId);
            assertThat(operator.readProblems("recovery_pending")).isEmpty();
            assertLatestIsRefused(target, lastId);
            operator.insertRow("shop.orders", 2);
            String recoveredId = operator.takeBackup();
            target.runJson("restore", "latest", "--include", "shop.*", "--rename", "shop=copy");
            assertThat(operator.readRows("copy.orders")).containsExactly(1, 2);

            String policyName = operator.readProblems("retention_mismatch")
                    .replaceAll("(?s).*retention forget (" + Pattern.quote(lostManager) + "@\\d+).*", "$1");
            target.runJson("retention", "forget", policyName, "--yes");
            target.runJson("expire", "--yes");
            assertThat(operator.readStatuses())
                    .containsKeys(lastId, recoveredId)
                    .doesNotContainKeys(lostIds.get(0), lostIds.get(1));
        }
    }

    @Test
    void rowsOfClientsBeforeTheAdoptionAreNoRestore() {
        URI repository = FIXTURE.createDirectory().toUri();
        CompletableFuture<TestCluster> targetStart =
                FIXTURE.startClusterAsync(settings -> settings.nodeCount(1).repository(repository));
        String lastId;
        try (TestCluster lost =
                FIXTURE.startCluster(settings -> settings.nodeCount(1).repository(repository))) {
            ClusterOperator operator = new ClusterOperator(lost);
            operator.createTables("shop", "orders", "migrations");
            lost.executeDdl("CREATE TABLE shop.unused (k int PRIMARY KEY)");
            lastId = operator.takeBackup();
        }

        try (TestCluster target = targetStart.join()) {
            ClusterOperator operator = new ClusterOperator(target);
            operator.createTables("shop", "orders", "migrations");
            target.runJson("repository", "adopt", "--yes");
            operator.takeBackup();
            assertThat(operator.readProblems("recovery_pending")).contains(lastId, "--replace");
            assertLatestIsRefused(target, lastId);

            for (String table : List.of("shop.migrations", "shop.orders")) {
                assertThat(operator.readProblems("recovery_pending")).contains(lastId);
                target.executeDdl("DROP TABLE " + table);
                target.runJson("restore", lastId, "--include", table, "--read-only");
                target.runJson("repository", "adopt");
            }
            assertThat(operator.readProblems("recovery_pending")).isEmpty();
        }
    }

    @Test
    void lastBackupBeforeASoleReplicaLostItsFilesIsKeptAndNamed() throws IOException {
        try (TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(1).putConfig("retention.last", 1))) {
            ClusterOperator operator = new ClusterOperator(cluster);
            operator.createTables("shop", "orders");
            String lastId = operator.takeBackup();
            cluster.getNode(1).stop();
            for (Path file :
                    ClusterOperator.findFiles(cluster.getNode(1).getDataDirectory(), ".*/shop/[^/]+/[^/]+\\.\\w+")) {
                Files.delete(file);
            }
            cluster.start();
            assertKeptAndNamed(operator, lastId);

            cluster.runJson("restore", lastId, "--rename", "shop=copy");
            cluster.awaitConnectivity();
            assertThat(operator.readRows("copy.orders")).containsExactly(1);
            cluster.runJson("release", lastId);
            String newestId = operator.takeBackup();
            cluster.runJson("expire", "--yes");
            assertThat(operator.readStatuses()).containsOnlyKeys(newestId);
            assertThat(operator.readProblems("data_lost")).isEmpty();
        }
    }

    @Test
    void lastBackupBeforeASoleReplicaWasRemovedIsKeptAndNamed() {
        try (TestCluster cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(2).cmsCount(1).putConfig("retention.last", 1))) {
            ClusterOperator operator = new ClusterOperator(cluster);
            operator.createTables("shop", "orders");
            String lastId = operator.takeBackup();
            cluster.getAgent(2).kill();
            cluster.getNode(2).kill();
            waitUntil(
                    "node 2 is down",
                    () -> cluster.getNode(1).getLiveAddresses().size() == 1);
            cluster.getNode(1)
                    .runNodetool("assassinate", cluster.getNode(2).getAddress())
                    .requireSuccess();
            assertKeptAndNamed(operator, lastId);
        }
    }

    /** Applies retention after each backup, including any that precedes the node's check of its disk. */
    private static void assertKeptAndNamed(ClusterOperator operator, String expectedId) {
        waitUntil(
                "node 1 is ready",
                () -> operator.readSystemStatus().at("/nodes/0/ready").asBoolean());
        waitUntil("a backup follows the node's check", () -> {
            JsonNode backup = operator.cluster().runJson("backup");
            operator.cluster().runJson("expire", "--yes");
            return !backup.findValuesAsText("cause").contains("unchecked");
        });
        assertThat(operator.readStatuses()).containsKey(expectedId);
        assertThat(operator.readProblems("data_lost")).contains(expectedId, "shop");
    }

    private static void assertLatestIsRefused(TestCluster cluster, String expectedId) {
        CommandResult result = cluster.runCli("restore", "latest", "--roles");
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr()).contains(expectedId);
    }
}
