package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static io.schemafence.acceptance.restoredata.SafetyBackups.assertNoWriteIsLost;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A coordinator runs the triggers of its own schema, so one that lags or is partitioned does not see the write block. */
class LaggingCoordinatorIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String QUORUM_WARNING = "only for writes at QUORUM or LOCAL_QUORUM";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(4)
                .cmsCount(1)
                .configureEachNode((number, node) -> node.datacenter(number == 4 ? "remote" : "datacenter1")
                        // Only v1 acknowledges a transaction before any replica has committed it.
                        .putYaml("paxos_variant", number == 1 ? "v1" : "v2")
                        .putYaml("cas_contention_timeout", "60s")
                        .putYaml("write_request_timeout", "60s")
                        .putYaml("native_transport_timeout", "60s")));
    }

    /** If replicas tell a coordinator that it lags, it catches up and sends the write again, without the triggers. */
    @Test
    void replaceLosesNoWriteWhoseCoordinatorLearnsOfTheBlockAfterTheSafetySnapshot() {
        String backupId = createAndBackUpItems("shop", "'datacenter1': 3");
        SafetyBackups.throttleUploads(cluster, "shop");
        String address = cluster.getNode(3).getAddress();
        Node coordinator = CqlSessions.awaitNode(cluster.getSession(), address);
        cluster.getAgent(3).kill();
        JsonNode plan = cluster.runJson("restore", backupId, "--replace", "--dry-run");
        cluster.getNode(3).blockLogReplication();

        String restoreId = startRestore(cluster, backupId, "--replace", "--yes");
        SafetyBackups.awaitSnapshots(cluster, 2);
        int logLength = cluster.getNode(1).readLog().length();
        Set<Integer> acknowledgedKeys = ConcurrentHashMap.newKeySet();
        List<CompletableFuture<Boolean>> writes = IntStream.range(1000, 1010)
                .mapToObj(key -> cluster.getSession()
                        .executeAsync(SimpleStatement.newInstance(
                                        "INSERT INTO shop.items (k) VALUES (?)" + (key < 1005 ? " IF NOT EXISTS" : ""),
                                        key)
                                .setNode(coordinator))
                        .handle((result, failure) -> failure == null && acknowledgedKeys.add(key))
                        .toCompletableFuture())
                .toList();
        Polling.waitUntil(
                "a replica has answered the lagging coordinator",
                () -> writes.stream().skip(5).allMatch(CompletableFuture::isDone)
                        || cluster.getNode(1).readLog().indexOf("is behind", logLength) >= 0);
        cluster.clearMessageFilters();
        writes.forEach(CompletableFuture::join);
        SafetyBackups.resumeUploads(cluster);
        JsonNode restore = awaitEnd(cluster, restoreId);

        assertCompleted(restore);
        assertNoWriteIsLost(cluster, "shop", restore, acknowledgedKeys);
        for (JsonNode document : List.of(plan, restore)) {
            assertThat(document.get("warnings").valueStream().map(JsonNode::asText))
                    .filteredOn(warning -> warning.contains(QUORUM_WARNING))
                    .singleElement()
                    .asString()
                    .contains(address);
        }
    }

    @Test
    void replaceEndsBeforeTheDropIfAPartitionedNodeAcknowledgesWrites() {
        String backupId = createAndBackUpItems("split", "'datacenter1': 3");
        cluster.partitionNodes(3);

        CompletableFuture<CommandResult> restore =
                cluster.getCli().runAsync("restore", backupId, "--replace", "--yes", "--json");
        Set<Integer> acknowledgedKeys = new HashSet<>();
        Polling.waitUntil("the restore has ended", () -> {
            int key = 1000 + acknowledgedKeys.size();
            cluster.executeOnNode(3, ConsistencyLevel.LOCAL_ONE, "INSERT INTO split.items (k) VALUES (?)", key);
            acknowledgedKeys.add(key);
            return restore.isDone();
        });
        cluster.clearMessageFilters();
        cluster.awaitAllNodesLive();
        cluster.awaitSchemaAgreement();

        assertThat(restore.join().exitCode()).as("%s", restore.join()).isOne();
        assertThat(restore.join().stdout()).contains(cluster.getNode(3).getAddress(), "cannot be blocked");
        assertThat(cluster.executeOnNode(1, ConsistencyLevel.ALL, "SELECT k FROM split.items")
                        .map(row -> row.getInt(0))
                        .all())
                .containsAll(acknowledgedKeys);
    }

    @Test
    void replaceIsRefusedIfUnreachableNodesAreALocalQuorum() {
        String backupId = createAndBackUpItems("regions", "'datacenter1': 3, 'remote': 1");
        cluster.getAgent(4).kill();

        CommandResult refusal = cluster.runCli("restore", backupId, "--replace", "--yes");

        assertThat(refusal.exitCode()).as("%s", refusal).isOne();
        assertThat(refusal.stderr()).contains("datacenters [remote]", "--skip-safety-backup");
        assertCompleted(cluster.runJson("restore", backupId, "--replace", "--yes", "--skip-safety-backup"));
    }

    /** The safety backup commits such a transaction by proposing it again, which the block must allow. */
    @Test
    void safetyBackupHoldsAnAcknowledgedTransactionThatNoReplicaHasCommitted() {
        String backupId = createAndBackUpItems("pending", "'datacenter1': 2");
        Set<Integer> keys = Set.copyOf(IntStream.range(1000, 1030).boxed().toList());
        cluster.getNodes().forEach(node -> node.blockVerbs("PAXOS_COMMIT_REQ"));
        keys.forEach(key -> cluster.executeOnNode(
                1, ConsistencyLevel.ANY, "INSERT INTO pending.items (k) VALUES (?) IF NOT EXISTS", key));
        cluster.clearMessageFilters();

        JsonNode restore = cluster.runJson("restore", backupId, "--replace", "--yes");

        assertNoWriteIsLost(cluster, "pending", restore, keys);
        assertThat(restore.get("warnings")).isEmpty();
    }

    private static String createAndBackUpItems(String keyspace, String replicationFactors) {
        cluster.executeDdl(
                "CREATE KEYSPACE " + keyspace + " WITH replication = {'class': 'NetworkTopologyStrategy', "
                        + replicationFactors + "}",
                "CREATE TABLE " + keyspace + ".items (k int PRIMARY KEY, v blob)");
        TableRows.insertBlobs(cluster, keyspace + ".items", 0, 1, 10);
        return cluster.runJson("backup", "--include", keyspace + ".*").get("id").asText();
    }
}
