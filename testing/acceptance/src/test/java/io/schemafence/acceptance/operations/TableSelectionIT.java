package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Include and exclude globs, with views, system tables, and names that differ only in case. */
class TableSelectionIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String REPLICATION =
            " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}";

    private static TestCluster cluster;
    private static String fullBackupId;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .continuous(true)
                .putConfig("continuous.window", "2m")
                .putConfig(
                        "schedules",
                        List.of(Map.of(
                                "name",
                                "yearly",
                                "cron",
                                "0 0 1 1 *",
                                "include",
                                List.of("*", "shop.orders"),
                                "exclude",
                                List.of("shop.Orders")))));
        cluster.executeDdl(
                "CREATE KEYSPACE shop" + REPLICATION,
                "CREATE TABLE shop.\"Orders\" (k int PRIMARY KEY, v int)",
                "CREATE TABLE shop.orders (k int PRIMARY KEY, v int)",
                "CREATE TABLE shop.users (k int PRIMARY KEY, v int)",
                "CREATE MATERIALIZED VIEW shop.by_v AS SELECT * FROM shop.users"
                        + " WHERE v IS NOT NULL AND k IS NOT NULL PRIMARY KEY (v, k)");
        cluster.executeCql("INSERT INTO shop.orders (k, v) VALUES (1, 1)");
        cluster.getSession()
                .execute(SimpleStatement.newInstance("INSERT INTO shop.users (k, v) VALUES (1, 1)")
                        .setTracing(true));
        Polling.waitUntil(
                "the trace is stored",
                () -> cluster.executeOnNode(1, ConsistencyLevel.ONE, "SELECT * FROM system_traces.sessions")
                                .one()
                        != null);
        fullBackupId = cluster.runJson("backup").path("id").asText();
    }

    @Test
    void pointsContinueAfterTheExcludedTableIsDropped() {
        cluster.executeDdl("DROP TABLE shop.\"Orders\"", "CREATE TABLE shop.after_drop (k int PRIMARY KEY)");

        Polling.waitUntil(
                "a point from after the drop restores shop.orders",
                () -> cluster.runCli(
                                        "restore",
                                        "latest-point",
                                        "--include",
                                        "shop.orders",
                                        "--include",
                                        "shop.after_drop",
                                        "--rename",
                                        "shop=copy")
                                .exitCode()
                        == 0);

        assertThat(cluster.executeCql("SELECT * FROM copy.orders").all()).hasSize(1);
    }

    @Test
    void refusesBackupOfViewWithoutItsBaseTable() {
        CommandResult result = cluster.runCli("backup", "--include", "shop.by_v", "--include", "shop.orders", "--json");

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stdout()).contains("include glob shop.by_v", "base table");
    }

    @Test
    void listsNoBackupThatExcludesTheBaseTableOfAView() {
        String id =
                cluster.runJson("backup", "--exclude", "shop.users").path("id").asText();

        assertThat(cluster.runJson("list", "--table", "shop.by_v").findValuesAsText("id"))
                .contains(fullBackupId)
                .doesNotContain(id);
    }

    @Test
    void restoresBackupThatDoesNotSelectARejectedView() {
        cluster.executeDdl(
                "CREATE KEYSPACE app" + REPLICATION,
                "CREATE TYPE app.region (zone int, city text)",
                "CREATE TABLE app.items (k int, r frozen<region>, PRIMARY KEY (k, r))",
                "CREATE MATERIALIZED VIEW app.accepted AS SELECT * FROM app.items"
                        + " WHERE k IS NOT NULL AND r IS NOT NULL PRIMARY KEY (r, k)",
                "CREATE MATERIALIZED VIEW app.rejected AS SELECT * FROM app.items"
                        + " WHERE k IS NOT NULL AND r = {zone: 1} PRIMARY KEY (r, k)");
        try {
            cluster.executeCql("INSERT INTO app.items (k, r) VALUES (1, {zone: 1})");
            cluster.executeDdl("ALTER TYPE app.region RENAME zone TO area AND city TO zone");
            String id = cluster.runJson("backup", "--include", "app.items")
                    .path("id")
                    .asText();

            JsonNode restore = cluster.runJson("restore", id, "--rename", "app=app_copy");

            assertThat(restore.toString()).contains("View app.rejected is not restored");
            assertThat(cluster.executeCql("SELECT * FROM app_copy.accepted").all())
                    .hasSize(1);
            assertThat(cluster.runCli("backup", "--include", "app.*", "--json").stdout())
                    .contains("definition_rejected", "app.rejected");
        } finally {
            cluster.executeDdl("DROP KEYSPACE app");
        }
    }

    @Test
    void downloadOmitsViewsAndTracesOfAnExcludedTable() throws IOException {
        assertThat(downloadTables(fullBackupId, "--exclude", "shop.users"))
                .contains("shop/orders")
                .doesNotContain("shop/users", "shop/by_v", "system_traces/sessions");
    }

    @Test
    void downloadOfAViewHasItsDefinitionAndItsBaseTable() {
        Path directory = FIXTURE.createDirectory();

        cluster.runJson("download", fullBackupId, "--output-directory", directory.toString(), "--include", "shop.by_v");

        assertThat(directory.resolve("schema.cql"))
                .content()
                .contains("CREATE TABLE shop.users", "CREATE MATERIALIZED VIEW shop.by_v")
                .doesNotContain("orders");
        assertThat(directory)
                .isDirectoryContaining("glob:**/views.cql")
                .isDirectoryRecursivelyContaining("glob:**/shop/users/*-Data.db");
    }

    @Test
    void downloadRefusesExcludeGlobWithWrongCase() {
        String directory = FIXTURE.createDirectory().toString();

        CommandResult result =
                cluster.runCli("download", fullBackupId, "--output-directory", directory, "--exclude", "Shop.Users");

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stderr()).contains("exclude glob Shop.Users");
    }

    @Test
    void backupThatExcludesATableHoldsNoTraces() throws IOException {
        String id =
                cluster.runJson("backup", "--exclude", "shop.users").path("id").asText();

        assertThat(downloadTables(id, "--include", "system_traces.*")).isEmpty();
        assertThat(downloadTables(fullBackupId, "--include", "system_traces.*")).contains("system_traces/sessions");
    }

    /** Returns KEYSPACE/TABLE of each downloaded SSTable. */
    private static List<String> downloadTables(String backupId, String option, String glob) throws IOException {
        Path directory = FIXTURE.createDirectory();
        cluster.runJson("download", backupId, "--output-directory", directory.toString(), option, glob);
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.toString().endsWith("-Data.db"))
                    .map(path -> directory.relativize(path).subpath(1, 3).toString())
                    .toList();
        }
    }
}
