package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.readContents;
import static io.schemafence.acceptance.schema.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.SchemaMethods;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores into the cluster that made the backup. Each test has its own keyspace. */
class LiveRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2).cmsCount(1));
    }

    @Test
    void replaceBringsBackADroppedColumnAndFirstBacksUpTheCurrentTable() {
        String backupId = createAndBackUpKeyspace("mistake");
        KeyspaceContents expected = readContents(cluster, "mistake");
        cluster.executeDdl("DROP MATERIALIZED VIEW mistake.by_city", "ALTER TABLE mistake.people DROP name");
        cluster.executeCql("INSERT INTO mistake.people (id, city) VALUES (99, 'Later')");

        assertRefused(cluster.runCli("restore", backupId), "mistake.people holds data", "conflicting definition");
        JsonNode restore = cluster.runJson("restore", backupId, "--replace", "--yes");

        assertThat(readContents(cluster, "mistake")).isEqualTo(expected);
        cluster.runJson("restore", restore.get("safety_backup_id").asText(), "--rename", "mistake=before_replace");
        assertThat(cluster.executeCql("SELECT * FROM before_replace.people WHERE id = 99")
                        .all())
                .hasSize(1);
    }

    @Test
    void truncatedTableIsFilledInPlaceWithItsIndexAndView() {
        String backupId = createAndBackUpKeyspace("emptied");
        KeyspaceContents expected = readContents(cluster, "emptied");
        cluster.executeCql("TRUNCATE emptied.people");

        assertThat(cluster.runJson("restore", backupId, "--dry-run")
                        .get("tables")
                        .findValuesAsText("action"))
                .containsExactly("fill", "build");
        assertThat(readContents(cluster, "emptied").rows()).isEmpty();
        cluster.runJson("restore", backupId);

        assertThat(readContents(cluster, "emptied")).isEqualTo(expected);
    }

    @Test
    void renamedCopiesLeaveTheOriginalUnchanged() {
        String backupId = createAndBackUpKeyspace("original");
        KeyspaceContents expected = readContents(cluster, "original");

        List<JsonNode> audit = cluster.readOperationAudit();
        cluster.runJson("restore", backupId, "--rename", "original=duplicate", "--read-only");
        assertThat(cluster.readOperationAudit()).isEqualTo(audit);
        cluster.runJson("restore", backupId, "--rename", "original=definitions", "--schema-only");
        assertThat(readContents(cluster, "original")).isEqualTo(expected);
        cluster.executeDdl("ALTER TYPE original.phone ADD extension int");
        cluster.runJson(
                "restore", backupId, "--include", "original.people", "--rename", "original.people=original.old");

        assertThat(readContents(cluster, "duplicate")).isEqualTo(expected);
        assertThat(readContents(cluster, "definitions").schema()).isEqualTo(expected.schema());
        assertThat(readContents(cluster, "definitions").rows()).isEmpty();
        assertThat(cluster.executeCql("SELECT * FROM original.old WHERE city = 'city 1'")
                        .all())
                .hasSize(10);
    }

    @Test
    void failedChecksChangeNothing() {
        String backupId = createAndBackUpKeyspace("checked");
        cluster.executeDdl(
                "DROP MATERIALIZED VIEW checked.by_city",
                "DROP TABLE checked.people",
                "CREATE TABLE checked.other (id int PRIMARY KEY, value int)",
                "CREATE INDEX city_index ON checked.other (value)",
                "CREATE KEYSPACE other_type WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TYPE other_type.phone (number int)");
        long epoch = cluster.getNode(1).getEpoch();

        assertRefused(cluster.runCli("restore", backupId), "city_index");
        assertRefused(cluster.runCli("restore", backupId, "--rename", "checked=other_type"), "Type other_type.phone");
        assertRefused(
                cluster.runCli("restore", backupId, "--include", "checked.typo*"), "checked.typo* matches no table");
        assertRefused(cluster.runCli("restore", backupId, "--rename", "checked=system"), "system");

        assertThat(cluster.getNode(1).getEpoch()).isEqualTo(epoch);
    }

    @Test
    void creationRevertsNoConcurrentSchemaChangeAndSurvivesACrash() {
        createAndBackUpKeyspace("many");
        cluster.executeDdl(IntStream.range(0, 10)
                .mapToObj(index -> "CREATE TABLE many.table_" + index + " (id int PRIMARY KEY)")
                .toArray(String[]::new));
        // This view must be created with its base table, which no node can apply from one bulk entry.
        cluster.executeDdl(
                "CREATE TABLE many.wide (id int, line int, PRIMARY KEY (id, line))",
                "CREATE MATERIALIZED VIEW many.by_line AS SELECT * FROM many.wide WHERE id IS NOT NULL AND line IS NOT NULL PRIMARY KEY (line, id)",
                "ALTER TABLE many.wide ADD owner text STATIC");
        String backupId =
                cluster.runJson("backup", "--include", "many.*").get("id").asText();
        KeyspaceContents expected = readContents(cluster, "many");

        CompletableFuture<CommandResult> restore =
                cluster.getCli().runAsync("restore", backupId, "--rename", "many=bulk_copy");
        List<String> acknowledgedColumns = new ArrayList<>(List.of("id"));
        while (!restore.isDone()) {
            String column = "column_" + acknowledgedColumns.size();
            cluster.executeOnNode(2, ConsistencyLevel.ONE, "ALTER TABLE many.table_0 ADD " + column + " int");
            acknowledgedColumns.add(column);
            cluster.awaitSchemaAgreement();
        }
        restore.join().requireSuccess();
        cluster.runJson("restore", backupId, "--rename", "many=uncontended");
        assertThat(cluster.executeCql("SELECT kind FROM system_views.cluster_metadata_log")
                        .map(row -> row.getString(0))
                        .all())
                .contains("SCHEMA_CHANGE")
                .doesNotContain("FORCE_SNAPSHOT");
        cluster.getNodes().forEach(CassandraNode::kill);
        cluster.start();
        cluster.awaitConnectivity();

        assertThat(readContents(cluster, "bulk_copy")).isEqualTo(expected);
        assertThat(readContents(cluster, "uncontended")).isEqualTo(expected);
        assertThat(cluster.executeCql("SELECT * FROM many.table_0").getColumnDefinitions())
                .map(column -> column.getName().asInternal())
                .hasSameElementsAs(acknowledgedColumns);
    }

    @Test
    void typeWithTheSameFieldsInAnotherOrderIsRefused() {
        String createTable = "CREATE TABLE reordered.people (id int PRIMARY KEY, home frozen<address>)";
        cluster.executeDdl(
                "CREATE KEYSPACE reordered WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}",
                "CREATE TYPE reordered.address (city text, street text)",
                createTable);
        String backupId =
                cluster.runJson("backup", "--include", "reordered.*").get("id").asText();
        cluster.executeDdl(
                "DROP TABLE reordered.people",
                "DROP TYPE reordered.address",
                "CREATE TYPE reordered.address (street text, city text)",
                createTable);

        assertRefused(
                cluster.runCli("restore", backupId), "Type reordered.address", "[street, city]", "[city, street]");
    }

    @Test
    void tableThatAClientCreatesDuringAReplaceDoesNotStopTheOthers() {
        List<String> tables =
                IntStream.range(0, 6).mapToObj(index -> "raced.table_" + index).toList();
        // A table outside the restore rules out bulk entries, so the other drops separate the first from its creation.
        cluster.executeDdl(
                "CREATE KEYSPACE raced WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}",
                "CREATE TABLE raced.other (id int PRIMARY KEY)");
        for (String table : tables) {
            cluster.executeDdl("CREATE TABLE " + table + " (id int PRIMARY KEY)");
            cluster.executeCql("INSERT INTO " + table + " (id) VALUES (1)");
        }
        String backupId = cluster.runJson("backup", "--include", "raced.table_*")
                .get("id")
                .asText();

        CompletableFuture<CommandResult> restore =
                cluster.getCli().runAsync("restore", backupId, "--replace", "--yes", "--json");
        while (!restore.isDone()) {
            cluster.executeOnNode(
                    2, ConsistencyLevel.ONE, "CREATE TABLE IF NOT EXISTS raced.table_0 (id int PRIMARY KEY)");
        }

        cluster.awaitSchemaAgreement();
        assertThat(tables.subList(1, tables.size()))
                .allSatisfy(table -> assertThat(
                                cluster.executeCql("SELECT * FROM " + table).all())
                        .hasSize(1));
        assertThat(cluster.executeCql(
                                "SELECT table_name, comment FROM system_schema.tables WHERE keyspace_name = 'raced'")
                        .all())
                .filteredOn(row -> !row.getString(1).isEmpty())
                .map(row -> row.getString(0) + " " + row.getString(1))
                .singleElement()
                .asString()
                .startsWith("table_0 [incomplete: schemafence");
        assertThat(restore.join().parseJson().get("reason").asText())
                .contains("created table raced.table_0", "Restored 5 of 6 tables");
    }

    @Test
    void successorFinishesTheTablesThatNoClientHasChanged() {
        cluster.executeDdl(
                "CREATE KEYSPACE partly WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
        for (String table : List.of("dropped", "indexed", "intact")) {
            cluster.executeDdl("CREATE TABLE partly." + table + " (id int PRIMARY KEY, value int)");
            cluster.executeCql("INSERT INTO partly." + table + " (id) VALUES (1)");
        }
        cluster.executeDdl("CREATE INDEX by_value ON partly.indexed (value)");
        String restoreId = startBlockedRestore(
                "partly",
                cluster.runJson("backup", "--include", "partly.*").get("id").asText());
        cluster.getManager(1).kill();
        cluster.getAgent(1).kill();
        cluster.getAgent(2).kill();
        cluster.clearMessageFilters();
        cluster.executeDdl("DROP TABLE partly_copy.dropped", "CREATE INDEX by_value ON partly_copy.intact (value)");

        cluster.start();

        Polling.waitUntil("the restore ends", () -> !getStatus(restoreId).equals("running"));
        assertThat(cluster.runCli("show", restoreId, "--json")
                        .parseJson()
                        .get("reason")
                        .asText())
                .contains("partly_copy.dropped", "partly_copy.indexed", "Restored 1 of 3 tables");
        assertThat(cluster.executeCql("SELECT * FROM partly_copy.intact").all()).hasSize(1);
        assertThat(cluster.runCli("status", "--json")
                        .parseJson()
                        .path("problems")
                        .toString())
                .contains("partly_copy.indexed")
                .doesNotContain("partly_copy.intact");
    }

    @Test
    void lateDropSparesANewerTableOfTheSameName() {
        cluster.executeDdl(
                "CREATE KEYSPACE late WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE late.people (id int PRIMARY KEY) WITH ID = " + new UUID(1, 2));
        String selectTables = "SELECT id FROM system_schema.tables WHERE keyspace_name = 'late'";

        sendDropToPlugin("late", "people", new UUID(1, 1));
        assertThat(cluster.executeCql(selectTables).all()).hasSize(1);
        sendDropToPlugin("late", "people", new UUID(1, 2));
        assertThat(cluster.executeCql(selectTables).all()).isEmpty();
    }

    @Test
    void restartedManagerFinishesTheRestoreUnderTheSameId() {
        String restoreId = startBlockedRestore("resumed");

        cluster.getManager(1).kill();
        cluster.clearMessageFilters();
        cluster.start();

        Polling.waitUntil("the restore ends", () -> !getStatus(restoreId).equals("running"));
        assertThat(getStatus(restoreId)).isEqualTo("completed");
        assertThat(readContents(cluster, "resumed_copy")).isEqualTo(readContents(cluster, "resumed"));
    }

    @Test
    void cancelledRestoreLeavesItsTableMarkedUntilItIsRestoredAgain() {
        String restoreId = startBlockedRestore("cancelled");

        cluster.runJson("cancel", restoreId);
        cluster.clearMessageFilters();
        cluster.awaitSchemaAgreement();

        JsonNode cancelled = cluster.runCli("show", restoreId, "--json").parseJson();
        assertThat(cancelled.get("reason").asText()).contains("compaction is off");
        assertThat(cluster.getNode(1)
                        .getJmx()
                        .getAttribute(
                                "org.apache.cassandra.db:type=Tables,keyspace=cancelled_copy,table=people",
                                "AutoCompactionDisabled"))
                .isEqualTo(true);
        assertThat(cluster.runCli("status").stdout()).contains("cancelled_copy.people");
        String partialBackupId = cluster.runCli("backup", "--include", "cancelled_copy.*", "--json")
                .parseJson()
                .get("id")
                .asText();
        assertRefused(
                cluster.runCli("restore", partialBackupId, "--rename", "cancelled_copy=partial"),
                "cancelled_copy.people",
                "--allow-incomplete");

        cluster.runJson(
                "restore",
                cancelled.get("backup_id").asText(),
                "--rename",
                "cancelled=cancelled_copy",
                "--replace",
                "--yes");
        assertThat(readContents(cluster, "cancelled_copy")).isEqualTo(readContents(cluster, "cancelled"));
    }

    @Test
    void replaceKeepsGrantsAndADisabledFeatureIsRefused() {
        String backupId = createAndBackUpKeyspace("granted");
        try (TestCluster secured = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                        .repository(cluster.getRepositoryDirectory().toUri())
                        .configureNodes(
                                node -> enableAuthorization(node).putYaml("materialized_views_enabled", false)));
                CqlSession session = openSuperuserSession(secured)) {
            assertRefused(secured.runCli("restore", backupId), "Materialized views are disabled");
            secured.runJson("restore", backupId, "--exclude", "granted.by_city");
            session.execute("CREATE ROLE analyst");
            session.execute("GRANT SELECT ON granted.people TO analyst");

            assertRefused(
                    secured.runCli("restore", backupId, "--exclude", "granted.by_city", "--replace", "--yes"),
                    "--skip-safety-backup");
            secured.runJson(
                    "restore", backupId, "--exclude", "granted.by_city", "--replace", "--skip-safety-backup", "--yes");

            assertThat(session.execute("LIST ALL PERMISSIONS OF analyst")
                            .map(row -> row.getString("permission") + " " + row.getString("resource"))
                            .all())
                    .containsExactly("SELECT <table granted.people>");
        }
    }

    @Test
    void cancelledReplaceKeepsGrantsThatALaggingNodeRevokesLater() {
        try (TestCluster secured = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                        .cmsCount(1)
                        .configureNodes(node -> enableAuthorization(node).skipSchemaFlushes()));
                CqlSession session = openSuperuserSession(secured)) {
            // These are enough for bulk entries, so node 2 applies all drops and creations in one step.
            List<String> tables = IntStream.range(0, 20)
                    .mapToObj(index -> "granted.table_" + index)
                    .toList();
            session.execute("CREATE ROLE analyst");
            session.execute(
                    "CREATE KEYSPACE granted WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
            secured.awaitSchemaAgreement();
            tables.forEach(table -> session.execute("CREATE TABLE " + table + " (id int PRIMARY KEY)"));
            secured.awaitSchemaAgreement();
            tables.forEach(table -> session.execute("GRANT SELECT ON " + table + " TO analyst"));
            secured.runJson("backup");
            secured.getNode(2).blockLogReplication();
            long epoch = secured.getNode(1).getEpoch();
            String restoreId = secured.runJson(
                            "restore", "latest", "--replace", "--skip-safety-backup", "--yes", "--detach")
                    .get("id")
                    .asText();
            Polling.waitUntil(
                    "the tables are dropped and created",
                    () -> secured.getNode(1).getEpoch() >= epoch + 2);

            secured.runJson("cancel", restoreId);
            secured.clearMessageFilters();
            Polling.waitUntil(
                    "the restore is released",
                    () -> secured.runJson("audit").findValuesAsText("action").contains("restore_released"));
            // A node applies this entry only after it has finished the revocations of the previous ones.
            session.execute("CREATE TABLE granted.later (id int PRIMARY KEY)");
            secured.awaitSchemaAgreement();

            assertThat(session.execute("LIST SELECT PERMISSION OF analyst")
                            .map(row -> row.getString("resource"))
                            .all())
                    .hasSameElementsAs(tables.stream()
                            .map(table -> "<table " + table + ">")
                            .toList());
        }
    }

    private static NodeSettings.Builder enableAuthorization(NodeSettings.Builder node) {
        return node.putYaml("authenticator", "PasswordAuthenticator").putYaml("authorizer", "CassandraAuthorizer");
    }

    private static CqlSession openSuperuserSession(TestCluster secured) {
        return Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> CqlSessions.createBuilder(secured.getRunningAddresses())
                                .withAuthCredentials("cassandra", "cassandra")
                                .build(),
                        Objects::nonNull);
    }

    /** Returns a restore that has created its table and cannot finish, because node 2 does not learn of it. */
    private static String startBlockedRestore(String keyspace) {
        return startBlockedRestore(keyspace, createAndBackUpKeyspace(keyspace));
    }

    private static String startBlockedRestore(String keyspace, String backupId) {
        cluster.getNode(2).blockLogReplication();
        String restoreId = cluster.runJson(
                        "restore", backupId, "--rename", keyspace + "=" + keyspace + "_copy", "--detach")
                .get("id")
                .asText();
        Polling.waitUntil(
                "the import starts",
                () -> cluster.runJson("show", restoreId).get("phase").asText().equals("importing"));
        return restoreId;
    }

    private static void sendDropToPlugin(String keyspace, String table, UUID plannedId) {
        ApplySchemaChangesRequest.Builder request = ApplySchemaChangesRequest.newBuilder();
        request.addChangesBuilder()
                .setKeyspace(keyspace)
                .setTableName(table)
                .setTableId(new TableId(plannedId).toBytes())
                .setPrecondition(SchemaChange.Precondition.SAME_TABLE_ID)
                .addStatements("DROP TABLE " + keyspace + "." + table);
        new PluginClient(cluster.getNode(1).getPluginSocket())
                .call(SchemaMethods.APPLY_SCHEMA_CHANGES, request.build());
        cluster.awaitSchemaAgreement();
    }

    private static String getStatus(String restoreId) {
        return cluster.runCli("show", restoreId, "--json")
                .parseJson()
                .get("status")
                .asText();
    }

    private static String createAndBackUpKeyspace(String keyspace) {
        cluster.executeDdl(
                "CREATE KEYSPACE " + keyspace
                        + " WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 2}",
                "CREATE TYPE " + keyspace + ".phone (number text)",
                "CREATE TABLE " + keyspace + ".people (id int PRIMARY KEY, name text, city text, phone frozen<phone>)",
                "CREATE INDEX city_index ON " + keyspace + ".people (city) USING 'sai'");
        for (int id = 0; id < 20; id++) {
            cluster.executeCql(
                    "INSERT INTO " + keyspace + ".people (id, name, city, phone) VALUES (?, ?, ?, {number: '1'})",
                    id,
                    "name " + id,
                    "city " + id % 2);
        }
        cluster.executeDdl(
                "CREATE MATERIALIZED VIEW %1$s.by_city AS SELECT * FROM %1$s.people WHERE city IS NOT NULL AND id IS NOT NULL PRIMARY KEY (city, id)"
                        .formatted(keyspace));
        Polling.waitUntil(
                "the view is built",
                () -> KeyspaceContents.readRows(cluster, keyspace, "by_city").size() == 20);
        return cluster.runJson("backup", "--include", keyspace + ".*").get("id").asText();
    }
}
