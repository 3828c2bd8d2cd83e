package io.schemafence.acceptance.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.dataset.KindWriter;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.TableKind;
import io.schemafence.testkit.process.Polling;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster with every {@link TableKind} is destroyed under load, after crashes of one node at a time. */
class TableKindsRecoveryIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int CRASH_COUNT = Integer.getInteger("kinds.crashes", 1);
    private static final long SEED = Long.getLong("kinds.seed", 1);
    private static final int WRITE_RATE = Integer.getInteger("kinds.write.rate", 50);
    private static final int ACCORD_WRITE_RATE = 10;

    private final URI repository = FIXTURE.createDirectory().toUri();
    private final List<KindWriter> writers = Stream.of(TableKind.values())
            .map(kind -> new KindWriter(kind, SEED, 100, false))
            .toList();

    @Test
    void latestPointRestoresEveryWriteThatWasAcknowledgedBeforeIt() {
        String completeId;
        try (TestCluster source = startCluster()) {
            completeId = runTrafficUntilDisaster(source);
        }
        try (TestCluster target = startCluster();
                RowClient client = TestNodes.openClient(target.getNode(1))) {
            JsonNode window = target.runJson("list", "--recovery-window").path("recovery_window");
            List<String> omittedTables = window.path("omitted_tables")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();

            target.runJson("restore", "latest-point");

            // On an overloaded machine, Accord's sync point can miss a point that follows the complete one.
            assertThat(omittedTables).isSubsetOf(TableKind.ACCORD.getTable());
            for (KindWriter writer : writers) {
                Instant time = BackupId.parse(
                                omittedTables.contains(writer.getKind().getTable())
                                        ? completeId
                                        : window.path("latest_id").asText())
                        .parseTime();
                int checkedCount = writer.checkTable(client, time);
                System.out.println("Checked " + checkedCount + " writes of " + writer.getKind());
                assertThat(checkedCount)
                        .as("checked writes of %s", writer.getKind())
                        .isPositive();
            }
            assertThat(target.executeCql("SELECT added FROM " + TableKind.DELETED_COUNTER.getTable() + " LIMIT 1"))
                    .hasSize(1);
            assertThat(target.executeCql("SELECT n FROM kinds.late_counter"))
                    .map(row -> row.getLong(0))
                    .containsExactly(1L);
        }
    }

    /** Returns the last point that was seen to hold every table. */
    private String runTrafficUntilDisaster(TestCluster source) {
        writers.forEach(writer ->
                source.executeDdl(writer.getKind().listCreateStatements(3).toArray(String[]::new)));
        ContinuousBackups.takeBackup(source);
        AtomicBoolean isDone = new AtomicBoolean();
        try (RowClient client = TestNodes.openClient(source.getNode(1))) {
            List<CompletableFuture<Void>> traffic = writers.stream()
                    .map(writer -> CompletableFuture.runAsync(
                            () -> writer.writeUntil(
                                    client,
                                    writer.getKind() == TableKind.ACCORD ? ACCORD_WRITE_RATE : WRITE_RATE,
                                    isDone::get),
                            task -> new Thread(task, "writer").start()))
                    .toList();
            try {
                for (int index = 0; index < CRASH_COUNT; index++) {
                    crashAndRepairNode(source, (int) ((SEED + index) % 3) + 1);
                }
                // No backup has this schema.
                source.executeDdl(
                        "ALTER TABLE " + TableKind.DELETED_COUNTER.getTable() + " ADD added counter",
                        "CREATE TABLE kinds.late_counter (k int PRIMARY KEY, n counter)");
                source.executeCql("UPDATE kinds.late_counter SET n = n + 1 WHERE k = 1");
                String pointId = ContinuousBackups.awaitNewPoint(source);
                assertThat(source.runJson("show", pointId).path("status").asText())
                        .isEqualTo("restorable");
                writers.forEach(writer -> writer.acceptRepeatedIncrements(client));
                assertThat(traffic).noneMatch(CompletableFuture::isDone);
                source.getManagers().forEach(ServiceProcess::kill);
                source.getAgents().forEach(ServiceProcess::kill);
                source.getNodes().forEach(CassandraNode::kill);
                return pointId;
            } finally {
                isDone.set(true);
                traffic.forEach(CompletableFuture::join);
            }
        }
    }

    private void crashAndRepairNode(TestCluster source, int number) {
        awaitMoreWrites();
        for (CassandraNode node : source.getNodes()) {
            node.flushTables("kinds");
            node.compactTables("kinds", TableKind.EXPIRING.toString(), TableKind.PURGING.toString());
        }
        awaitMoreWrites();
        source.getNode(number).kill();
        awaitMoreWrites();
        source.start();
        source.awaitConnectivity();
        // Cassandra's own step for Accord fails with "Attempted to compute a route from empty keys or ranges".
        for (String keyspace : List.of("kinds", "volatile_kinds", "system_auth")) {
            Polling.waitUntil(
                    "node " + number + " has repaired " + keyspace,
                    () -> source.getNode(number)
                                    .runNodetool("repair", "--full", "--skip-accord", keyspace)
                                    .exitCode()
                            == 0);
        }
    }

    private void awaitMoreWrites() {
        List<Long> counts = writers.stream().map(KindWriter::countAcknowledged).toList();
        for (int index = 0; index < writers.size(); index++) {
            KindWriter writer = writers.get(index);
            long expectedCount = counts.get(index) + 20;
            Polling.waitUntil(writer.getKind() + " has more writes", () -> writer.countAcknowledged() >= expectedCount);
        }
    }

    private TestCluster startCluster() {
        // A node's catch-up can last for its whole limit, by default 900 s (journal/accord-shutdown-blocks-start.md).
        // By default, a node with Accord does not start after a crash.
        Map<String, Object> accord = Map.of(
                "enabled",
                true,
                "catchup_on_start_fail_latency",
                "90s",
                "journal",
                Map.of("stop_marker_failure_policy", "ALLOW_UNSAFE_STARTUP"));
        return FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .repository(repository)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "150s")
                .configureNodes(
                        node -> node.putYaml("accord", accord).addJvmFlags("-Dcassandra.system_auth.default_rf=3")));
    }
}
