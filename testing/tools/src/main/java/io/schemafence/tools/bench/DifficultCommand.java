package io.schemafence.tools.bench;

import static com.google.common.base.Preconditions.checkState;
import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.testkit.bench.BackupFigures;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.Scenario;
import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.KindWriter;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.TableKind;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "difficult",
        description =
                "Back up three nodes while all traffic goes to one kind of table, and compare each kind with a plain table.")
final class DifficultCommand extends ScenarioCommand {
    @Option(
            names = "--kinds",
            paramLabel = "KIND",
            split = ",",
            description =
                    "Any of counter, viewed, expiring, purging, deleted_counter and not_durable (default: the first three).")
    List<TableKind> kinds = new ArrayList<>(List.of(TableKind.COUNTER, TableKind.VIEWED, TableKind.EXPIRING));

    DifficultCommand() {
        super(Scenario.DIFFICULT);
        store = BenchmarkSettings.Store.MINIO;
        writeRate = 5_000;
        runCount = 5;
        windowSeconds = 13;
    }

    @Override
    public Integer call() throws IOException {
        checkInput(writeRate > 0, "--write-rate must be positive, but is %s", writeRate);
        checkInput(
                !kinds.contains(TableKind.PLAIN) && !kinds.contains(TableKind.ACCORD),
                "--kinds cannot have plain or accord, but is %s",
                kinds);
        return super.call();
    }

    @Override
    String runScenario(BenchmarkEnvironment environment) {
        LocalCluster source = environment.getSource();
        Report report = environment.getReport();
        List<KindWriter> writers = Stream.concat(
                        Stream.of(TableKind.PLAIN), kinds.stream().distinct())
                .map(kind -> new KindWriter(kind, seed, rowBytes, true))
                .toList();
        ManagerClient manager = BackupRequestOption.createClient(source.getCli());
        Map<TableKind, List<Double>> secondsByKind = new EnumMap<>(TableKind.class);
        Instant startTime;
        try (RowClient client = TestNodes.openClient(source.getNode(1))) {
            for (KindWriter writer : writers) {
                writer.getKind()
                        .listCreateStatements(Math.min(3, nodeCount))
                        .forEach(statement -> client.executeStatement(statement).join());
            }
            source.awaitSchemaAgreement();
            new ContinuousBenchmark(environment, getOutput().stderr()).storeBases();
            Supplier<JsonNode> requester = BackupRequestOption.createApiRequester(manager);
            writers.forEach(writer -> measureBackup(client, writer, requester, report, "warm-up"));
            startTime = Instant.now();
            for (int run = 0; run < runCount; run++) {
                for (KindWriter writer : writers) {
                    secondsByKind
                            .computeIfAbsent(writer.getKind(), unused -> new ArrayList<>())
                            .add(measureBackup(
                                    client,
                                    writer,
                                    requester,
                                    report,
                                    writer.getKind().toString()));
                }
            }
        }
        Polling.waitUntil(
                "a recovery point follows the start of the runs",
                () -> !listPoints(manager, startTime).isEmpty());
        List<JsonNode> points = listPoints(manager, startTime).stream()
                .map(id -> source.getCli().runJson("show", id))
                .toList();
        source.close();
        checkPoint(
                environment, writers, points.get(points.size() - 1).path("id").asText());
        return reportSummary(report, secondsByKind, points);
    }

    /** Returns the seconds of a backup that follows a window of traffic, which goes on meanwhile. */
    private double measureBackup(
            RowClient client, KindWriter writer, Supplier<JsonNode> requester, Report report, String name) {
        AtomicBoolean isDone = new AtomicBoolean();
        long startCount = writer.countAcknowledged();
        CompletableFuture<Void> traffic = CompletableFuture.runAsync(
                () -> writer.writeUntil(client, writeRate, isDone::get), task -> new Thread(task, "writer").start());
        try {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(windowSeconds));
            report.addSample(
                    name + " writes per second",
                    (double) (writer.countAcknowledged() - startCount) / Math.max(1, windowSeconds));
            long startNanos = System.nanoTime();
            JsonNode backup = requester.get();
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            checkState(backup.path("status").asText().equals("restorable"), "the backup is not restorable: %s", backup);
            BackupFigures.reportBackup(report, name + " backup", startNanos, backup);
            return seconds;
        } finally {
            isDone.set(true);
            traffic.join();
        }
    }

    private static List<String> listPoints(ManagerClient manager, Instant startTime) {
        return Unchecked.call(() -> manager.sendRequest(ApiCall.of("GET", "recovery-window")))
                .path("points")
                .valueStream()
                .filter(point -> Instant.parse(point.path("time").asText()).isAfter(startTime))
                .map(point -> point.path("id").asText())
                .toList();
    }

    private static void checkPoint(BenchmarkEnvironment environment, List<KindWriter> writers, String pointId) {
        environment.runOnEmptyCluster((target, client) -> {
            environment
                    .getReport()
                    .measureSeconds("restore", () -> target.getCli().runJson("restore", pointId));
            environment
                    .getReport()
                    .addSample(
                            "checked writes",
                            writers.stream()
                                    .mapToInt(writer -> writer.checkTable(
                                            client, BackupId.parse(pointId).parseTime()))
                                    .sum());
        });
    }

    /** Returns the name of the main figure, which also counts the points, so that one line has both goals. */
    private static String reportSummary(
            Report report, Map<TableKind, List<Double>> secondsByKind, List<JsonNode> points) {
        for (int index = 1; index < points.size(); index++) {
            report.addSample(
                    "peak point age s",
                    Duration.between(
                                            Instant.parse(points.get(index - 1)
                                                    .path("started_at")
                                                    .asText()),
                                            Instant.parse(points.get(index)
                                                    .path("finished_at")
                                                    .asText()))
                                    .toMillis()
                            / 1e3);
        }
        Map<TableKind, Double> medians = Maps.transformValues(secondsByKind, Quantiles.median()::compute);
        double plainSeconds = Objects.requireNonNull(medians.get(TableKind.PLAIN));
        Map.Entry<TableKind, Double> slowest = medians.entrySet().stream()
                .filter(entry -> entry.getKey() != TableKind.PLAIN)
                .max(Map.Entry.comparingByValue())
                .orElseThrow();
        String figure = String.format(
                Locale.ROOT,
                "%d of %d points restorable; slowest kind (%s, %.3f s) over plain (%.3f s)",
                points.stream()
                        .filter(point -> point.path("status").asText().equals("restorable"))
                        .count(),
                points.size(),
                slowest.getKey(),
                slowest.getValue(),
                plainSeconds);
        report.addSample(figure, slowest.getValue() / plainSeconds);
        return figure;
    }
}
