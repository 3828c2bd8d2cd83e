package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Random;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What {@code status} and recovery points get from one node with authentication. */
class AgentStatusIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .configureNodes(node -> node.skipSchemaFlushes()
                        .putYaml("authenticator", "PasswordAuthenticator")
                        .putYaml("authorizer", "CassandraAuthorizer")));
    }

    @Test
    void certificateWarningEndsOnceTheAgentHasLoadedTheRenewedFile() {
        String warning = "The certificate of agent";
        cluster.runJson("certificate", "renew", "--validity", "10d");
        restartAgent();
        Polling.waitUntil(
                "status warns of the agent's certificate", () -> readProblems().contains(warning));

        cluster.runJson("certificate", "renew");

        Awaitility.await()
                .atMost(Duration.ofMinutes(3))
                .pollInterval(Duration.ofSeconds(2))
                .untilAsserted(() -> assertThat(readProblems()).doesNotContain("certificate_expiring", "unreachable"));
    }

    @Test
    void failingCleanupOfStagedFilesIsReported() throws IOException {
        Path root = cluster.getNode(1).getDataDirectory().resolve(".schemafence-restore");
        String restoreId = RestoreId.generate().value();
        // Not even root can delete a file by a path that exceeds PATH_MAX. Each half is below it.
        String halfPath = String.join("/", Collections.nCopies(10, "d".repeat(250)));
        Path source = FIXTURE.createDirectory().resolve("deep");
        Files.createDirectories(source.resolve(halfPath));
        Path target = Files.createDirectories(
                        root.resolve("backups").resolve(restoreId).resolve(halfPath))
                .resolve("deep");
        Files.move(source, target);
        try {
            Files.createFile(root.resolve(restoreId + ".ended"));
            restartAgent();

            Polling.waitUntil(
                    "status names the cleanup", () -> readProblems().contains("Cannot delete the staged files"));
        } finally {
            Files.move(target, source);
        }
    }

    @Test
    void recoveryPointHoldsRolesThatExceedTheLimitOfOtherTables() {
        try (CqlSession session = Awaitility.await()
                .atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> CqlSessions.createBuilder(cluster.getRunningAddresses())
                                .withAuthCredentials("cassandra", "cassandra")
                                .build(),
                        Objects::nonNull)) {
            session.execute(
                    "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
            session.execute("CREATE TABLE shop.orders (id int PRIMARY KEY)");
            // The creator's grants on roles with long random names exceed 8 MiB with few statements.
            Random random = new Random(1);
            byte[] name = new byte[25_000];
            for (int index = 0; index < 400; index++) {
                random.nextBytes(name);
                session.execute("CREATE ROLE r" + HexFormat.of().formatHex(name));
            }
        }
        cluster.runJson("backup");
        Polling.waitUntil(
                "a point exists", () -> cluster.runCli("show", "latest-point").exitCode() == 0);

        JsonNode plan = cluster.runCli(
                        "restore", "latest-point", "--rename", "shop=copy", "--roles", "--dry-run", "--json")
                .parseJson();

        assertThat(plan.get("problems")).as(plan.toString()).isEmpty();
    }

    private static void restartAgent() {
        cluster.getAgent(1).stop();
        cluster.getAgent(1).start();
    }

    private static String readProblems() {
        return cluster.runCli("status", "--json").parseJson().get("problems").toString();
    }
}
