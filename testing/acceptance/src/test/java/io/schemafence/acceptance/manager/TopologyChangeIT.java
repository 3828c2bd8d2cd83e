package io.schemafence.acceptance.manager;

import static io.schemafence.acceptance.manager.Backups.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes the topology while backups run back to back, and restores them into another cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TopologyChangeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String CMS_RECONFIGURATION = "io.schemafence.testkit:type=CmsReconfiguration";

    private static TestCluster cluster;
    private static TestCluster target;
    private static SequenceTable table;

    private record Sample(JsonNode backup, int expectedRowCount) {}

    @BeforeAll
    static void startClusters() {
        cluster = FIXTURE.createCluster(settings -> settings.rackCount(1)
                .cmsCount(1)
                .putConfig("backup.unreachable_node_timeout", "10m")
                .configureEachNode(
                        (number, node) -> node.putYaml("num_tokens", 1).putYaml("initial_token", getToken(number))));
        CompletableFuture<TestCluster> startedTarget = FIXTURE.startClusterAsync(settings -> settings.nodeCount(1)
                .repository(cluster.getRepositoryDirectory().toUri()));
        cluster.start();
        table = new SequenceTable(cluster, "moving", 3);
        table.appendRows(200, 8);
        target = startedTarget.join();
    }

    @Test
    @Order(1)
    void bootstrap() {
        CassandraNode node = cluster.addNode(
                cluster.describeNode(4).putYaml("auto_bootstrap", true).build());
        cluster.getAgent(4).launch();
        assertThat(backUpDuring(node::start).path("nodes")).hasSize(4);
    }

    @Test
    @Order(2)
    void move() {
        backUpDuring(() ->
                cluster.getNode(4).runNodetool("move", "1000000000000000000").requireSuccess());
    }

    @Test
    @Order(3)
    void replacement() {
        cluster.getNode(4).kill();
        CassandraNode node = cluster.addNode(cluster.describeNode(5)
                .putYaml("auto_bootstrap", true)
                .putYaml("initial_token", null)
                .addJvmFlags("-Dcassandra.replace_address_first_boot="
                        + cluster.getNode(4).getAddress())
                .build());
        cluster.getAgent(5).launch();
        Polling.waitUntil(
                "node 4 is marked down",
                () -> cluster.getRunningNodes().stream()
                        .noneMatch(peer -> peer.getLiveAddresses()
                                .contains(cluster.getNode(4).getAddress())));
        JsonNode backup = backUpDuring(node::start);
        assertThat(backup.path("nodes").findValuesAsText("host_id")).hasSize(4).contains(node.getHostId());
        cluster.getAgent(4).kill();

        GapChecks checks = new GapChecks(cluster);
        assertThat(checks.getCauses(backup, 5)).containsOnly("replaced_node");
        checks.runNodetool(5, "repair", "--full", "moving");
    }

    @Test
    @Order(4)
    void decommissionBetweenSnapshotsAndBarrier() {
        int rowCount = table.appendRows(10, 8);
        JsonNode backup = backUpAround(
                () -> cluster.getNode(5).runNodetool("decommission", "--force").requireSuccess());
        cluster.getNode(5).kill();
        cluster.getAgent(5).kill();

        // The nodes that gained ranges took their snapshots before they had those rows.
        assertStatus(backup, "restorable");
        assertThat(backup.path("coverage").asText()).isEqualTo("quorum");
        table.assertRestoresRows(target, backup, rowCount);
    }

    @Test
    @Order(5)
    void replicationIncreaseBetweenSnapshotsAndBarrier() {
        new SequenceTable(cluster, "widened", 1).appendRows(20, 8);
        JsonNode backup =
                backUpAround(() -> cluster.executeDdl("ALTER KEYSPACE widened" + SequenceTable.formatReplication(3)));
        cluster.executeDdl("DROP KEYSPACE widened");

        assertStatus(backup, "incomplete");
        assertThat(backup.path("reason").asText()).contains("widened").doesNotContain("moving");
    }

    @Test
    @Order(6)
    void cmsReconfigurationThatIsHeldAtEachStep() {
        JmxClient jmx = cluster.getNode(1).getJmx();
        jmx.createMBean(CMS_RECONFIGURATION, "io.schemafence.testnode.CmsReconfiguration");
        for (String memberCount : List.of("2", "1")) {
            jmx.invoke(CMS_RECONFIGURATION, "startReconfiguration", memberCount);
            do {
                long epoch = cluster.getNode(1).getEpoch();
                JsonNode backup = takeBackup().backup();

                assertStatus(backup, "restorable");
                assertThat(backup.path("schema_epoch").asLong()).isGreaterThanOrEqualTo(epoch);
            } while ((Boolean) jmx.invoke(CMS_RECONFIGURATION, "executeStep").orElseThrow());
        }
    }

    @Test
    @Order(7)
    void cmsReconfiguration() {
        backUpDuring(
                () -> cluster.getNode(1).runNodetool("cms", "reconfigure", "3").requireSuccess());
    }

    /** Holds a backup before its barrier, by pausing one agent, while the other nodes' snapshots precede {@code change}. */
    private static JsonNode backUpAround(Runnable change) {
        cluster.getAgent(3).pause();
        String id;
        try {
            id = Backups.startBackup(cluster);
            Backups.awaitBackup(
                    cluster,
                    id,
                    "has all snapshots but one",
                    backup -> backup.path("nodes").findValues("snapshot_epoch").stream()
                                    .filter(JsonNode::isNull)
                                    .count()
                            == 1);
            change.run();
        } finally {
            cluster.getAgent(3).resume();
        }
        return Backups.awaitEnd(cluster, id);
    }

    /**
     * Requires every backup during {@code change} to be restorable, restores one for each epoch that they saw, and
     * returns a backup from after the change.
     */
    private static JsonNode backUpDuring(Runnable change) {
        CompletableFuture<Void> finishedChange = CompletableFuture.runAsync(change, task -> new Thread(task).start());
        List<Sample> samples = new ArrayList<>();
        do {
            samples.add(takeBackup());
        } while (!finishedChange.isDone());
        finishedChange.join();
        cluster.awaitSchemaAgreement();
        cluster.awaitAllNodesLive();
        Sample last = takeBackup();
        samples.add(last);

        Map<Long, Sample> samplesByEpoch = new TreeMap<>();
        for (Sample sample : samples) {
            assertStatus(sample.backup(), "restorable");
            samplesByEpoch.putIfAbsent(sample.backup().path("schema_epoch").asLong(), sample);
        }
        samplesByEpoch
                .values()
                .forEach(sample -> table.assertRestoresRows(target, sample.backup(), sample.expectedRowCount()));
        return last.backup();
    }

    private static Sample takeBackup() {
        int rowCount = table.appendRows(10, 8);
        return new Sample(cluster.runCli("backup", "--json").parseJson(), rowCount);
    }

    private static String getToken(int nodeNumber) {
        return Long.toString((nodeNumber - 3) * (1L << 62));
    }
}
