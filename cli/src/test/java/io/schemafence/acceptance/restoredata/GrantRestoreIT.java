package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.Objects;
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
    void grantsReturnAfterANodeHasAppliedTheDropOfAReplaceLate() {
        executeStatements(TableRows.createKeyspace("late", 3), "CREATE TABLE late.orders (id int PRIMARY KEY)");
        cluster.awaitSchemaAgreement();
        executeStatements("CREATE ROLE analyst", "GRANT SELECT ON late.orders TO analyst");
        String backupId =
                cluster.runJson("backup", "--include", "late.*").get("id").asText();
        cluster.getAgent(3).kill();
        cluster.getNode(3).blockLogReplication();
        cluster.runJson("restore", backupId, "--replace", "--skip-safety-backup", "--yes");
        assertThat(listPermissions("analyst")).hasSize(1);

        cluster.clearMessageFilters();
        executeStatements("CREATE TABLE late.other (id int PRIMARY KEY)");
        Polling.waitUntil(
                "node 3 has revoked the grant", () -> listPermissions("analyst").isEmpty());
        cluster.start();

        Polling.waitUntil(
                "the grant is written again", () -> !listPermissions("analyst").isEmpty());
        assertThat(listPermissions("analyst")).containsExactly("SELECT <table late.orders>");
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
