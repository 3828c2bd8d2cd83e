package io.schemafence.acceptance.retention;

import static io.schemafence.acceptance.retention.ClusterOperator.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.agent.reuse.LocalCache;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.CrashLedgerFile;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Names the source that still has the rows, after they are gone from the cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DataLossIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ClusterOperator operator;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .configureNodes(node ->
                        node.putYaml("transfer_hints_on_decommission", false).putYaml("commitlog_sync", "periodic"))
                .putConfig(ClusterSettings.CONTINUOUS_KEY, true)
                .putConfig(ClusterSettings.WINDOW_KEY, "60s"));
        operator = new ClusterOperator(cluster);
    }

    @Test
    void lossOfAllReplicasIsReportedBeforeABackupAndAfterARepair() throws IOException {
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
        operator.createTables("shop", "orders");
        awaitInventories("shop");
        String lastId = operator.takeBackup();
        cluster.runJson("hold", operator.awaitNewPoint());
        for (CassandraNode node : cluster.getNodes()) {
            stopAndDeleteSstables(node, "shop");
        }
        cluster.start();
        cluster.awaitConnectivity();
        waitUntil(
                "status reports the loss",
                () -> operator.readProblems("data_lost").contains(lastId));

        cluster.getNode(1).runNodetool("repair", "--full", "shop").requireSuccess();
        waitUntil(
                "the gaps are closed",
                () -> operator.readProblems("replica_lacks_data").isEmpty());
        operator.awaitNewPoint();
        assertThat(cluster.runCli("restore", "latest-point", "--rename", "shop=copy")
                        .stderr())
                .contains("follows a loss of data");
        operator.takeBackup();

        String problem = operator.readProblems("data_lost");
        assertThat(problem).contains(lastId + " is held");
        Matcher source = Pattern.compile("schemafence restore (\\S+)").matcher(problem);
        assertThat(source.find()).as(problem).isTrue();
        cluster.runJson("restore", source.group(1), "--include", "shop.*", "--rename", "shop=copy");
        assertThat(operator.readRows("copy.orders")).containsExactly(1);
    }

    @Test
    @Order(Integer.MAX_VALUE - 2)
    void lossOfAllReplicasOutlastsTheDropOfItsTable() throws IOException {
        cluster.executeDdl(
                "CREATE KEYSPACE recreated WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
        operator.createTables("recreated", "orders");
        cluster.getNodes().forEach(node -> node.flushTables("recreated"));
        awaitInventories("recreated");
        operator.takeBackup();
        for (CassandraNode node : cluster.getNodes()) {
            stopAndDeleteSstables(node, "recreated");
        }
        cluster.start();
        cluster.awaitConnectivity();
        waitUntil(
                "status reports the loss",
                () -> operator.readProblems("data_lost").contains("recreated"));

        cluster.executeDdl("DROP TABLE recreated.orders");
        operator.createTables("recreated", "orders");
        waitUntil(
                "the gaps are gone",
                () -> operator.readProblems("replica_lacks_data").isEmpty());
        operator.takeBackup();

        assertThat(operator.readProblems("data_lost")).contains("recreated");
    }

    @Test
    @Order(Integer.MAX_VALUE - 3)
    void lossOfASoleReplicaOutlastsTheDropOfItsKeyspace() throws IOException {
        operator.createTables("dropped", "orders");
        for (int id = 2; id <= 500; id++) {
            operator.insertRow("dropped.orders", id);
        }
        cluster.getNodes().forEach(node -> node.flushTables("dropped"));
        awaitInventories("dropped");
        String lastId = operator.takeBackup();
        stopAndDeleteSstables(cluster.getNode(2), "dropped");
        cluster.getNode(2).start();
        cluster.awaitConnectivity();
        waitUntil(
                "status reports the loss",
                () -> operator.readProblems("data_lost").contains("dropped"));

        cluster.executeDdl("DROP KEYSPACE dropped");
        operator.takeBackup();

        assertThat(operator.readProblems("data_lost")).contains(lastId + " is held", "dropped");
        operator.createTables("dropped", "orders");
        operator.takeBackup();
        assertThat(cluster.runCli("restore", "latest", "--include", "dropped.*", "--rename", "dropped=empty")
                        .stderr())
                .contains("follows a loss of data");
    }

    @Test
    void lossOfPointsWhileNoManagerRunsIsReported() throws IOException {
        operator.createTables("events", "clicks");
        operator.takeBackup();
        String pointId = operator.awaitNewPoint();
        LocalCache agentFiles =
                new LocalCache(cluster.getAgent(1).getStateDirectory().resolve("catalog"));
        waitUntil("the agent's mark has this point or a later one", () -> {
            String mark = new String(agentFiles.findValue("mark").orElse(new byte[0]), StandardCharsets.UTF_8);
            return mark.contains(";") && mark.substring(mark.indexOf(';') + 1).compareTo(pointId) >= 0;
        });
        cluster.getManager(1).kill();
        for (Path entry : ClusterOperator.findFiles(
                cluster.getRepositoryDirectory().resolve("catalog/points"), ".*/points/[^/]+/point-[^/]+")) {
            Files.delete(entry);
        }
        cluster.getManager(1).start();
        waitUntil(
                "status reports the loss",
                () -> !operator.readProblems("points_lost").isEmpty());
    }

    @Test
    void statusAndLatestSkipTheBackupsFromWhileATableWasDropped() {
        operator.createTables("billing", "invoices", "customers");
        String lastId = operator.takeBackup();
        cluster.executeDdl("DROP TABLE billing.invoices");
        operator.takeBackup();
        operator.createTables("billing", "invoices");
        cluster.executeDdl("ALTER TABLE billing.invoices WITH comment = '[incomplete: schemafence "
                + RestoreId.generate() + ", then compaction enabled=default]'");
        try {
            assertThat(cluster.runCli("backup", "--json").stdout()).contains("restore_unfinished");
            assertThat(operator.readProblems("table_not_restorable")).contains("billing.invoices", lastId);
            JsonNode plan = cluster.runJson(
                    "restore", "latest", "--include", "billing.invoices", "--rename", "billing=earlier", "--dry-run");
            assertThat(plan.path("backup_id").asText()).isEqualTo(lastId);
        } finally {
            cluster.executeDdl("DROP KEYSPACE billing");
        }
    }

    @Test
    void historyOfADroppedTableNamesItsLastPoint() {
        operator.createTables("history", "orders");
        operator.takeBackup();
        operator.createTables("history", "recent");
        operator.awaitNewPoint();
        cluster.executeDdl("DROP TABLE history.orders", "DROP TABLE history.recent");
        cluster.runJson("hold", operator.awaitNewPoint());

        List<String> ids = cluster.runJson("list", "--table", "history.recent").findValuesAsText("id");
        assertThat(ids).singleElement().asString().startsWith("point-");
        assertThat(cluster.runJson("restore", "latest", "--include", "history.orders", "--dry-run")
                        .path("warnings")
                        .toString())
                .contains("lacks a selected table")
                .doesNotContain("point-2");
        cluster.runJson("restore", ids.get(0), "--include", "history.recent");
        assertThat(operator.readRows("history.recent")).containsExactly(1);
    }

    /** Another boot ID in the plugin's record stands for a power loss. A keyspace is dropped and backed up while the node is down. */
    @Test
    @Order(Integer.MAX_VALUE - 1)
    void powerLossOfASoleReplicaHoldsTheLastBackup() throws IOException {
        CassandraNode node = cluster.getNode(2);
        operator.createTables("absent", "orders");
        String lastId = operator.takeBackup();
        node.kill();
        cluster.executeOnNode(1, ConsistencyLevel.ONE, "DROP KEYSPACE absent");
        assertThat(cluster.runCli("backup", "--json").parseJson().path("missing_nodes"))
                .hasSize(1);
        Path file = node.getDataDirectory().resolve("schemafence-plugin/crashes");
        CrashLedgerFile record = CrashLedgerFile.parseFrom(Files.readAllBytes(file));
        assertThat(record.getPageCacheBootId()).isNotEmpty();
        Files.write(
                file, record.toBuilder().setPageCacheBootId("earlier").build().toByteArray());
        node.start();
        cluster.awaitConnectivity();
        waitUntil(
                "status reports the loss",
                () -> operator.readProblems("data_lost").contains(lastId));

        operator.takeBackup();

        assertThat(operator.readProblems("data_lost")).containsPattern(lastId + " is held[^.]*absent");
        waitUntil(
                "status names the cause of the gaps",
                () -> operator.readProblems("replica_lacks_data").contains("commit log had not synced"));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void lossOfASoleReplicaOutlastsItsDecommission() throws IOException {
        CassandraNode node = cluster.getNode(2);
        operator.createTables("single", "orders");
        for (int id = 2; id <= 500; id++) {
            operator.insertRow("single.orders", id);
        }
        node.flushTables("single");
        awaitInventories("single");
        // A recovery point would record the loss before the decommission.
        cluster.runJson("schedule", "pause");
        String lastId = operator.takeBackup();
        stopAndDeleteSstables(node, "single");
        node.start();
        cluster.awaitConnectivity();
        node.runNodetool("decommission", "--force").requireSuccess();
        cluster.getAgent(2).kill();
        node.kill();

        waitUntil("a backup holds the last one", () -> {
            cluster.runCli("backup");
            return operator.readProblems("data_lost").contains(lastId + " is held");
        });
        assertThat(cluster.runCli("restore", "latest", "--include", "single.*", "--rename", "single=partial")
                        .stderr())
                .contains("follows a loss of data");
    }

    private static void stopAndDeleteSstables(CassandraNode node, String keyspace) throws IOException {
        node.stop();
        for (Path file : ClusterOperator.findFiles(node.getDataDirectory(), ".*/" + keyspace + "/[^/]+/[^/]+\\.\\w+")) {
            Files.delete(file);
        }
    }

    /** The plugin starts to record a new table's files within a second. */
    private static void awaitInventories(String keyspace) {
        UUID id = cluster.executeCql("SELECT id FROM system_schema.tables WHERE keyspace_name = ?", keyspace)
                .one()
                .getUuid(0);
        String tableId = id.toString();
        for (CassandraNode node : cluster.getNodes()) {
            Path file = node.getDataDirectory().resolve("schemafence-plugin/sstable-inventory");
            waitUntil(
                    file + " has table " + tableId,
                    () -> Files.exists(file)
                            && Files.readString(file, StandardCharsets.ISO_8859_1)
                                    .contains(tableId));
        }
    }
}
