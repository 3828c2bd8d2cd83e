package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backs up system_auth at its default replication factor of 1 while a node is not saved. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RoleCoverageIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final List<String> ROLES =
            IntStream.range(0, 100).mapToObj(index -> "team_" + index).toList();

    private static TestCluster cluster;
    private static GapChecks checks;
    private static String completeId;

    @BeforeAll
    static void backUpWithoutOneAgent() {
        cluster = FIXTURE.startCluster(GapChecks::configureCluster);
        checks = new GapChecks(cluster);
        new SequenceTable(cluster, "shop", 3).appendRows(10, 8);
        for (String role : ROLES) {
            executeAtOne(
                    "INSERT INTO system_auth.roles (role, can_login, is_superuser) VALUES (?, false, false)", role);
            executeAtOne(
                    "INSERT INTO system_auth.role_permissions (role, resource, permissions) VALUES (?, 'data/shop', {'SELECT'})",
                    role);
        }
        JsonNode backup = checks.callWithoutAgent(3, () -> cluster.runJson("backup"));
        GapChecks.assertQuorum(backup);
        completeId = backup.path("id").asText();
    }

    @Test
    @Order(1)
    void rolesOfANodeWithoutAnAgentAreRestored() {
        cluster.executeCql("TRUNCATE system_auth.roles");
        cluster.executeCql("TRUNCATE system_auth.role_permissions");
        cluster.runJson("cleanup");
        cluster.runJson("verify", completeId, "--read-data");

        cluster.runJson("restore", completeId, "--include", "system_auth.*", "--roles");

        for (String table : List.of("roles", "role_permissions")) {
            assertThat(executeAtOne("SELECT role FROM system_auth." + table)
                            .map(row -> row.getString(0))
                            .all())
                    .containsAll(ROLES);
        }
    }

    @Test
    @Order(2)
    void rolesOfANodeThatIsDownAreReportedAndTheLastCompleteSetIsOffered() {
        cluster.getNode(3).stop();
        CommandResult backup = cluster.runCli("backup").requireSuccess();
        cluster.getNode(3).start();
        checks.awaitNodes();

        assertThat(backup.stdout()).containsPattern("Roles +incomplete");
        assertThat(cluster.runCli("show", completeId).stdout()).doesNotContain("incomplete");
        CommandResult restore = cluster.runCli("restore", "latest", "--include", "system_auth.*", "--roles");
        assertThat(restore.exitCode()).isEqualTo(1);
        assertThat(restore.stderr()).contains("schemafence restore " + completeId);
    }

    @Test
    @Order(3)
    void verifyFindsALostCopy() throws IOException {
        try (DirectoryStream<Path> copies = Files.newDirectoryStream(
                cluster.getRepositoryDirectory().resolve("backups").resolve(completeId), "roles-*")) {
            // Each is stored twice, like the other objects of a manager.
            for (Path copy : copies) {
                Files.delete(copy);
            }
        }

        assertThat(cluster.runCli("verify", completeId).exitCode()).isEqualTo(1);
    }

    @Test
    @Order(4)
    void readOfAPausedNodesRolesFailsBeforeTheBackupEnds() {
        cluster.getNode(3).pause();
        String id = cluster.runJson("backup").path("id").asText();
        String managerLog = cluster.getManager(1).readLog();
        cluster.getNode(3).resume();

        assertThat(managerLog.lines().filter(line -> line.contains("Backup " + id + " lacks some roles")))
                .singleElement()
                .asString()
                .doesNotContain("no answer within");
        assertThat(cluster.runCli("show", id).stdout()).containsPattern("Roles +incomplete");
    }

    private static ResultSet executeAtOne(String query, Object... values) {
        return cluster.executeOnNode(1, ConsistencyLevel.ONE, query, values);
    }
}
