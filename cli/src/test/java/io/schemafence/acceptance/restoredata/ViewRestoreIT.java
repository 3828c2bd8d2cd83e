package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With more nodes than replicas, the view rows of one node's base rows belong to other nodes. */
class ViewRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void everyReachableReplicaOfAViewIsFilledWhileANodeIsDown() {
        TestCluster cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(4).rackCount(1).cmsCount(1).configureNodes(Restores::isolateReplicas));
        cluster.executeDdl(
                TableRows.createKeyspace("saved", 3),
                "CREATE TABLE saved.people (k int PRIMARY KEY, city int)",
                "CREATE MATERIALIZED VIEW saved.by_city AS SELECT * FROM saved.people WHERE city IS NOT NULL AND k IS NOT NULL PRIMARY KEY (city, k)");
        IntStream.range(0, 100)
                .forEach(
                        key -> cluster.executeCql("INSERT INTO saved.people (k, city) VALUES (?, ?)", key, 1000 + key));
        cluster.runJson("backup");
        cluster.getNode(4).kill();

        JsonNode restore =
                Restores.awaitEnd(cluster, Restores.startRestore(cluster, "latest", "--rename", "saved=restored"));

        Restores.assertCompleted(restore);
        Polling.waitUntil(
                "no read is sent to node 4",
                () -> cluster.getRunningNodes().stream()
                        .noneMatch(node -> node.getLiveAddresses()
                                .contains(cluster.getNode(4).getAddress())));
        for (int number = 1; number <= 3; number++) {
            assertThat(Restores.readLocalKeys(cluster, number, "SELECT k FROM restored.by_city"))
                    .hasSize(100);
        }
        cluster.start();
        cluster.awaitConnectivity();
        Restores.awaitRestore(
                cluster,
                restore.get("id").asText(),
                "has no pending node",
                shown -> shown.get("pending_nodes").isEmpty());
        assertThat(Restores.readLocalKeys(cluster, 4, "SELECT k FROM restored.by_city"))
                .hasSize(100);
    }
}
