package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.cli.InProcessCli;
import io.schemafence.cli.config.Configuration;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.Damage;
import io.schemafence.repository.catalog.DamageEvents;
import io.schemafence.store.ObjectKeys;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The operator's commands, the API's documents and the metrics, on one node with two managers. */
class OperatorIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static RestClient client;
    private static JsonNode openApi;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1).managerCount(2));
        client = RestClient.create(
                cluster.getCli().configFile().path(), cluster.getManager(2).getUrl());
        openApi = client.readOpenApiDocument();
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.items (id int PRIMARY KEY)");
        cluster.executeCql("INSERT INTO shop.items (id) VALUES (1)");
    }

    @Test
    void findsLastBackupBeforeMigration() {
        takeBackup();
        cluster.executeDdl("CREATE TABLE shop.orders (id int PRIMARY KEY, note text)");
        String created = takeBackup();
        cluster.runJson("backup", "--exclude", "shop.orders");
        String unchanged = takeBackup();
        cluster.executeDdl("ALTER TABLE shop.orders DROP note");
        String altered = takeBackup();
        cluster.executeDdl("DROP TABLE shop.orders", "CREATE TABLE shop.orders (id int PRIMARY KEY)");
        String recreated = takeBackup();

        assertThat(cluster.runJson("list", "--table", "shop.orders").findValuesAsText("id"))
                .filteredOn(id -> !id.startsWith("point-"))
                .containsExactly(created, unchanged, altered, recreated);
        assertThat(cluster.runCli("list", "--table", "shop.orders").stdout())
                .containsPattern(altered + ".*altered")
                .containsPattern(recreated + ".*recreated")
                .doesNotContainPattern(unchanged + ".*(altered|recreated)");
        assertThat(cluster.runCli("schema", "show", unchanged).stdout()).containsPattern("note\"? text");
        assertThat(cluster.runCli("schema", "diff", unchanged, altered).stdout())
                .containsPattern("- column shop.orders.note");
        assertThat(cluster.runJson("schema", "diff", created, unchanged).required("differences"))
                .isEmpty();
        checkResponse("SchemaComparison", "GET", "/backups/" + unchanged + "/schema/diff/" + altered, "");
    }

    @Test
    void delayedReleaseDoesNotRevertALaterHold() {
        String id = takeBackup();
        cluster.runJson("hold", id);
        String position =
                cluster.runJson("audit", "--limit", "1").at("/0/position").asText();
        cluster.runJson("release", id);
        cluster.runJson("hold", id);

        HttpResponse<String> delayed =
                client.sendRequest("DELETE", "/api/v1/backups/" + id + "/hold", "", "Catalog-Position", position);

        assertThat(cluster.runCli("expire", id, "--yes", "--json")
                        .parseJson()
                        .path("reason_code")
                        .asText())
                .isEqualTo("held");
        assertThat(delayed.body()).contains("superseded");
        cluster.runJson("release", id);
        cluster.runJson("expire", id, "--yes");
    }

    @Test
    void auditsControlsAndHonorsHold() {
        String id = takeBackup();
        cluster.runJson("hold", id);
        assertThat(cluster.runCli("expire", id, "--yes", "--json")
                        .parseJson()
                        .path("reason_code")
                        .asText())
                .isEqualTo("held");
        cluster.runJson("release", id);
        cluster.runJson("schedule", "pause");
        cluster.runJson("schedule", "resume");
        cluster.runJson("rate-limit", "8Gbit/s");
        cluster.runJson("expire", id, "--dry-run");
        assertThat(cluster.runJson("list").findValuesAsText("id")).contains(id);
        cluster.runJson("expire", id, "--yes");
        assertThat(cluster.runJson("list").findValuesAsText("id")).doesNotContain(id);
        assertThat(cluster.runJson("cleanup").path("status").asText()).isEqualTo("completed");
        assertThat(cluster.runJson("expire", id, "--yes")
                        .path("expired")
                        .path(0)
                        .asText())
                .isEqualTo(id);
        assertThat(cluster.runCli("expire", BackupId.generate().value(), "--yes")
                        .exitCode())
                .isEqualTo(1);

        assertThat(cluster.runCli("audit").stdout().replaceAll(" +", " "))
                .containsSubsequence(
                        "admin backup_started id=" + id,
                        "admin hold_changed id=" + id + " held=true",
                        "held=false",
                        "paused=true",
                        "paused=false",
                        "bytes_per_second=1000000000",
                        "admin backups_expired ids=" + id);
        assertThat(cluster.getManager(1).readLog() + cluster.getManager(2).readLog())
                .contains(id);
        assertThat(cluster.getAgent(1).readLog()).contains(id);
    }

    @Test
    void readsThroughManagerWithOnlyReadOnlyToken() throws IOException {
        String id = takeBackup();
        Path directory = FIXTURE.createDirectory();
        cluster.runJson(
                "token",
                "create",
                "team",
                "--output-file",
                directory.resolve("team.token").toString());
        Files.copy(cluster.getDirectory().resolve("tls/ca.pem"), directory.resolve("ca.pem"));
        Path configFile = Files.writeString(
                directory.resolve("team.yaml"),
                "tls: {directory: .}\nclient: {token_file: team.token, managers: '"
                        + cluster.getManager(2).getUrl() + "'}");
        assertThat(InProcessCli.runCli("--config", configFile, "list", "--table", "shop.items")
                        .requireSuccess()
                        .stdout())
                .contains(id);
        assertThat(InProcessCli.runCli("--config", configFile, "show", id, "--json")
                        .parseJson())
                .isEqualTo(cluster.runJson("show", id));
        assertThat(InProcessCli.runCli("--config", configFile, "backup").stderr())
                .contains("Token team is read-only");
    }

    @Test
    void revokesTokenOnEveryManagerOrFails() throws IOException {
        RestClient holder = client.withToken(
                cluster.runJson("token", "create", "former").path("token").asText());
        Path sharedFile =
                Configuration.load(cluster.getCli().configFile().path()).getTokensFile();
        ServiceProcess firstManager = cluster.getManager(1);
        firstManager.putConfig(
                "manager.tokens_file",
                Files.copy(sharedFile, firstManager.getDirectory().resolve("tokens"))
                        .toString());
        firstManager.stop();
        CommandResult partial = cluster.runCli("token", "revoke", "former");
        firstManager.start();
        assertThat(partial.exitCode()).isEqualTo(1);
        assertThat(partial.stderr()).contains(firstManager.getUrl());
        assertThat(holder.sendGet("/api/v1/backups").statusCode()).isEqualTo(401);

        RestClient holderOnFirst = new RestClient(holder.httpClient(), firstManager.getUrl(), holder.token());
        assertThat(holderOnFirst.sendGet("/api/v1/backups").statusCode()).isEqualTo(200);
        cluster.runJson("token", "revoke", "former");
        assertThat(holderOnFirst.sendGet("/api/v1/backups").statusCode()).isEqualTo(401);
    }

    @Test
    void startsOneBackupWhenRequestIsRepeatedOnAnotherManager() {
        BackupId id = BackupId.generate();
        RestClient otherClient = RestClient.create(
                cluster.getCli().configFile().path(), cluster.getManager(1).getUrl());
        assertThat(Stream.of(client, otherClient, client)
                        .parallel()
                        .map(manager -> manager.sendRequest("POST", "/api/v1/backups", "{\"id\": \"" + id + "\"}")
                                .body()))
                .allSatisfy(body -> assertThat(body).contains("\"id\":\"" + id + "\""));
        Polling.waitUntil(
                "the backup ends",
                () -> !client.sendGet("/api/v1/backups/" + id).body().contains("\"running\""));
        assertThat(cluster.runCli("audit").stdout().replaceAll(" +", " "))
                .containsOnlyOnce("backup_started id=" + id)
                .containsOnlyOnce(id + " status=restorable");
    }

    @Test
    void showsProgressOfBackupThatAnotherManagerRuns() {
        // The rate limit lets the first read pass, so the upload must need several.
        cluster.executeDdl("CREATE TABLE shop.images (id int PRIMARY KEY, content blob)");
        byte[] content = new byte[4 << 20];
        new Random(1).nextBytes(content);
        cluster.runJson("rate-limit", "1B/s");
        ContinuousBackups.configureAgents(cluster);
        cluster.executeCql("INSERT INTO shop.images (id, content) VALUES (1, ?)", ByteBuffer.wrap(content));
        cluster.getNode(1).flushTables("shop");
        String id = cluster.runJson("backup", "--detach").path("id").asText();
        Polling.waitUntil("manager 2 shows progress", () -> {
            String backup = client.sendGet("/api/v1/backups/" + id).body();
            assertThat(backup).contains("\"running\"");
            return backup.contains("\"uploading\"");
        });
        cluster.runJson("rate-limit", "unlimited");
        Polling.waitUntil(
                "the backup ends",
                () -> !client.sendGet("/api/v1/backups/" + id).body().contains("\"running\""));
    }

    @Test
    void keepsReportingRecordedDamageUntilEverythingIsRead() {
        BackupId id = BackupId.parse(takeBackup());
        String key = ObjectKeys.createBackupKey(id, "schema");
        try (Repository repository =
                Repository.openForWriting(RepositorySettings.forDirectory(cluster.getRepositoryDirectory()))) {
            repository
                    .getCatalog()
                    .append("test", new DamageEvents.DamageFound(List.of(key), Map.of(id, Damage.ofAllTables(key))));
        }
        CommandResult presenceCheck = cluster.runCli("verify", id.value());
        assertThat(presenceCheck.exitCode()).isEqualTo(1);
        assertThat(presenceCheck.stdout()).contains("damaged");
        assertThat(cluster.runJson("verify", id.value(), "--read-data")
                        .path("status")
                        .asText())
                .isEqualTo("restorable");
    }

    @Test
    void respondsAsOpenApiDocumentSays() {
        takeBackup();
        checkResponse("Backup", "GET", "/backups/latest", "");
        checkResponse("BackupPlan", "POST", "/backups", "{\"dry_run\": true}");
        checkResponse("Schema", "GET", "/backups/latest/schema", "");
        checkResponse("Status", "GET", "/status", "");
        checkResponse("Cleanup", "PUT", "/cleanups/first?wait_ms=60000", "{\"dry_run\": true}");
        String restore =
                "{\"backup\": \"latest\", \"includes\": [\"shop.items\"], \"renames\": {\"shop.items\": \"shop.copy\"}, \"dry_run\": %s}";
        checkResponse("RestorePlan", "POST", "/restores", restore.formatted(true));
        String id = checkResponse("Restore", "POST", "/restores", restore.formatted(false))
                .path("id")
                .asText();
        Polling.waitUntil(
                "the restore ends",
                () -> !client.sendGet("/api/v1/restores/" + id).body().contains("\"running\""));
        assertThat(cluster.runJson("show", id).path("status").asText()).isEqualTo("completed");
    }

    @Test
    void exportsEveryMetricThatAlertsUse() throws IOException {
        Instant requestTime = Instant.now();
        takeBackup();
        cluster.runJson("certificate", "renew", "--validity", "10d");
        String metrics = client.sendGet("/metrics").body();
        double maximumAge =
                (double) Duration.between(requestTime, Instant.now()).toSeconds() + 1;
        assertThat(findValue(metrics, "restorable_backup_age_seconds")).isBetween(0.0, maximumAge);
        assertThat(findValue(
                        metrics,
                        "node_upload_age_seconds\\{address=\""
                                + cluster.getNode(1).getAddress() + ".*}"))
                .isBetween(0.0, maximumAge);
        assertThat(findValue(metrics, "problems\\{code=\"certificate_expiring\"}"))
                .isPositive();
        // This cluster keeps no log and no recovery points, so it lacks their metrics.
        String rules = Files.readString(Path.of("../../distribution/src/main/share/prometheus/alerts.yaml"));
        assertThat(metrics)
                .contains(Pattern.compile("schemafence_(?!log_|recovery_point_)\\w+")
                        .matcher(rules)
                        .results()
                        .map(name -> "# TYPE " + name.group() + " ")
                        .toList());
        assertThat(InProcessCli.readManualPage("monitoring.md"))
                .contains(Pattern.compile("TYPE schemafence_(\\w+)")
                        .matcher(metrics)
                        .results()
                        .map(name -> name.group(1))
                        .toList());

        CommandResult status = cluster.runCli("status");
        assertThat(status.exitCode()).isEqualTo(1);
        assertThat(status.stdout()).contains("certificate_expiring", "schemafence certificate renew");
    }

    private static String takeBackup() {
        return cluster.runJson("backup").path("id").asText();
    }

    private static double findValue(String metrics, String seriesPattern) {
        return Double.parseDouble(Pattern.compile("(?m)^schemafence_" + seriesPattern + " (\\S+)$")
                .matcher(metrics)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1));
    }

    private static JsonNode checkResponse(String schemaName, String method, String path, String body) {
        HttpResponse<String> response = client.sendRequest(method, "/api/v1" + path, body);
        assertThat(response.statusCode()).as(response.body()).isIn(200, 202);
        JsonNode document = Unchecked.call(() -> new ObjectMapper().readTree(response.body()));
        checkValue(schemaName, document, openApi.requiredAt("/components/schemas/" + schemaName));
        return document;
    }

    /** Fails on a field that {@code declaredSchema} lacks or gives another type. */
    private static void checkValue(String path, JsonNode value, JsonNode declaredSchema) {
        JsonNode schema = declaredSchema.has("$ref")
                ? openApi.requiredAt(declaredSchema.path("$ref").asText().substring(1))
                : declaredSchema;
        assertThat(schema.path("type").toString())
                .as(path)
                .contains(
                        value.isIntegralNumber()
                                ? "integer"
                                : value.getNodeType().name().toLowerCase(Locale.ROOT));
        if (value.isArray()) {
            value.forEach(element -> checkValue(path + "[]", element, schema.path("items")));
        }
        value.forEachEntry((name, field) -> checkValue(
                path + "." + name,
                field,
                schema.has("properties") ? schema.path("properties").path(name) : schema.path("additionalProperties")));
    }
}
