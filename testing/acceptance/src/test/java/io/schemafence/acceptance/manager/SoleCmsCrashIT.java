package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Cassandra flushes each entry of a node's own metadata log, but not the CMS's copy, which a crash can therefore lose. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SoleCmsCrashIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings ->
                settings.nodeCount(2).cmsCount(1).configureNodes(node -> node.putYaml("dynamic_snitch", false)));
    }

    @Test
    @Order(1)
    void backupIsRestorableAfterTheOnlyMemberLostTheDistributedLog() {
        SequenceTable table = new SequenceTable(cluster, "shop", 2);
        int rowCount = table.appendRows(50, 8);
        long acknowledgedEpoch = cluster.getNode(1).getEpoch();
        restartMemberWithoutDistributedLog();
        cluster.awaitConnectivity();

        JsonNode backup =
                cluster.runCli("backup", "--include", "shop.*", "--json").parseJson();

        assertThat(backup.path("status").asText()).as("%s", backup).isEqualTo("restorable");
        assertThat(backup.path("schema_epoch").asLong()).isGreaterThanOrEqualTo(acknowledgedEpoch);
        table.assertRestoresRows(cluster, backup, rowCount);
    }

    /** journal/batch-hint-of-replaced-table.md */
    @Test
    @Order(2)
    @ExpectedFailure("node 2 has the hinted row")
    void hintOfABatchKeepsItsOtherRowsIfNoLogDefinesItsDroppedTables() {
        cluster.getAgents().forEach(ManagedProcess::stop);
        cluster.executeDdl(
                "CREATE KEYSPACE batched WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}",
                "CREATE TABLE batched.kept (k int PRIMARY KEY) WITH speculative_retry = 'NONE'");
        CassandraNode recipient = cluster.getNode(2);
        recipient.stop();
        // With two dropped tables, at least one is not the hint's last update, whose end needs no definition.
        List.of(
                        "CREATE TABLE batched.first (k int PRIMARY KEY)",
                        "CREATE TABLE batched.second (k int PRIMARY KEY)",
                        "BEGIN UNLOGGED BATCH INSERT INTO batched.first (k) VALUES (1); INSERT INTO batched.second (k) VALUES (1);"
                                + " INSERT INTO batched.kept (k) VALUES (1); APPLY BATCH",
                        "DROP TABLE batched.first",
                        "DROP TABLE batched.second")
                .forEach(statement -> cluster.executeOnNode(1, ConsistencyLevel.ONE, statement));
        // A node that is behind two metadata snapshots gets the newer one instead of the entries.
        for (int index = 0; index < 2; index++) {
            cluster.getNode(1).getJmx().invoke(JmxClient.CMS_OPERATIONS, "snapshotClusterMetadata");
        }
        restartMemberWithoutDistributedLog();

        recipient.start();
        cluster.awaitConnectivity();

        Polling.waitUntil(
                "node 2 has received the hint",
                () -> hasHintedRow() || recipient.readLog().contains("Discarding a hint of a dropped table"));
        assertThat(hasHintedRow()).as("node 2 has the hinted row").isTrue();
    }

    private static boolean hasHintedRow() {
        return cluster.executeOnNode(2, ConsistencyLevel.ONE, "SELECT k FROM batched.kept WHERE k = 1")
                        .one()
                != null;
    }

    /** Leaves the log's keyspace as after a crash before its first flush or sync, and loses nothing else. */
    private static void restartMemberWithoutDistributedLog() {
        CassandraNode member = cluster.getNode(1);
        member.runNodetool("drain").requireSuccess();
        member.stop();
        Directories.deleteRecursively(member.getDataDirectory().resolve("system_cluster_metadata"));
        Directories.deleteRecursively(member.getStorageDirectory().resolve("commitlog"));
        member.start();
    }
}
