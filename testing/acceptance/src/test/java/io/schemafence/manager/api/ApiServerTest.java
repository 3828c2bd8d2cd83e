package io.schemafence.manager.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.cli.InProcessCli;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ClientSettings;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ServiceConfiguration;
import io.schemafence.cli.output.Output;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.manager.Manager;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.manager.token.Role;
import io.schemafence.manager.token.TokenFile;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.process.Unchecked;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a real manager and its API in this JVM. Its one seed agent never answers. */
class ApiServerTest {
    private static final InetAddress LOOPBACK = Unchecked.call(() -> InetAddress.getByName("127.0.0.1"));

    @TempDir
    static Path directory;

    private static ServerSocket silentSocket;
    private static Configuration configuration;
    private static Manager manager;
    private static ApiServer server;
    private static RestClient client;

    @BeforeAll
    static void startManager() throws IOException {
        silentSocket = new ServerSocket(0, 100, LOOPBACK);
        Path configFile = InProcessCli.initializeDirectory(directory, "127.0.0.1:" + silentSocket.getLocalPort());
        new ConfigFile(configFile).putValues(Map.of("schedules", List.of(), "manager.name", "test"));
        configuration = Configuration.load(configFile);
        createRepository(configuration);
        manager = Manager.start(new ServiceConfiguration(configuration, Optional.empty()).getManagerSettings());
        server = startServer(configuration.getTlsDirectory(), "manager");
        client = RestClient.create(configFile, "https://127.0.0.1:" + server.getPort());
    }

    @AfterAll
    static void stopManager() throws IOException {
        silentSocket.close();
        server.close();
        manager.close();
    }

