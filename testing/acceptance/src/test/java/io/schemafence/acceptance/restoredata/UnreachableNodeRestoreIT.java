package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.awaitNoPendingNodes;
import static io.schemafence.acceptance.restoredata.Restores.awaitRestore;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpBaseItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.readProblems;
import static io.schemafence.acceptance.restoredata.Restores.startRestoreWithFault;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores while a node or its agent is down. Each test has its own keyspace, and starts from three running nodes. */
class UnreachableNodeRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Set<Integer> UNDELETED_KEYS =
            IntStream.range(50, 100).boxed().collect(toSet());

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.cmsCount(1)
                .configureNodes(Restores::isolateReplicas)
                .configureEachNode((number, node) -> node.datacenter(number == 3 ? "remote" : "datacenter1")));
    }

    @Test
    void nodeThatWasDownIsFilledOnItsReturnWithoutTheRowsDeletedMeanwhile() {
        createAndBackUpPurgeableItems("saved");
        cluster.executeDdl(
                "CREATE TABLE saved.people (k int PRIMARY KEY, city int)",
                "CREATE INDEX ON saved.people (city) USING 'sai'");
        IntStream.range(0, 20)
                .forEach(key -> cluster.executeCql("INSERT INTO saved.people (k, city) VALUES (?, ?)", key, key % 2));
        String backupId =
                cluster.runJson("backup", "--include", "saved.*").get("id").asText();
        String address = cluster.getNode(3).getAddress();
        cluster.getNode(3).kill();

        assertCompleted(cluster.runJson(
                "restore", backupId, "--include", "saved.items", "--rename", "saved=definitions", "--schema-only"));
        JsonNode restore = cluster.runJson("restore", backupId, "--rename", "saved=recorded");
        List<JsonNode> audit = cluster.readOperationAudit();
        JsonNode readOnly = cluster.runJson(
                "restore", backupId, "--include", "saved.items", "--rename", "saved=unrecorded", "--read-only");

        assertThat(cluster.readOperationAudit()).isEqualTo(audit);
        assertThat(restore.get("pending_nodes").findValuesAsText("address")).containsExactly(address);
        assertThat(restore.get("datacenters_without_local_quorum"))
                .map(JsonNode::asText)
                .containsExactly("remote");
        assertThat(cluster.runJson(
                                "restore",
                                backupId,
                                "--include",
                                "saved.items",
                                "--rename",
                                "saved=nearby",
                                "--replication",
                                "datacenter1=2")
                        .get("pending_nodes"))
                .isEmpty();
        assertThat(readOnly.get("pending_nodes").findValuesAsText("address")).containsExactly(address);
        assertThat(cluster.runCli("restore", backupId, "--rename", "saved=single", "--replication", "remote=1")
                        .stderr())
                .contains("nothing was changed", "Fewer than a quorum", address);
        deleteAndPurgeRows("recorded");
        deleteAndPurgeRows("unrecorded");
        cluster.getManager(1).kill();
        cluster.getManager(1).start();
        assertThat(readProblems(cluster, "restore_pending_nodes"))
                .contains(
                        address, restore.get("id").asText(), readOnly.get("id").asText());

        cluster.start();
        cluster.awaitConnectivity();

        awaitNoPendingNodes(cluster);
        awaitRestore(
                cluster,
                restore.get("id").asText(),
                "shows no pending node",
                shown -> shown.get("pending_nodes").isEmpty());
        assertThat(readLocalKeys(cluster, 3, "SELECT k FROM recorded.items")).isEqualTo(UNDELETED_KEYS);
        assertThat(readLocalKeys(cluster, 3, "SELECT k FROM unrecorded.items")).isEqualTo(UNDELETED_KEYS);
        assertThat(readLocalKeys(cluster, 3, "SELECT k FROM recorded.people WHERE city = 1"))
                .hasSize(10);
        Polling.waitUntil(
                "the fill records are deleted",
                () -> cluster.getNodes().stream()
                        .flatMap(node -> TableFiles.listFiles(node.getDataDirectory()).stream())
                        .noneMatch(file -> file.toString().endsWith(".fill")));
    }

    @Test
    void agentThatWasPausedDuringTheImportBringsBackNoDeletedRow() throws IOException {
        String backupId = createAndBackUpPurgeableItems("paused");
        cluster.executeDdl("DROP TABLE paused.items");
        String restoreId = startRestoreWithFault(FIXTURE, cluster, cluster.getAgent(3)::pause, backupId);
        assertCompleted(awaitEnd(cluster, restoreId));
        deleteAndPurgeRows("paused");

        cluster.getAgent(3).resume();

        awaitNoPendingNodes(cluster);
        assertThat(readLocalKeys(cluster, 3, "SELECT k FROM paused.items")).isEqualTo(UNDELETED_KEYS);
        assertThat(TableFiles.listStagedFiles(cluster.getNode(3))).isEmpty();
    }

    @Test
    void backupDoesNotCountAPendingNodeUntilItIsFilled() throws IOException {
        String backupId = createAndBackUpBaseItems(cluster, "counted", 3);
        cluster.executeCql("TRUNCATE counted.items");
        // A node accepts no stream while its last TRUNCATE may still be running on other nodes.
        cluster.getNode(3).runNodetool("settimeout", "truncate", "3600000").requireSuccess();
        assertCompleted(
                awaitEnd(cluster, startRestoreWithFault(FIXTURE, cluster, cluster.getAgent(3)::kill, backupId)));
        cluster.getAgent(3).start();
        cluster.getAgent(2).kill();

        JsonNode withPendingNode =
                cluster.runCli("backup", "--include", "counted.*", "--json").parseJson();
        cluster.getNode(3).runNodetool("settimeout", "truncate", "1").requireSuccess();
        awaitNoPendingNodes(cluster);

        assertThat(withPendingNode.get("status").asText())
                .as(withPendingNode.toString())
                .isEqualTo("incomplete");
        assertThat(withPendingNode.get("uncounted_replicas").findValuesAsText("cause"))
                .containsExactly("restore_pending");
        assertThat(readLocalKeys(cluster, 3, "SELECT k FROM counted.items")).hasSize(100);
        assertThat(cluster.runJson("backup", "--include", "counted.*")
                        .get("coverage")
                        .asText())
                .isEqualTo("quorum");
    }

    private static String createAndBackUpPurgeableItems(String keyspace) {
        Restores.createBaseItems(cluster, keyspace, 3);
        cluster.executeDdl("ALTER TABLE " + keyspace + ".items WITH gc_grace_seconds = 0");
        return Restores.backUpKeyspace(cluster, keyspace);
    }

    /** Deletes the keys below 50, and leaves no tombstone of them. */
    private static void deleteAndPurgeRows(String keyspace) {
        cluster.executeOnNode(
                1,
                ConsistencyLevel.QUORUM,
                "DELETE FROM " + keyspace + ".items WHERE k IN ?",
                IntStream.range(0, 50).boxed().toList());
        long second = Instant.now().getEpochSecond();
        Polling.waitUntil("the tombstones have expired", () -> Instant.now().getEpochSecond() > second);
        cluster.getRunningNodes().forEach(node -> {
            node.flushTables(keyspace, "items");
            node.compactTables(keyspace, "items");
        });
    }
}
