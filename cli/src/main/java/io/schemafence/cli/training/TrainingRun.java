package io.schemafence.cli.training;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.schemafence.agent.upload.UploadWarmUp;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.cli.Main;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.store.HedgingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs commands against loopback servers in this JVM, so that bin/schemafence can record which classes they load.
 * Only the class names are kept.
 */
public final class TrainingRun {
    private static final InetSocketAddress ANY_LOOPBACK_PORT = new InetSocketAddress("127.0.0.1", 0);
    private static final String BACKUP_RESPONSE = """
            {"status": "restorable", "started_at": "2027-01-01T00:00:00.000Z", "total_bytes": 2048, "nodes": [null, true]}""";

    /** Each form of YAML has its own parser class. Loading one that is not archived opens every jar before its own. */
    private static final String YAML_FORMS = """
            ---
            # A comment.
            manager:
              seed_agents: [a.invalid, b.invalid]
            schedules:
              - {name: a, cron: "b"}
              - name: c
                include:
                - a.b
            """;

    private final PrintWriter log = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    private final Path directory;

    private TrainingRun(Path directory) {
        this.directory = directory;
    }

    /** The argument is {@code client} for the commands that call a manager, or {@code full} for the others. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        TrainingRun training = new TrainingRun(Files.createTempDirectory("schemafence-training"));
        try {
            if (arguments[0].equals("client")) {
                training.callManager();
            } else {
                training.readRepository();
                training.uploadFiles();
            }
        } finally {
            MoreFiles.deleteRecursively(training.directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void callManager() throws IOException {
        System.setProperty("schemafence.preload", "manager");
        TlsFiles files = CertificateAuthority.create(directory)
                .issueManagerCertificate(directory, List.of(), Duration.ofDays(1));
        HttpsServer server = HttpsServer.create(ANY_LOOPBACK_PORT, 0);
        try (MutualTls tls = MutualTls.load(files)) {
            server.setHttpsConfigurator(new HttpsConfigurator(tls.createSslContext()));
            server.createContext("/", exchange -> sendResponse(exchange, 200, BACKUP_RESPONSE));
            runCommand(
                    server,
                    "backup",
                    "tls: {directory: .}\nclient:\n  token_file: secret\n  managers:\n  - '127.0.0.1:%s'");
        }
    }

    private void readRepository() throws IOException {
        System.setProperty("schemafence.preload", "repository");
        RepositorySettings settings = RepositorySettings.forDirectory(directory.resolve("repository"));
        try (Repository repository = Repository.openForWriting(settings)) {
            repository.checkWritable();
            TrainingBackup.commitBackup(repository);
        }
        for (String command : List.of("list", "show latest", "audit", "verify latest")) {
            runCommand(command, "repository: {uri: \"" + settings.uri() + "\"}");
        }

        HttpServer server = HttpServer.create(ANY_LOOPBACK_PORT, 0);
        server.createContext(
                "/",
                exchange -> sendResponse(
                        exchange, 200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"));
        server.createContext(
                "/bucket/prefix", exchange -> sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>"));
        runCommand(server, "list", """
                repository:
                  uri: s3://bucket/prefix
                  s3: {endpoint: 'http://127.0.0.1:%s', region: us-east-1, access_key_id: a, secret_access_key_file: secret}
                """);
    }

    private void uploadFiles() throws IOException, InterruptedException {
        HttpServer server = HttpServer.create(ANY_LOOPBACK_PORT, 0);
        server.createContext("/", exchange -> {
            exchange.getResponseHeaders().set("ETag", "training");
            sendResponse(exchange, 200, "<DeleteResult/>");
        });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        S3Settings settings = S3Settings.forEndpoint(endpoint, "a", "training");
        try (ObjectStore store = new HedgingObjectStore(new S3ObjectStore(URI.create("s3://bucket"), settings))) {
            String key = ObjectWrites.writeObject(store, ObjectKeys::createToken, ObjectContent.of(new byte[2 << 20]));
            store.createIfAbsent("record", new byte[1]);
            store.delete(List.of(key, "record"));
            UploadWarmUp.runWarmUp(
                    new Uploader(store, directory, Runnable::run), directory.resolve("warm-up"), Runnable::run);
        } finally {
            server.stop(0);
        }
    }

    /** The server's port replaces {@code %s} in the configuration. */
    private void runCommand(HttpServer server, String command, String configuration) throws IOException {
        server.start();
        try {
            runCommand(command, configuration.formatted(server.getAddress().getPort()));
        } finally {
            server.stop(0);
        }
    }

    /** Runs {@code command} with text and with JSON output. */
    private void runCommand(String command, String configuration) throws IOException {
        Files.writeString(directory.resolve("secret"), "training");
        Path configFile = Files.writeString(directory.resolve("schemafence.yaml"), YAML_FORMS + configuration);
        for (String format : List.of("--json", "--json=false")) {
            String[] arguments = Stream.concat(
                            Stream.of(command.split(" ")), Stream.of(format, "--config", configFile.toString()))
                    .toArray(String[]::new);
            if (Main.executeCommand(log, log, arguments) != ExitCode.SUCCESS) {
                throw new IllegalStateException("The training run of command " + command + " failed");
            }
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders()
                    .add("Content-Type", body.startsWith("{") ? "application/json" : "application/xml");
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.US_ASCII));
        }
    }
}
