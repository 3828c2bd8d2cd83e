package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.readContents;
import static io.schemafence.acceptance.schema.KeyspaceContents.readRows;
import static io.schemafence.acceptance.schema.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores data-only and incomplete backups, which need an explicit choice. */
class UnprovenBackupIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster target;
    private static String incompleteId;
    private static String dataOnlyId;
    private static String laggingHostId;
    private static List<String> stableRows;

    /** Node 3 misses the last schema changes, and the only CMS member is killed. */
    @BeforeAll
    static void createBackups() {
        URI repository = FIXTURE.createDirectory().toUri();
        CompletableFuture<TestCluster> targetStart =
                FIXTURE.startClusterAsync(settings -> settings.nodeCount(1).repository(repository));
        try (TestCluster source = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .repository(repository)
                .putConfig("backup.barrier_timeout", "15s")
                .putConfig("backup.unreachable_node_timeout", "5s"))) {
            source.executeDdl(
                    "CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3}",
                    "CREATE TABLE shop.orders (id int PRIMARY KEY)",
                    "CREATE TABLE shop.stable (id int PRIMARY KEY, value text)");
            source.executeOnNode(
                    1, ConsistencyLevel.ALL, "INSERT INTO shop.stable (id, value) VALUES (1, 'unchanged')");
            stableRows = readRows(source, "shop", "stable");
            backUpWithStatus(source, "restorable");
            source.getAgent(2).kill();
            source.getAgent(3).kill();
            incompleteId = backUpWithStatus(source, "incomplete");
            source.start();

            laggingHostId = source.getNode(3).getHostId();
            source.getNode(3).blockLogReplication();
            source.executeOnNode(2, ConsistencyLevel.ONE, "ALTER TABLE shop.orders ADD note text");
            source.executeOnNode(2, ConsistencyLevel.ONE, "CREATE TABLE shop.late (id int PRIMARY KEY)");
            source.executeOnNode(
                    2, ConsistencyLevel.QUORUM, "INSERT INTO shop.orders (id, note) VALUES (1, 'new column')");
            source.getNode(1).kill();
            dataOnlyId = backUpWithStatus(source, "data_only");
        }
        target = targetStart.join();
    }

    @Test
    void dataOnlyBackupNeedsAChoiceOfSchema() {
        assertRefused(target.runCli("restore", dataOnlyId), "--schema-from newest");

        target.runJson(
                "restore",
                dataOnlyId,
                "--schema-from",
                "newest",
                "--rename",
                "shop=newest",
                "--replication",
                "datacenter1=1");

        assertThat(target.executeCql("SELECT note FROM newest.orders").one().getString(0))
                .isEqualTo("new column");
    }

    @Test
    void laggingNodesSchemaIsRefusedOnlyForTheTablesThatItDoesNotDescribe() {
        assertRefused(
                target.runCli("restore", dataOnlyId, "--schema-from", laggingHostId, "--rename", "shop=lagging"),
                "Table shop.orders: the file holds column note",
                "Table shop.late is in the backup");

        target.runJson(
                "restore",
                dataOnlyId,
                "--schema-from",
                laggingHostId,
                "--include",
                "shop.stable",
                "--rename",
                "shop=lagging",
                "--replication",
                "datacenter1=1");

        assertThat(readContents(target, "lagging").rows()).containsExactlyElementsOf(stableRows);
    }

    @Test
    void targetsOwnSchemaIsCheckedAgainstEveryHeader() {
        target.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.orders (id int PRIMARY KEY, note int)");
        assertRefused(
                target.runCli("restore", dataOnlyId, "--schema-from", "target", "--include", "shop.orders"),
                "note as regular text");
        target.executeDdl(
                "DROP TABLE shop.orders", "CREATE TABLE shop.orders (id int PRIMARY KEY, note text, extra int)");

        target.runJson("restore", dataOnlyId, "--schema-from", "target", "--include", "shop.orders");

        assertThat(target.executeCql("SELECT note FROM shop.orders").one().getString(0))
                .isEqualTo("new column");
    }

    @Test
    void incompleteBackupIsRestoredOnlyOnRequestAndListsTheRangesAtRisk() {
        assertRefused(target.runCli("restore", incompleteId, "--rename", "shop=partial"), "--allow-incomplete");

        JsonNode restore = target.runJson(
                "restore",
                incompleteId,
                "--rename",
                "shop=partial",
                "--replication",
                "datacenter1=1",
                "--allow-incomplete");

        assertThat(restore.get("warnings").toString()).containsPattern("token ranges \\(-?\\d+, -?\\d+]");
        assertThat(readRows(target, "partial", "stable")).isEqualTo(stableRows);
    }

    private static String backUpWithStatus(TestCluster cluster, String expectedStatus) {
        JsonNode backup = cluster.runCli("backup", "--json").parseJson();
        assertThat(backup.path("status").asText()).as(backup.toString()).isEqualTo(expectedStatus);
        return backup.get("id").asText();
    }
}
