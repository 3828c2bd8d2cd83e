package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes the replication of keyspaces, before and after schemafence is installed. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReplicationGapIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int ROW_COUNT = 300;

    private static TestCluster cluster;
    private static GapChecks checks;
    private static SequenceTable unrepaired;
    private static SequenceTable repaired;
    private static SequenceTable rebuilt;

    @BeforeAll
    static void changeReplicationBeforeInstallation() {
        cluster = FIXTURE.createCluster(settings ->
                GapChecks.configureCluster(settings).cmsCount(1).configureNodes(node -> node.pluginEnabled(false)));
        checks = new GapChecks(cluster);
        cluster.getNodes().forEach(CassandraNode::launch);
        cluster.getNodes().forEach(CassandraNode::awaitReady);
        cluster.awaitConnectivity();
        unrepaired = createTable("unrepaired", 1, 3);
        repaired = createTable("repaired", 1, 3);
        rebuilt = createTable("rebuilt", 1, 2);
        checks.runNodetool(1, "repair", "repaired");
        cluster.executeDdl("CREATE TABLE repaired.newer (id int PRIMARY KEY)");
        rebuildAllNodes("rebuilt");
        cluster.getNode(1).stop();
        cluster.start();
        cluster.getAgents().forEach(agent -> agent.runCli("javaagent"));
        checks.awaitNodes();
    }

    @Test
    @Order(1)
    void firstBackupCountsReplicasThatWereRepairedOrRebuiltBeforeInstallation() {
        JsonNode backup = checks.backUpWithoutAgent(1, repaired, rebuilt);

        GapChecks.assertQuorum(backup);
        repaired.assertRestoresRows(cluster, backup, ROW_COUNT);
        rebuilt.assertRestoresRows(cluster, backup, ROW_COUNT);
    }

    @Test
    @Order(2)
    void increaseBeforeInstallationIsNamedWithItsRemedy() {
        JsonNode backup = checks.backUpWithoutAgent(1, unrepaired);

        checks.assertUncounted(backup, 2, "replication_changed");
        String remedy =
                "`nodetool repair --full unrepaired` on " + cluster.getNode(2).getAddress();
        assertThat(cluster.runCli("show", backup.path("id").asText()).stdout()).contains(remedy);
        assertThat(cluster.runCli("backup", "--dry-run").stdout()).contains(remedy);
        CommandResult status = cluster.runCli("status");
        assertThat(status.exitCode()).isEqualTo(1);
        assertThat(status.stdout()).contains(remedy);
    }

    @Test
    @Order(3)
    void savingEveryReplicaIsEnough() {
        JsonNode backup = cluster.runJson("backup");

        assertThat(backup.path("coverage").asText()).isEqualTo("all");
        assertThat(checks.getCauses(backup, 1))
                .as("node 1 restarted before the installation")
                .contains("crashed");
        unrepaired.assertRestoresRows(cluster, backup, ROW_COUNT);
    }

    @Test
    @Order(4)
    void increaseCountsOnlyAfterARepairOfAllReplicas() {
        SequenceTable table = createTable("widened", 1, 3);
        // Each of these can copy a range from the other empty replica.
        rebuildAllNodes("widened");
        checks.runNodetool(
                2,
                "repair",
                "--full",
                "-hosts",
                cluster.getNode(2).getAddress(),
                "-hosts",
                cluster.getNode(3).getAddress(),
                "widened");
        checks.assertUncounted(checks.backUpWithoutAgent(1, table), 2, "replication_changed");

        checks.runNodetool(1, "repair", "widened");
        JsonNode backup = checks.backUpWithoutAgent(1, table);

        GapChecks.assertQuorum(backup);
        table.assertRestoresRows(cluster, backup, ROW_COUNT);
    }

    @Test
    @Order(5)
    void decreaseLeavesNoQuorumOfEarlierWrites() {
        SequenceTable table = new SequenceTable(cluster, "narrowed", 3);
        checks.runNodetool(1, "repair", "--full", "narrowed");
        cluster.getNode(2).blockVerbs("MUTATION_REQ");
        table.appendRows(ROW_COUNT, 8);
        cluster.clearMessageFilters();
        cluster.executeDdl("ALTER KEYSPACE narrowed" + SequenceTable.formatReplication(2));

        checks.assertUncounted(checks.backUpWithoutAgent(1, table), 2, "replication_changed");
    }

    @Test
    @Order(6)
    void repairClosesTheEpochThatACmsRecoverySkips() throws IOException {
        SequenceTable table = new SequenceTable(cluster, "recovered", 3);
        table.appendRows(ROW_COUNT, 8);
        CassandraNode node = cluster.getNode(1);
        Object dumpFile = node.getJmx()
                .invoke("org.apache.cassandra.tcm:type=CMSOperations", "dumpClusterMetadata")
                .orElseThrow();
        node.stop();
        node.setCommandMapper(command -> {
            List<String> recovery = new ArrayList<>(command);
            recovery.add(1, "-Dcassandra.unsafe_boot_with_clustermetadata=" + dumpFile);
            return recovery;
        });
        node.start();
        node.setCommandMapper(UnaryOperator.identity());
        Files.delete(Path.of(dumpFile.toString()));
        cluster.awaitConnectivity();
        checks.awaitNodes();
        cluster.executeDdl("CREATE KEYSPACE after_recovery" + SequenceTable.formatReplication(3));
        checks.assertUncounted(checks.backUpWithoutAgent(3, table), 2, "log_unreadable");

        checks.runNodetool(1, "repair", "--full", "recovered");
        JsonNode backup = checks.backUpWithoutAgent(3, table);

        GapChecks.assertQuorum(backup);
        table.assertRestoresRows(cluster, backup, ROW_COUNT);
    }

    @Test
    @Order(7)
    void keyspaceWithoutAGapCountsDespiteALongRepairHistory() {
        createTable("scanned", 1, 3);
        int pageCount = 1_000;
        String insert = "INSERT INTO system_distributed.parent_repair_history (parent_id) VALUES (now()); ";
        PreparedStatement page =
                cluster.getSession().prepare("BEGIN UNLOGGED BATCH " + insert.repeat(200) + "APPLY BATCH");
        IntStream.range(0, pageCount)
                .parallel()
                .forEach(index -> cluster.getSession().execute(page.bind()));
        cluster.getNode(2).stop();
        cluster.getNode(2).start();
        cluster.awaitConnectivity();
        checks.awaitNodes();

        SequenceTable table = new SequenceTable(cluster, "created_during_scan", 3);
        cluster.getAgent(3).kill();
        JsonNode backup =
                cluster.runCli("backup", "--json", "--include", table.getName()).parseJson();

        GapChecks.assertQuorum(backup);
        assertThat(countHistoryPagesRead()).isZero();
    }

    private static long countHistoryPagesRead() {
        return cluster.executeOnNode(
                        2,
                        ConsistencyLevel.ONE,
                        "SELECT count FROM system_views.coordinator_scan_latency"
                                + " WHERE keyspace_name = 'system_distributed' AND table_name = 'parent_repair_history'")
                .one()
                .getLong(0);
    }

    private static SequenceTable createTable(String keyspace, int factorBefore, int factorAfter) {
        SequenceTable table = new SequenceTable(cluster, keyspace, factorBefore);
        table.appendRows(ROW_COUNT, 8);
        cluster.executeDdl("ALTER KEYSPACE " + keyspace + SequenceTable.formatReplication(factorAfter));
        return table;
    }

    private static void rebuildAllNodes(String keyspace) {
        IntStream.rangeClosed(1, 3)
                .parallel()
                .forEach(number -> checks.runNodetool(number, "rebuild", "-ks", keyspace));
    }
}
