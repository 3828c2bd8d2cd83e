package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.MinioServer;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A store that starts to deny the reads of packs, as after a wrong change of its policy, costs a restore only time. */
@Tag("external")
class DeniedStoreRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String USER = "cluster";

    private static MinioServer server;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        server = (MinioServer) FIXTURE.startMinio();
        Path directory = FIXTURE.createDirectory();
        Path secret = Files.writeString(directory.resolve("secret"), "cluster-secret");
        Path policy = Files.writeString(directory.resolve("policy.json"), """
                {"Version": "2012-10-17", "Statement": [
                  {"Effect": "Deny", "Action": ["s3:GetObject"], "Resource": ["arn:aws:s3:::%s/*/pack*"]}]}
                """.formatted(S3Server.BUCKET));
        runAdminCommand("user", "add", "test", USER, "cluster-secret");
        runAdminCommand("policy", "attach", "test", "readwrite", "--user", USER);
        runAdminCommand("policy", "create", "test", "deny-packs", policy.toString());
        cluster = FIXTURE.startCluster(settings -> server.configureCluster(settings, "production")
                .nodeCount(2)
                .cmsCount(1)
                .putConfig("repository.s3.access_key_id", USER)
                .putConfig("repository.s3.secret_access_key_file", secret.toString())
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes));
    }

    @Test
    void restoreReportsTheDenialAndCompletesOnceItEnds() {
        cluster.executeDdl(TableRows.createKeyspace("shop", 2), "CREATE TABLE shop.orders (k int PRIMARY KEY, v blob)");
        TableRows.insertBlobs(cluster, "shop.orders", 0, 600, 100_000);
        cluster.renewBases("shop.orders");
        String restoreId = Restores.startRestore(
                cluster, Restores.backUpKeyspace(cluster, "shop"), "--rename", "shop=copy", "--rate-limit", "3MiB/s");
        Restores.awaitRestore(
                cluster,
                restoreId,
                "has read",
                restore -> restore.get("downloaded_bytes").asLong() > 0);

        runAdminCommand("policy", "attach", "test", "deny-packs", "--user", USER);
        JsonNode stalled = Restores.awaitRestore(
                cluster,
                restoreId,
                "is stalled or has ended",
                restore -> restore.get("stall_reason").isTextual()
                        || !restore.get("status").asText().equals("running"));

        assertThat(stalled.get("stall_reason").asText()).as(stalled.toString()).contains("Access Denied");
        assertThat(stalled.get("total_bytes").asLong())
                .isGreaterThan(stalled.get("staged_bytes").asLong());
        Polling.waitUntil(
                "status names the denial",
                () -> Restores.readProblems(cluster, "operation_stalled").contains("Access Denied"));

        runAdminCommand("policy", "detach", "test", "deny-packs", "--user", USER);

        Restores.assertCompleted(Restores.awaitEnd(cluster, restoreId));
        assertThat(TableRows.readRows(cluster, "SELECT * FROM copy.orders"))
                .isEqualTo(TableRows.readRows(cluster, "SELECT * FROM shop.orders"));
    }

    private static void runAdminCommand(String... arguments) {
        var unused = server.runClient(Lists.asList("admin", arguments));
    }
}
