package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.readContents;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Restores into live nodes with Cassandra's stock JVM options and settings, and 16 random tokens each. Node 1 is the
 * CMS and writes BIG SSTables; node 2 writes BTI SSTables.
 */
class StockNodeRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String LONG_NAME = "a_name_that_is_long_enough_to_fill_a_statement_";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .configureEachNode((number, node) -> node.useStockSettings()
                        .putYaml("sstable", Map.of("selected_format", number == 1 ? "big" : "bti"))));
        cluster.executeDdl(
                createKeyspace("live"),
                "CREATE TABLE live.accounts (id int PRIMARY KEY, balance int CHECK balance >= 0)",
                "CREATE TABLE live.migrated (id int PRIMARY KEY)");
    }

    @Test
    void leavesTheConstraintOfAnotherTableIntact() {
        String backupId = createAndBackUpTables("shop", 10);

        cluster.runJson("restore", backupId, "--rename", "shop=shop_copy");

        assertThat(readContents(cluster, "shop_copy")).isEqualTo(readContents(cluster, "shop"));
        for (int number : List.of(1, 2)) {
            String insert = "INSERT INTO live.accounts (id, balance) VALUES (1, ?)";
            cluster.executeOnNode(number, ConsistencyLevel.ALL, insert, 5);
            assertThatThrownBy(() -> cluster.executeOnNode(number, ConsistencyLevel.ALL, insert, -5))
                    .isInstanceOf(InvalidQueryException.class);
        }
        assertThat(cluster.executeCql("SELECT kind FROM system_views.cluster_metadata_log")
                        .map(row -> row.getString(0))
                        .all())
                .contains("SCHEMA_CHANGE")
                .doesNotContain("FORCE_SNAPSHOT");
    }

    @Test
    void failsNoSchemaChangeOfAnotherClient() {
        String backupId = createAndBackUpTables("many", 12);

        CompletableFuture<CommandResult> restore =
                cluster.getCli().runAsync("restore", backupId, "--rename", "many=many_copy");
        List<String> failures = new ArrayList<>();
        int statementCount = 0;
        while (!restore.isDone()) {
            try {
                cluster.executeOnNode(
                        2, ConsistencyLevel.ONE, "ALTER TABLE live.migrated ADD column_" + statementCount++ + " int");
            } catch (DriverException e) {
                failures.add(e.toString());
            }
        }

        restore.join().requireSuccess();
        assertThat(failures).isEmpty();
        assertThat(readCommitBackoffMillis()).isEqualTo(50L);
        cluster.awaitSchemaAgreement();
        assertThat(cluster.executeCql("SELECT * FROM live.migrated").getColumnDefinitions())
                .hasSize(statementCount + 1);
        assertThat(readContents(cluster, "many_copy")).isEqualTo(readContents(cluster, "many"));
        Polling.waitUntil(
                "the CMS member has its configured backoff again",
                () -> readCommitBackoffMillis().equals(5_000L));
    }

    @Test
    void restoresATableAndATypeThatNoSingleStatementCanCreate() {
        cluster.executeDdl(
                createKeyspace("wide"),
                "CREATE TYPE wide.details " + declareIntegers(0, 300),
                "CREATE TABLE wide.items (id int, line int, PRIMARY KEY (id, line))",
                "ALTER TABLE wide.items ADD " + declareIntegers(0, 400),
                "ALTER TABLE wide.items ADD " + declareIntegers(400, 800),
                "ALTER TABLE wide.items ADD (z_owner text STATIC, z_dropped int, z_details frozen<details>)");
        for (int index = 0; index < 8; index++) {
            cluster.executeDdl("ALTER TYPE wide.details ADD " + LONG_NAME.repeat(50) + index + " int");
        }
        cluster.executeCql(
                "INSERT INTO wide.items (id, line, z_owner, z_dropped, z_details, %s799) VALUES (1, 2, 'ann', 3, {%s5: 4}, 5)"
                        .formatted(LONG_NAME, LONG_NAME.repeat(50)));
        cluster.getNodes().forEach(node -> node.flushTables("wide"));
        cluster.executeDdl("ALTER TABLE wide.items DROP z_dropped");
        String backupId = backUpKeyspace("wide");
        KeyspaceContents expected = readContents(cluster, "wide");
        cluster.executeCql("DELETE FROM wide.items WHERE id = 1");

        cluster.runJson("restore", backupId, "--replace", "--yes");
        cluster.runJson("restore", backupId, "--rename", "wide=wide_copy");

        assertThat(readContents(cluster, "wide")).isEqualTo(expected);
        assertThat(readContents(cluster, "wide_copy")).isEqualTo(expected);
    }

    @Test
    void renamesTheDatacentersOfAFastPath() {
        String fastPath = "fast_path = {'size': '2', 'dcs': 'east:1,west:2'}";
        cluster.executeDdl(
                createKeyspace("fast"),
                "ALTER KEYSPACE fast WITH " + fastPath,
                "CREATE TABLE fast.items (id int PRIMARY KEY)",
                "ALTER TABLE fast.items WITH " + fastPath);

        cluster.runJson(
                "restore", backUpKeyspace("fast"), "--rename", "fast=fast_copy", "--datacenter", "east=datacenter1");

        assertThat(cluster.executeCql("DESCRIBE KEYSPACE fast_copy")
                        .map(row -> row.getString("create_statement"))
                        .all())
                .hasSize(2)
                .allSatisfy(statement -> assertThat(statement)
                        .contains("datacenter1:1", "west:2")
                        .doesNotContain("east"));
    }

    private static Object readCommitBackoffMillis() {
        return cluster.getNode(1)
                .getJmx()
                .getAttribute("org.apache.cassandra.tcm:type=CMSOperations", "CmsCommitRetryInitialDelayMillis");
    }

    private static String declareIntegers(int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(index -> LONG_NAME + index + " int")
                .collect(joining(", ", "(", ")"));
    }

    /** Each table has rows in an SSTable of each format, and an overwrite and a deletion in its memtables. */
    private static String createAndBackUpTables(String keyspace, int tableCount) {
        List<String> tables = IntStream.range(0, tableCount)
                .mapToObj(index -> keyspace + ".table_" + index)
                .toList();
        cluster.executeDdl(createKeyspace(keyspace));
        cluster.executeDdl(tables.stream()
                .map(table -> "CREATE TABLE " + table + " (id int PRIMARY KEY, note text)")
                .toArray(String[]::new));
        for (String table : tables) {
            IntStream.range(0, 20)
                    .forEach(id ->
                            cluster.executeCql("INSERT INTO " + table + " (id, note) VALUES (?, ?)", id, "older"));
        }
        cluster.getNodes().forEach(node -> node.flushTables(keyspace));
        for (String table : tables) {
            cluster.executeCql("UPDATE " + table + " SET note = 'newer' WHERE id = 1");
            cluster.executeCql("DELETE FROM " + table + " WHERE id = 2");
        }
        return backUpKeyspace(keyspace);
    }

    private static String backUpKeyspace(String keyspace) {
        return cluster.runJson("backup", "--include", keyspace + ".*").get("id").asText();
    }

    private static String createKeyspace(String name) {
        return "CREATE KEYSPACE " + name + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}";
    }
}
