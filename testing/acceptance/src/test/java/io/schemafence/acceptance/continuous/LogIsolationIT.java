package io.schemafence.acceptance.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One table's writes or definition do not end the log of the others. */
class LogIsolationIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .continuous(true)
                .configureNodes(node -> node.pluginEnabled(false)
                        .heap("1g")
                        .putYaml("commitlog_segment_size", "64MiB")
                        .putYaml("native_transport_max_frame_size", "30MiB")));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.orders (k int PRIMARY KEY)",
                "CREATE TABLE shop.documents (k int PRIMARY KEY, v list<blob>)");
        ContinuousBackups.takeBackup(cluster);
    }

    @Test
    void oversizedUpdateCostsOnlyItsTableANewBase() {
        ContinuousBackups.awaitBases(cluster);
        String expectedLogId = readLogId();
        ByteBuffer element = ByteBuffer.allocate(1 << 20);
        cluster.executeCql("INSERT INTO shop.orders (k) VALUES (1)");
        cluster.executeCql("INSERT INTO shop.documents (k, v) VALUES (1, ?)", Collections.nCopies(17, element));

        String backupId = ContinuousBackups.takeBackup(cluster);

        assertThat(readLogId()).isEqualTo(expectedLogId);
        ContinuousBackups.assertUsedLog(cluster, backupId, "shop.orders");
        cluster.runJson("restore", backupId, "--include", "shop.documents", "--rename", "shop=copy");
        assertThat(cluster.executeCql("SELECT collection_count(v) FROM copy.documents"))
                .map(row -> row.getInt(0))
                .containsExactly(17);
    }

    @Test
    void logResumesAfterSchemaChangesBesideMasksAndViewFilters() throws IOException {
        cluster.executeDdl(
                "CREATE TABLE shop.users (k text PRIMARY KEY, email text MASKED WITH mask_inner(1, 1), phone text MASKED WITH DEFAULT, name text)",
                "ALTER TABLE shop.users DROP phone",
                "CREATE MATERIALIZED VIEW shop.names AS SELECT * FROM shop.users WHERE name IS NOT NULL AND k = 'O''Brien' PRIMARY KEY (name, k)",
                "CREATE TABLE shop.former (k int PRIMARY KEY, email text MASKED WITH DEFAULT)");
        ContinuousBackups.awaitBases(cluster);
        String expectedLogId = readLogId();
        cluster.executeCql("INSERT INTO shop.orders (k) VALUES (2)");
        cluster.executeCql("DROP TABLE shop.former");
        cluster.getAgent(1).stop();
        // The agent ends the running plugin, and the next one cannot create its socket.
        Path socket = cluster.getAgent(1).getStateDirectory().resolve("plugin.sock");
        Files.delete(socket);
        Path obstacle = Files.createDirectories(socket.resolve("obstacle"));
        cluster.getAgent(1).start();
        Polling.waitUntil(
                "the replacement has failed",
                () -> cluster.getAgent(1).readLog().contains("did not start it"));
        cluster.getAgent(1).stop();
        // No plugin runs, so the next one replays this epoch on the sealed metadata.
        cluster.executeCql("ALTER TABLE shop.users ADD note text");
        Files.delete(obstacle);
        Files.delete(socket);
        cluster.getAgent(1).start();
        ContinuousBackups.awaitBases(cluster);

        String backupId = ContinuousBackups.takeBackup(cluster);

        assertThat(readLogId()).isEqualTo(expectedLogId);
        ContinuousBackups.assertRestoresTable(cluster, backupId, "shop.orders");
    }

    private static String readLogId() {
        return ContinuousBackups.readLogStatus(cluster, cluster.getAgent(1)).getLogId();
    }
}
