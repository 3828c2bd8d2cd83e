package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills nodes that sync their commit logs periodically, and backs up while node 3's agent is down. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CrashIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static GapChecks checks;
    private static SequenceTable repaired;
    private static SequenceTable unrepaired;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> GapChecks.configureCluster(settings)
                .configureNodes(node -> node.putYaml("commitlog_sync", "periodic")));
        checks = new GapChecks(cluster);
        repaired = new SequenceTable(cluster, "repaired", 3);
        unrepaired = new SequenceTable(cluster, "unrepaired", 3);
    }

    @Test
    @Order(1)
    void replicasThatCrashedTogetherCountAfterARepair() {
        repaired.appendRows(500, 8);
        cluster.getNodes().parallelStream().forEach(CassandraNode::kill);
        startNodes();

        JsonNode backup = checks.backUpWithoutAgent(3, repaired);
        checks.assertUncounted(backup, 1, "crashed");
        checks.assertUncounted(backup, 2, "crashed");
        assertThat(cluster.runCli("status", "--json")
                        .parseJson()
                        .path("problems")
                        .toString())
                .contains("replica_lacks_data", "it crashed", "nodetool repair");
        assertThat(cluster.runJson("backup").path("coverage").asText()).isEqualTo("all");

        checks.runNodetool(1, "repair", "repaired");
        JsonNode afterRepair = checks.backUpWithoutAgent(3, repaired);
        GapChecks.assertQuorum(afterRepair);
        cluster.runJson("restore", afterRepair.path("id").asText(), "--rename", "repaired=restored");
        assertThat(readIds("restored.numbers")).isNotEmpty().isEqualTo(readIds(repaired.getName()));
    }

    @Test
    @Order(2)
    void separateCrashesAndADrainedRestartNeitherOpenNorCloseAGap() {
        cluster.getNode(1).kill();
        startNodes();
        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, repaired));

        cluster.getNode(2).kill();
        cluster.getNode(1).stop();
        cluster.getNode(3).stop();
        startNodes();

        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, repaired));
        checks.assertUncounted(checks.backUpWithoutAgent(3, unrepaired), 1, "crashed");
    }

    private static void startNodes() {
        cluster.start();
        cluster.awaitConnectivity();
        checks.awaitNodes();
    }

    private static List<Integer> readIds(String table) {
        return cluster.executeOnNode(1, ConsistencyLevel.ALL, "SELECT id FROM " + table)
                .map(row -> row.getInt(0))
                .all();
    }
}
