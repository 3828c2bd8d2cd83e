package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.readContents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.io.Resources;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores a schema with every feature into another cluster, after the source is gone. */
class SchemaFidelityIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String SELECT_TABLE_ID =
            "SELECT id FROM system_schema.tables WHERE keyspace_name = 'Shop' AND table_name = 'people'";

    private static TestCluster target;
    private static KeyspaceContents expected;
    private static UUID sourceTableId;
    private static String accordBackupId;
    private static String restoredAccordTable;
    private static int restoredAccordValue;
    private static CommandResult withoutDatacenterMapping;

    @BeforeAll
    static void backUpAndRestore() throws IOException {
        URI repository = FIXTURE.createDirectory().toUri();
        CompletableFuture<TestCluster> targetStart = FIXTURE.startClusterAsync(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .repository(repository)
                .configureNodes(node -> node.datacenter("east")));
        try (TestCluster source = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .repository(repository)
                .configureNodes(node -> node.putYaml("accord", Map.of("enabled", true))))) {
            runScript(source);
            // Enough rows that each node's view build sends some to the other node.
            for (int id = 10; id < 50; id++) {
                source.executeCql("INSERT INTO \"Shop\".people (id, city) VALUES (?, ?)", id, "city " + id);
            }
            expected = readContents(source, "Shop");
            sourceTableId = source.executeCql(SELECT_TABLE_ID).one().getUuid(0);
            source.runJson("backup");
            restoreMigratingTable(source);
        }
        target = targetStart.join();
        target.executeDdl(
                "CREATE KEYSPACE unrelated WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE unrelated.same_id (id int PRIMARY KEY) WITH ID = " + sourceTableId);
        withoutDatacenterMapping = target.runCli("restore", "latest");
        target.runJson("restore", "latest", "--datacenter", "datacenter1=east");
    }

    @Test
    void schemaValuesWriteTimesAndTtlsAreExactAlsoAfterRestartAndCompaction() {
        assertThat(expected.rows())
                .anyMatch(row -> row.startsWith("index lookup"))
                .anyMatch(row -> row.startsWith("ByCity"));
        assertRestoredExactly();

        target.getNodes().forEach(CassandraNode::kill);
        target.start();
        target.awaitConnectivity();
        target.getNodes().forEach(node -> node.compactTables("Shop"));

        assertRestoredExactly();
    }

    @Test
    void columnAddedAgainShowsOnlyValuesWrittenAfterItsDrop() {
        assertThat(target.executeCql("SELECT again FROM \"Shop\".drops")
                        .map(row -> row.getString(0))
                        .all())
                .containsExactlyInAnyOrder(null, "after the drop");
    }

    @Test
    void rangeTombstoneStillHidesAnOlderWrite() {
        target.executeCql(
                "INSERT INTO \"Shop\".\"Orders\" (region, id, \"Line\", at) VALUES ('north', 1, 9, 0) USING TIMESTAMP 1");

        assertThat(target.executeCql("SELECT \"Line\" FROM \"Shop\".\"Orders\" WHERE region = 'north' AND id = 1")
                        .map(row -> row.getInt(0))
                        .all())
                .containsExactly(2, 1);
    }

    @Test
    void constraintsAndAggregatesWork() {
        assertThatThrownBy(() ->
                        target.executeCql("INSERT INTO \"Shop\".accounts (id, \"Age\", name) VALUES (2, 17, 'bo')"))
                .hasMessageContaining("Age");
        assertThat(target.executeCql("SELECT \"Shop\".join_all(name) FROM \"Shop\".people WHERE id = 1")
                        .one()
                        .getString(0))
                .isEqualTo("it's$$-Ada");
    }

    @Test
    void sourceTableIdThatTheTargetUsesIsMapped() {
        assertThat(target.executeCql(SELECT_TABLE_ID).one().getUuid(0)).isNotEqualTo(sourceTableId);
        assertThat(target.executeCql("SELECT * FROM unrelated.same_id").all()).isEmpty();
    }

    @Test
    void compactTableAndKeyspacesWithUnusualNamesOrNoTablesReturn() {
        assertThat(target.executeCql("SELECT JSON * FROM system_x.sparse").one().getString(0))
                .isEqualTo("{\"id\": 1, \"other\": 2, \"value\": \"compact\"}");
        assertThat(target.executeCql(
                                "SELECT durable_writes FROM system_schema.keyspaces WHERE keyspace_name IN ('no_tables', 'system_x')")
                        .map(row -> row.getBoolean(0))
                        .all())
                .containsExactly(true, false);
    }

    @Test
    void compactionIsOnExceptWhereTheSourceHadItOff() {
        for (CassandraNode node : target.getNodes()) {
            String mbean = "org.apache.cassandra.db:type=Tables,keyspace=Shop,table=";
            assertThat(node.getJmx().getAttribute(mbean + "people", "AutoCompactionDisabled"))
                    .isEqualTo(false);
            assertThat(node.getJmx().getAttribute(mbean + "accounts", "AutoCompactionDisabled"))
                    .isEqualTo(true);
        }
    }

    @Test
    void unknownDatacenterIsRefusedWithTheRemedy() {
        assertThat(withoutDatacenterMapping.exitCode()).isEqualTo(1);
        assertThat(withoutDatacenterMapping.stderr()).contains("--datacenter datacenter1=NAME", "[east]");
    }

    @Test
    void rolesAndGrantsAreRestoredOnlyOnRequest() {
        String selectGrants = "SELECT resource FROM system_auth.role_permissions WHERE role = 'analyst'";
        assertThat(target.executeCql(selectGrants).all()).isEmpty();

        target.runJson("restore", "latest", "--include", "system_auth.*", "--roles");

        assertThat(target.executeCql(selectGrants).map(row -> row.getString(0)).all())
                .containsExactly("data/Shop");
        assertThat(target.executeCql("SELECT role FROM system_auth.roles WHERE role = 'analyst'")
                        .all())
                .hasSize(1);
    }

    @Test
    void tableMigratingToAccordIsRestoredAsMigratedWhereAccordIsEnabled() {
        assertThat(restoredAccordTable)
                .contains("transactional_mode = 'full'", "transactional_migration_from = 'none'");
        assertThat(restoredAccordValue).isEqualTo(7);
        Refusals.assertRefused(
                target.runCli("restore", accordBackupId, "--allow-incomplete"), "ledger.postings", "accord.enabled");
    }

    @Test
    void printedSchemaReplaysInAnyClient() {
        String script =
                target.runCli("schema", "show", "latest").requireSuccess().stdout();

        target.executeDdl(Splitter.on(";\n")
                .splitToStream(script)
                .filter(statement -> statement.contains("\"Shop\""))
                .map(statement -> statement.replace("Shop", "Replayed").replace("datacenter1", "east"))
                .toArray(String[]::new));

        assertThat(Sets.symmetricDifference(readContents(target, "Replayed").schema(), expected.schema()))
                .isEmpty();
    }

    private static void restoreMigratingTable(TestCluster source) {
        source.executeDdl(
                "CREATE KEYSPACE ledger WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE ledger.postings (id int PRIMARY KEY, value int)");
        source.executeCql("INSERT INTO ledger.postings (id, value) VALUES (1, 7)");
        source.executeDdl("ALTER TABLE ledger.postings WITH transactional_mode = 'full'");
        accordBackupId = source.runCli("backup", "--include", "ledger.*", "--json")
                .parseJson()
                .get("id")
                .asText();
        source.runJson("restore", accordBackupId, "--allow-incomplete", "--replace", "--skip-safety-backup", "--yes");
        restoredAccordTable =
                source.executeCql("DESCRIBE TABLE ledger.postings").one().getString("create_statement");
        restoredAccordValue = source.executeCql("SELECT value FROM ledger.postings WHERE id = 1")
                .one()
                .getInt(0);
    }

    private static void assertRestoredExactly() {
        KeyspaceContents restored = readContents(target, "Shop");
        assertThat(Sets.symmetricDifference(restored.schema(), expected.schema()))
                .isEmpty();
        assertThat(Sets.symmetricDifference(restored.rows(), expected.rows())).isEmpty();
    }

    private static void runScript(TestCluster cluster) throws IOException {
        String script = Resources.toString(Resources.getResource(SchemaFidelityIT.class, "every-feature.cql"), UTF_8);
        for (String statement :
                Splitter.on(";\n").trimResults().omitEmptyStrings().split(script)) {
            if (statement.equals("FLUSH")) {
                cluster.getNode(1).flushTables("Shop");
            } else {
                cluster.executeCql(statement);
            }
        }
    }
}
