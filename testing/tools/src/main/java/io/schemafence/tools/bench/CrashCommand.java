package io.schemafence.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.Scenario;
import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import picocli.CommandLine.Command;

@Command(
        name = "crash",
        description = "Kill and restart one of three nodes under traffic and backups, and count the uploaded bytes.")
final class CrashCommand extends ScenarioCommand {
    private static final String BACKUP = "backup";
    private static final Duration BACKUP_INTERVAL = Duration.ofSeconds(3);

    /** Longer than the delays of an agent's last run and of the manager's copy of its counters. */
    private static final Duration COUNTER_DELAY = Duration.ofSeconds(45);

    private String summary = "";

    CrashCommand() {
        super(Scenario.CRASH);
        writeRate = 5_000;
        runCount = 1;
        windowSeconds = 120;
    }

    @Override
    public Integer call() throws IOException {
        Integer exitCode = super.call();
        if (!getOutput().json()) {
            getOutput().stdout().println(summary);
        }
        return exitCode;
    }

    @Override
    String runScenario(BenchmarkEnvironment environment) {
        LocalCluster source = environment.getSource();
        Report report = environment.getReport();
        ManagerClient manager = BackupRequestOption.createClient(source.getCli());
        new ContinuousBenchmark(environment, getOutput().stderr()).storeBases();
        CassandraNode victim = source.getNode(nodeCount);
        String victimId = victim.getHostId();
        Map<String, Long> initialBytes = measureBytesBesideLog(environment, manager);
        List<BackupTimer.Result> results = runCrashes(environment, manager, victim);
        Map<String, Long> finalBytes = measureBytesBesideLog(environment, manager);
        long nodeBytes = sumFileBytes(victim.getDataDirectory());
        finalBytes.forEach((hostId, bytes) -> report.addSample(
                hostId.equals(victimId) ? "crashed node uploaded percent" : "peer uploaded percent",
                100.0 * (bytes - initialBytes.getOrDefault(hostId, 0L)) / nodeBytes));
        report.addSample("node MB", nodeBytes / 1e6);
        Traffic.ObservedBackup last = results.get(results.size() - 1).observed();
        environment.recordLostIncrements(last.expectedRows());
        source.close();
        environment.checkBackup(last.id(), last.expectedRows());
        Map<String, Double> maxima = report.summarizeFigures("").stream()
                .collect(Collectors.toMap(Report.Summary::figure, Report.Summary::maximum));
        summary = String.format(
                Locale.ROOT,
                "crash: slowest of %d backups %.2f s; uploaded beside the log %.2f%% of the node, %.2f%% of a peer; oldest point %.1f s",
                results.size(),
                results.stream()
                        .mapToDouble(result -> result.timed().seconds())
                        .max()
                        .orElseThrow(),
                maxima.get("crashed node uploaded percent"),
                maxima.get("peer uploaded percent"),
                maxima.get("peak point age s"));
        return BACKUP + " s";
    }

    /** Backs up from one window before the first kill until the node's bases are stored, and one window after its restart. */
    private List<BackupTimer.Result> runCrashes(
            BenchmarkEnvironment environment, ManagerClient manager, CassandraNode victim) {
        List<BackupTimer.Result> results = new ArrayList<>();
        Report report = environment.getReport();
        try (RowClient client = TestNodes.openClient(environment.getSource().getNode(1));
                Traffic traffic = new Traffic(
                        client, environment.getWrittenRows(), environment.createStream(changedTableCount), writeRate);
                RecoveryPointObserver observer = new RecoveryPointObserver(
                        manager, traffic, report, getOutput().stderr())) {
            traffic.startSchemaChanges();
            BackupTimer timer = new BackupTimer(
                    BackupRequestOption.createApiRequester(manager),
                    traffic,
                    environment.measureStoreRequestSeconds(),
                    report,
                    getOutput().stderr());
            repeatBackups(timer, "warm-up backup", startWindow());
            observer.start();
            for (int run = 0; run < runCount; run++) {
                CompletableFuture<?> restart = CompletableFuture.runAsync(() -> report.measureSeconds("restart", () -> {
                    victim.kill();
                    victim.start();
                }));
                results.addAll(repeatBackups(timer, BACKUP, restart::isDone));
                restart.join();
                BooleanSupplier isWindowOver = startWindow();
                CompletableFuture<?> bases = CompletableFuture.runAsync(
                        new ContinuousBenchmark(environment, getOutput().stderr())::awaitBases);
                results.addAll(repeatBackups(timer, BACKUP, () -> isWindowOver.getAsBoolean() && bases.isDone()));
                bases.join();
            }
            // The check of the rows must read the crashed node's.
            Polling.waitUntil("a backup has every node", () -> {
                BackupTimer.Result result = timer.measureBackup(BACKUP);
                results.add(result);
                return result.timed().backup().path("missing_nodes").isEmpty();
            });
        }
        return results;
    }

    private BooleanSupplier startWindow() {
        long startNanos = System.nanoTime();
        return () -> System.nanoTime() - startNanos
                > Duration.ofSeconds(windowSeconds).toNanos();
    }

    private static List<BackupTimer.Result> repeatBackups(BackupTimer timer, String name, BooleanSupplier isDone) {
        List<BackupTimer.Result> results = new ArrayList<>();
        do {
            results.add(timer.measureBackup(name));
            Uninterruptibles.sleepUninterruptibly(BACKUP_INTERVAL);
        } while (!isDone.getAsBoolean());
        return results;
    }

    /** Returns, by host ID, the size of an idle node's objects other than its log: bases, snapshots and manifests. */
    private static Map<String, Long> measureBytesBesideLog(BenchmarkEnvironment environment, ManagerClient manager) {
        Uninterruptibles.sleepUninterruptibly(COUNTER_DELAY);
        JsonNode status = Unchecked.call(() -> manager.sendRequest(ApiCall.of("GET", "status")));
        return status.at("/continuous/nodes")
                .valueStream()
                .collect(Collectors.toMap(
                        node -> node.path("host_id").asText(),
                        node -> sumFileBytes(environment
                                        .getRepositoryDirectory()
                                        .resolve("nodes/" + node.path("host_id").asText()))
                                - node.path("uploaded_log_bytes").asLong()));
    }

    private static long sumFileBytes(Path directory) {
        return StreamSupport.stream(
                        MoreFiles.fileTraverser().breadthFirst(directory).spliterator(), false)
                .map(Path::toFile)
                .filter(file -> file.isFile() && !file.getPath().contains("/snapshots/"))
                .mapToLong(file -> file.length())
                .sum();
    }
}
