package io.schemafence.acceptance.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shows that each fault control has its effect, since a control without one would let fault tests pass vacuously. */
class ClusterControlsIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String INSERT = "INSERT INTO shop.orders (id) VALUES (?)";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings ->
                settings.nodeCount(2).cmsCount(1).disableServices().configureNodes(node -> node.pluginEnabled(false)));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 2}",
                "CREATE TABLE shop.orders (id int PRIMARY KEY)");
    }

    @Test
    void partitionDropsWritesUntilCleared() {
        cluster.partitionNodes(2);
        assertWritesFailUntil(cluster::clearMessageFilters);
    }

    @Test
    void pausedNodeAcknowledgesNoWriteUntilResumed() {
        cluster.getNode(2).pause();
        assertWritesFailUntil(cluster.getNode(2)::resume);
    }

    @Test
    void blockedLogReplicationKeepsNodeAtItsEpoch() {
        long initialEpoch = cluster.getNode(2).getEpoch();
        cluster.getNode(2).blockLogReplication();
        cluster.executeOnNode(1, ConsistencyLevel.ONE, "ALTER TABLE shop.orders ADD note text");
        assertThat(cluster.getNode(1).runNodetool("status").requireSuccess().stdout())
                .contains("UN  " + cluster.getNode(2).getAddress());
        assertThat(cluster.getNode(2).getEpoch()).isEqualTo(initialEpoch);

        cluster.clearMessageFilters();
        cluster.awaitSchemaAgreement();
        assertThat(cluster.getNode(2).getEpoch()).isGreaterThan(initialEpoch);
    }

    @Test
    void killedNodesKeepAcknowledgedWrites() {
        cluster.executeOnNode(1, ConsistencyLevel.ALL, INSERT, 7);
        cluster.getNodes().forEach(CassandraNode::kill);
        assertThat(cluster.getRunningNodes()).isEmpty();

        cluster.start();
        cluster.awaitConnectivity();
        assertThat(cluster.executeCql("SELECT id FROM shop.orders WHERE id = 7").all())
                .hasSize(1);
    }

    private static void assertWritesFailUntil(Runnable recovery) {
        assertThatThrownBy(() -> cluster.executeOnNode(1, ConsistencyLevel.ALL, INSERT, 1))
                .isInstanceOf(DriverException.class);
        recovery.run();
        Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptionsInstanceOf(DriverException.class)
                .until(() -> cluster.executeOnNode(1, ConsistencyLevel.ALL, INSERT, 1)
                        .wasApplied());
    }
}
