package io.schemafence.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.LatencyComparison;
import io.schemafence.testkit.bench.MachineSample;
import io.schemafence.testkit.bench.MachineSample.Counter;
import io.schemafence.testkit.bench.MachineSampler;
import io.schemafence.testkit.bench.ProcessUsage;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.bench.TimeBreakdown;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Times continuous backups under traffic through the API, and measures what the agent and the plugin use meanwhile. */
final class ContinuousBenchmark {
    private static final String MEASURED_BACKUP = LatencyComparison.MEASURED_BACKUP;
    private static final Duration PROBE_DELAY = Duration.ofMillis(300);
    private static final int PROBE_COUNT = 3;

    private final BenchmarkEnvironment environment;
    private final BenchmarkSettings settings;
    private final Report report;
    private final LocalCluster source;
    private final ManagerClient manager;
    private final PrintWriter log;

    ContinuousBenchmark(BenchmarkEnvironment environment, PrintWriter log) {
        this.environment = environment;
        this.log = log;
        settings = environment.getSettings();
        report = environment.getReport();
        source = environment.getSource();
        manager = BackupRequestOption.createClient(source.getCli());
    }

    /** Takes the first backup, and waits until every table has a base. */
    void storeBases() {
        environment.measureBackup("first backup");
        report.measureSeconds("first bases", this::awaitBases);
    }

    void awaitBases() {
        Polling.waitUntil("every table has a base", () -> {
            JsonNode nodes = readStatus().at("/continuous/nodes");
            return nodes.size() == settings.shape().nodeCount()
                    && nodes.valueStream()
                            .allMatch(node -> node.path("base_count").asInt()
                                    >= settings.shape().tableCount());
        });
    }

    /** Restores the slowest backup's tables below {@code checkedTableCount}, and returns the name of the main figure. */
    String measureBackups(int checkedTableCount) {
        List<BackupTimer.Result> results = new ArrayList<>();
        try (RowClient client = TestNodes.openClient(source.getNode(1));
                Traffic traffic = new Traffic(
                        client,
                        environment.getWrittenRows(),
                        environment.createStream(settings.shape().changedTableCount()),
                        settings.writeRate());
                RecoveryPointObserver observer = new RecoveryPointObserver(manager, traffic, report, log)) {
            traffic.startSchemaChanges();
            BackupTimer timer = new BackupTimer(
                    BackupRequestOption.createApiRequester(manager),
                    traffic,
                    environment.measureStoreRequestSeconds(),
                    report,
                    log);
            measureAfterWindow(timer, "warm-up backup");
            observer.start();
            measureUsage(traffic, () -> {
                for (int run = 0; run < settings.runCount(); run++) {
                    results.add(measureAfterWindow(timer, MEASURED_BACKUP));
                    report.addSample(
                            "status problems", readStatus().path("problems").size());
                }
            });
            if (!settings.storeLatency().isZero()) {
                countSerialRequests(timer);
            }
        }
        log.println(TimeBreakdown.formatTables(
                results.stream().map(BackupTimer.Result::timed).toList(), List.of()));
        source.close();
        BackupTimer.Result slowest = Collections.max(
                results, Comparator.comparingDouble(result -> result.timed().seconds()));
        environment.checkBackup(slowest.observed().id(), slowest.observed().expectedRows(), checkedTableCount);
        return MEASURED_BACKUP + " s";
    }

    private BackupTimer.Result measureAfterWindow(BackupTimer timer, String name) {
        Uninterruptibles.sleepUninterruptibly(settings.window());
        return timer.measureBackup(name);
    }

    /** Reports the means of all nodes while {@code action} runs, and the garbage collection and memory of the first agent. */
    private void measureUsage(Traffic traffic, Runnable action) {
        MachineSampler sampler = new MachineSampler(source::getNodes, source::getAgents);
        MachineSample start = sampler.readSample();
        long startWriteCount = traffic.countAcknowledgedWrites();
        double startGcSeconds = ProcessUsage.getGarbageCollectionSeconds(source.getAgent(1));
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        // A thread's time is lost if it ends before the sampler has seen it.
        var unused = executor.scheduleAtFixedRate(sampler::readSample, 1, 1, TimeUnit.SECONDS);
        try {
            action.run();
        } finally {
            MoreExecutors.shutdownAndAwaitTermination(executor, Polling.TIMEOUT);
        }
        MachineSample end = sampler.readSample();
        double seconds = (end.unixMillis() - start.unixMillis()) / 1e3;
        report.addSample("writes per second", (traffic.countAcknowledgedWrites() - startWriteCount) / seconds);
        new TreeMap<>(Map.of("Cassandra", Counter.CASSANDRA, "plugin", Counter.PLUGIN, "agent", Counter.SERVICES))
                .forEach((name, counter) -> report.addSample(
                        name + " cores",
                        (end.getValue(counter) - start.getValue(counter))
                                / seconds
                                / settings.shape().nodeCount()));
        report.addSample(
                "agent GC percent",
                (ProcessUsage.getGarbageCollectionSeconds(source.getAgent(1)) - startGcSeconds) / seconds * 100);
        report.addSample("agent peak resident MiB", ProcessUsage.getPeakResidentMebibytes(source.getAgent(1)));
        report.addSample("manager peak resident MiB", ProcessUsage.getPeakResidentMebibytes(source.getManager(1)));
    }

    /** Each serial request adds one fixed delay to a backup. */
    private void countSerialRequests(BackupTimer timer) {
        double addedSeconds = measureWithDelay(timer, PROBE_DELAY) - measureWithDelay(timer, Duration.ZERO);
        report.addSample("serial store requests", addedSeconds * 1e3 / (double) PROBE_DELAY.toMillis());
    }

    private double measureWithDelay(BackupTimer timer, Duration delay) {
        environment.setStoreDelay(() -> delay);
        return Quantiles.median()
                .compute(IntStream.range(0, PROBE_COUNT)
                        .mapToDouble(run -> {
                            Uninterruptibles.sleepUninterruptibly(
                                    settings.window().dividedBy(PROBE_COUNT));
                            return timer.measureBackup("backup at " + delay.toMillis() + " ms a request")
                                    .timed()
                                    .seconds();
                        })
                        .toArray());
    }

    private JsonNode readStatus() {
        return Unchecked.call(() -> manager.sendRequest(ApiCall.of("GET", "status")));
    }
}
