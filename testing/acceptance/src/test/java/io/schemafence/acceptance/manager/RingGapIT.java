package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.Polling;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives nodes ranges without streaming them from the replica that gives them up. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RingGapIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static GapChecks checks;
    private static SequenceTable table;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> GapChecks.configureCluster(settings)
                .rackCount(1)
                .cmsCount(1)
                .configureEachNode((number, node) -> node.putYaml("num_tokens", 1)
                        .putYaml("initial_token", Long.toString((number - 4) * (1L << 61)))));
        checks = new GapChecks(cluster);
        table = new SequenceTable(cluster, "ring", 3);
        table.appendRows(300, 8);
    }

    @Test
    @Order(1)
    void joinWithoutStreamingDoesNotCount() {
        joinNode(cluster.describeNode(4).putYaml("auto_bootstrap", false));

        checks.assertUncounted(checks.backUpWithoutAgent(2, table), 4, "joined_without_streaming");
        GapChecks.assertQuorum(checks.backUpWithoutAgent(4, table));
    }

    @Test
    @Order(2)
    void streamingFromAReplicaWithAGapPassesItOn() {
        // Between nodes 3 and 4, it takes over a range that only nodes 2 and 3 hold.
        joinNode(cluster.describeNode(5).putYaml("auto_bootstrap", true).putYaml("initial_token", "-1000"));
        checks.assertUncounted(checks.backUpWithoutAgent(2, table), 5, "inherited");

        checks.runNodetool(4, "repair", "--full", "ring");
        checks.runNodetool(5, "repair", "--full", "ring");
        JsonNode backup = checks.backUpWithoutAgent(2, table);

        GapChecks.assertQuorum(backup);
        table.assertRestoresRows(cluster, backup, 300);
    }

    @Test
    @Order(3)
    void rangesOfARemovedNodeDoNotCountUntilARepair() {
        String hostId = cluster.getNode(5).getHostId();
        stopNode(5);
        checks.runNodetool(1, "removenode", hostId);
        cluster.awaitSchemaAgreement();
        checks.assertUncounted(checks.backUpWithoutAgent(2, table), 4, "node_removed");

        checks.runNodetool(1, "repair", "--full", "ring");
        checks.runNodetool(4, "repair", "--full", "ring");
        GapChecks.assertQuorum(checks.backUpWithoutAgent(2, table));
    }

    @Test
    @Order(4)
    void rangesOfAnAssassinatedNodeDoNotCountUntilARepair() {
        stopNode(4);
        checks.runNodetool(1, "assassinate", cluster.getNode(4).getAddress());
        cluster.awaitSchemaAgreement();
        checks.assertUncounted(checks.backUpWithoutAgent(2, table), 3, "node_removed");

        checks.runNodetool(1, "repair", "--full", "ring");
        GapChecks.assertQuorum(checks.backUpWithoutAgent(2, table));
    }

    @Test
    @Order(5)
    void newDatacenterCountsAfterARebuild() {
        joinNode(cluster.describeNode(6).datacenter("datacenter2"));
        cluster.executeDdl("ALTER KEYSPACE ring WITH replication ="
                + " {'class': 'NetworkTopologyStrategy', 'datacenter1': 3, 'datacenter2': 1}");
        checks.assertUncounted(checks.backUpWithoutAgent(2, table), 6, "replication_changed");

        checks.runNodetool(6, "rebuild", "-ks", "ring", "datacenter1");

        GapChecks.assertQuorum(checks.backUpWithoutAgent(2, table));
    }

    @Test
    @Order(6)
    void emptyDiskUnderTheSameHostIdDoesNotCount() {
        String hostId = cluster.getNode(3).getHostId();
        stopNode(3);
        joinNode(cluster.describeNode(3)
                .putYaml("auto_bootstrap", true)
                .addJvmFlags("-Dcassandra.replace_address_first_boot="
                        + cluster.getNode(3).getAddress()));

        assertThat(cluster.getNode(7).getHostId()).isEqualTo(hostId);
        checks.assertUncounted(checks.backUpWithoutAgent(2, table), 7, "disk_rolled_back");
    }

    private static void joinNode(NodeSettings.Builder settings) {
        CassandraNode node = cluster.addNode(settings.build());
        cluster.getAgent(cluster.getNodes().size()).launch();
        node.start();
        cluster.awaitSchemaAgreement();
        checks.awaitNodes();
    }

    private static void stopNode(int number) {
        CassandraNode node = cluster.getNode(number);
        cluster.getAgent(number).kill();
        node.stop();
        Polling.waitUntil(
                node + " is marked down",
                () -> cluster.getRunningNodes().stream()
                        .noneMatch(peer -> peer.getLiveAddresses().contains(node.getAddress())));
    }
}
