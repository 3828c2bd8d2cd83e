package io.schemafence.tools.bench;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.cli.output.Output;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.Shape;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Times each command as a new process, and its REST call on an open connection. A wrong answer ends the run. */
final class CommandBenchmark {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int WAIT_MILLIS = 60_000;
    private static final int FLUSH_INTERVAL = 10;

    private final BenchmarkEnvironment environment;
    private final Shape shape;
    private final Cli cli;
    private final ManagerClient client;
    private final Deque<String> retainedIds = new ArrayDeque<>();

    /** {@code environment} must be started. */
    CommandBenchmark(BenchmarkEnvironment environment, Output output) {
        this.environment = environment;
        shape = environment.getSettings().shape();
        cli = environment.getSource().getCli();
        client = new ManagerClient(Configuration.load(cli.configFile().path()).getClientSettings(), output);
    }

    /** Retains {@code backupCount} backups, restores the newest after all cleanups, and returns the main figure's name. */
    String runBenchmark(int backupCount) {
        environment.getReport().measureSeconds("retained backups", () -> createBackups(backupCount));
        for (int run = 0; run < environment.getSettings().runCount(); run++) {
            measureBackups();
            measureCleanups();
            measureQueries();
            measureRestorePlan();
            measureVerification();
            measureDownload();
        }
        environment.getSource().close();
        environment.checkBackup(retainedIds.getLast(), environment.getWrittenRows());
        return "list CLI s";
    }

    /** The newest backup holds both SSTables and memtable images. */
    private void createBackups(int backupCount) {
        for (int number = 1; number <= backupCount; number++) {
            if (number % FLUSH_INTERVAL == 0) {
                environment.flushTables();
            }
            environment.writeRows(shape.changedTableCount(), shape.changedBytes());
            checkAnswer("backup", sendRequest(createBackupCall()), this::retainBackup);
        }
    }

    private void measureBackups() {
        measureBoth("unchanged backup", "backup", createBackupCall(), this::retainBackup);
    }

    private boolean retainBackup(JsonNode backup) {
        retainedIds.add(backup.path("id").asText());
        return backup.path("status").asText().equals("restorable");
    }

    /** Each cleanup follows the expiry of the oldest backup. */
    private void measureCleanups() {
        Predicate<JsonNode> hasDeleted =
                report -> report.path("deleted_object_count").asLong() > 0;
        Predicate<JsonNode> hasExpired =
                result -> result.path("expired").equals(JsonTrees.createArray(List.of(retainedIds.removeFirst())));
        measureCommand("expire", hasExpired, "expire", retainedIds.getFirst(), "--yes");
        measureCommand("cleanup", hasDeleted, "cleanup");
        ObjectNode expiry = JsonTrees.createObject().set("ids", JsonTrees.createArray(List.of(retainedIds.getFirst())));
        measureCall("expire", hasExpired, ApiCall.of("POST", "expirations").withBody(expiry));
        measureCall(
                "cleanup",
                hasDeleted,
                ApiCall.of("PUT", "cleanups", UUID.randomUUID().toString())
                        .withBody(JsonTrees.createObject())
                        .withParameter("wait_ms", WAIT_MILLIS));
    }

    private void measureQueries() {
        String table = Dataset.getQualifiedName(shape.tableCount() - 1);
        Predicate<JsonNode> listsRetained =
                backups -> backups.findValuesAsText("id").equals(List.copyOf(retainedIds));
        measureBoth("list", "list", ApiCall.of("GET", "backups"), listsRetained);
        measureBoth(
                "list --table",
                "list --table " + table,
                ApiCall.of("GET", "backups").withParameter("table", table),
                listsRetained);
        measureBoth(
                "show",
                "show latest",
                ApiCall.of("GET", "backups", "latest"),
                backup -> isNewest(backup.path("id")) && backup.path("nodes").size() == shape.nodeCount());
        measureBoth(
                "schema show",
                "schema show latest",
                ApiCall.of("GET", "backups", "latest", "schema"),
                schema -> schema.path("cql").asText().contains(table + " ("));
        measureBoth(
                "status",
                "status",
                ApiCall.of("GET", "status"),
                status ->
                        status.path("healthy").asBoolean() && isNewest(status.at("/repository/newest_restorable_id")));
    }

    private void measureRestorePlan() {
        ObjectNode body = JsonTrees.createObject().put("backup", "latest").put("dry_run", true);
        body.putArray("options").add("replace");
        measureBoth(
                "restore --dry-run",
                "restore latest --replace --dry-run",
                ApiCall.of("POST", "restores").withBody(body),
                plan -> plan.path("problems").isEmpty() && plan.path("tables").size() == shape.tableCount());
    }

    /** Payloads are incompressible, so a verification that reads fewer bytes has skipped some. */
    private void measureVerification() {
        Predicate<JsonNode> isIntact =
                report -> isNewest(report.path("id")) && report.path("intact").asBoolean();
        measureCommand("verify", isIntact, "verify", "latest");
        measureCommand(
                "verify --read-data",
                isIntact.and(report -> report.path("read_bytes").asLong() >= shape.totalBytes()),
                "verify",
                "latest",
                "--read-data");
    }

    private void measureDownload() {
        Path directory = environment.getSource().getDirectory().resolve("download");
        measureCommand(
                "download",
                result -> isNewest(result.path("backup_id")) && sumDataBytes(directory) >= shape.totalBytes(),
                "download",
                "latest",
                "--output-directory",
                directory.toString());
        Directories.deleteRecursively(directory);
    }

    private static long sumDataBytes(Path directory) {
        return Streams.stream(MoreFiles.fileTraverser().depthFirstPreOrder(directory))
                .filter(file -> file.toString().endsWith("-Data.db"))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private boolean isNewest(JsonNode id) {
        return id.asText().equals(retainedIds.getLast());
    }

    private void measureBoth(String name, String commandLine, ApiCall call, Predicate<JsonNode> isExpected) {
        measureCommand(name, isExpected, commandLine.split(" "));
        measureCall(name, isExpected, call);
    }

    private void measureCommand(String name, Predicate<JsonNode> isExpected, String... arguments) {
        measureAnswer(name + " CLI", () -> cli.runJson(arguments), isExpected);
    }

    private void measureCall(String name, Predicate<JsonNode> isExpected, ApiCall call) {
        measureAnswer(name + " API", () -> sendRequest(call), isExpected);
    }

    private void measureAnswer(String name, Supplier<JsonNode> request, Predicate<JsonNode> isExpected) {
        long startNanos = System.nanoTime();
        JsonNode answer = request.get();
        environment.getReport().addSample(name + " s", (System.nanoTime() - startNanos) / 1e9);
        checkAnswer(name, answer, isExpected);
    }

    private static void checkAnswer(String name, JsonNode answer, Predicate<JsonNode> isExpected) {
        checkState(
                isExpected.test(answer),
                "%s gave an unexpected answer: %s",
                name,
                Ascii.truncate(answer.toString(), 2_000, "..."));
    }

    private static ApiCall createBackupCall() {
        return ApiCall.of("POST", "backups").withBody(JsonTrees.createObject()).withParameter("wait_ms", WAIT_MILLIS);
    }

    private JsonNode sendRequest(ApiCall call) {
        return Unchecked.call(() -> client.sendRequest(call, TIMEOUT));
    }
}
