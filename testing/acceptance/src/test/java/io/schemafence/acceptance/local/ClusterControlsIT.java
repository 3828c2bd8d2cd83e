package io.schemafence.acceptance.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.RestoreChecker;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.workload.History;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.Workload;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shows that the fault controls and the checker have an effect, without which fault tests would pass vacuously. */
class ClusterControlsIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String INSERT = "INSERT INTO shop.orders (id) VALUES (?)";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings ->
                settings.nodeCount(2).cmsCount(1).disableServices().configureNodes(node -> node.pluginEnabled(false)));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 2}",
                "CREATE TABLE shop.orders (id int PRIMARY KEY)");
    }

    @Test
    void partitionDropsWritesUntilCleared() {
        cluster.partitionNodes(2);
        assertWritesFailUntil(cluster::clearMessageFilters);
    }

    @Test
    void pausedNodeAcknowledgesNoWriteUntilResumed() {
        cluster.getNode(2).pause();
        assertWritesFailUntil(cluster.getNode(2)::resume);
    }

    @Test
    void fixtureEndsTheFaultsOfAPausedNodeThatLags() {
        cluster.getNode(2).blockLogReplication();
        cluster.executeOnNode(1, ConsistencyLevel.ONE, "ALTER TABLE shop.orders ADD missed text");
        cluster.getNode(2).pause();
        Polling.waitUntil("node 2 is paused", cluster.getNode(2)::isPaused);
        cluster.getNode(1).kill();

        FIXTURE.endFaults();

        assertThat(cluster.executeOnNode(
                                2, ConsistencyLevel.ALL, "INSERT INTO shop.orders (id, missed) VALUES (-1, 'a')")
                        .wasApplied())
                .isTrue();
    }

    @Test
    void blockedLogReplicationKeepsNodeAtItsEpoch() {
        long initialEpoch = cluster.getNode(2).getEpoch();
        cluster.getNode(2).blockLogReplication();
        cluster.executeOnNode(1, ConsistencyLevel.ONE, "ALTER TABLE shop.orders ADD note text");
        assertThat(cluster.getNode(1).runNodetool("status").requireSuccess().stdout())
                .contains("UN  " + cluster.getNode(2).getAddress());
        assertThat(cluster.getNode(2).getEpoch()).isEqualTo(initialEpoch);

        cluster.clearMessageFilters();
        cluster.awaitSchemaAgreement();
        assertThat(cluster.getNode(2).getEpoch()).isGreaterThan(initialEpoch);
    }

    @Test
    void killedNodesKeepAcknowledgedWrites() {
        cluster.executeOnNode(1, ConsistencyLevel.ALL, INSERT, 7);
        cluster.getNodes().forEach(CassandraNode::kill);
        assertThat(cluster.getRunningNodes()).isEmpty();

        cluster.start();
        cluster.awaitConnectivity();
        assertThat(cluster.executeCql("SELECT id FROM shop.orders WHERE id = 7").all())
                .hasSize(1);
    }

    @Test
    void checkerAcceptsTheSourceAndReportsEachAlteration() throws IOException {
        Workload workload = new Workload(cluster.getSession(), WorkloadSettings.createLight(1));
        workload.createSchema(2);
        Polling.waitUntil("a column is added", () -> {
            workload.changeSchema();
            cluster.awaitSchemaAgreement();
            return !findAddedColumns().isEmpty();
        });
        workload.sendWrites(3000);
        Path historyFile = FIXTURE.createDirectory().resolve("history.jsonl");
        workload.getHistory().writeFile(historyFile);
        List<Operation> operations = History.readFile(historyFile);
        long endMicros = workload.getHistory().nextTimestamp();
        BackupWindow window = new BackupWindow(endMicros, endMicros, true);
        RestoreChecker checker = new RestoreChecker(cluster.getSession(), ConsistencyLevel.ALL);
        assertThat(checker.checkRestore(operations, window).requireNoViolation().rowCount())
                .isPositive();

        cluster.executeCql(
                "DELETE FROM workload0.table1 WHERE pk IN ?",
                IntStream.range(0, 20).boxed().toList());
        Operation oldestInsert = operations.stream()
                .filter(operation -> operation.kind() == Operation.Kind.INSERT
                        && operation.table().equals("workload0.table0")
                        && operation.partitionKey() == 0)
                .findFirst()
                .orElseThrow();
        cluster.executeCql(
                "INSERT INTO workload0.table0 (pk, ck, version, payload) VALUES (0, ?, ?, ?)",
                oldestInsert.clusteringKey(),
                oldestInsert.startMicros(),
                oldestInsert.generatePayload());
        Row column = findAddedColumns().get(0);
        cluster.executeDdl("ALTER TABLE workload0." + column.getString(0) + " DROP " + column.getString(1));

        assertThat(checker.checkRestore(operations, window).violations())
                .extracting(Violation::kind)
                .contains(Violation.Kind.MISSING_ROW, Violation.Kind.STALE_VALUE, Violation.Kind.MISSING_COLUMN);
    }

    private static List<Row> findAddedColumns() {
        return cluster
                .executeCql(
                        "SELECT table_name, column_name FROM system_schema.columns WHERE keyspace_name = ?",
                        "workload0")
                .all()
                .stream()
                .filter(row -> row.getString(1).startsWith("added"))
                .toList();
    }

    private static void assertWritesFailUntil(Runnable recovery) {
        assertThatThrownBy(() -> cluster.executeOnNode(1, ConsistencyLevel.ALL, INSERT, 1))
                .isInstanceOf(DriverException.class);
        recovery.run();
        Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptionsInstanceOf(DriverException.class)
                .until(() -> cluster.executeOnNode(1, ConsistencyLevel.ALL, INSERT, 1)
                        .wasApplied());
    }
}
