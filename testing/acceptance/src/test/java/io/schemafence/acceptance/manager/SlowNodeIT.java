package io.schemafence.acceptance.manager;

import static io.schemafence.acceptance.manager.Backups.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backs up continuously while one node is paused, with three replicas of system_auth. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SlowNodeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static SequenceTable table;

    @BeforeAll
    static void startCluster() {
        // The short wait is then 3 s and that for a silent node 12 s, so that a loaded machine cannot swap them.
        cluster = FIXTURE.startCluster(settings -> settings.putConfig("backup.unreachable_node_timeout", "60s")
                .configureNodes(node -> node.putYaml("phi_convict_threshold", 16)));
        cluster.executeDdl("ALTER KEYSPACE system_auth" + SequenceTable.formatReplication(3));
        cluster.getNode(1).runNodetool("repair", "--full", "system_auth").requireSuccess();
        table = new SequenceTable(cluster, "shop", 3);
        table.appendRows(10, 8);
    }

    @Test
    @Order(1)
    void backupReportsTheStepTimesOfEachNode() {
        JsonNode backup = cluster.runJson("backup", "--require-all-replicas");

        assertThat(backup.path("nodes"))
                .hasSize(3)
                .allSatisfy(node -> assertThat(Stream.of("snapshot", "upload", "manifest", "audit")
                                .map(step ->
                                        node.path("step_millis").required(step).asLong()))
                        .allMatch(millis -> millis > 0)
                        .isSorted());
        assertThat(backup.path("step_millis").fieldNames()).toIterable().contains("barrier", "root", "audit", "commit");
    }

    @Test
    @Order(2)
    void pausedNodeIsLeftOutAndItsLateSnapshotIsNotAdded() {
        int rowCount = table.appendRows(10, 8);

        JsonNode backup = backUpWithPausedNode();
        for (int id = 0; id < rowCount; id++) {
            cluster.executeOnNode(1, ConsistencyLevel.QUORUM, "DELETE FROM " + table.getName() + " WHERE id = ?", id);
        }
        resumeNode();

        GapChecks.assertQuorum(backup);
        assertThat(getMissingReason(backup)).endsWith("3000 ms after the others gave coverage");
        assertThat(cluster.runCli("show", backup.path("id").asText()).stdout()).doesNotContain("incomplete");
        table.assertRestoresRows(cluster, backup, rowCount);
    }

    @Test
    @Order(3)
    void pausedNodeGetsTheLongerWaitAfterAWriteBelowAQuorum() {
        assertStatus(cluster.runJson("backup", "--require-all-replicas"), "restorable");
        cluster.executeOnNode(1, ConsistencyLevel.ONE, "INSERT INTO " + table.getName() + " (id) VALUES (-1)");

        JsonNode backup = backUpWithPausedNode();
        resumeNode();

        GapChecks.assertQuorum(backup);
        assertThat(getMissingReason(backup)).doesNotContain("gave coverage");
    }

    private static JsonNode backUpWithPausedNode() {
        cluster.getNode(3).pause();
        return cluster.runJson("backup");
    }

    private static void resumeNode() {
        cluster.getNode(3).resume();
        new GapChecks(cluster).awaitNodes();
    }

    private static String getMissingReason(JsonNode backup) {
        assertThat(Backups.getMissingAddresses(backup))
                .containsExactly(cluster.getNode(3).getAddress());
        return backup.path("missing_nodes").path(0).path("reason").asText();
    }
}
