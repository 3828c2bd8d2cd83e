package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Asks the second manager about the restores of the first. Each test has its own keyspace. */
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
        String backupId = Restores.createAndBackUpItems(cluster, "blocked", 1);
        RestoreId id = RestoreId.generate();
        String body = createBody(id, backupId, "blocked", "read_only");
        try (Closeable outage = Restores.blockDownloads(FIXTURE, cluster)) {
            callApi(1, "POST", "restores", body);
            Polling.waitUntil(
                    "the restore is importing",
                    () -> callApi(1, "GET", "restores/" + id, "")
                            .path("phase")
                            .asText()
                            .equals("importing"));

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
