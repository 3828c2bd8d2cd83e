package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Repairs and rebuilds in a cluster whose nodes 1 and 2 are in one datacenter, and node 3 in another. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DatacenterGapIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int ROW_COUNT = 100;
    private static final String ALL_NODES_REPLICATION =
            " WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 2, 'datacenter2': 1}";

    private static TestCluster cluster;
    private static GapChecks checks;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> GapChecks.configureCluster(settings)
                .rackCount(1)
                .cmsCount(1)
                .configureEachNode((number, node) -> node.datacenter(number == 3 ? "datacenter2" : "datacenter1")
                        .putYaml("stream_entire_sstables", false)));
        checks = new GapChecks(cluster);
    }

    @Test
    void onlyARepairOfAllDatacentersClosesAGap() {
        SequenceTable table = new SequenceTable(cluster, "repaired", 1);
        table.appendRows(ROW_COUNT, 8);
        replicateToAllNodes("repaired");

        checks.runNodetool(2, "repair", "--full", "-local", "repaired");
        checks.assertUncounted(checks.backUpWithoutAgent(1, table), 2, "replication_changed");

        checks.runNodetool(2, "repair", "--full", "repaired");
        GapChecks.assertQuorum(checks.backUpWithoutAgent(1, table));
    }

    @Test
    void rebuildAfterASecondIncreaseClosesNoGap() {
        SequenceTable recorded = new SequenceTable(cluster, "recorded", 1);
        SequenceTable consecutive = new SequenceTable(cluster, "consecutive", 1);
        String firstIncrease = " WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 2}";
        recorded.appendRows(ROW_COUNT, 8);
        consecutive.appendRows(ROW_COUNT, 8);
        cluster.executeDdl("ALTER KEYSPACE recorded" + firstIncrease);
        checks.assertSavedWithGap(2, "replication_changed", recorded);
        cluster.executeDdl("ALTER KEYSPACE consecutive" + firstIncrease);
        for (String keyspace : List.of("consecutive", "recorded")) {
            replicateToAllNodes(keyspace);
            // Node 3 has no row of the keyspace.
            checks.runNodetool(2, "rebuild", "-ks", keyspace, "datacenter2");
        }

        JsonNode backup = checks.backUpWithoutAgent(1, recorded, consecutive);

        checks.assertUncounted(backup, 2, "replication_changed");
        assertThat(checks.getKeyspaces(backup, 2, "replication_changed")).contains("recorded", "consecutive");
    }

    @Test
    void backupDuringARebuildIsRestorable() {
        SequenceTable table = new SequenceTable(cluster, "rebuilt", 2);
        table.appendRows(ROW_COUNT, 128 * 1024);
        replicateToAllNodes("rebuilt");
        limitStreams("1");
        CompletableFuture<Void> rebuild =
                CompletableFuture.runAsync(() -> checks.runNodetool(3, "rebuild", "-ks", "rebuilt", "datacenter1"));
        JsonNode backup;
        try {
            Polling.waitUntil(
                    "the rebuild streams",
                    () -> rebuild.isDone()
                            || cluster.getNode(3)
                                    .runNodetool("netstats")
                                    .stdout()
                                    .contains("Rebuild"));
            backup = cluster.runCli("backup", "--json", "--include", table.getName())
                    .parseJson();
        } finally {
            limitStreams("0");
        }
        rebuild.join();

        assertThat(backup.path("status").asText()).as("%s", backup).isEqualTo("restorable");
        table.assertRestoresRows(cluster, backup, ROW_COUNT);
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void removalOfADatacenterLeavesNoQuorumOfEarlierWrites() {
        cluster.executeDdl(
                "CREATE KEYSPACE shrunk" + ALL_NODES_REPLICATION, "CREATE TABLE shrunk.items (k int PRIMARY KEY)");
        // Node 1 or 2 takes over the ranges of this keyspace, which is a loss of data.
        cluster.executeDdl(
                "CREATE KEYSPACE sole WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE sole.items (k int PRIMARY KEY)");
        cluster.runJson("backup", "--require-all-replicas", "--include", "shrunk.*");
        CassandraNode removed = cluster.getNode(3);
        String hostId = removed.getHostId();
        cluster.getAgent(3).kill();
        removed.stop();
        Polling.waitUntil(
                "node 3 is marked down",
                () -> cluster.getRunningNodes().stream()
                        .noneMatch(peer -> peer.getLiveAddresses().contains(removed.getAddress())));
        checks.runNodetool(1, "removenode", "--force", hostId);
        cluster.awaitSchemaAgreement();
        Supplier<JsonNode> backUp = () -> checks.callWithoutAgent(
                1,
                () -> cluster.runCli("backup", "--json", "--include", "shrunk.*")
                        .parseJson());

        JsonNode backup = backUp.get();
        checks.assertUncounted(backup, 2, "replica_removed");
        assertThat(checks.getKeyspaces(backup, 2, "replica_removed")).contains("shrunk");
        cluster.runJson("backup", "--include", "shrunk.*");
        cluster.runJson(
                "restore",
                "latest",
                "--include",
                "shrunk.*",
                "--rename",
                "shrunk=copy",
                "--replication",
                "datacenter1=2");

        checks.runNodetool(2, "repair", "--full", "shrunk");
        GapChecks.assertQuorum(backUp.get());
    }

    private static void replicateToAllNodes(String keyspace) {
        cluster.executeDdl("ALTER KEYSPACE " + keyspace + ALL_NODES_REPLICATION);
    }

    private static void limitStreams(String megabitsPerSecond) {
        IntStream.of(1, 2)
                .parallel()
                .forEach(number -> checks.runNodetool(number, "setinterdcstreamthroughput", megabitsPerSecond));
    }
}
