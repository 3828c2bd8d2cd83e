package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertFellBack;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Streamed rows are not in the commit log. Renewals are paused, so only a backup's fallback yields a base. */
class ContinuousStreamingIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private TestCluster cluster;

    @Test
    void bootstrapCleanupAndRepairEachCauseOneFallback() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .continuous(true)
                .configureNodes(node -> node.putYaml("hinted_handoff_enabled", false)));
        createTable("moved", 1);
        insertRows("moved.items", 0, 100, 1, ConsistencyLevel.ALL);
        takeBackup(cluster);
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("schedule", "pause");

        CassandraNode joined = cluster.addNode(
                cluster.describeNode(2).putYaml("auto_bootstrap", true).build());
        cluster.getAgent(2).start();
        joined.start();
        cluster.awaitConnectivity();
        Polling.waitUntil(
                "node 2 has a log",
                () -> !ContinuousBackups.readLogStatus(cluster, cluster.getAgent(2))
                        .getLogId()
                        .isEmpty());
        IntStream.range(0, 50).forEach(id -> cluster.executeCql("DELETE FROM moved.items WHERE id = ?", id));
        assertOneNodeFallsBack("moved.items");

        cluster.getNode(1).runNodetool("cleanup", "moved").requireSuccess();
        assertOneNodeFallsBack("moved.items");
        assertRestoresFromLog("moved.items", 100);

        createTable("repaired", 2);
        takeBackup(cluster);
        cluster.getNodes().forEach(node -> node.blockVerbs("MUTATION_REQ"));
        insertRows("repaired.items", 0, 10, 1, ConsistencyLevel.ONE);
        insertRows("repaired.items", 10, 20, 2, ConsistencyLevel.ONE);
        cluster.clearMessageFilters();
        cluster.getNode(1).runNodetool("repair", "repaired").requireSuccess();
        assertFellBack(cluster, takeBackup(cluster), "repaired.items");
        assertRestoresFromLog("repaired.items", 20);

        // The replicas agree, so this repair anticompacts and streams nothing.
        cluster.getNode(1).runNodetool("repair", "repaired").requireSuccess();
        assertRestoresFromLog("repaired.items", 40);
    }

    private void assertOneNodeFallsBack(String table) {
        String backupId = takeBackup(cluster);
        assertThat(ContinuousBackups.readTable(cluster, backupId, table))
                .extracting(stored -> stored.base().isPresent())
                .containsExactlyInAnyOrderElementsOf(List.of(true, false));
        assertRestoresTable(cluster, backupId, table);
    }

    private void assertRestoresFromLog(String table, int firstId) {
        insertRows(table, firstId, firstId + 20, 1, ConsistencyLevel.ALL);
        String backupId = takeBackup(cluster);
        assertUsedLog(cluster, backupId, table);
        assertRestoresTable(cluster, backupId, table);
    }

    private void createTable(String keyspace, int replicationFactor) {
        cluster.executeDdl(
                "CREATE KEYSPACE %s WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}"
                        .formatted(keyspace, replicationFactor),
                "CREATE TABLE " + keyspace + ".items (id int PRIMARY KEY, amount int)");
    }

    private void insertRows(String table, int firstId, int endId, int nodeNumber, ConsistencyLevel consistency) {
        IntStream.range(firstId, endId)
                .forEach(id -> cluster.executeOnNode(
                        nodeNumber, consistency, "INSERT INTO " + table + " (id, amount) VALUES (?, ?)", id, id));
    }
}
