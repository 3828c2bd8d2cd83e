package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes grants and drops tables before and during restores into one node. Each test has its own keyspace and roles. */
class GrantLifecycleIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String VIEW_DEFINITION =
            "CREATE MATERIALIZED VIEW %1$s.by_v AS SELECT * FROM %1$s.items WHERE v IS NOT NULL AND k IS NOT NULL PRIMARY KEY (v, k)";

    private static final String INDEX_TABLE = "system_auth.resource_role_permissons_index";

    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .configureNodes(node -> node.skipSchemaFlushes()
                        .putYaml("authenticator", "PasswordAuthenticator")
                        .putYaml("authorizer", "CassandraAuthorizer")
                        .putYaml(
                                "cidr_authorizer",
                                Map.of(
                                        "class_name",
                                        "CassandraCIDRAuthorizer",
                                        "parameters",
                                        Map.of(
                                                "cidr_authorizer_mode",
                                                "ENFORCE",
                                                "cidr_groups_cache_refresh_interval",
                                                "1000")))
                        .putYaml("materialized_views_enabled", true)
                        .putYaml("auth_read_consistency_level", "ONE")
                        .putYaml("user_defined_functions_enabled", true)));
        openSession();
        executeStatements(TableRows.createKeyspace("stalls", 1));
    }

    private static void openSession() {
        session = FIXTURE.registerResource(Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(() -> logIn("cassandra"), Objects::nonNull));
    }

    @Test
    void revocationDuringTheImportHolds() {
        String backupId = createAndBackUpTable("filled", "GRANT MODIFY ON filled.items TO filled");
        executeStatements("DROP TABLE filled.items");

        String restoreId = runDuringImport(
                "stalls", "filled", id -> executeStatements("REVOKE MODIFY ON filled.items FROM filled"), backupId);

        Restores.assertCompleted(Restores.awaitEnd(cluster, restoreId));
        assertThat(listPermissions("filled")).containsExactly("SELECT <table filled.items>");
    }

    @Test
    void revocationHoldsAlthoughSystemAuthHadNoQuorumAtTheCreation() {
        String backupId = createAndBackUpTable(
                "outage",
                "GRANT MODIFY ON outage.items TO outage",
                "CREATE ROLE operator WITH SUPERUSER = true AND LOGIN = true AND PASSWORD = 'operator'");
        executeStatements("DROP TABLE outage.items");
        String alteration =
                "ALTER KEYSPACE system_auth WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %s}";
        // Unlike the default superuser, this role needs no quorum.
        try (CqlSession operator = logIn("operator")) {
            operator.execute(alteration.formatted(3));
            String restoreId = stallImport("stalls", "outage", () -> {
                String id = Restores.startRestore(cluster, backupId);
                Polling.waitUntil(
                        id + " has failed to write the grants",
                        () -> cluster.getManager(1)
                                .readLog()
                                .lines()
                                .anyMatch(line -> line.contains(id) && line.contains("Cannot write grants")));
                operator.execute(alteration.formatted(1));
                awaitImport(id);
                operator.execute("REVOKE SELECT ON outage.items FROM outage");
                return id;
            });
            Restores.assertCompleted(Restores.awaitEnd(cluster, restoreId));
        }

        assertThat(listPermissions("outage")).containsExactly("MODIFY <table outage.items>");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void dropDuringTheImportRevokesTheGrantsOfTheTableAndItsView(boolean replacesTable) {
        String keyspace = replacesTable ? "replaced" : "created";
        String backupId = createAndBackUpTable(keyspace, VIEW_DEFINITION, "GRANT SELECT ON %1$s.by_v TO %1$s");
        if (!replacesTable) {
            executeStatements("DROP KEYSPACE " + keyspace);
        }

        String restoreId = runDuringImport(
                replacesTable ? "system_auth" : "stalls",
                replacesTable ? "roles" : keyspace,
                id -> {
                    executeStatements(
                            "DROP TABLE " + keyspace + ".items",
                            "CREATE TABLE " + keyspace + ".items (k int PRIMARY KEY)");
                    assertThat(listPermissions(keyspace)).isEmpty();
                },
                replacesTable
                        ? new String[] {backupId, "--roles", "--replace", "--skip-safety-backup", "--yes"}
                        : new String[] {backupId});

        Restores.awaitEnd(cluster, restoreId);
        assertThat(listPermissions(keyspace)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tableWithTheNameOfAPlannedViewInheritsNoGrant(boolean replacesTable) {
        String keyspace = "taken_" + replacesTable;
        String backupId = createAndBackUpTable(keyspace, VIEW_DEFINITION, "GRANT SELECT ON %1$s.by_v TO %1$s");
        if (!replacesTable) {
            executeStatements("DROP KEYSPACE " + keyspace);
        }
        List<String> expected =
                List.of("SELECT <table " + keyspace + ".items>", "MODIFY <table " + keyspace + ".by_v>");

        String restoreId = runDuringImport(
                replacesTable ? "system_auth" : "stalls",
                replacesTable ? "role_permissions" : keyspace,
                id -> {
                    executeStatements(
                            "CREATE TABLE " + keyspace + ".by_v (k int PRIMARY KEY)",
                            "GRANT MODIFY ON " + keyspace + ".by_v TO " + keyspace,
                            // The node applies this change only after the listeners of the creation.
                            "CREATE TYPE " + keyspace + ".unused (x int)");
                    assertThat(listPermissions(keyspace)).hasSameElementsAs(expected);
                },
                replacesTable
                        ? new String[] {backupId, "--roles", "--replace", "--skip-safety-backup", "--yes"}
                        : new String[] {backupId});

        awaitRelease(restoreId);
        assertThat(listPermissions(keyspace)).hasSameElementsAs(expected);
    }

    @Test
    @ExpectedFailure("permissions on the planned view before the restore ends")
    void dropAfterARestartRevokesTheSavedGrants() {
        String backupId = createAndBackUpTable("restarted", VIEW_DEFINITION, "GRANT SELECT ON %1$s.by_v TO %1$s");
        executeStatements("DROP MATERIALIZED VIEW restarted.by_v", "DROP TABLE restarted.items");
        String restoreId = runDuringImport(
                "stalls",
                "restarted",
                id -> {
                    Polling.waitUntil(
                            "the guard is removed",
                            () -> !listGuardedResources().contains("data/restarted/items"));
                    cluster.getManager(1).kill();
                },
                backupId);
        cluster.getAgent(1).kill();
        cluster.getNode(1).stop();
        cluster.getNode(1).start();
        openSession();

        executeStatements(
                "DROP TABLE restarted.items",
                "CREATE TABLE restarted.items (k int PRIMARY KEY)",
                "CREATE TABLE restarted.by_v (k int PRIMARY KEY)");
        List<String> earlyPermissions = listPermissions("restarted");
        cluster.start();
        awaitRelease(restoreId);

        assertThat(listPermissions("restarted")).isEmpty();
        assertThat(earlyPermissions).doesNotContain("SELECT <table restarted.items>");
        assertThat(earlyPermissions)
                .as("permissions on the planned view before the restore ends")
                .isEmpty();
    }

    @Test
    void secondRestoreKeepsTheGrantsOfTheKeyspaceAndARevocation() {
        String backupId = createAndBackUpTable(
                "retried",
                VIEW_DEFINITION,
                "GRANT SELECT ON retried.by_v TO retried",
                "GRANT CREATE ON KEYSPACE retried TO retried",
                "GRANT MODIFY ON retried.items TO retried");
        executeStatements("DROP KEYSPACE retried");
        awaitRelease(runDuringImport("stalls", "retried", id -> cluster.runJson("cancel", id), backupId));
        executeStatements("REVOKE MODIFY ON retried.items FROM retried");
        assertThat(listPermissions("retried")).doesNotContain("SELECT <table retried.by_v>");

        cluster.runJson("restore", backupId, "--replace", "--skip-safety-backup", "--yes");

        assertThat(listPermissions("retried"))
                .containsExactlyInAnyOrder(
                        "CREATE <keyspace retried>", "SELECT <table retried.items>", "SELECT <table retried.by_v>");
    }

    @Test
    void restoreOfRolesUndoesTheDropButNotAnEarlierRevocation() {
        String backupId = createAndBackUpTable(
                "merged", "CREATE ROLE contractor", "GRANT SELECT, MODIFY ON merged.items TO contractor");
        executeStatements("REVOKE MODIFY ON merged.items FROM contractor", "DROP TABLE merged.items");

        cluster.runJson("restore", backupId, "--roles");

        assertThat(listPermissions("contractor")).containsExactly("SELECT <table merged.items>");
        assertThat(listPermissions("merged")).containsExactly("SELECT <table merged.items>");
    }

    @Test
    void restoreWithoutRolesUndoesTheDropButNotAnEarlierRevocation() {
        String backupId = createAndBackUpTable("plain", "GRANT MODIFY ON plain.items TO plain");
        executeStatements("REVOKE MODIFY ON plain.items FROM plain", "DROP TABLE plain.items");

        cluster.runJson("restore", backupId);

        assertThat(listPermissions("plain")).containsExactly("SELECT <table plain.items>");
    }

    @Test
    @ExpectedFailure("permissions after the import of a REVOKE")
    void revocationInANewerBackupWinsOverARestoredGrant() {
        String olderBackupId = createAndBackUpTable("newer", "GRANT MODIFY ON newer.items TO newer");
        executeStatements("REVOKE MODIFY ON newer.items FROM newer");
        String newerBackupId = Restores.backUpKeyspace(cluster, "system_auth");
        dropTable("newer");
        truncatePermissions();
        cluster.runJson("restore", olderBackupId, "--roles");
        assertThat(listPermissions("newer")).hasSize(2);

        restoreRoles(newerBackupId);

        assertThat(listPermissions("newer"))
                .as("permissions after the import of a REVOKE")
                .containsExactly("SELECT <table newer.items>");
    }

    @Test
    @ExpectedFailure("permissions after a drop on the target and the import of a REVOKE")
    void revocationInANewerBackupWinsAfterADropOnTheTarget() {
        String olderBackupId = createAndBackUpTable("rehearsed", "GRANT MODIFY ON rehearsed.items TO rehearsed");
        executeStatements("REVOKE MODIFY ON rehearsed.items FROM rehearsed");
        String newerBackupId = Restores.backUpKeyspace(cluster, "system_auth");
        dropTable("rehearsed");
        truncatePermissions();
        cluster.runJson("restore", olderBackupId, "--include", "rehearsed.*");
        dropTable("rehearsed");
        cluster.runJson("restore", olderBackupId, "--include", "rehearsed.*");

        restoreRoles(newerBackupId);

        assertThat(listPermissions("rehearsed"))
                .as("permissions after a drop on the target and the import of a REVOKE")
                .containsExactly("SELECT <table rehearsed.items>");
    }

    @Test
    void tombstoneOlderThanGcGraceHidesNoRestoredGrant() {
        String backupId = createAndBackUpTable("expired");
        dropTable("expired");
        // Supersedes the drop's tombstone with one that reads omit, because gc_grace_seconds is 90 days.
        session.execute(SimpleStatement.newInstance(
                        "DELETE FROM system_auth.role_permissions WHERE role = 'expired' AND resource = 'data/expired/items'")
                .setNowInSeconds(Math.toIntExact(
                        Instant.now().minus(Duration.ofDays(100)).getEpochSecond())));

        cluster.runJson("restore", backupId);

        assertThat(listPermissions("expired")).containsExactly("SELECT <table expired.items>");
    }

    @Test
    void dropInANewerBackupKeepsARestoredGrant() {
        String olderBackupId = createAndBackUpTable("undropped");
        dropTable("undropped");
        String newerBackupId = Restores.backUpKeyspace(cluster, "system_auth");
        truncatePermissions();
        cluster.runJson("restore", olderBackupId);

        restoreRoles(newerBackupId);

        assertThat(listPermissions("undropped")).containsExactly("SELECT <table undropped.items>");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void grantInANewerBackupWinsOverARevocation(boolean restoresRolesFirst) {
        String keyspace = "repeated_" + restoresRolesFirst;
        String grantFormat = "GRANT MODIFY ON %1$s.items TO %1$s";
        String olderBackupId = createAndBackUpTable(keyspace, grantFormat, "REVOKE MODIFY ON %1$s.items FROM %1$s");
        executeStatements(grantFormat.formatted(keyspace));
        String newerBackupId = Restores.backUpKeyspace(cluster, keyspace);
        dropTable(keyspace);
        truncatePermissions();

        if (restoresRolesFirst) {
            restoreRoles(olderBackupId);
        }
        cluster.runJson("restore", newerBackupId);
        if (!restoresRolesFirst) {
            restoreRoles(olderBackupId);
        }

        assertThat(listPermissions(keyspace))
                .containsExactlyInAnyOrder(
                        "SELECT <table " + keyspace + ".items>", "MODIFY <table " + keyspace + ".items>");
    }

    @Test
    @ExpectedFailure("permissions after REVOKE, GRANT and DROP")
    void restoreOfRolesKeepsARevocationThatAnotherGrantFollowed() {
        String backupId = createAndBackUpTable("regranted");
        executeStatements(
                "REVOKE SELECT ON regranted.items FROM regranted",
                "GRANT MODIFY ON regranted.items TO regranted",
                "DROP TABLE regranted.items");
        Polling.waitUntil(
                "the drop has revoked the grant",
                () -> listPermissions("regranted").isEmpty());

        cluster.runJson("restore", backupId, "--roles");

        assertThat(listPermissions("regranted"))
                .as("permissions after REVOKE, GRANT and DROP")
                .doesNotContain("SELECT <table regranted.items>");
    }

    @Test
    void restoreOfRolesGivesARecreatedRoleNoFormerGrant() {
        String backupId = createAndBackUpTable("reused", "CREATE ROLE kept", "GRANT SELECT ON reused.items TO kept");
        executeStatements("DROP ROLE reused", "CREATE ROLE reused", "DROP TABLE reused.items");

        cluster.runJson("restore", backupId, "--roles");

        assertThat(listPermissions("reused")).isEmpty();
        assertThat(listPermissions("kept")).containsExactly("SELECT <table reused.items>");
    }

    @Test
    void restoreWithoutRolesGivesARecreatedRoleNoFormerGrant() {
        String backupId = createAndBackUpTable(
                "rehired",
                "GRANT CREATE ON KEYSPACE rehired TO rehired",
                "CREATE ROLE unchanged",
                "GRANT SELECT ON rehired.items TO unchanged");
        executeStatements("DROP ROLE rehired", "CREATE ROLE rehired", "DROP KEYSPACE rehired");

        cluster.runJson("restore", backupId, "--include", "rehired.*");
        cluster.runJson("restore", backupId, "--include", "rehired.*", "--rename", "rehired=rehired_copy");

        assertThat(listPermissions("rehired")).isEmpty();
        assertThat(listPermissions("unchanged"))
                .containsExactlyInAnyOrder("SELECT <table rehired.items>", "SELECT <table rehired_copy.items>");
    }

    @Test
    void restoreOfRolesKeepsTheGuardsOfOtherRestores() {
        String guardWrite = "INSERT INTO " + INDEX_TABLE + " (resource, role) VALUES ('data/guarded/%s', '')";
        String backupId = createAndBackUpTable("guarded", guardWrite.formatted("earlier"));

        Restores.assertCompleted(Restores.awaitEnd(
                cluster,
                runDuringImport(
                        "stalls",
                        "guarded",
                        id -> executeStatements(guardWrite.formatted("later")),
                        backupId,
                        "--roles")));

        assertThat(listGuardedResources()).contains("data/guarded/earlier", "data/guarded/later");
    }

    @Test
    void onlyTheCreatedViewAndFunctionGetTheirGrantsInAnExistingKeyspace() {
        String backupId = createAndBackUpTable(
                "members",
                VIEW_DEFINITION,
                "CREATE TYPE members.point (x int)",
                "CREATE FUNCTION members.f(a int) CALLED ON NULL INPUT RETURNS int LANGUAGE java AS 'return 1;'",
                "CREATE FUNCTION members.f(a point, b list<int>) CALLED ON NULL INPUT RETURNS int LANGUAGE java AS 'return 1;'",
                "GRANT EXECUTE ON FUNCTION members.f(int) TO members",
                "GRANT EXECUTE ON FUNCTION members.f(point, list<int>) TO members",
                "GRANT SELECT ON members.by_v TO members");
        executeStatements(
                "REVOKE EXECUTE ON FUNCTION members.f(int) FROM members",
                "REVOKE SELECT ON members.items FROM members");
        List<String> expected = listPermissions("members");
        executeStatements("DROP MATERIALIZED VIEW members.by_v", "DROP FUNCTION members.f(point, list<int>)");
        Polling.waitUntil(
                "the drops have revoked the grants",
                () -> listPermissions("members").isEmpty());

        cluster.runJson("restore", backupId, "--replace", "--skip-safety-backup", "--yes");

        assertThat(listPermissions("members")).hasSize(2).isEqualTo(expected);
    }

    @Test
    void functionWithAVectorOfAUserTypeGetsItsGrant() {
        String backupId = createAndBackUpTable(
                "vectors",
                "CREATE TYPE vectors.point (x int)",
                "CREATE FUNCTION vectors.f(a vector<point, 2>) CALLED ON NULL INPUT RETURNS int LANGUAGE java AS 'return 1;'",
                "GRANT EXECUTE ON FUNCTION vectors.f(vector<point, 2>) TO vectors");
        List<String> expected = listPermissions("vectors");
        // A REVOKE would keep the grant from returning.
        session.execute("SELECT resource FROM system_auth.role_permissions WHERE role = 'vectors'")
                .forEach(row -> session.execute(
                        "DELETE FROM system_auth.role_permissions WHERE role = 'vectors' AND resource = ?",
                        row.getString(0)));
        executeStatements("DROP KEYSPACE vectors");
        Polling.waitUntil(
                "the drop has revoked the grants",
                () -> listPermissions("vectors").isEmpty());

        cluster.runJson("restore", backupId);

        assertThat(listPermissions("vectors")).hasSize(2).isEqualTo(expected);
    }

    @Test
    void dropOfARestoredTableKeepsTheGrantsOfATableWithItsFormerViewsName() {
        String backupId = createAndBackUpTable("renamed", VIEW_DEFINITION, "GRANT SELECT ON renamed.by_v TO renamed");
        executeStatements("DROP KEYSPACE renamed");
        cluster.runJson("restore", backupId);

        executeStatements(
                "DROP MATERIALIZED VIEW renamed.by_v",
                "CREATE TABLE renamed.by_v (k int PRIMARY KEY)",
                "GRANT MODIFY ON renamed.by_v TO renamed",
                "DROP TABLE renamed.items");
        // The node applies this change only after the listeners of the drop.
        executeStatements("CREATE TYPE renamed.unused (x int)");

        assertThat(listPermissions("renamed")).containsExactly("MODIFY <table renamed.by_v>");
    }

    @Test
    void roleCanLogInFromARestoredCidrGroup() {
        executeStatements(
                "INSERT INTO system_auth.cidr_groups (cidr_group, cidrs) VALUES ('loopback', {('127.0.0.0', 8)})",
                "CREATE ROLE office WITH LOGIN = true AND PASSWORD = 'office' AND ACCESS FROM CIDRS {'loopback'}");
        String backupId = Restores.backUpKeyspace(cluster, "system_auth");
        executeStatements("TRUNCATE system_auth.cidr_groups");

        restoreRoles(backupId);

        assertThatCode(() -> logIn("office").close()).doesNotThrowAnyException();
    }

    /**
     * Creates {@code keyspace.items} and a role named {@code keyspace} that may read it, and returns the ID of a backup.
     *
     * @param statementFormats further statements before the backup, which are formatted with {@code keyspace}
     */
    private static String createAndBackUpTable(String keyspace, String... statementFormats) {
        executeStatements(
                TableRows.createKeyspace(keyspace, 1),
                "CREATE TABLE " + keyspace + ".items (k int PRIMARY KEY, v blob)",
                "CREATE TABLE stalls." + keyspace + " (k int PRIMARY KEY)",
                "INSERT INTO stalls." + keyspace + " (k) VALUES (0)",
                "CREATE ROLE " + keyspace,
                "GRANT SELECT ON " + keyspace + ".items TO " + keyspace);
        Stream.of(statementFormats).forEach(format -> session.execute(format.formatted(keyspace)));
        String backupId = cluster.runJson("backup", "--include", keyspace + ".*,stalls." + keyspace)
                .get("id")
                .asText();
        // A restore fills this table, so its import can be stalled in advance.
        executeStatements("TRUNCATE stalls." + keyspace);
        return backupId;
    }

    /** Drops {@code keyspace.items}, and returns after the node has revoked its grants. */
    private static void dropTable(String keyspace) {
        // The node applies the later changes only after the listeners of the drop.
        executeStatements(
                "DROP TABLE " + keyspace + ".items",
                "CREATE TYPE " + keyspace + ".unused (x int)",
                "DROP TYPE " + keyspace + ".unused");
    }

    /** Leaves neither grants nor their tombstones, as in a new cluster. */
    private static void truncatePermissions() {
        executeStatements("TRUNCATE system_auth.role_permissions");
    }

    private static void restoreRoles(String backupId) {
        cluster.runJson("restore", backupId, "--include", "system_auth.*", "--roles");
    }

    /** Starts {@code restore arguments}, passes its ID to {@code action} while the import of the existing {@code keyspace.table} is stalled, and returns it. */
    private static String runDuringImport(String keyspace, String table, Consumer<String> action, String... arguments) {
        return stallImport(keyspace, table, () -> {
            String restoreId = Restores.startRestore(cluster, arguments);
            awaitImport(restoreId);
            action.accept(restoreId);
            return restoreId;
        });
    }

    /** Returns the result of {@code action}, during which an import into the existing {@code keyspace.table} is stalled. */
    private static String stallImport(String keyspace, String table, Supplier<String> action) {
        String stall = "io.schemafence.testkit:type=AdditionStall,name=" + table;
        var jmx = cluster.getNode(1).getJmx();
        jmx.createMBean(stall, "io.schemafence.testnode.AdditionStall");
        jmx.invoke(stall, "stallTable", keyspace, table);
        try {
            return action.get();
        } finally { // Each later import into the table needs a permit too.
            for (int index = 0; index < 100; index++) {
                jmx.invoke(stall, "resumeAddition");
            }
        }
    }

    private static void awaitImport(String restoreId) {
        JsonNode stalled = Restores.awaitRestore(
                cluster,
                restoreId,
                "is importing",
                restore -> restore.path("phase").asText().equals("importing") || restore.hasNonNull("finished_at"));
        assertThat(stalled.path("status").asText()).as(stalled.toString()).isEqualTo("running");
    }

    private static List<String> listGuardedResources() {
        return session.execute("SELECT resource FROM " + INDEX_TABLE + " WHERE role = '' ALLOW FILTERING")
                .map(row -> row.getString(0))
                .all();
    }

    private static void awaitRelease(String restoreId) {
        Polling.waitUntil(
                restoreId + " is released",
                () -> cluster.runJson("audit")
                        .valueStream()
                        .anyMatch(entry -> entry.path("action").asText().equals("restore_released")
                                && entry.toString().contains(restoreId)));
    }

    /** The password of {@code role} is its name. */
    private static CqlSession logIn(String role) {
        return CqlSessions.createBuilder(cluster.getRunningAddresses())
                .withAuthCredentials(role, role)
                .build();
    }

    private static void executeStatements(String... statements) {
        Stream.of(statements).forEach(session::execute);
    }

    private static List<String> listPermissions(String role) {
        return session.execute("LIST ALL PERMISSIONS OF " + role)
                .map(row -> row.getString("permission") + " " + row.getString("resource"))
                .all();
    }
}
