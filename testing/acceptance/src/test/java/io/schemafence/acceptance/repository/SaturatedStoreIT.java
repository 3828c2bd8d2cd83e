package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Agents put no avoidable load on the store: no copy of a slow request, no futile attempt, no repacking in a backup. */
class SaturatedStoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static S3Server server;
    private static TestCluster cluster;
    private static TcpProxy secondAgentLink;
    private static Path secondAgentSecretFile;

    @BeforeAll
    static void startCluster() throws IOException {
        server = FIXTURE.startS3Proxy();
        secondAgentLink = FIXTURE.registerResource(new TcpProxy(
                FIXTURE.reserveSubnet() + ".1",
                0,
                new InetSocketAddress(
                        server.getEndpoint().getHost(), server.getEndpoint().getPort())));
        cluster = FIXTURE.startCluster(
                settings -> server.configureCluster(settings, "saturated").nodeCount(2));
        secondAgentSecretFile = FIXTURE.createDirectory().resolve("secret");
        cluster.getAgent(2)
                .putConfig(
                        "repository.s3.endpoint",
                        secondAgentLink.getHttpEndpoint().toString());
        cluster.getAgent(2).putConfig("repository.s3.access_key_id", S3Server.ACCESS_KEY);
        cluster.getAgent(2).putConfig("repository.s3.secret_access_key_file", secondAgentSecretFile.toString());
        restartSecondAgent(S3Server.SECRET_KEY);
        cluster.pauseRenewals();
    }

    @BeforeEach
    void createEmptyTable() {
        secondAgentLink.setUploadRate(Double.MAX_VALUE);
        cluster.executeDdl("DROP KEYSPACE IF EXISTS shop", "DROP KEYSPACE IF EXISTS copy");
        Orders.createTable(cluster);
    }

    /** Four concurrent packs take 32 s at this rate, which is longer than the manager waits for a stalled node. */
    @Test
    void slowNodeIsSavedInOneAttemptWithoutHedgingAPack() {
        Orders.writeRows(cluster, 0, 7500);
        secondAgentLink.setUploadRate(2 << 20);
        int logOffset = cluster.getAgent(2).readLog().length();

        JsonNode backup = cluster.runJson("backup");

        assertThat(backup.path("coverage").asText()).isEqualTo("all");
        // HedgingObjectStoreTest covers the log packs of concurrent recovery points, whose hedges depend on timing.
        assertThat(cluster.getAgent(2).readLog().substring(logOffset))
                .doesNotContainPattern("Hedging (?!.*/log-\\d+/pack).*/pack|attempt .* failed");
        secondAgentLink.setUploadRate(Double.MAX_VALUE);
        cluster.runJson("verify", backup.path("id").asText(), "--read-data");
    }

    @Test
    void deniedNodeGetsOneAttemptAndTheBackupNamesTheCause() throws IOException {
        restartSecondAgent("wrong-secret");
        try {
            JsonNode backup = cluster.runCli("backup", "--json").parseJson();

            assertThat(backup.path("status").asText()).isEqualTo("incomplete");
            assertThat(backup.toString()).contains("SignatureDoesNotMatch");
            assertThat(cluster.getAgent(2).readLog())
                    .containsOnlyOnce(backup.path("id").asText() + ": attempt ");
        } finally {
            restartSecondAgent(S3Server.SECRET_KEY);
        }
    }

    @Test
    void packsAreCopiedBetweenBackupsAndSurviveCleanup() {
        cluster.executeDdl("CREATE TABLE shop.scratch (id int PRIMARY KEY, payload blob)");
        for (int id = 0; id < 200; id++) {
            cluster.executeCql("INSERT INTO shop.scratch (id, payload) VALUES (?, ?)", id, Orders.createPayload(id));
        }
        Orders.writeRows(cluster, 0, 20);
        if (cluster.hasImplicitLog()) {
            // The second backup ends the run with these rows, and later bases do not need it.
            Orders.takeBackup(cluster);
            Orders.takeBackup(cluster);
            cluster.invalidateBases("shop.orders", "shop.scratch");
        }
        String first = Orders.takeBackup(cluster);
        expireAllExcept(first);
        cluster.executeCql("TRUNCATE shop.scratch");

        String planning = Orders.takeBackup(cluster);
        for (int node = 1; node <= 2; node++) {
            await().atMost(Polling.TIMEOUT)
                    .until(
                            cluster.getAgent(node)::readLog,
                            log -> log.lines().anyMatch(line -> line.contains("Repacked ") && line.contains(planning)));
        }
        expireAllExcept(planning);
        JsonNode adopting = cluster.runJson("backup");
        cluster.closeSessions();
        expireAllExcept(adopting.path("id").asText());

        assertThat(adopting.path("repacked_bytes").asLong()).isGreaterThan(20L * Orders.ROW_SIZE);
        assertThat(adopting.path("uploaded_bytes").asLong()).isLessThan(10L * Orders.ROW_SIZE);
        try (ObjectStore store = new S3ObjectStore(
                server.getRepositoryUri("saturated"),
                S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY))) {
            assertThat(store.list("nodes/").mapToLong(StoredObject::size).sum()).isLessThan(150L * Orders.ROW_SIZE);
        }
        cluster.runJson("verify", "latest", "--read-data");
        cluster.runJson("restore", "latest", "--include", "shop.*", "--rename", "shop=copy");
        Orders.checkRows(cluster, "copy.orders", 20);
    }

    private static void expireAllExcept(String retainedId) {
        cluster.runJson("list")
                .valueStream()
                .map(backup -> backup.path("id").asText())
                .filter(id -> !id.equals(retainedId))
                .forEach(id -> cluster.runJson("expire", id, "--yes"));
        cluster.runJson("cleanup");
    }

    private static void restartSecondAgent(String secret) throws IOException {
        cluster.getAgent(2).kill();
        Files.writeString(secondAgentSecretFile, secret);
        cluster.getAgent(2).start();
    }
}
