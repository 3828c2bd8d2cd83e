package io.schemafence.acceptance.plugin;

import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Known issues of a node's Paxos state and commit log. Renewals are paused, so only backups store bases. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NodeStateIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static CassandraNode node;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "24h")
                .configureNodes(builder -> builder.pluginEnabled(false)
                        .heap("1g")
                        .putYaml("commitlog_segment_size", "64MiB")
                        .putYaml("native_transport_max_frame_size", "30MiB")
                        .putYaml("write_request_timeout", "60s")
                        .putYaml("commitlog_sync", "batch")
                        .addJvmFlags("-Dcassandra.disable_paxos_auto_repairs=true")));
        node = cluster.getNode(1);
        cluster.getAgent(1).runCli("javaagent");
        cluster.executeDdl(RestoredKeys.describeKeyspace("shop", 1), "CREATE TABLE shop.orders (id int PRIMARY KEY)");
        takeBackup(cluster);
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("schedule", "pause");
        takeBackup(cluster);
    }

    /** journal/large-update-ends-every-log.md */
    @Test
    @Order(1)
    @ExpectedFailure("log ID after an update of 17 MiB")
    void logResumesAfterARestartWithAnUnstoredOversizedUpdate() {
        cluster.executeDdl("CREATE TABLE shop.documents (id int PRIMARY KEY, parts list<blob>)");
        takeBackup(cluster);
        String expectedLogId = readLogId();
        restartWithUnstoredUpdate(1);
        assertThat(readLogId()).isNotEmpty().isEqualTo(expectedLogId);

        restartWithUnstoredUpdate(17);

        assertThat(readLogId()).as("log ID after an update of 17 MiB").isEqualTo(expectedLogId);
    }

    /** journal/stale-paxos-state-stops-points.md */
    @Test
    @Order(2)
    void tableWithTheIdOfADroppedTableIsRestorable() {
        UUID tableId = UUID.randomUUID();
        cluster.executeDdl("CREATE TABLE shop.locks (id int PRIMARY KEY, note text) WITH ID = " + tableId);
        cluster.executeCql("INSERT INTO shop.locks (id, note) VALUES (1, 'first') IF NOT EXISTS");
        cluster.executeDdl(
                "DROP TABLE shop.locks", "CREATE TABLE shop.locks (id int PRIMARY KEY) WITH ID = " + tableId);
        // A promise without a proposal, as the prepare phase of a later transaction leaves it.
        cluster.executeCql(
                "UPDATE system.paxos SET in_progress_ballot = now() WHERE row_key = int_as_blob(1) AND cf_id = ?",
                tableId);
        node.flushTables("system", "paxos");

        assertThat(backUpAndDropTable("shop.locks", "the Paxos state cannot be read"))
                .as("status with the Paxos state of a dropped table")
                .isEqualTo("restorable");
    }

    /** journal/paxos-repair-resurrects-purged-rows.md */
    @Test
    @Order(3)
    void tableWithAnOldUnfinishedTransactionIsRestorable() {
        UUID tableId = UUID.randomUUID();
        cluster.executeDdl(
                "CREATE TABLE shop.leases (id int PRIMARY KEY) WITH gc_grace_seconds = 0 AND ID = " + tableId);
        cluster.executeCql("INSERT INTO shop.leases (id) VALUES (1) IF NOT EXISTS");
        takeBackup(cluster, "--include", "shop.leases");
        // A single node commits without a message that could be dropped, so this reverts the commit to its proposal.
        String condition = " WHERE row_key = int_as_blob(1) AND cf_id = " + tableId;
        Row commit = cluster.executeCql(
                        "SELECT most_recent_commit, most_recent_commit_at, most_recent_commit_version FROM system.paxos"
                                + condition)
                .one();
        cluster.executeCql(
                "UPDATE system.paxos SET proposal = ?, proposal_ballot = ?, proposal_version = ?,"
                        + " most_recent_commit = null, most_recent_commit_at = null, most_recent_commit_version = null"
                        + condition,
                commit.getByteBuffer(0),
                commit.getUuid(1),
                commit.getInt(2));

        assertThat(backUpAndDropTable("shop.leases", "older than gc_grace_seconds"))
                .as("status with a proposal older than gc_grace_seconds")
                .isEqualTo("restorable");
    }

    /** Returns the backup's status. Unless that is restorable, its reason must contain {@code expectedReason}. */
    private static String backUpAndDropTable(String table, String expectedReason) {
        JsonNode backup = cluster.runCli("backup", "--include", table, "--json").parseJson();
        cluster.executeDdl("DROP TABLE " + table);
        String status = backup.path("status").asText();
        if (!status.equals("restorable")) {
            assertThat(backup.path("reason").asText()).contains(expectedReason);
        }
        return status;
    }

    /** Ends with a backup, which makes the agent read the update. */
    private static void restartWithUnstoredUpdate(int mebibytes) {
        cluster.getAgent(1).stop();
        cluster.executeCql(
                "INSERT INTO shop.documents (id, parts) VALUES (1, ?)",
                Collections.nCopies(mebibytes, ByteBuffer.allocate(1 << 20)));
        restartNodeWithoutAgent();
        cluster.start();
        takeBackup(cluster);
    }

    private static void restartNodeWithoutAgent() {
        cluster.getAgent(1).stop();
        node.stop();
        node.start();
        cluster.awaitConnectivity();
    }

    private static String readLogId() {
        return ContinuousBackups.readLogStatus(cluster, cluster.getAgent(1)).getLogId();
    }
}
