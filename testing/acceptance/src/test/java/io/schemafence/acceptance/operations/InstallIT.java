package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ServiceConfiguration;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Follows docs/install.md with the node package, an encrypted S3 repository, and three running stock nodes that have
 * password authentication, two data directories, both SSTable formats and no plugin.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class InstallIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int ROW_COUNT = 200;
    private static final List<ManagedProcess> AGENTS = new ArrayList<>();

    private static TestCluster cluster;
    private static CqlSession session;
    private static Distribution distribution;
    private static Path configFile;
    private static Path dataDirectory;
    private static ManagedProcess manager;

    @BeforeAll
    static void install() throws IOException {
        dataDirectory = FIXTURE.createDirectory();
        CompletableFuture<TestCluster> startingCluster = FIXTURE.startClusterAsync(settings -> settings.cmsCount(1)
                .disableServices()
                .configureEachNode((number, node) -> node.useStockSettings()
                        .pluginEnabled(false)
                        .putYaml("sstable", Map.of("selected_format", number == 2 ? "bti" : "big"))
                        .putYaml("authenticator", "PasswordAuthenticator")
                        .putYaml("authorizer", "CassandraAuthorizer")
                        .putYaml(
                                "data_file_directories",
                                List.of(dataDirectory + "/first" + number, dataDirectory + "/second" + number))));
        S3Server store = FIXTURE.startS3Proxy();
        distribution = Distribution.unpackNodePackage(
                FIXTURE.createDirectory().resolve("path with spaces"), store.getClientEnvironment());
        configFile = FIXTURE.createDirectory().resolve("schemafence.yaml");
        assertThat(runCli("--version").stdout()).matches("schemafence [0-9]\\S+\n");
        cluster = startingCluster.join();
        String address = cluster.getNode(1).getAddress();
        JsonNode files = runCli(
                        "init",
                        "--json",
                        "--repository",
                        store.getRepositoryUri("production"),
                        "--s3-endpoint",
                        store.getEndpoint(),
                        "--s3-region",
                        S3Server.REGION,
                        "--seed-agent",
                        address,
                        "--manager",
                        address,
                        "--encrypt")
                .parseJson();
        for (CassandraNode node : cluster.getNodes()) {
            Path directory = FIXTURE.createDirectory();
            files.path("agent_files").forEach(file -> copyFile(file.asText(), directory));
            // The nodes share one file system here, so their cassandra.yaml files have different paths.
            new ConfigFile(directory.resolve("schemafence.yaml"))
                    .putValues(Map.of(
                            "agent.cassandra_config",
                            node.getDirectory().resolve("conf/cassandra.yaml").toString()));
            AGENTS.add(launchService(
                    directory.resolve("schemafence.yaml"), new InetSocketAddress(node.getAddress(), 8481), "agent"));
        }
        writeRows();
        AGENTS.forEach(ManagedProcess::awaitReady);
        manager =
                launchService(configFile, new InetSocketAddress(address, 8480), "manager", "--listen-address", address);
        manager.awaitReady();
        awaitAttachedPlugins();
        runCli("certificate", "renew", "--validity", "3000d");
        AGENTS.forEach(agent -> copyFile("tls/agent.pem", agent.getDirectory()));
    }

    @Test
    void nodePackageHasOnlyTheProduct() throws IOException {
        try (Stream<Path> files = Files.walk(distribution.directory())) {
            List<Path> jars =
                    files.filter(file -> file.toString().endsWith(".jar")).toList();
            assertThat(jars.stream().mapToLong(jar -> jar.toFile().length()).sum())
                    .isBetween(1L, 95_000_000L);
            assertThat(jars)
                    .map(jar -> jar.getFileName().toString())
                    .noneMatch(name -> name.matches("(cassandra|java-driver|s3proxy|schemafence-(test|tools)).*"));
        }
        assertThat(distribution.directory().resolve("NOTICE")).isNotEmptyFile();
        assertThat(distribution.directory().resolve("archives/full.jsa")).isNotEmptyFile();
        assertThat(runCli("--help").stdout()).contains("restore").doesNotContain("bench");
    }

    @Test
    void linksOfTheManualResolveInsideTheDistribution() throws IOException {
        Pattern relativeLink = Pattern.compile("]\\(([^)#:]+)[)#]");
        try (Stream<Path> files = Files.walk(distribution.directory())) {
            assertThat(files.filter(file -> file.toString().endsWith(".md"))
                            .flatMap(page -> relativeLink
                                    .matcher(Unchecked.call(() -> Files.readString(page)))
                                    .results()
                                    .map(link -> page.resolveSibling(link.group(1)))))
                    .isNotEmpty()
                    .filteredOn(Files::notExists)
                    .isEmpty();
        }
    }

    @Test
    @Order(2)
    void restoresRowsOfBothDataDirectories() throws IOException {
        assertThat(dataDirectory.resolve("first1/shop")).isDirectoryRecursivelyContaining("glob:**-Data.db");
        assertThat(dataDirectory.resolve("second1/shop")).isDirectoryRecursivelyContaining("glob:**-Data.db");
        assertThat(runCli("backup").stdout()).containsPattern("Status +restorable");
        assertThat(runCli("verify", "latest", "--read-data").stdout()).contains("intact");
        runCli("restore", "latest", "--include", "shop.*", "--rename", "shop=copy");
        assertThat(session.execute("SELECT id, note FROM copy.orders")
                        .map(row -> row.getInt(0) + " " + row.getString(1)))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, ROW_COUNT)
                        .mapToObj(id -> id + " note" + id)
                        .toList());
        Path outputDirectory = FIXTURE.createDirectory();
        Object[] download = {"download", "latest", "--include", "shop.*", "--output-directory", outputDirectory};
        assertThat(distribution.runCli(configFile, download).stderr()).contains("needs the full package");
        Distribution.unpack(FIXTURE.createDirectory(), distribution.environment())
                .runCli(configFile, download)
                .requireSuccess();
        assertThat(outputDirectory).isDirectoryRecursivelyContaining("glob:**-Data.db");
    }

    @Test
    @Order(1)
    void takesHourlyBackupAndReportsSingleCmsMember() {
        Polling.waitUntil(
                "a backup is restorable",
                () -> distribution.runCli(configFile, "show", "latest").exitCode() == 0);
        assertThat(runCli("show", "latest", "--json")
                        .parseJson()
                        .path("schedule")
                        .asText())
                .isEqualTo("hourly");
        CommandResult status = distribution.runCli(configFile, "status");
        assertThat(status.stdout())
                .contains("cms_too_small", "nodetool cms reconfigure", "hourly (0 * * * * UTC), next at")
                .containsPattern("Continuous backup +(on|starts)");
        String version = runCli("--version").stdout().strip().substring("schemafence ".length());
        assertThat(version).matches("[0-9.]+\\+([0-9a-f]{7,}|unknown)");
        assertThat(status.stdout().lines().filter(line -> line.contains(version)))
                .hasSameSizeAs(AGENTS);
        assertThat(status.exitCode()).isEqualTo(1);
        // The following tests must not depend on the time of day.
        runCli("schedule", "pause");
    }

    /** The launcher gives these commands a short class path. */
    @Test
    @Order(3)
    void runsEveryClientCommand() {
        for (String command : List.of(
                "--help backup",
                "backup --help",
                "hold latest",
                "release latest",
                "rate-limit 1GiB",
                "expire --dry-run",
                "cleanup",
                "repository adopt",
                "backup --dry-run",
                "restore latest --include shop.* --rename shop=other --dry-run")) {
            assertThat(runCli((Object[]) command.split(" ")).stdout()).isNotBlank();
        }
        assertThat(distribution
                        .runCli(configFile, "cancel", BackupId.generate(), "--json")
                        .parseJson()
                        .path("reason_code")
                        .asText())
                .isEqualTo("not_found");
    }

    @Test
    @Order(4)
    void attachesAgainToANodeThatStartsWithoutThePlugin() {
        assertThat(distribution.runCli(configFile, "status").stdout()).contains("javaagent_missing");
        assertThat(distribution
                        .runCli(AGENTS.get(1).getDirectory().resolve("schemafence.yaml"), "javaagent")
                        .stderr())
                .contains("cannot pass the path", "path with spaces");
        cluster.getNode(2).stop();
        cluster.getNode(2).start();
        cluster.awaitAllNodesLive();
        awaitAttachedPlugins();
        assertThat(runCli("backup", "--json").parseJson().path("coverage").asText())
                .isEqualTo("all");
    }

    @Test
    @Order(5)
    void rotatesEncryptionKeyWithoutRestart() throws IOException {
        Path oldKeyFile =
                Files.copy(configFile.resolveSibling("encryption-key.json"), configFile.resolveSibling("old-key.json"));
        String keyId = runCli("key", "add", "--json").parseJson().path("key_id").asText();
        AGENTS.forEach(agent -> copyFile("encryption-key.json", agent.getDirectory()));
        runCli("key", "promote", keyId);
        AGENTS.forEach(agent -> copyFile("encryption-key.json", agent.getDirectory()));
        runCli("backup");
        runCli("verify", "latest", "--read-data");

        Path oldConfigFile = new ConfigFile(configFile)
                .writeCopy(
                        configFile.resolveSibling("old.yaml"),
                        Map.of("repository.encryption_key_file", oldKeyFile.toString()))
                .path();
        JsonNode failure =
                distribution.runCli(oldConfigFile, "verify", "latest", "--json").parseJson();
        assertThat(failure.path("reason_code").asText()).isEqualTo("encryption_key_error");
        assertThat(failure.path("reason").asText()).contains(keyId);
    }

    @Test
    @Order(6)
    void presentsRenewedCertificatesWithoutRestart() throws IOException {
        TlsFiles files = new ServiceConfiguration(Configuration.load(configFile), Optional.empty())
                .getApiSettings()
                .tls();
        try (MutualTls tls = MutualTls.load(files)) {
            for (Map.Entry<String, Integer> service :
                    Map.of("manager", 8480, "agent", 8481).entrySet()) {
                X509Certificate renewed = CertificateAuthority.readCertificate(
                        files.certificate().resolveSibling(service.getKey() + ".pem"));
                Polling.waitUntil(service.getKey() + " presents its renewed certificate", () -> {
                    try (SSLSocket socket = (SSLSocket) tls.createSslContext()
                            .getSocketFactory()
                            .createSocket(cluster.getNode(1).getAddress(), service.getValue())) {
                        return socket.getSession().getPeerCertificates()[0].equals(renewed);
                    }
                });
            }
        }
    }

    @Test
    @Order(7)
    void keepsSecretsOutOfLogsArgumentsAndOutput() throws IOException {
        String token =
                Files.readString(configFile.resolveSibling("admin.token")).strip();
        String key = new ObjectMapper()
                .readTree(configFile.resolveSibling("encryption-key.json").toFile())
                .findValue("value")
                .asText();
        List<String> texts = new ArrayList<>(List.of(
                runCli("config", "check").stdout(),
                runCli("audit", "--json").stdout(),
                distribution.runCli(configFile, "status", "--json").stdout()));
        for (ManagedProcess process : List.of(manager, AGENTS.get(0))) {
            texts.add(process.readLog());
            texts.add(process.findPid()
                    .flatMap(ProcessHandle::of)
                    .orElseThrow()
                    .info()
                    .commandLine()
                    .orElseThrow());
        }
        assertThat(texts)
                .allSatisfy(text -> assertThat(text).isNotBlank().doesNotContain(token, key, S3Server.SECRET_KEY));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "share/schemafence.yaml",
                "share/completion/schemafence.bash",
                "share/systemd/schemafence-agent.service",
                "share/prometheus/alerts.yaml",
                "docs/install.md",
                "archives/client.jsa",
                "archives/full.jsa"
            })
    void holdsFile(String path) {
        assertThat(distribution.directory().resolve(path)).isNotEmptyFile();
    }

    private static CommandResult runCli(Object... arguments) {
        return distribution.runCli(configFile, arguments).requireSuccess();
    }

    private static ManagedProcess launchService(
            Path serviceConfigFile, InetSocketAddress endpoint, Object... arguments) {
        ManagedProcess service = distribution.describeService(serviceConfigFile, endpoint, arguments);
        FIXTURE.<AutoCloseable>registerResource(service::kill);
        service.launch();
        return service;
    }

    private static void copyFile(String relativePath, Path nodeDirectory) {
        Path target = nodeDirectory.resolve(relativePath);
        Unchecked.run(() -> Files.createDirectories(target.getParent()));
        Path copy = Unchecked.call(() -> Files.copy(configFile.resolveSibling(relativePath), Path.of(target + ".new")));
        Unchecked.run(() -> Files.move(copy, target, StandardCopyOption.ATOMIC_MOVE));
    }

    private static void awaitAttachedPlugins() {
        Polling.waitUntil(
                "all nodes are ready",
                () -> distribution
                        .runCli(configFile, "status", "--json")
                        .parseJson()
                        .findValuesAsText("ready")
                        .equals(List.of("true", "true", "true")));
    }

    /** Leaves half of the rows in SSTables and half in memtables. */
    private static void writeRows() {
        Polling.waitUntil("Cassandra has created its default superuser", () -> {
            try {
                session = FIXTURE.registerResource(CqlSessions.createBuilder(cluster.getRunningAddresses())
                        .withAuthCredentials("cassandra", "cassandra")
                        .build());
                return true;
            } catch (AllNodesFailedException e) {
                return false;
            }
        });
        for (String statement : List.of(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}",
                "CREATE TABLE shop.orders (id int PRIMARY KEY, note text)")) {
            session.execute(statement);
            cluster.awaitSchemaAgreement();
        }
        for (int id = 0; id < ROW_COUNT; id++) {
            session.execute("INSERT INTO shop.orders (id, note) VALUES (?, ?)", id, "note" + id);
            if (id == ROW_COUNT / 2) {
                cluster.getNodes().forEach(node -> node.flushTables("shop"));
            }
        }
    }
}
