package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.readContents;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores into a cluster without other user tables, where many tables share one log entry. */
class BulkCreationIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void bulkEntriesAreOptionalRevertNoConcurrentSchemaChangeAndSurviveACrash() {
        TestCluster cluster = FIXTURE.startCluster(settings -> {});
        String replication = " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}";
        cluster.executeDdl("CREATE KEYSPACE many" + replication, "CREATE KEYSPACE other" + replication);
        cluster.executeDdl(IntStream.range(0, 10)
                .mapToObj(index -> "CREATE TABLE many.table_" + index + " (id int PRIMARY KEY)")
                .toArray(String[]::new));
        // This view must be created with its base table, which no node can apply from one bulk entry.
        cluster.executeDdl(
                "CREATE TABLE many.wide (id int, line int, PRIMARY KEY (id, line))",
                "CREATE MATERIALIZED VIEW many.by_line AS SELECT * FROM many.wide WHERE id IS NOT NULL AND line IS NOT NULL PRIMARY KEY (line, id)",
                "ALTER TABLE many.wide ADD owner text STATIC",
                "CREATE TABLE many.accounts (id int PRIMARY KEY, balance int CHECK balance >= 0)");
        cluster.executeCql("INSERT INTO many.wide (id, line) VALUES (1, 2)");
        String backupId =
                cluster.runJson("backup", "--include", "many.*").get("id").asText();
        KeyspaceContents expected = readContents(cluster, "many");

        cluster.executeDdl("DROP KEYSPACE many");
        cluster.runJson("restore", backupId, "--no-bulk-schema");
        assertThat(countBulkEntries(cluster)).isZero();

        cluster.executeDdl("DROP KEYSPACE many");
        CompletableFuture<CommandResult> restore = cluster.getCli().runAsync("restore", backupId);
        List<String> acknowledgedTypes = new ArrayList<>();
        while (!restore.isDone()) {
            String type = "type_" + acknowledgedTypes.size();
            cluster.executeOnNode(2, ConsistencyLevel.ONE, "CREATE TYPE other." + type + " (id int)");
            acknowledgedTypes.add(type);
            cluster.awaitSchemaAgreement();
        }
        restore.join().requireSuccess();
        assertThat(readContents(cluster, "many")).isEqualTo(expected);

        // A contended restore may use no bulk entry, so the tables that must survive the crash come from this one.
        cluster.executeDdl("DROP KEYSPACE many");
        long previousEntryCount = countBulkEntries(cluster);
        cluster.runJson("restore", backupId);
        assertThat(countBulkEntries(cluster)).isGreaterThan(previousEntryCount);

        cluster.getNodes().forEach(CassandraNode::kill);
        cluster.start();
        cluster.awaitConnectivity();
        assertThat(readContents(cluster, "many")).isEqualTo(expected);
        assertThat(cluster.executeCql("SELECT type_name FROM system_schema.types WHERE keyspace_name = 'other'")
                        .map(row -> row.getString(0)))
                .containsExactlyInAnyOrderElementsOf(acknowledgedTypes);
        IntStream.rangeClosed(1, 3)
                .forEach(number -> cluster.executeOnNode(
                        number, ConsistencyLevel.ALL, "INSERT INTO many.accounts (id, balance) VALUES (1, 5)"));
    }

    @Test
    void managerPassesALargeEntryToTheNodesOutsideTheCms() {
        TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(2).cmsCount(1));
        cluster.executeDdl(
                "CREATE KEYSPACE large WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
        // These comments make an entry as large as that of hundreds of tables.
        cluster.executeDdl(IntStream.range(0, 10)
                .mapToObj(index -> "CREATE TABLE large.table_" + index + " (id int PRIMARY KEY) WITH comment = '"
                        + "c".repeat(30_000) + "'")
                .toArray(String[]::new));
        cluster.executeCql("INSERT INTO large.table_0 (id) VALUES (1)");
        String backupId =
                cluster.runJson("backup", "--include", "large.*").get("id").asText();
        KeyspaceContents expected = readContents(cluster, "large");
        cluster.executeDdl("DROP KEYSPACE large");

        cluster.runJson("restore", backupId);

        assertThat(cluster.getManager(1).readLog())
                .contains("Passing the schema of epoch")
                .doesNotContain("must fetch epoch");
        cluster.getNodes().forEach(CassandraNode::kill);
        cluster.start();
        cluster.awaitConnectivity();
        assertThat(readContents(cluster, "large")).isEqualTo(expected);
        cluster.executeOnNode(2, ConsistencyLevel.ALL, "INSERT INTO large.table_9 (id) VALUES (1)");
    }

    private static long countBulkEntries(TestCluster cluster) {
        return cluster.executeCql("SELECT kind FROM system_views.cluster_metadata_log").all().stream()
                .filter(row -> "FORCE_SNAPSHOT".equals(row.getString(0)))
                .count();
    }
}