    @Test
    void documentsExactlyItsRoutes() {
        List<String> documented = new ArrayList<>();
        client.readOpenApiDocument()
                .path("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("operationId") && !operation.has("security")) {
                        documented.add(method.toUpperCase(Locale.ROOT) + " " + path);
                    }
                }));
        assertThat(server.createRoutes())
                .map(route -> route.method().name() + " " + route.path())
                .containsExactlyInAnyOrderElementsOf(documented);
    }

    @Test
    void requiresTokenOnEveryRouteAndAdministratorForEveryChange() throws IOException {
        RestClient reader =
                client.withToken(new TokenFile(configuration.getTokensFile()).createToken("reader", Role.READ_ONLY));
        assertThat(server.createRoutes()).isNotEmpty().allSatisfy(route -> {
            String method = route.method().name();
            String path = route.path().replaceAll("\\{\\w+}", "latest");
            assertThat(client.withToken(null).sendRequest(method, path, "").statusCode())
                    .isEqualTo(401);
            assertThat(client.withToken("wrong").sendRequest(method, path, "").statusCode())
                    .isEqualTo(401);
            if (!method.equals("GET")) {
                assertThat(reader.sendRequest(method, path, "").statusCode()).isEqualTo(403);
            }
        });
        assertThat(reader.sendGet("/api/v1/backups").body()).isEqualTo("[]");
        new TokenFile(configuration.getTokensFile()).revokeToken("reader");
        assertThat(reader.sendGet("/api/v1/backups").statusCode()).isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/health/live", "/health/ready", "/", "/page.js"})
    void servesPathWithoutToken(String path) {
        HttpResponse<String> response = client.withToken(null).sendGet(path);
        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().firstValue("Content-Security-Policy").orElseThrow())
                .contains("default-src 'self'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST   | /expirations              | {"dryRun": true}           | 400 | Unknown field 'dryRun'
            POST   | /expirations?dry_run=true | ``                         | 400 | Unknown query parameter 'dry_run'
            POST   | /expirations              | {"ids": [null]}            | 400 | Field 'ids'
            POST   | /backups                  | {"includes": "a.*"}        | 400 | Field 'includes'
            POST   | /backups                  | {"id": "../x"}             | 400 | is not a backup ID
            POST   | /backups                  | {                          | 400 | not JSON
            POST   | /backups                  | null                       | 400 | JSON object
            POST   | /restores                 | {}                         | 400 | 'backup' is required
            POST   | /restores                 | {"options": [0]}           | 400 | Field 'options'
            PUT    | /rate-limit               | {"bytes_per_second": -1}   | 400 | negative
            POST   | /expirations              | {"dry_run": null}          | 400 | Field 'dry_run'
            POST   | /expirations              | {"dry_run": ""}            | 400 | Field 'dry_run'
            POST   | /expirations              | {"dry_run": " "}           | 400 | Field 'dry_run'
            POST   | /expirations              | {"dry_run": "null"}        | 400 | Field 'dry_run'
            POST   | /expirations              | {"ids": null}              | 400 | Field 'ids'
            POST   | /expirations              | {"ids": ""}                | 400 | Field 'ids'
            POST   | /restores                 | {"includes": null}         | 400 | Field 'includes'
            POST   | /restores                 | {"schema_from": null}      | 400 | 'backup' is required
            PUT    | /cleanups/first           | {"dry_run": null}          | 400 | Field 'dry_run'
            PUT    | /rate-limit               | {}                         | 400 | Field 'bytes_per_second'
            PUT    | /rate-limit               | {"bytes_per_second": ""}   | 400 | Field 'bytes_per_second'
            PUT    | /rate-limit               | {"bytes_per_second": 0.5}  | 400 | Field 'bytes_per_second'
            PUT    | /schedule                 | {}                         | 400 | 'paused' is required
            GET    | /audit?limit=10001        | ``                         | 400 | limit must be
            GET    | /backups/latest           | ``                         | 404 | not_found
            GET    | /unknown                  | ``                         | 404 | not_found
            DELETE | /backups                  | ``                         | 405 | method_not_allowed
            """)
    void refusesInvalidRequest(String method, String path, String body, int expectedStatus, String expectedReason) {
        HttpResponse<String> response = client.sendRequest(method, "/api/v1" + path, body);
        assertThat(response.body()).contains("\"reason_code\"", expectedReason);
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }

    @Test
    void answersHeadWithTheStatusOfGet() {
        assertThat(client.sendRequest("HEAD", "/api/v1/backups", "").statusCode())
                .isEqualTo(200);
        assertThat(client.sendRequest("HEAD", "/api/v1/backups/latest", "").statusCode())
                .isEqualTo(404);
        assertThat(client.withToken(null).sendRequest("HEAD", "/metrics", "").statusCode())
                .isEqualTo(401);
        assertThat(client.withToken(null)
                        .sendRequest("HEAD", "/health/ready", "")
                        .headers()
                        .firstValue("Content-Type"))
                .contains("application/json");
    }

    @ParameterizedTest
    @CsvSource({"schedule, paused, true, false", "rate-limit, bytes_per_second, 1000, null"})
    void delayedRequestDoesNotRevertLaterChange(String resource, String field, String firstValue, String laterValue) {
        Catalog catalog = manager.getRepository().getCatalog();
        String path = "/api/v1/" + resource;
        String body = "{\"" + field + "\": %s}";
        String position = Long.toString(catalog.read().position());
        Supplier<HttpResponse<String>> attempt =
                () -> client.sendRequest("PUT", path, body.formatted(firstValue), "Catalog-Position", position);

        assertThat(attempt.get().statusCode()).isEqualTo(200);
        assertThat(attempt.get().statusCode()).isEqualTo(200);
        assertThat(client.sendRequest("PUT", path, body.formatted(laterValue)).statusCode())
                .isEqualTo(200);
        HttpResponse<String> delayed = attempt.get();

        assertThat(catalog.read().schedulePaused()).isFalse();
        assertThat(catalog.read().rateLimitBytesPerSecond()).isNull();
        assertThat(delayed.statusCode()).isEqualTo(409);
        assertThat(delayed.body()).contains("superseded");
    }

    @Test
    void refusesOversizedRequest() throws IOException {
        int size = ApiServer.MAX_BODY_BYTES + 1;
        assertThat(readStatusLine("Content-Length: " + size + "\r\n\r\n{")).contains("413");
        assertThat(readStatusLine("Transfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(size) + "\r\n"
                        + " ".repeat(size) + "\r\n0\r\n\r\n"))
                .contains("413");
        assertThat(readStatusLine("X-Padding: " + "a".repeat(10_000) + "\r\n\r\n"))
                .contains("431");
    }

    @Test
    void clientSkipsManagerThatAcceptsButNeverAnswers() throws InterruptedException {
        assertThat(createManagerClient(silentSocket.getLocalPort(), server.getPort())
                        .sendRequest(ApiCall.of("GET", "backups"))
                        .isArray())
                .isTrue();
    }

    @Test
    void clientSkipsManagerThatReportsItselfUnavailable() throws IOException, InterruptedException {
        Path tokensFile = Files.copy(configuration.getTokensFile(), directory.resolve("deleted-tokens"));
        try (ApiServer unavailable = startServer(manager, tokensFile)) {
            Files.delete(tokensFile);
            ApiCall call = ApiCall.of("GET", "backups");
            assertThatThrownBy(() -> createManagerClient(unavailable.getPort()).sendRequest(call))
                    .hasMessageContaining("tokens file");
            assertThat(createManagerClient(unavailable.getPort(), server.getPort())
                            .sendRequest(call)
                            .isArray())
                    .isTrue();
        }
    }

    @Test
    void clientSkipsManagerThatLacksTheEncryptionKey() throws IOException, InterruptedException {
        Path oldKeyFile = directory.resolve("old-key.json");
        Keysets.createKeyFile(oldKeyFile);
        Path newKeyFile = Files.copy(oldKeyFile, directory.resolve("new-key.json"));
        Keysets.promoteKey(newKeyFile, Keysets.addKey(newKeyFile));
        try (Manager outdated = startEncryptingManager(oldKeyFile);
                Manager current = startEncryptingManager(newKeyFile);
                ApiServer outdatedServer = startServer(outdated, configuration.getTokensFile());
                ApiServer currentServer = startServer(current, configuration.getTokensFile())) {
            current.getRepository().getCatalog().append("tester", new ControlEvents.SchedulePauseChanged(true));
            ApiCall call = ApiCall.of("GET", "audit");

            assertThatThrownBy(
                            () -> createManagerClient(outdatedServer.getPort()).sendRequest(call))
                    .hasFieldOrPropertyWithValue("reasonCode", "encryption_key_error");
            assertThat(createManagerClient(outdatedServer.getPort(), currentServer.getPort())
                            .sendRequest(call))
                    .hasSize(1);
        }
    }

    @Test
    void refusalOfTheCallersTokenConfirmsNoRevocation() throws IOException {
        Path tokensFile = directory.resolve("unrevoked-tokens");
        new TokenFile(tokensFile).createToken("alice", Role.ADMINISTRATOR, directory.resolve("alice.token"));
        new TokenFile(tokensFile).createToken("bob", Role.READ_ONLY);
        try (ApiServer returned = startServer(manager, tokensFile)) {
            List<String> urls =
                    List.of("https://127.0.0.1:" + server.getPort(), "https://127.0.0.1:" + returned.getPort());
            Path configFile = copyConfiguration(Map.of("client.managers", urls, "client.token_file", "alice.token"));

            assertThat(InProcessCli.runCli("token", "revoke", "bob", "--config", configFile)
                            .exitCode())
                    .isEqualTo(1);
            assertThat(InProcessCli.runCli("token", "revoke", "alice", "--config", configFile)
                            .exitCode())
                    .isEqualTo(1);
            assertThat(new TokenFile(tokensFile).listTokens()).isEmpty();
        }
    }

    @Test
    void tokenOfTheSameNameWithAnotherSecretIsNotReportedAsRevoked() throws IOException {
        Path ownFile = directory.resolve("own-secret-tokens");
        Path otherFile = directory.resolve("other-secret-tokens");
        new TokenFile(ownFile).createToken("carol", Role.ADMINISTRATOR, directory.resolve("carol.token"));
        new TokenFile(otherFile).createToken("carol", Role.ADMINISTRATOR);
        try (ApiServer own = startServer(manager, ownFile);
                ApiServer other = startServer(manager, otherFile)) {
            assertThat(revokeOwnToken("carol", List.of(own, other))).isOne();
            assertThat(new TokenFile(ownFile).listTokens()).isEmpty();
            assertThat(new TokenFile(otherFile).listTokens()).hasSize(1);
        }
    }

    /** journal/token-revocation-results.md */
    @Test
    @ExpectedFailure("exit code of the repetition")
    void repeatedRevocationOfTheCallersTokenSucceeds() throws IOException {
        Path tokensFile = directory.resolve("repeated-tokens");
        new TokenFile(tokensFile).createToken("dave", Role.ADMINISTRATOR, directory.resolve("dave.token"));
        try (ApiServer own = startServer(manager, tokensFile)) {
            assertThat(revokeOwnToken("dave", List.of(own))).isZero();

            assertThat(revokeOwnToken("dave", List.of(own)))
                    .as("exit code of the repetition")
                    .isZero();
        }
    }

    /** Returns the exit code. */
    private static int revokeOwnToken(String name, List<ApiServer> servers) throws IOException {
        List<String> urls = servers.stream()
                .map(target -> "https://127.0.0.1:" + target.getPort())
                .toList();
        Path configFile = copyConfiguration(Map.of("client.managers", urls, "client.token_file", name + ".token"));
        return InProcessCli.runCli("token", "revoke", name, "--config", configFile)
                .exitCode();
    }

    /** journal/cancel-during-unmount.md */
    @Test
    void restoreOfAPeerIsShownAndCancelledWhileTheDirectoryIsUnmounted() throws IOException {
        // No background task can create the repository again through a dangling link.
        Path volume = Files.createDirectory(directory.resolve("volume"));
        Path mountPoint = Files.createSymbolicLink(directory.resolve("mount-point"), volume);
        Path configFile = copyConfiguration(Map.of("repository.uri", mountPoint.toString()));
        Configuration settings = Configuration.load(configFile);
        createRepository(settings);
        ApiSettings api =
                new ApiSettings("127.0.0.1", 0, manager.getSettings().agents().tls(), settings.getTokensFile());
        try (Manager forwarding =
                        Manager.start(new ServiceConfiguration(settings, Optional.empty()).getManagerSettings());
                ApiServer forwardingServer = ApiServer.start(forwarding, api, new RestoringPeer())) {
            RestClient caller = RestClient.create(configFile, "https://127.0.0.1:" + forwardingServer.getPort());
            String path = "/api/v1/restores/" + RestoreId.generate();
            Supplier<List<Integer>> requests = () -> List.of(
                    caller.sendGet(path).statusCode(),
                    caller.sendRequest("POST", path + "/cancel", "").statusCode());
            assertThat(requests.get()).containsExactly(200, 200);

            Files.move(volume, directory.resolve("unmounted-volume"));

            assertThat(requests.get())
                    .as("HTTP statuses while the directory is unmounted")
                    .containsExactly(200, 200);
        }
    }

    /** Another manager, which has every restore. */
    private static final class RestoringPeer implements ProgressSource {
        @Override
        public Optional<JsonNode> findProgress(BackupId id, String token) {
            return Optional.empty();
        }

        @Override
        public Optional<JsonNode> findRestore(RestoreId id, Duration waitTimeout, String token) {
            return Optional.of(ApiJson.toTree(Map.of("id", id.value())));
        }

        @Override
        public Optional<JsonNode> cancelRestore(RestoreId id, String token) {
            return findRestore(id, Duration.ZERO, token);
        }
    }

    @Test
    void clientRefusesAgentCertificateAndForeignAuthority() throws IOException {
        Path foreignDirectory = directory.resolve("foreign");
        CertificateAuthority.create(foreignDirectory)
                .issueManagerCertificate(foreignDirectory, List.of("127.0.0.1"), Duration.ofDays(1));
        try (ApiServer agent = startServer(configuration.getTlsDirectory(), "agent");
                ApiServer foreign = startServer(foreignDirectory, "manager")) {
            assertThatThrownBy(() -> createManagerClient(agent.getPort(), foreign.getPort())
                            .sendRequest(ApiCall.of("GET", "backups")))
                    .hasMessageContainingAll("No manager is reachable", "hostname", "PKIX");
        }
    }

    /** A manager creates no directory repository while its seed agent is silent. */
    private static void createRepository(Configuration settings) {
        try (Repository repository = Repository.openForWriting(settings.getRepositorySettings())) {
            repository.checkWritable();
        }
    }

    private static Path copyConfiguration(Map<String, ?> overrides) {
        return new ConfigFile(directory.resolve("schemafence.yaml"))
                .writeCopy(directory.resolve("copy.yaml"), overrides)
                .path();
    }

    private static Manager startEncryptingManager(Path keyFile) {
        Path configFile = copyConfiguration(Map.of(
                "repository.uri",
                directory.resolve("encrypted").toString(),
                "repository.encryption_key_file",
                keyFile.toString(),
                "manager.name",
                keyFile.getFileName().toString()));
        createRepository(Configuration.load(configFile));
        return Manager.start(
                new ServiceConfiguration(Configuration.load(configFile), Optional.empty()).getManagerSettings());
    }

    private static ApiServer startServer(Manager servedManager, Path tokensFile) throws IOException {
        return ApiServer.start(
                servedManager,
                new ApiSettings(
                        "127.0.0.1", 0, servedManager.getSettings().agents().tls(), tokensFile),
                (id, token) -> Optional.empty());
    }

    private static ApiServer startServer(Path tlsDirectory, String role) throws IOException {
        TlsFiles files = new TlsFiles(
                tlsDirectory.resolve(role + ".pem"),
                tlsDirectory.resolve(role + "-key.pem"),
                tlsDirectory.resolve("ca.pem"));
        return ApiServer.start(
                manager,
                new ApiSettings("127.0.0.1", 0, files, configuration.getTokensFile()),
                (id, token) -> Optional.empty());
    }

    private static ManagerClient createManagerClient(int... ports) {
        List<URI> urls = IntStream.of(ports)
                .mapToObj(port -> URI.create("https://127.0.0.1:" + port))
                .toList();
        PrintWriter discarded = new PrintWriter(new StringWriter());
        return new ManagerClient(
                new ClientSettings(urls, configuration.getTrustedCertificates(), client.token()),
                new Output(discarded, discarded, false));
    }

    private static String readStatusLine(String headersAndBody) throws IOException {
        try (Socket socket =
                client.httpClient().sslContext().getSocketFactory().createSocket(LOOPBACK, server.getPort())) {
            String request = "PUT /api/v1/schedule HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                    + client.token() + "\r\n" + headersAndBody;
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                    .readLine();
        }
    }
}
