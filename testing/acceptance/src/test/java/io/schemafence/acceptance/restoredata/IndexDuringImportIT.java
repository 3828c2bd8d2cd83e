package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.backUpKeyspace;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client creates SAI indexes while the index build of one import runs, and that of another waits for the only builder. */
class IndexDuringImportIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final List<String> TABLES = List.of("first", "second");
    private static final int PARTITION_COUNT = 300;
    private static final int ROWS_PER_PARTITION = 500;

    private static TestCluster cluster;
    private static String backupId;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1).configureNodes(node -> {
            TableRows.extendTimeouts(node);
            node.skipSchemaFlushes().putYaml("concurrent_index_builders", 1);
        }));
        createTables("saved");
        TABLES.forEach(table -> insertRows("saved." + table));
        backupId = backUpKeyspace(cluster, "saved");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sai", "legacy_local_table"})
    void everyIndexHasTheRestoredRows(String existingIndexType) {
        String keyspace = "target_" + existingIndexType;
        createTables(keyspace);
        TABLES.forEach(table -> cluster.executeDdl(
                "CREATE INDEX ON " + keyspace + "." + table + " (name) USING '" + existingIndexType + "'"));
        awaitIndexCount(keyspace, TABLES.size());

        String restoreId = startRestore(cluster, backupId, "--rename", "saved=" + keyspace);
        Polling.waitUntil(
                "both imports have started",
                () -> TABLES.stream()
                        .noneMatch(table -> listImportedFiles(keyspace, table).isEmpty()));
        // The table whose build still waits has no index files yet.
        TABLES.stream()
                .sorted(Comparator.comparing(
                        table -> listImportedFiles(keyspace, table).size()))
                .forEachOrdered(
                        table -> cluster.executeCql("CREATE INDEX ON " + keyspace + "." + table + " (v) USING 'sai'"));

        assertCompleted(awaitEnd(cluster, restoreId));
        awaitIndexCount(keyspace, 2 * TABLES.size());
        for (String table : TABLES) {
            String query = "SELECT k FROM " + keyspace + "." + table;
            assertThat(readLocalKeys(cluster, 1, query + " WHERE v = 7"))
                    .as(table)
                    .hasSize(PARTITION_COUNT);
            assertThat(readLocalKeys(cluster, 1, query + " WHERE name = 'common'"))
                    .as(table)
                    .hasSize(PARTITION_COUNT);
        }
    }

    private static void createTables(String keyspace) {
        cluster.executeDdl(TableRows.createKeyspace(keyspace, 1));
        TABLES.forEach(table -> cluster.executeDdl(
                "CREATE TABLE " + keyspace + "." + table + " (k int, c int, v int, name text, PRIMARY KEY (k, c))"));
    }

    private static void insertRows(String table) {
        Random random = new Random(1);
        PreparedStatement insert =
                cluster.getSession().prepare("INSERT INTO " + table + " (k, c, v, name) VALUES (?, ?, ?, ?)");
        for (int key = 0; key < PARTITION_COUNT; key++) {
            BatchStatementBuilder batch = BatchStatement.builder(BatchType.UNLOGGED);
            for (int index = 0; index < ROWS_PER_PARTITION; index++) {
                batch.addStatement(
                        insert.bind(key, index, index, index == 0 ? "common" : Long.toHexString(random.nextLong())));
            }
            cluster.getSession().execute(batch.build());
        }
    }

    private static List<Path> listImportedFiles(String keyspace, String table) {
        return TableFiles.listFiles(cluster.getNode(1).getDataDirectory().resolve(keyspace)).stream()
                .filter(file -> file.getParent().getFileName().toString().startsWith(table + "-"))
                .toList();
    }

    private static void awaitIndexCount(String keyspace, int expectedCount) {
        Polling.waitUntil(
                expectedCount + " indexes are built",
                () -> cluster.executeCql("SELECT * FROM system.\"IndexInfo\" WHERE table_name = ?", keyspace)
                                .all()
                                .size()
                        == expectedCount);
    }
}
