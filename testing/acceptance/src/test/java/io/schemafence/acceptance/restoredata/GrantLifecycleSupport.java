package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The node with authorization of {@link GrantLifecycleIT}, and the steps that its tests share. */
abstract class GrantLifecycleSupport {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    static final String INDEX_TABLE = "system_auth.resource_role_permissons_index";

    static TestCluster cluster;
    static CqlSession session;
    private static boolean arePointsPaused;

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

    @AfterEach
    void resumePoints() {
        if (arePointsPaused) {
            arePointsPaused = false;
            cluster.runJson("schedule", "resume");
        }
    }

    /** Until the test ends. A recovery point between a change of grants and a drop would decide the restored grants. */
    static void pausePoints() {
        arePointsPaused = true;
        cluster.runJson("schedule", "pause");
    }

    static void openSession() {
        session = FIXTURE.registerResource(Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(() -> logIn("cassandra"), Objects::nonNull));
    }

    /**
     * Creates {@code keyspace.items} and a role named {@code keyspace} that may read it, and returns the ID of a backup.
     *
     * @param statementFormats further statements before the backup, which are formatted with {@code keyspace}
     */
    static String createAndBackUpTable(String keyspace, String... statementFormats) {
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
    static void dropTable(String keyspace) {
        // The node applies the later changes only after the listeners of the drop.
        executeStatements(
                "DROP TABLE " + keyspace + ".items",
                "CREATE TYPE " + keyspace + ".unused (x int)",
                "DROP TYPE " + keyspace + ".unused");
    }

    /** Leaves neither grants nor their tombstones, as in a new cluster. */
    static void truncatePermissions() {
        executeStatements("TRUNCATE system_auth.role_permissions");
    }

    static void restoreRoles(String backupId) {
        cluster.runJson("restore", backupId, "--include", "system_auth.*", "--roles");
    }

    /** Starts {@code restore arguments}, passes its ID to {@code action} while the import of the existing {@code keyspace.table} is stalled, and returns it. */
    static String runDuringImport(String keyspace, String table, Consumer<String> action, String... arguments) {

        String stall = "io.schemafence.testkit:type=AdditionStall,name=" + table;
        var jmx = cluster.getNode(1).getJmx();
        jmx.createMBean(stall, "io.schemafence.testnode.AdditionStall");
        jmx.invoke(stall, "stallTable", keyspace, table);
        String restoreId = Restores.startRestore(cluster, arguments);
        try {
            JsonNode stalled = Restores.awaitRestore(
                    cluster,
                    restoreId,
                    "is importing",
                    restore -> restore.path("phase").asText().equals("importing") || restore.hasNonNull("finished_at"));
            assertThat(stalled.path("status").asText()).as(stalled.toString()).isEqualTo("running");
            action.accept(restoreId);
        } finally { // Each later import into the table needs a permit too.
            for (int index = 0; index < 100; index++) {
                jmx.invoke(stall, "resumeAddition");
            }
        }
        return restoreId;
    }

    static List<String> listGuardedResources() {
        return session.execute("SELECT resource FROM " + INDEX_TABLE + " WHERE role = '' ALLOW FILTERING")
                .map(row -> row.getString(0))
                .all();
    }

    static void awaitRelease(String restoreId) {
        Polling.waitUntil(
                restoreId + " is released",
                () -> cluster.runJson("audit")
                        .valueStream()
                        .anyMatch(entry -> entry.path("action").asText().equals("restore_released")
                                && entry.toString().contains(restoreId)));
    }

    /** The password of {@code role} is its name. */
    static CqlSession logIn(String role) {
        return CqlSessions.createBuilder(cluster.getRunningAddresses())
                .withAuthCredentials(role, role)
                .build();
    }

    static void executeStatements(String... statements) {
        Stream.of(statements).forEach(session::execute);
    }

    static List<String> listPermissions(String role) {
        return session.execute("LIST ALL PERMISSIONS OF " + role)
                .map(row -> row.getString("permission") + " " + row.getString("resource"))
                .all();
    }
}
