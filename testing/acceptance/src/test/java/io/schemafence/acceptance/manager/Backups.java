package io.schemafence.acceptance.manager;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Runs and observes backups through the command line. */
final class Backups {
    private Backups() {}

    static String startBackup(TestCluster cluster) {
        return cluster.runJson("backup", "--detach").path("id").asText();
    }

    static JsonNode awaitBackup(TestCluster cluster, String id, String description, Predicate<JsonNode> condition) {
        return await("backup " + id + " " + description)
                .atMost(Polling.TIMEOUT)
                .until(() -> cluster.runCli("show", id, "--json").parseJson(), backup -> {
                    boolean isMet = condition.test(backup);
                    checkState(
                            isMet || !backup.hasNonNull("finished_at"),
                            "%s has ended before it %s: %s",
                            id,
                            description,
                            backup);
                    return isMet;
                });
    }

    static JsonNode awaitEnd(TestCluster cluster, String id) {
        return awaitBackup(cluster, id, "has ended", backup -> backup.hasNonNull("finished_at"));
    }

    static void awaitStep(TestCluster cluster, String id, String step) {
        JsonNode backup = awaitBackup(
                cluster,
                id,
                "is at step " + step,
                view -> view.path("step").asText().equals(step) || view.hasNonNull("finished_at"));
        assertStatus(backup, "running");
    }

    static void cancelAtStep(TestCluster cluster, String step) {
        String id = startBackup(cluster);
        awaitStep(cluster, id, step);
        cluster.runJson("cancel", id);
        JsonNode backup = awaitEnd(cluster, id);
        assertStatus(backup, "failed");
        assertThat(backup.path("reason_code").asText()).isEqualTo("cancelled");
    }

    static void assertStatus(JsonNode backup, String expectedStatus) {
        assertThat(backup.path("status").asText()).as("status of %s", backup).isEqualTo(expectedStatus);
    }

    static List<String> getMissingAddresses(JsonNode backup) {
        return backup.path("missing_nodes").findValuesAsText("address");
    }

    static void restartManagers(TestCluster cluster, Map<String, Object> config) {
        for (ServiceProcess manager : cluster.getManagers()) {
            manager.stop();
            config.forEach(manager::putConfig);
            manager.launch();
        }
        cluster.getManagers().forEach(ServiceProcess::awaitReady);
    }
}
