package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.awaitRestore;
import static io.schemafence.acceptance.restoredata.Restores.blockDownloads;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpBaseItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.io.Closeable;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One restore runs while a node joins, and another while that node leaves. */
class RangeMovementRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void nodesThatGainRangesGetTheRestoredRows() throws IOException {
        TestCluster cluster = FIXTURE.startCluster(
                settings -> settings.rackCount(1).cmsCount(1).configureNodes(Restores::isolateReplicas));
        String backupId = createAndBackUpBaseItems(cluster, "saved", 3);
        // This node streams its ranges, and then stays in the middle of its join.
        CassandraNode node = cluster.addNode(cluster.describeNode(4)
                .putYaml("auto_bootstrap", true)
                .addJvmFlags("-Dcassandra.write_survey=true")
                .build());
        cluster.getAgent(4).launch();
        node.launch();
        Polling.waitUntil("node 4 has streamed", () -> node.readLog().contains("write survey mode is active"));

        JsonNode duringJoin = cluster.runJson("restore", backupId, "--rename", "saved=during_join");
        assertThat(duringJoin.get("pending_nodes").findValuesAsText("address")).containsExactly(node.getAddress());
        node.runNodetool("join").requireSuccess();
        awaitRestore(
                cluster,
                duringJoin.get("id").asText(),
                "has no pending node",
                restore -> restore.get("pending_nodes").isEmpty());
        assertThat(TableFiles.readKeys(node, "during_join", "items"))
                .isNotEmpty()
                .isEqualTo(TableFiles.readKeys(node, "saved", "items"));

        String restoreId;
        try (Closeable outage = blockDownloads(FIXTURE, cluster)) {
            restoreId = startRestore(cluster, backupId, "--rename", "saved=during_leave");
            awaitRestore(
                    cluster,
                    restoreId,
                    "is importing",
                    restore -> restore.get("phase").asText().equals("importing"));
            node.runNodetool("decommission", "--force").requireSuccess();
        }

        assertCompleted(awaitEnd(cluster, restoreId));
        for (int number = 1; number <= 3; number++) {
            assertThat(readLocalKeys(cluster, number, "SELECT k FROM during_leave.items"))
                    .hasSize(100);
        }
    }
}
