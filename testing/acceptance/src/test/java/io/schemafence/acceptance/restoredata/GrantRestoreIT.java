package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.fill.FillMethods;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores into a cluster with authorization. Each test has its own keyspace and roles. */
class GrantRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.cmsCount(1)
                .configureNodes(node -> node.skipSchemaFlushes()
                        .putYaml("authenticator", "PasswordAuthenticator")
                        .putYaml("authorizer", "CassandraAuthorizer")
                        .addJvmFlags("-Dcassandra.system_auth.default_rf=3")));
        session = FIXTURE.registerResource(Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> CqlSessions.createBuilder(cluster.getRunningAddresses())
                                .withAuthCredentials("cassandra", "cassandra")
                                .build(),
                        Objects::nonNull));
    }

    @Test
    void droppedTableReturnsWithItsGrantsToTheRolesThatStillExist() {
        executeStatements(TableRows.createKeyspace("shop", 3), "CREATE TABLE shop.orders (id int PRIMARY KEY)");
        cluster.awaitSchemaAgreement();
        executeStatements(
                "CREATE ROLE service",
                "CREATE ROLE intern",
                "GRANT SELECT, ALTER ON shop.orders TO service",
                "GRANT SELECT ON shop.orders TO intern");
        cluster.getNodes().forEach(node -> node.flushTables("system_auth"));
        executeStatements(
                "REVOKE ALTER ON shop.orders FROM service",
                "GRANT MODIFY ON shop.orders TO service",
                "GRANT CREATE ON KEYSPACE shop TO service");
        String backupId =
                cluster.runJson("backup", "--include", "shop.*").get("id").asText();
        executeStatements("DROP TABLE shop.orders", "DROP ROLE intern");
        cluster.awaitSchemaAgreement();

        String plan = cluster.runCli("restore", backupId, "--dry-run")
                .requireSuccess()
                .stdout();
        cluster.runJson("restore", backupId);
        cluster.runJson("restore", backupId, "--rename", "shop=shop_copy");

        assertThat(listPermissions("service"))
                .containsExactlyInAnyOrder(
                        "SELECT <table shop.orders>",
                        "MODIFY <table shop.orders>",
                        "CREATE <keyspace shop>",
                        "SELECT <table shop_copy.orders>",
                        "MODIFY <table shop_copy.orders>",
                        "CREATE <keyspace shop_copy>");
        assertThat(plan).containsPattern("data/shop/orders +service +MODIFY.*SELECT");
        executeStatements("CREATE ROLE intern");
        assertThat(listPermissions("intern")).isEmpty();
    }

    @Test
    void nodeThatAppliesTheDropOfAReplaceLateChangesNoGrant() {
        String backupId = createAndBackUpTable("late", "analyst", "contractor");
        executeStatements("CREATE ROLE application");
        replaceWithoutThirdNode(backupId);
        cluster.getManager(1).kill();
        executeStatements("REVOKE SELECT ON late.orders FROM contractor", "GRANT SELECT ON late.orders TO application");

        reconnectThirdNode("late");

        assertThat(listPermissions("contractor")).isEmpty();
        assertThat(listPermissions("application")).containsExactly("SELECT <table late.orders>");
        assertThat(listPermissions("analyst")).containsExactly("SELECT <table late.orders>");
        executeStatements("DROP TABLE late.orders");
        awaitRevocation("application");
    }

    @Test
    void clientsDropRevokesGrantsWhileANodeLagsButASecondReplaceDoesNot() {
        String keptBackupId = createAndBackUpTable("kept", "auditor");
        String droppedBackupId = createAndBackUpTable("recreated", "visitor");
        replaceWithoutThirdNode(keptBackupId, keptBackupId, droppedBackupId);

        executeStatements("DROP TABLE recreated.orders", "CREATE TABLE recreated.orders (id int PRIMARY KEY)");

        awaitRevocation("visitor");
        reconnectThirdNode("kept");
        assertThat(listPermissions("visitor")).isEmpty();
        assertThat(listPermissions("auditor")).containsExactly("SELECT <table kept.orders>");
    }

    @Test
    void restoredKeyspaceKeepsItsGrantsThroughALateDropButNotThroughItsOwn() {
        createAndBackUpTable("revived", "owner");
        executeStatements("GRANT CREATE ON KEYSPACE revived TO owner");
        String backupId =
                cluster.runJson("backup", "--include", "revived.*").get("id").asText();
        disconnectThirdNode();
        executeStatements("DROP KEYSPACE revived");
        cluster.runJson("restore", backupId);
        cluster.runJson("restore", backupId, "--rename", "revived=revived_copy");

        executeStatements("DROP KEYSPACE revived_copy");

        Polling.waitUntil(
                "the copy's grants are revoked", () -> listPermissions("owner").size() == 2);
        reconnectThirdNode("revived");
        assertThat(listPermissions("owner"))
                .containsExactlyInAnyOrder("CREATE <keyspace revived>", "SELECT <table revived.orders>");
    }

    @Test
    void cancelledReplaceDoesNotUndoARevocation() {
        String backupId = createAndBackUpTable("cancelled", "employee", "leaver");
        cluster.getNode(3).blockLogReplication();
        String restoreId = Restores.startRestore(cluster, backupId, "--replace", "--skip-safety-backup", "--yes");
        Polling.waitUntil(
                "the table is created again",
                () ->
                        executeOnFirstNode("SELECT comment FROM system_schema.tables WHERE keyspace_name = 'cancelled'")
                                .all()
                                .stream()
                                .anyMatch(row -> row.getString(0).startsWith("[incomplete")));
        executeStatements("REVOKE SELECT ON cancelled.orders FROM leaver");

        cluster.runJson("cancel", restoreId);
        cluster.clearMessageFilters();

        Restores.awaitRelease(cluster, restoreId);
        assertThat(listPermissions("leaver")).isEmpty();
        assertThat(listPermissions("employee")).containsExactly("SELECT <table cancelled.orders>");
        executeStatements("DROP TABLE cancelled.orders");
        awaitRevocation("employee");
    }

    /** journal/replace-stalls-metadata-log.md */
    @Test
    void creationWaitsForANodeThatHasNotAppliedTheDrop() {
        String backupId = createAndBackUpTable("awaited", "reviewer");
        long epoch = cluster.getNode(1).getEpoch();
        cluster.getNode(3).blockLogReplication();

        String restoreId = Restores.startRestore(cluster, backupId, "--replace", "--skip-safety-backup", "--yes");
        Polling.waitUntil(
                "the table is dropped and created", () -> cluster.getNode(1).getEpoch() >= epoch + 2);
        cluster.clearMessageFilters();

        Restores.assertCompleted(Restores.awaitEnd(cluster, restoreId));
        assertThat(Duration.between(readCommitTime(epoch + 1), readCommitTime(epoch + 2)))
                .as("interval between the drop and the creation")
                .isGreaterThan(Duration.ofSeconds(5));
        assertThat(listPermissions("reviewer")).containsExactly("SELECT <table awaited.orders>");
    }

    @Test
    void laterTableWithTheSameIdTakesNoGrantAway() {
        String backupId = createAndBackUpTable("reused", "tester");
        UUID tableId = executeOnFirstNode("SELECT id FROM system_schema.tables WHERE keyspace_name = 'reused'")
                .one()
                .getUuid(0);
        executeStatements(
                "DROP TABLE reused.orders", "CREATE TABLE reused.orders (id int PRIMARY KEY) WITH ID = " + tableId);
        cluster.awaitSchemaAgreement();
        awaitRevocation("tester");
        cluster.runJson("backup", "--include", "reused.*");
        executeStatements("DROP TABLE reused.orders");
        cluster.awaitSchemaAgreement();

        cluster.runJson("restore", backupId);

        assertThat(listPermissions("tester")).containsExactly("SELECT <table reused.orders>");
    }

    @Test
    void resultNamesARoleThatWasDroppedAfterTheBackup() {
        executeStatements("CREATE ROLE readers", "CREATE ROLE writers");
        String backupId = cluster.runJson("backup", "--include", "system_auth.*")
                .get("id")
                .asText();
        executeStatements("DROP ROLE readers");

        JsonNode restore = cluster.runJson("restore", backupId, "--include", "system_auth.*", "--roles");

        assertThat(restore.get("warnings").toString()).contains("readers").doesNotContain("writers");
    }

    @Test
    void guardThatABackupHoldsDoesNotOutliveARestoreOfRoles() {
        createAndBackUpTable("guarded", "tenant");
        executeStatements(
                "INSERT INTO system_auth.resource_role_permissons_index (resource, role) VALUES ('data/guarded/orders', '')");
        String backupId =
                cluster.runJson("backup", "--include", "guarded.*").get("id").asText();
        executeStatements("TRUNCATE system_auth.resource_role_permissons_index");

        cluster.runJson("restore", backupId, "--include", "system_auth.*", "--roles");

        assertThat(listPermissions("tenant")).hasSize(1);
        executeStatements("DROP TABLE guarded.orders");
        awaitRevocation("tenant");
    }

    @Test
    void datacentersThatARoleMayAccessFollowARename() {
        // CREATE ROLE accepts only this cluster's datacenters.
        executeStatements(
                "CREATE ROLE regional",
                "UPDATE system_auth.network_permissions SET dcs = {'east', 'west'} WHERE role = 'regional'");
        String backupId = cluster.runJson("backup").get("id").asText();
        executeStatements("TRUNCATE system_auth.network_permissions");

        cluster.runJson(
                "restore", backupId, "--include", "system_auth.*", "--roles", "--datacenter", "east=datacenter1");

        assertThat(executeOnFirstNode("SELECT dcs FROM system_auth.network_permissions WHERE role = 'regional'")
                        .one()
                        .getSet(0, String.class))
                .containsExactlyInAnyOrder("datacenter1", "west");
    }

    /** Creates {@code keyspace.orders} and {@code roles} that may read it, and returns the ID of a backup. */
    @CanIgnoreReturnValue
    private static String createAndBackUpTable(String keyspace, String... roles) {
        executeStatements(
                TableRows.createKeyspace(keyspace, 3), "CREATE TABLE " + keyspace + ".orders (id int PRIMARY KEY)");
        cluster.awaitSchemaAgreement();
        for (String role : roles) {
            executeStatements("CREATE ROLE " + role, "GRANT SELECT ON " + keyspace + ".orders TO " + role);
        }
        return cluster.runJson("backup", "--include", keyspace + ".*").get("id").asText();
    }

    private static Instant readCommitTime(long epoch) {
        return executeOnFirstNode(
                        "SELECT writetime(kind) FROM system_cluster_metadata.distributed_metadata_log WHERE epoch = "
                                + epoch)
                .map(row -> Instant.EPOCH.plus(row.getLong(0), ChronoUnit.MICROS))
                .one();
    }

    private static void disconnectThirdNode() {
        cluster.getAgent(3).kill();
        cluster.getNode(3).blockLogReplication();
    }

    private static void replaceWithoutThirdNode(String... backupIds) {
        disconnectThirdNode();
        for (String backupId : backupIds) {
            cluster.runJson("restore", backupId, "--replace", "--skip-safety-backup", "--yes");
        }
    }

    /** Node 3 applies the drops before its agent starts. Returns once the managers have nothing left to do. */
    private static void reconnectThirdNode(String keyspace) {
        cluster.clearMessageFilters();
        executeStatements("CREATE TABLE " + keyspace + ".other (id int PRIMARY KEY)");
        cluster.awaitSchemaAgreement();
        cluster.start();
        PluginClient plugin = new PluginClient(cluster.getNode(1).getPluginSocket());
        Polling.waitUntil(
                "the fill records are deleted",
                () -> plugin.call(FillMethods.LIST_UNFINISHED_RESTORES, Empty.getDefaultInstance())
                                .getRecordsCount()
                        == 0);
    }

    private static void awaitRevocation(String role) {
        Polling.waitUntil(
                "role " + role + " has no permission",
                () -> listPermissions(role).isEmpty());
    }

    private static void executeStatements(String... statements) {
        Stream.of(statements).forEach(GrantRestoreIT::executeOnFirstNode);
    }

    private static List<String> listPermissions(String role) {
        return executeOnFirstNode("LIST ALL PERMISSIONS OF " + role)
                .map(row -> row.getString("permission") + " " + row.getString("resource"))
                .all();
    }

    private static ResultSet executeOnFirstNode(String statement) {
        return session.execute(SimpleStatement.newInstance(statement)
                .setNode(CqlSessions.awaitNode(session, cluster.getNode(1).getAddress())));
    }
}
