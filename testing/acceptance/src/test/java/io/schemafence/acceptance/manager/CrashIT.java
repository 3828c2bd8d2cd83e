package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills nodes that sync their commit logs periodically, and backs up while node 3's agent is down. Node 2's agent attaches its first plugin. */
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
                .putConfig(ClusterSettings.CONTINUOUS_KEY, true)
                .putConfig(ClusterSettings.WINDOW_KEY, "24h")
                .configureNodes(node -> node.putYaml("commitlog_sync", "periodic"))
                .configureEachNode((number, node) -> node.pluginEnabled(number != 2)));
        cluster.getAgent(2).runCli("javaagent");
        checks = new GapChecks(cluster);
        repaired = new SequenceTable(cluster, "repaired", 3);
        unrepaired = new SequenceTable(cluster, "unrepaired", 3);
    }

    @Test
    @Order(1)
    void replicasThatCrashedTogetherCountAfterARepair() {
        int rowCount = repaired.appendRows(500, 8);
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
        List<Integer> liveIds = readIds(repaired.getName());
        assertThat(liveIds).isNotEmpty();
        // The stored log can have the last acknowledged rows, which every replica has lost.
        assertThat(readIds("restored.numbers")).containsAll(liveIds).allMatch(id -> id >= 0 && id < rowCount);
    }

    @Test
    @Order(2)
    void drainedRestartsNeitherOpenNorCloseAGap() {
        cluster.getNodes().parallelStream().forEach(CassandraNode::stop);
        startNodes();

        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, repaired));
        checks.assertUncounted(checks.backUpWithoutAgent(3, unrepaired), 1, "crashed");
    }

    @Test
    @Order(3)
    void crashBesideRunningPeersAndCrashWithoutThePluginOpenGaps() {
        cluster.getNode(1).kill();
        startNodes();
        cluster.getAgent(2).kill();
        cluster.getNode(2).stop();
        cluster.getAgent(2).runCli("javaagent", "--remove");
        cluster.getNode(2).start();
        // The evidence of the process without the plugin must outlast a compaction.
        cluster.getNode(2).compactTables("system");
        cluster.getNode(2).kill();
        cluster.getAgent(2).runCli("javaagent");
        startNodes();

        JsonNode backup = checks.backUpWithoutAgent(3, repaired);

        checks.assertUncounted(backup, 1, "crashed");
        checks.assertUncounted(backup, 2, "crashed");
        assertThat(cluster.runJson("backup").path("coverage").asText()).isEqualTo("all");
    }

    @Test
    @Order(4)
    void crashAfterTheRepairOfATableWithAViewLosesNoFiles() {
        SequenceTable table = new SequenceTable(cluster, "viewed", 3);
        cluster.executeDdl("CREATE MATERIALIZED VIEW viewed.by_payload AS SELECT * FROM viewed.numbers"
                + " WHERE id IS NOT NULL AND payload IS NOT NULL PRIMARY KEY (payload, id)");
        CassandraNode node = cluster.getNode(1);
        node.blockVerbs("MUTATION_REQ");
        cluster.executeOnNode(2, ConsistencyLevel.ONE, "INSERT INTO viewed.numbers (id, payload) VALUES (1, 0x01)");
        checks.runNodetool(1, "repair", "--full", "viewed", "numbers");
        cluster.clearMessageFilters();
        // The view's memtable has been dirty for longer than that of the sentinel, once the latter is recorded.
        cluster.executeDdl("CREATE TABLE viewed.sentinel (id int PRIMARY KEY)");
        cluster.executeOnNode(1, ConsistencyLevel.ALL, "INSERT INTO viewed.sentinel (id) VALUES (1)");
        Inventories.awaitUnflushedRecord(cluster, node, "viewed", "sentinel");
        node.kill();
        startNodes();

        JsonNode backup = checks.backUpAllReplicas(table);
        assertThat(checks.getKeyspaces(backup, 1, "files_lost")).doesNotContain("viewed");
        assertThat(checks.getKeyspaces(backup, 1, "crashed")).contains("viewed");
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
