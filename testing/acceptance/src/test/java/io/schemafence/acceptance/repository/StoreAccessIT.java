package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reaches an S3 server through a proxy, with a private CA, and with each of the AWS SDK's credential sources. */
class StoreAccessIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String DIRECT_HOST = "s3.direct.test";
    private static final String PROXIED_HOST = "s3.indirect.test";
    private static final String PROFILES = """
            [profile sso]
            sso_session = company
            sso_account_id = 123456789012
            sso_role_name = backup
            [sso-session company]
            sso_region = us-east-1
            sso_start_url = https://sso.test/start
            [profile assumed]
            role_arn = arn:aws:iam::123456789012:role/backup
            source_profile = sso
            [profile web-identity]
            role_arn = arn:aws:iam::123456789012:role/backup
            web_identity_token_file = TOKEN_FILE
            """;

    private static String address;
    private static S3Server server;
    private static Path caFile;
    private static TunnelServer tlsServer;
    private static TunnelServer proxy;

    @BeforeAll
    static void startServers() throws Exception {
        address = FIXTURE.reserveSubnet() + ".1";
        server = FIXTURE.startS3Proxy();
        Path directory = FIXTURE.createDirectory();
        TlsFiles files = CertificateAuthority.create(directory)
                .issueManagerCertificate(
                        directory, List.of(address, DIRECT_HOST, PROXIED_HOST), CertificateAuthority.DEFAULT_VALIDITY);
        caFile = files.trustedCertificates();
        tlsServer = FIXTURE.registerResource(TunnelServer.startTlsTerminator(address, files, server.getEndpoint()));
        proxy = FIXTURE.registerResource(TunnelServer.startConnectProxy(address, tlsServer.getEndpoint()));
    }

    @Test
    void backsUpAndRestoresThroughProxyWithPrivateCa() {
        // Nothing listens on the endpoint's port, so only a request through the proxy succeeds.
        try (TestCluster cluster = FIXTURE.startCluster(settings -> server.configureCluster(settings, "proxied")
                .nodeCount(1)
                .s3Endpoint(URI.create("https://" + address + ":9443"))
                .putEnvironment(Map.of("HTTPS_PROXY", proxy.getEndpoint().toString(), "NO_PROXY", "direct.test"))
                .putConfig("repository.s3.ca_file", caFile.toString()))) {
            Orders.createTable(cluster);
            Orders.writeRows(cluster, 0, 1000);
            String backupId = Orders.takeBackup(cluster);
            cluster.runJson("restore", backupId, "--rename", "shop=copy");

            Orders.checkRows(cluster, "copy.orders", 1000);
        }
    }

    @Test
    void noProxyExemptsSubdomainsButNoOtherSuffix() throws IOException {
        Map<String, String> environment = new HashMap<>(server.getClientEnvironment());
        environment.putAll(
                Map.of("HTTPS_PROXY", proxy.getEndpoint().toString(), "NO_PROXY", "localhost, .direct.test"));

        for (String host : List.of(DIRECT_HOST, PROXIED_HOST)) {
            listBackups(formatEndpoint(host) + ", ca_file: " + caFile, environment)
                    .requireSuccess();
        }

        assertThat(proxy.getConnectLines())
                .anyMatch(line -> line.startsWith("CONNECT " + PROXIED_HOST))
                .noneMatch(line -> line.contains(DIRECT_HOST));
    }

    @Test
    void untrustedCertificateAndInvalidCaFileNameTheSetting() throws IOException {
        CommandResult untrusted = listBackups(formatEndpoint(DIRECT_HOST), server.getClientEnvironment());
        assertThat(untrusted.exitCode()).isEqualTo(1);
        assertThat(untrusted.stderr())
                .contains("is not trusted", "repository.s3.ca_file")
                .doesNotContain("credentials");

        Path emptyFile = Files.createFile(FIXTURE.createDirectory().resolve("empty.pem"));
        assertThat(listBackups(formatEndpoint(DIRECT_HOST) + ", ca_file: " + emptyFile, server.getClientEnvironment())
                        .stderr())
                .contains("repository.s3.ca_file " + emptyFile, "is empty");
    }

    @ParameterizedTest
    @CsvSource({"sso, GetRoleCredentials", "assumed, AssumeRole", "web-identity, AssumeRoleWithWebIdentity"})
    void signsWithCredentialsOfProfile(String profile, String expectedAccessKey) throws Exception {
        Path home = FIXTURE.createDirectory();
        String cacheKey = HexFormat.of()
                .formatHex(MessageDigest.getInstance("SHA-1").digest("company".getBytes(StandardCharsets.UTF_8)));
        Files.writeString(
                Files.createDirectories(home.resolve(".aws/sso/cache")).resolve(cacheKey + ".json"),
                "{\"accessToken\": \"token\", \"expiresAt\": \"2100-01-01T00:00:00Z\"}");
        Files.writeString(
                home.resolve(".aws/config"),
                PROFILES.replace(
                        "TOKEN_FILE",
                        Files.writeString(home.resolve("token"), "token").toString()));
        List<String> signatures = new CopyOnWriteArrayList<>();
        HttpServer mock = HttpServer.create(new InetSocketAddress(address, 0), 0);
        mock.createContext("/", exchange -> answerAwsRequest(exchange, signatures));
        mock.start();
        String endpoint = "http://" + address + ":" + mock.getAddress().getPort();
        try {
            listBackups(
                            "endpoint: '" + endpoint + "'",
                            Map.of(
                                    "HOME",
                                    home.toString(),
                                    "AWS_PROFILE",
                                    profile,
                                    "AWS_REGION",
                                    S3Server.REGION,
                                    "AWS_ENDPOINT_URL",
                                    endpoint,
                                    "AWS_EC2_METADATA_DISABLED",
                                    "true"))
                    .requireSuccess();
        } finally {
            mock.stop(0);
        }

        assertThat(signatures)
                .isNotEmpty()
                .allMatch(header -> header.contains("Credential=" + expectedAccessKey + "/"));
    }

    /** Answers as an empty bucket, or as SSO or STS with an access key that is the name of the operation. */
    private static void answerAwsRequest(HttpExchange exchange, List<String> signatures) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        int statusCode = 200;
        String body;
        if (path.startsWith("/" + S3Server.BUCKET)) {
            signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
            statusCode = exchange.getRequestURI().getQuery() == null ? 404 : 200;
            body = statusCode == 404
                    ? "<Error><Code>NoSuchKey</Code></Error>"
                    : "<ListBucketResult><KeyCount>0</KeyCount></ListBucketResult>";
        } else if (path.equals("/federation/credentials")) {
            body = """
                    {"roleCredentials": {"accessKeyId": "GetRoleCredentials", "secretAccessKey": "secret",
                    "sessionToken": "token", "expiration": 4102444800000}}""";
        } else {
            body = """
                    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId>
                    <SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>
                    <Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></%1$sResult></%1$sResponse>""".formatted(request.contains("WebIdentityToken") ? "AssumeRoleWithWebIdentity" : "AssumeRole");
        }
        try (exchange) {
            exchange.sendResponseHeaders(statusCode, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }

    private static String formatEndpoint(String host) {
        return "endpoint: 'https://" + host + ":" + tlsServer.getEndpoint().getPort() + "'";
    }

    /** Runs {@code list} in a JVM that resolves only the test's host names, so that it can reach no AWS host. */
    private static CommandResult listBackups(String s3Settings, Map<String, String> environment) throws IOException {
        Path directory = FIXTURE.createDirectory();
        Path hostsFile = Files.writeString(directory.resolve("hosts"), address + " " + DIRECT_HOST + "\n");
        Path config = Files.writeString(
                directory.resolve("schemafence.yaml"),
                "repository: {uri: '%s', s3: {%s}}".formatted(server.getRepositoryUri("empty"), s3Settings));
        return CommandResult.runCommand(
                Installation.getCurrent()
                        .buildCliCommand(
                                List.of("-Djdk.net.hosts.file=" + hostsFile),
                                List.of("list", "--config", config.toString())),
                environment,
                Polling.TIMEOUT);
    }
}
