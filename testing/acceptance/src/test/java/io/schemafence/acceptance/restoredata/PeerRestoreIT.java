package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Asks the second manager about the restores of the first. Each test has its own keyspace. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PeerRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings ->
                settings.nodeCount(1).managerCount(2).configureNodes(NodeSettings.Builder::skipSchemaFlushes));
    }

    @Test
    void peerShowsAndCancelsARunningReadOnlyRestore() throws IOException {
        String backupId = Restores.createAndBackUpBaseItems(cluster, "blocked", 1);
        RestoreId id = RestoreId.generate();
        String body = createBody(id, backupId, "blocked", "read_only");
        try (Closeable outage = Restores.blockDownloads(FIXTURE, cluster)) {
            callApi(1, "POST", "restores", body);
            awaitImport(id);

            assertStatus(callApi(2, "GET", "restores/" + id, ""), "running");
            assertStatus(callApi(2, "POST", "restores", body), "running");
            assertThat(listProblemCodes()).doesNotContain("restore_unfinished", "restore_check_failed");

            assertThat(callApi(2, "POST", "restores/" + id + "/cancel", "")
                            .path("reason_code")
                            .asText())
                    .isEqualTo("cancelled");
            assertStatus(callApi(1, "GET", "restores/" + id, ""), "failed");
            assertThat(listProblemCodes()).contains("restore_unfinished");
        }
        cluster.executeDdl("DROP KEYSPACE blocked_copy");
        assertThat(callApi(2, "GET", "restores/" + RestoreId.generate(), "")
                        .path("reason_code")
                        .asText())
                .isEqualTo("not_found");
    }

    @Test
    void repeatedStartOfACompletedReadOnlyRestoreChangesNothing() {
        RestoreId id = RestoreId.generate();
        String body = createBody(
                id,
                Restores.createAndBackUpItems(cluster, "repeated", 1),
                "repeated",
                "read_only",
                "replace",
                "skip_safety_backup");
        callApi(1, "POST", "restores", body);
        Restores.assertCompleted(Restores.awaitEnd(cluster, id.value()));
        cluster.executeCql("INSERT INTO repeated_copy.items (k) VALUES (100)");

        assertStatus(callApi(2, "POST", "restores", body), "completed");

        assertThat(Restores.readLocalKeys(cluster, 1, "SELECT k FROM repeated_copy.items"))
                .hasSize(101);
    }

    @Test
    void startThatIsRepeatedDuringPlanningReturnsTheSameRestore() {
        RestoreId id = RestoreId.generate();
        String body = createBody(id, Restores.createAndBackUpItems(cluster, "raced", 1), "raced");

        CompletableFuture<JsonNode> first = CompletableFuture.supplyAsync(() -> callApi(1, "POST", "restores", body));
        JsonNode second = callApi(2, "POST", "restores", body);

        assertStatus(first.join(), "running", "completed");
        assertStatus(second, "running", "completed");
        Restores.assertCompleted(Restores.awaitEnd(cluster, id.value()));
    }

    @Test
    @ExpectedFailure("the answer to the repeated start")
    void repeatedStartOfAReadOnlyRestoreOutlastsItsManager() {
        RestoreId id = RestoreId.generate();
        String body = createBody(id, Restores.createAndBackUpItems(cluster, "restarted", 1), "restarted", "read_only");
        callApi(1, "POST", "restores", body);
        Restores.assertCompleted(Restores.awaitEnd(cluster, id.value()));
        cluster.getManager(1).stop();
        cluster.getManager(1).start();

        assertThat(callApi(2, "POST", "restores", body).path("status").asText())
                .as("the answer to the repeated start")
                .isEqualTo("completed");
    }

    /** journal/reused-id-returns-earlier-result.md */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreIdWithAnotherRequestIsRefused(boolean readOnly) {
        String keyspace = "reused_" + readOnly;
        String[] options = readOnly ? new String[] {"read_only"} : new String[0];
        RestoreId id = RestoreId.generate();
        String body = createBody(id, Restores.createAndBackUpItems(cluster, keyspace, 1), keyspace, options);
        callApi(1, "POST", "restores", body);
        Restores.assertCompleted(Restores.awaitEnd(cluster, id.value()));

        for (int managerNumber : List.of(1, 2)) {
            assertReasonCode(
                    callApi(managerNumber, "POST", "restores", body.replace("_copy", "_other")), "duplicate_id");
            assertStatus(callApi(managerNumber, "POST", "restores", body), "completed");
        }
    }

    /** journal/reused-id-returns-earlier-result.md */
    @Test
    void backupIdWithAnotherRequestIsRefused() {
        Restores.createItems(cluster, "selected", 1);
        String id = BackupId.generate().value();
        String body = "{\"id\": \"" + id + "\", \"includes\": [\"selected.*\"]}";
        callApi(1, "POST", "backups", body);
        Polling.waitUntil(
                "the backup has ended",
                () -> callApi(1, "GET", "backups/" + id, "").hasNonNull("finished_at"));

        assertReasonCode(callApi(2, "POST", "backups", body.replace("selected.*", "system_auth.*")), "duplicate_id");
        assertReasonCode(
                callApi(2, "POST", "backups", body.replace("}", ", \"require_all_replicas\": true}")), "duplicate_id");
        assertStatus(callApi(2, "POST", "backups", body), "restorable");
    }

    /** journal/cancel-during-unmount.md. Runs last, because the directory stays unmounted. */
    @Test
    @Order(Integer.MAX_VALUE)
    void readOnlyRestoreIsShownAndCancelledWhileTheDirectoryIsUnmounted() throws IOException {
        String backupId = Restores.createAndBackUpBaseItems(cluster, "unmounted", 1);
        RestoreId id = RestoreId.generate();
        Restores.blockDownloads(FIXTURE, cluster);
        callApi(1, "POST", "restores", createBody(id, backupId, "unmounted", "read_only"));
        awaitImport(id);

        Files.move(cluster.getRepositoryDirectory(), FIXTURE.createDirectory().resolve("unmounted"));
        Files.createDirectories(cluster.getRepositoryDirectory());

        JsonNode shown = callApi(1, "GET", "restores/" + id, "");
        assertReasonCode(callApi(1, "POST", "restores/" + id + "/cancel", ""), "cancelled");
        assertStatus(shown, "running");
        // A process that has never seen the repository must not take the mount point for an empty one.
        cluster.getManager(1).kill();
        cluster.getManager(2).kill();
        cluster.getManager(1).start();
        for (String path : List.of("restores/" + id, "backups/" + backupId)) {
            assertReasonCode(callApi(1, "GET", path, ""), "store_error");
            assertReasonCode(callApi(1, "POST", path + "/cancel", ""), "store_error");
        }
    }

    private static void awaitImport(RestoreId id) {
        Polling.waitUntil(
                "the restore is importing",
                () -> callApi(1, "GET", "restores/" + id, "")
                        .path("phase")
                        .asText()
                        .equals("importing"));
    }

    private static void assertReasonCode(JsonNode response, String expectedCode) {
        assertThat(response.path("reason_code").asText()).as("%s", response).isEqualTo(expectedCode);
    }

    private static String createBody(RestoreId id, String backupId, String keyspace, String... options) {
        return ApiJson.toTree(Map.of(
                        "id",
                        id.value(),
                        "backup",
                        backupId,
                        "renames",
                        Map.of(keyspace, keyspace + "_copy"),
                        "options",
                        List.of(options)))
                .toString();
    }

    private static List<String> listProblemCodes() {
        return callApi(2, "GET", "status", "").get("problems").findValuesAsText("code");
    }

    private static void assertStatus(JsonNode restore, String... expectedStatuses) {
        assertThat(restore.path("status").asText()).as(restore.toString()).isIn(List.of(expectedStatuses));
    }

    private static JsonNode callApi(int managerNumber, String method, String path, String body) {
        RestClient client = RestClient.create(
                cluster.getCli().configFile().path(),
                cluster.getManager(managerNumber).getUrl());
        return Unchecked.call(() -> new ObjectMapper()
                .readTree(client.sendRequest(method, "/api/v1/" + path, body).body()));
    }
}
