package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes grants and drops tables before and during restores into one node. Each test has its own keyspace and roles. */
class GrantLifecycleIT extends GrantLifecycleSupport {
    private static final String VIEW_DEFINITION =
            "CREATE MATERIALIZED VIEW %1$s.by_v AS SELECT * FROM %1$s.items WHERE v IS NOT NULL AND k IS NOT NULL PRIMARY KEY (v, k)";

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
    @ExpectedFailure("permissions after an outage of system_auth")
    void revocationHoldsAlthoughSystemAuthHadNoQuorumAtTheCreation() {
        String backupId = createAndBackUpTable(
                "outage", "CREATE ROLE operator WITH SUPERUSER = true AND LOGIN = true AND PASSWORD = 'operator'");
        executeStatements("DROP TABLE outage.items");
        String alteration =
                "ALTER KEYSPACE system_auth WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %s}";
        // Unlike the default superuser, this role needs no quorum.
        try (CqlSession operator = logIn("operator")) {
            operator.execute(alteration.formatted(3));
            Restores.assertCompleted(Restores.awaitEnd(
                    cluster,
                    runDuringImport(
                            "stalls",
                            "outage",
                            id -> {
                                operator.execute(alteration.formatted(1));
                                operator.execute("REVOKE SELECT ON outage.items FROM outage");
                            },
                            backupId)));
        }

        assertThat(listPermissions("outage"))
                .as("permissions after an outage of system_auth")
                .isEmpty();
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
        pausePoints();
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
    @ExpectedFailure("permissions after REVOKE and two drops")
    void secondRestoreOfADroppedTableKeepsARevocation() {
        pausePoints();
        String backupId = createAndBackUpTable("redropped", "GRANT MODIFY ON redropped.items TO redropped");
        executeStatements("REVOKE MODIFY ON redropped.items FROM redropped");
        dropTable("redropped");
        cluster.runJson("restore", backupId, "--include", "redropped.*");
        dropTable("redropped");

        cluster.runJson("restore", backupId, "--include", "redropped.*");

        assertThat(listPermissions("redropped"))
                .as("permissions after REVOKE and two drops")
                .containsExactly("SELECT <table redropped.items>");
    }

    @Test
    @ExpectedFailure("permissions of a recreated role with the same grant")
    void recreatedRoleGetsAGrantThatItHadAtTheDrop() {
        pausePoints();
        String backupId = createAndBackUpTable("recreated");
        executeStatements(
                "DROP ROLE recreated", "CREATE ROLE recreated", "GRANT SELECT ON recreated.items TO recreated");
        dropTable("recreated");

        cluster.runJson("restore", backupId);

        assertThat(listPermissions("recreated"))
                .as("permissions of a recreated role with the same grant")
                .containsExactly("SELECT <table recreated.items>");
    }

    /** The histories of the three tests above, with a backup before the drop. */
    @Test
    void newestBackupWithTheTableDecidesItsGrants() {
        String backupId = createAndBackUpTable(
                "decided",
                "GRANT CREATE, ALTER ON KEYSPACE decided TO decided",
                "CREATE ROLE decided_again",
                "GRANT SELECT ON decided.items TO decided_again");
        executeStatements(
                "REVOKE SELECT ON decided.items FROM decided",
                "GRANT MODIFY ON decided.items TO decided",
                "REVOKE CREATE ON KEYSPACE decided FROM decided",
                "DROP ROLE decided_again",
                "CREATE ROLE decided_again",
                "GRANT SELECT ON decided.items TO decided_again");
        Restores.backUpKeyspace(cluster, "stalls");
        dropTable("decided");
        executeStatements("DROP KEYSPACE decided");
        Restores.backUpKeyspace(cluster, "stalls");

        cluster.runJson("restore", backupId, "--include", "decided.*");
        dropTable("decided");
        JsonNode restore = cluster.runJson("restore", backupId, "--include", "decided.*");

        assertThat(listPermissions("decided")).containsExactly("ALTER <keyspace decided>");
        assertThat(listPermissions("decided_again")).containsExactly("SELECT <table decided.items>");
        assertThat(restore.path("warnings").toString()).contains("1 saved permissions are omitted");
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
        pausePoints();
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
}
