package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.manager.token.Role;
import io.schemafence.manager.token.TokenFile;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Known issues of {@code restore --read-only}, {@code download} and {@code cancel}. Each test has its own keyspace. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoreCommandsIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String TOKEN_NAME = "second-operator";

    private static TestCluster cluster;
    private static TcpProxy storeProxy;
    private static Path tokenFile;

    @BeforeAll
    static void startCluster() throws IOException {
        S3Server server = FIXTURE.startS3Proxy();
        storeProxy = FIXTURE.registerResource(new TcpProxy(
                FIXTURE.reserveSubnet() + ".1",
                0,
                new InetSocketAddress(
                        server.getEndpoint().getHost(), server.getEndpoint().getPort())));
        cluster = FIXTURE.createCluster(settings -> server.configureCluster(settings, "commands")
                .s3Endpoint(storeProxy.getHttpEndpoint())
                .nodeCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "1d")
                .configureNodes(NodeSettings.Builder::skipSchemaFlushes));
        tokenFile = FIXTURE.createDirectory().resolve("second.token");
        new TokenFile(cluster.getDirectory().resolve("tokens.json"))
                .createToken(TOKEN_NAME, Role.ADMINISTRATOR, tokenFile);
        cluster.start();
    }

    @Test
    @Order(1)
    void readOnlyRestoreRecordsTheTokenName() {
        String backupId = Restores.createAndBackUpItems(cluster, "replaced", 1);
        cluster.executeDdl("DROP TABLE replaced.items");
        cluster.getCli().configFile().putValues(Map.of("client.token_file", tokenFile.toString()));

        cluster.runJson("restore", backupId, "--read-only", "--replace", "--skip-safety-backup", "--yes");

        assertThat(Restores.readLocalKeys(cluster, 1, "SELECT k FROM replaced.items"))
                .hasSize(100);
        String records = cluster.readOperationAudit()
                + cluster.getManager(1).readLog()
                + cluster.getAgent(1).readLog();
        cluster.runJson("hold", backupId);
        assertThat(cluster.readOperationAudit().toString()).contains(TOKEN_NAME);
        assertThat(records.lines().filter(line -> !line.contains("API tokens:")))
                .as("a record has the token's name")
                .anyMatch(line -> line.contains(TOKEN_NAME));
    }

    /** journal/download-holds-unbuilt-view.md */
    @Test
    @Order(2)
    void downloadHasAllRowsOfAViewThatCannotBeCreatedAgain() throws IOException {
        cluster.executeDdl(
                TableRows.createKeyspace("loaded", 1), "CREATE TABLE loaded.items (k int, c int, PRIMARY KEY (k, c))");
        cluster.executeCql("INSERT INTO loaded.items (k, c) VALUES (1, 1)");
        Path firstDownload = downloadKeyspace("loaded");
        cluster.executeDdl(
                "TRUNCATE loaded.items",
                "CREATE MATERIALIZED VIEW loaded.by_c AS SELECT * FROM loaded.items WHERE k IS NOT NULL AND c IS NOT NULL PRIMARY KEY (c, k)",
                "ALTER TABLE loaded.items ADD s int STATIC");
        // An import derives no view rows, so the view lacks a row, as it does during its build.
        importAfterViewBuild(firstDownload, "loaded");
        cluster.executeCql("INSERT INTO loaded.items (k, c) VALUES (2, 2)");
        assertThat(Restores.readLocalKeys(cluster, 1, "SELECT k FROM loaded.by_c"))
                .containsExactly(2);

        Path outputDirectory = downloadKeyspace("loaded");
        cluster.executeDdl("DROP MATERIALIZED VIEW loaded.by_c", "DROP KEYSPACE loaded");
        executeScript(outputDirectory.resolve("schema.cql"));
        importAfterViewBuild(outputDirectory, "loaded");
        if (Files.exists(outputDirectory.resolve("views.cql"))) {
            executeScript(outputDirectory.resolve("views.cql"));
            awaitViewBuild();
        }

        assertThat(Restores.readLocalKeys(cluster, 1, "SELECT k FROM loaded.items"))
                .containsOnly(1, 2);
        assertThat(Restores.readLocalKeys(cluster, 1, "SELECT k FROM loaded.by_c"))
                .contains(2)
                .as("keys of the loaded view")
                .containsOnly(1, 2);
    }

    /** journal/write-block-during-store-outage.md */
    @Test
    @Order(3)
    void cancelAnswersDuringAStoreOutage() {
        String backupId = Restores.createAndBackUpItems(cluster, "cancelled", 1);
        SafetyBackups.throttleUploads(cluster, "cancelled");
        String restoreId = Restores.startRestore(cluster, backupId, "--replace", "--yes");
        Polling.waitUntil(
                "writes are blocked",
                () -> cluster.executeCql("SELECT trigger_name FROM system_schema.triggers")
                                .one()
                        != null);
        RestClient client = RestClient.create(
                cluster.getCli().configFile().path(), cluster.getManager(1).getUrl());
        String path = "/api/v1/restores/" + restoreId;

        HttpResponse<String> response;
        storeProxy.setBlocked(true);
        try {
            assertThat(client.sendGet(path + "?wait_ms=1").body()).contains("running");
            response = client.sendRequest("POST", path + "/cancel", "");
        } finally {
            storeProxy.setBlocked(false);
        }

        assertThat(response.body()).contains("store_error", restoreId + " within 15 s");
        JsonNode restore = Restores.awaitRestore(
                cluster, restoreId, "has ended without a second request", shown -> shown.hasNonNull("finished_at"));
        assertThat(restore.path("reason_code").asText()).as("%s", restore).isEqualTo("cancelled");
    }

    private static Path downloadKeyspace(String keyspace) {
        Path outputDirectory = FIXTURE.createDirectory();
        cluster.runJson(
                "download",
                Restores.backUpKeyspace(cluster, keyspace),
                "--include",
                keyspace + ".*",
                "--output-directory",
                outputDirectory.toString());
        return outputDirectory;
    }

    private static void importAfterViewBuild(Path outputDirectory, String keyspace) {
        awaitViewBuild();
        TableFiles.listFiles(outputDirectory).stream()
                .map(Path::getParent)
                .filter(directory -> directory.getParent().endsWith(keyspace))
                .distinct()
                .forEach(directory -> cluster.getNode(1)
                        .runNodetool("import", keyspace, directory.getFileName().toString(), directory.toString())
                        .requireSuccess());
    }

    private static void awaitViewBuild() {
        Polling.waitUntil(
                "the view is built",
                () -> cluster.executeCql("SELECT view_name FROM system.built_views")
                                .one()
                        != null);
    }

    private static void executeScript(Path script) throws IOException {
        Splitter.on(";\n")
                .trimResults()
                .omitEmptyStrings()
                .split(Files.readString(script))
                .forEach(cluster::executeCql);
    }
}
