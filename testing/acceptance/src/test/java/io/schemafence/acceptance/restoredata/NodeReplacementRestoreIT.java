package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.awaitRestore;
import static io.schemafence.acceptance.restoredata.Restores.blockDownloads;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpBaseItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.readProblems;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node dies during two restores, and another node replaces it. */
class NodeReplacementRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void restoreWithAQuorumCompletesAtOnceAndOneWithoutCompletesAfterTheReplacement() throws IOException {
        TestCluster cluster = FIXTURE.startCluster(settings ->
                settings.rackCount(1).cmsCount(1).managerCount(2).configureNodes(Restores::isolateReplicas));
        String backupId = createAndBackUpBaseItems(cluster, "saved", 3);
        String deadAddress = cluster.getNode(3).getAddress();
        String quorumId;
        String stalledId;
        try (Closeable outage = blockDownloads(FIXTURE, cluster)) {
            quorumId = startRestore(cluster, backupId, "--rename", "saved=three_replicas");
            stalledId =
                    startRestore(cluster, backupId, "--rename", "saved=two_replicas", "--replication", "datacenter1=2");
            awaitRestore(
                    cluster,
                    stalledId,
                    "is importing",
                    restore -> restore.get("phase").asText().equals("importing"));
            cluster.getNode(3).kill();
            cluster.getAgent(3).kill();
        }

        JsonNode withQuorum = awaitEnd(cluster, quorumId);
        assertCompleted(withQuorum);
        assertThat(withQuorum.get("pending_nodes").findValuesAsText("address")).containsExactly(deadAddress);
        Polling.waitUntil(
                "status names the stalled restore",
                () -> readProblems(cluster, "operation_stalled").contains(stalledId));
        assertThat(readProblems(cluster, "operation_stalled")).contains("two_replicas", deadAddress);

        cluster.addNode(cluster.describeNode(4)
                .putYaml("auto_bootstrap", true)
                .putYaml("initial_token", null)
                .addJvmFlags("-Dcassandra.replace_address_first_boot=" + deadAddress)
                .build());
        cluster.getAgent(4).launch();
        cluster.getNode(4).start();

        assertCompleted(awaitEnd(cluster, stalledId));
        awaitRestore(
                cluster,
                quorumId,
                "has no pending node",
                restore -> restore.get("pending_nodes").isEmpty());
        cluster.awaitConnectivity();
        for (int number : List.of(1, 2, 4)) {
            assertThat(readLocalKeys(cluster, number, "SELECT k FROM three_replicas.items"))
                    .hasSize(100);
            assertThat(readLocalKeys(cluster, number, "SELECT k FROM two_replicas.items"))
                    .hasSize(100);
        }
    }
}
