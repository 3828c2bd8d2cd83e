package io.schemafence.testkit.bench;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.RowStream;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Times backups under writes, reads and schema changes, and measures what they do to client latency. */
public final class LoadBenchmark {
    private static final int PEAK_PROBE_ROW_COUNT = 100_000;

    private final BenchmarkEnvironment environment;
    private final BenchmarkSettings settings;
    private final Report report;
    private final LocalCluster source;
    private final List<Traffic.ObservedBackup> uncheckedBackups = new ArrayList<>();
    private double maxBackupSeconds;

    public LoadBenchmark(BenchmarkEnvironment environment) {
        this.environment = environment;
        settings = environment.getSettings();
        report = environment.getReport();
        source = environment.getSource();
    }

    /** Restores only the warm-up backup and the slowest other one, because each restore needs a new cluster. */
    public String measureLatency() {
        runUnderTraffic(traffic -> new LatencyComparison(traffic, report, window -> {})
                .compareWithPauses(
                        settings.runCount(),
                        settings.window(),
                        name -> measureBackup(traffic, name),
                        new LocalPause()));
        return LatencyComparison.MEASURED_BACKUP + " s";
    }

    /**
     * Gives each node and its agent their own processors, as on a machine of their own, and this process and the manager the
     * rest. On a large machine, an agent would otherwise never compete with its node.
     */
    public void pinProcessors() {
        int count = BenchmarkEnvironment.NODE_PROCESSOR_COUNT;
        int nodeCount = settings.shape().nodeCount();
        int totalCount = Runtime.getRuntime().availableProcessors();
        checkState(
                totalCount > nodeCount * count,
                "%s nodes need more than %s processors, but the machine has %s",
                nodeCount,
                nodeCount * count,
                totalCount);
        for (int index = 0; index < nodeCount; index++) {
            for (ManagedProcess process : List.of(source.getNode(index + 1), source.getAgent(index + 1))) {
                setAffinity(process.findPid().orElseThrow(), index * count, (index + 1) * count);
            }
        }
        setAffinity(source.getManager(1).findPid().orElseThrow(), nodeCount * count, totalCount);
        setAffinity(ProcessHandle.current().pid(), nodeCount * count, totalCount);
    }

    /** A thread that ends meanwhile fails the command. */
    private static void setAffinity(long pid, int firstProcessor, int endProcessor) {
        Polling.waitUntil(
                "taskset has pinned process " + pid,
                () -> new ProcessBuilder(
                                        "taskset",
                                        "-apc",
                                        firstProcessor + "-" + (endProcessor - 1),
                                        Long.toString(pid))
                                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                                .redirectError(ProcessBuilder.Redirect.INHERIT)
                                .start()
                                .waitFor()
                        == 0);
    }

    /** Injects each fault as soon as the backup has its ID. The node is killed for good, so that fault is last and runs once. */
    public String measureFaults() {
        runUnderTraffic(traffic -> {
            ManagedProcess manager = source.getManager(1);
            ManagedProcess agent = source.getAgent(2);
            ManagedProcess node = source.getNode(3);
            for (int run = 0; run < settings.runCount(); run++) {
                measureFault(traffic, "no fault", () -> {});
                measureFault(traffic, "manager killed", manager::kill);
                manager.start();
                measureFault(traffic, "agent killed", agent::kill);
                agent.start();
                measureFault(traffic, "CMS member paused", node::pause);
                node.resume();
                source.awaitAllNodesLive();
            }
            measureFault(traffic, "node killed", node::kill);
        });
        return "time to restorable s";
    }

    private void runUnderTraffic(Consumer<Traffic> measurement) {
        double writeRate = settings.writeRate() > 0 ? settings.writeRate() : measurePeakWriteRate() / 2;
        report.addSample("writes per second", writeRate);
        environment.measureBackup("first backup");
        RowStream stream = environment.createStream(settings.shape().changedTableCount());
        try (RowClient client = TestNodes.openClient(source.getNode(1));
                Traffic traffic = new Traffic(client, environment.getWrittenRows(), stream, writeRate)) {
            if (settings.scenario() != Scenario.CLIENT_LATENCY) {
                traffic.startSchemaChanges();
            }
            measurement.accept(traffic);
        }
        source.close();
        uncheckedBackups.forEach(backup -> environment.checkBackup(backup.id(), backup.expectedRows()));
    }

    private double measurePeakWriteRate() {
        long startNanos = System.nanoTime();
        environment.writeRows(
                settings.shape().changedTableCount(),
                (long) PEAK_PROBE_ROW_COUNT * settings.shape().rowBytes());
        return PEAK_PROBE_ROW_COUNT * 1e9 / (System.nanoTime() - startNanos);
    }

    private void measureBackup(Traffic traffic, String name) {
        Traffic.ObservedBackup backup = traffic.observeBackup(() -> environment.measureBackup(name));
        double seconds = report.getLastSample(name + " s");
        if (!name.equals(LatencyComparison.MEASURED_BACKUP)) {
            uncheckedBackups.add(backup);
        } else if (seconds > maxBackupSeconds) {
            maxBackupSeconds = seconds;
            uncheckedBackups.subList(1, uncheckedBackups.size()).clear();
            uncheckedBackups.add(backup);
        }
    }

    private void measureFault(Traffic traffic, String name, Runnable fault) {
        Uninterruptibles.sleepUninterruptibly(settings.window());
        uncheckedBackups.add(traffic.observeBackup(() -> runBackupWithFault(name, fault)));
    }

    private String runBackupWithFault(String name, Runnable fault) {
        Instant requestTime = Instant.now();
        String backupId =
                source.getCli().runJson("backup", "--detach").path("id").asText();
        fault.run();
        Instant faultTime = Instant.now();
        Polling.waitUntil(
                "backup " + backupId + " ends",
                () -> !showBackup(backupId).path("status").asText().equals("running"));
        JsonNode backup = showBackup(backupId);
        checkState(
                backup.path("status").asText().equals("restorable"),
                "after '%s' the backup is not restorable: %s",
                name,
                backup);
        Instant finishTime = Instant.parse(backup.path("finished_at").asText());
        checkState(
                finishTime.isAfter(faultTime),
                "the backup ended before '%s': raise --window-seconds or --write-rate",
                name);
        double seconds = Duration.between(requestTime, finishTime).toMillis() / 1e3;
        report.addSample(name + " s", seconds);
        report.addSample("time to restorable s", seconds);
        return backupId;
    }

    private JsonNode showBackup(String backupId) {
        return source.getCli().runJson("show", backupId);
    }

    private final class LocalPause implements ServicePause {
        private final Iterable<? extends ManagedProcess> services =
                Iterables.concat(source.getManagers(), source.getAgents());

        @Override
        public void awaitStart() {
            services.forEach(ManagedProcess::pause);
        }

        @Override
        public void awaitEnd() {
            Uninterruptibles.sleepUninterruptibly(settings.window());
            services.forEach(ManagedProcess::resume);
        }
    }
}
