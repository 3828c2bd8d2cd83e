package io.schemafence.acceptance.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ExcludeGlobIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void storesNoRowOfATableWhoseExcludeGlobHasTheWrongCase() {
        TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .continuous(true)
                .putConfig("continuous.window", "2m")
                .putConfig(
                        "schedules", List.of(Map.of("name", "yearly", "cron", "0 0 1 1 *", "exclude", "Shop.Cards"))));
        cluster.executeCql(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        for (String table : List.of("Shop.Cards", "Shop.Orders")) {
            cluster.executeCql(
                    "CREATE TABLE " + table + " (k int PRIMARY KEY, v blob) WITH compression = {'enabled': false}");
        }
        writeUntilLogged(cluster, generateValue(1));

        cluster.executeCql("INSERT INTO shop.cards (k, v) VALUES (0, ?)", ByteBuffer.wrap(generateValue(2)));
        writeUntilLogged(cluster, generateValue(3));
        Polling.waitUntil(
                "a point reports shop.cards and restores shop.orders",
                () -> cluster.runCli("show", "latest-point", "--json").stdout().contains("exclude glob Shop.Cards")
                        && cluster.runCli(
                                                "restore",
                                                "latest-point",
                                                "--include",
                                                "shop.orders",
                                                "--rename",
                                                "shop=copy")
                                        .exitCode()
                                == 0);
        assertThat(cluster.runCli("backup", "--exclude", "Shop.Cards", "--json")
                        .parseJson()
                        .path("status")
                        .asText())
                .isEqualTo("failed");
        cluster.executeCql("CREATE TABLE shop.\"CARDS\" (k int PRIMARY KEY)");
        JsonNode backup =
                cluster.runCli("backup", "--exclude", "shop.CARDS", "--json").parseJson();
        assertThat(backup.path("status").asText()).isEqualTo("incomplete");
        assertThat(backup.path("reason_code").asText()).isEqualTo("no_matching_tables");
        CommandResult restore = cluster.runCli(
                "restore", backup.path("id").asText(), "--include", "shop.cards", "--rename", "shop=copy");
        assertThat(restore.exitCode()).isNotZero();
        assertThat(restore.stdout() + restore.stderr()).contains("omits the tables [shop.cards]");

        assertThat(isStored(cluster, generateValue(2)))
                .as("the repository has the excluded row")
                .isFalse();
    }

    @Test
    void withoutAScheduleStoresOnlyTablesThatABackupHasSelected() {
        TestCluster cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).continuous(true).putConfig("continuous.window", "30s"));
        cluster.executeCql(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        for (String table : List.of("shop.cards", "shop.orders", "shop.users")) {
            cluster.executeCql(
                    "CREATE TABLE " + table + " (k int PRIMARY KEY, v blob) WITH compression = {'enabled': false}");
        }
        cluster.executeCql(
                "CREATE TABLE shop.pins (k int PRIMARY KEY, v blob) WITH COMPACT STORAGE AND compression = {'enabled': false}");
        String firstId = ContinuousBackups.takeBackup(
                cluster, "--exclude", "*.cards", "--exclude", "*.pins", "--exclude", "shop.users");
        ContinuousBackups.takeBackup(
                cluster, "--exclude", "shop.cards", "--exclude", "shop.pins", "--exclude", "shop.orders");
        cluster.runJson("expire", firstId, "--yes");
        writeUntilLogged(cluster, generateValue(1));
        for (String table : List.of("shop.cards", "shop.pins")) {
            cluster.executeCql("INSERT INTO " + table + " (k, v) VALUES (0, ?)", ByteBuffer.wrap(generateValue(2)));
        }
        cluster.executeCql("INSERT INTO shop.users (k, v) VALUES (0, ?)", ByteBuffer.wrap(generateValue(3)));
        cluster.getNode(1).flushTables("shop");

        String pointId = ContinuousBackups.awaitNewPoint(cluster);

        assertThat(cluster.runJson("show", pointId).path("status").asText()).isEqualTo("restorable");
        cluster.runJson("restore", pointId, "--rename", "shop=copy");
        assertThat(cluster.executeCql("SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'copy'"))
                .map(row -> row.getString(0))
                .containsExactly("orders", "users");
        assertThat(ContinuousBackups.readRows(cluster, "copy.users")).hasSize(1);
        assertThat(isStored(cluster, generateValue(2)))
                .as("the repository has an excluded row")
                .isFalse();
    }

    private static void writeUntilLogged(TestCluster cluster, byte[] value) {
        Polling.waitUntil("the log has a row of shop.orders", () -> {
            cluster.executeCql("INSERT INTO shop.orders (k, v) VALUES (0, ?)", ByteBuffer.wrap(value));
            return isStored(cluster, value);
        });
    }

    /** Compression leaves random bytes unchanged. */
    private static byte[] generateValue(int seed) {
        byte[] value = new byte[100_000];
        new Random(seed).nextBytes(value);
        return value;
    }

    private static boolean isStored(TestCluster cluster, byte[] value) {
        byte[] sample = Arrays.copyOfRange(value, 50_000, 50_016);
        return Streams.stream(com.google.common.io.Files.fileTraverser()
                        .breadthFirst(cluster.getRepositoryDirectory().toFile()))
                .filter(File::isFile)
                .anyMatch(file -> Unchecked.call(() -> {
                    try {
                        return Bytes.indexOf(Files.readAllBytes(file.toPath()), sample) >= 0;
                    } catch (NoSuchFileException e) {
                        return false;
                    }
                }));
    }
}
