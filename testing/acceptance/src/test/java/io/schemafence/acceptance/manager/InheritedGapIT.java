package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Streams ranges from replicas that may lack writes. Each node has one token, in the order of the node numbers. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class InheritedGapIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static GapChecks checks;
    private static SequenceTable scrubbed;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> GapChecks.configureCluster(settings)
                .rackCount(1)
                .cmsCount(1)
                .putConfig(ClusterSettings.CONTINUOUS_KEY, true)
                .putConfig(ClusterSettings.WINDOW_KEY, "24h")
                .configureEachNode((number, node) -> node.putYaml("num_tokens", 1)
                        .putYaml("initial_token", Long.toString((number - 4) * (1L << 61)))));
        checks = new GapChecks(cluster);
        scrubbed = new SequenceTable(cluster, "scrubbed", 2);
        new SequenceTable(cluster, "intact", 2).appendRows(20, 8);
        new SequenceTable(cluster, "shrunk", 3).appendRows(20, 8);
    }

    @Test
    @Order(1)
    void scrubThatDiscardsRowsOpensAGapThatNoOlderRepairCloses() throws IOException {
        scrubbed.appendRows(300, 1_000);
        scrubbed.flushMemtables();
        checks.runNodetool(3, "repair", "--full", "scrubbed");
        // A coordinator whose clock is an hour ahead writes this start time.
        cluster.executeCql("SELECT parent_id FROM system_distributed.parent_repair_history")
                .forEach(row -> cluster.executeOnNode(
                        1,
                        ConsistencyLevel.ALL,
                        "UPDATE system_distributed.parent_repair_history SET started_at = %d WHERE parent_id = %s"
                                .formatted(
                                        Instant.now().plus(Duration.ofHours(1)).toEpochMilli(), row.getUuid(0))));
        CassandraNode node = cluster.getNode(3);
        try (RandomAccessFile file = new RandomAccessFile(
                RewrittenTables.listDataFiles(node, "scrubbed", "numbers")
                        .get(0)
                        .toFile(),
                "rw")) {
            file.seek(file.length() / 2);
            file.write(new byte[4_096]);
        }

        // With assertions enabled, Cassandra can fail when it closes the corrupt input.
        var unused = node.runNodetool("scrub", "--no-snapshot", "scrubbed");

        checks.assertUncounted(checks.backUpWithoutAgent(1, scrubbed), 3, "files_lost");
    }

    @Test
    @Order(2)
    void decommissionPassesOnAGapInRepairedData() {
        checks.runNodetool(3, "repair", "scrubbed");
        Polling.waitUntil(
                "node 3 lacks only repaired data",
                () -> listUncountedKeyspaces(3, "files_lost").isEmpty());
        assertThat(listUncountedKeyspaces(3, "repaired_data_missing")).containsExactly("scrubbed");

        checks.runNodetool(3, "decommission", "--force");
        cluster.getAgent(3).kill();
        cluster.getNode(3).kill();

        awaitInheritedKeyspaces(1, "scrubbed");
        awaitInheritedKeyspaces(2, "scrubbed");
    }

    @Test
    @Order(3)
    void joinInheritsTheGapOfARangeThatHasLostAReplica() {
        joinNode(4);

        awaitInheritedKeyspaces(4, "scrubbed", "shrunk");
    }

    @Test
    @Order(4)
    void joinWithoutConsistentRangeMovementOpensAGapInEachKeyspace() {
        joinNode(5, "-Dcassandra.consistent.rangemovement=false");

        awaitInheritedKeyspaces(5, "intact", "scrubbed", "shrunk");
    }

    private static void joinNode(int number, String... jvmFlags) {
        CassandraNode node = cluster.addNode(cluster.describeNode(number)
                .putYaml("auto_bootstrap", true)
                .addJvmFlags(jvmFlags)
                .build());
        cluster.getAgent(number).launch();
        node.start();
        cluster.awaitSchemaAgreement();
        checks.awaitNodes();
    }

    /** A node opens all gaps of one log entry together. */
    private static void awaitInheritedKeyspaces(int number, String... expectedKeyspaces) {
        Polling.waitUntil(
                "node " + number + " has inherited a gap",
                () -> !listUncountedKeyspaces(number, "inherited").isEmpty());
        assertThat(listUncountedKeyspaces(number, "inherited")).containsOnly(expectedKeyspaces);
    }

    private static List<String> listUncountedKeyspaces(int number, String cause) {
        return checks.getKeyspaces(checks.backUpAllReplicas(), number, cause);
    }
}
