package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertFellBack;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertRestoresTable;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.awaitBases;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readLogStatus;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.repository.Orders;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CompatibilityModeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void refusesOnlyTheTableWhoseRowsExpireAfter2038() {
        TestCluster source = FIXTURE.startCluster(settings -> settings.nodeCount(1));
        source.executeDdl(
                TableRows.createKeyspace("shop", 1),
                "CREATE TABLE shop.permanent (id int PRIMARY KEY, note text)",
                "CREATE TABLE shop.expiring (id int PRIMARY KEY, note text)");
        source.executeCql("INSERT INTO shop.permanent (id, note) VALUES (1, 'kept')");
        source.executeCql("INSERT INTO shop.expiring (id, note) VALUES (1, 'kept') USING TTL 600000000");
        source.runJson("backup");
        source.close();
        TestCluster target = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .repository(source.getRepositoryDirectory().toUri())
                .configureNodes(node -> node.putYaml("storage_compatibility_mode", "CASSANDRA_4")));

        target.runJson("restore", "latest", "--include", "shop.permanent");
        CommandResult refusal = target.runCli("restore", "latest", "--include", "shop.expiring", "--json");

        assertThat(target.executeCql("SELECT note FROM shop.permanent")
                        .map(row -> row.getString(0))
                        .all())
                .containsExactly("kept");
        assertThat(refusal.exitCode()).isEqualTo(1);
        assertThat(refusal.parseJson().path("reason").asText()).contains("shop.expiring", "CASSANDRA_4 cannot store");
    }

    @Test
    void tablesUseTheLogOnceTheNodeHasLeftCassandra4Mode() {
        TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .continuous(true)
                .configureNodes(node -> node.putYaml("storage_compatibility_mode", "CASSANDRA_4")));
        Orders.createTable(cluster);
        cluster.executeDdl("CREATE TABLE shop.other (id int PRIMARY KEY)");
        Orders.writeRows(cluster, 0, 5);
        takeBackup(cluster);
        awaitBases(cluster);
        String batch =
                "BEGIN BATCH INSERT INTO shop.orders (id) VALUES (%1$d); INSERT INTO shop.other (id) VALUES (%1$d); APPLY BATCH";
        cluster.executeCql(batch.formatted(10));

        String snapshotId = takeBackup(cluster);

        assertFellBack(cluster, snapshotId, "shop.orders");
        assertRestoresTable(cluster, snapshotId, "shop.orders");
        Polling.waitUntil(
                "status names the cause",
                () -> cluster.runCli("status", "--json")
                        .parseJson()
                        .findValuesAsText("cause")
                        .contains("compatibility_mode"));
        assertThat(cluster.runCli("status", "--json").parseJson().path("problems"))
                .isEmpty();
        assertThat(readLogStatus(cluster, cluster.getAgent(1)).getGapCount()).isZero();

        cluster.executeCql(batch.formatted(11));
        cluster.getNode(1).stop();
        new CassandraNode(
                        cluster.getNode(1).getDirectory(),
                        cluster.describeNode(1)
                                .putYaml("storage_compatibility_mode", "UPGRADING")
                                .build())
                .start();
        cluster.awaitConnectivity();
        takeBackup(cluster);
        awaitBases(cluster);
        cluster.executeCql(batch.formatted(12));

        String logId = takeBackup(cluster);

        assertUsedLog(cluster, logId, "shop.orders");
        assertRestoresTable(cluster, logId, "shop.orders");
    }
}
