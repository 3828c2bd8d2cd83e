package io.schemafence.tools.bench;

import io.schemafence.cli.command.Subcommand;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.Peer;
import io.schemafence.testkit.bench.Scenario;
import io.schemafence.testkit.bench.Shape;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the execution that all one-machine scenarios share. */
abstract class ScenarioCommand extends Subcommand {
    private static final long MEGABYTE = 1_000_000;

    private final Scenario scenario;

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Nodes (default: ${DEFAULT-VALUE}).")
    int nodeCount;

    @Option(names = "--tables", paramLabel = "COUNT", description = "Tables (default: ${DEFAULT-VALUE}).")
    int tableCount;

    @Option(names = "--megabytes", paramLabel = "MB", description = "Initial payload (default: ${DEFAULT-VALUE}).")
    long totalMegabytes;

    @Option(
            names = "--changed-tables",
            paramLabel = "COUNT",
            description = "Tables that receive new rows (default: ${DEFAULT-VALUE}).")
    int changedTableCount;

    @Option(
            names = "--changed-megabytes",
            paramLabel = "MB",
            description = "Payload of one increment (default: ${DEFAULT-VALUE}).")
    long changedMegabytes;

    @Option(
            names = "--row-bytes",
            paramLabel = "BYTES",
            description = "Payload of one row (default: ${DEFAULT-VALUE}).")
    int rowBytes;

    @Option(names = "--heap", paramLabel = "SIZE", description = "Heap of each node (default: ${DEFAULT-VALUE}).")
    String heap;

    @Option(names = "--runs", paramLabel = "COUNT", description = "Timed runs (default: ${DEFAULT-VALUE}).")
    int runCount = 3;

    @Option(names = "--seed", paramLabel = "NUMBER", description = "Seed of the data (default: random).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(
            names = "--store",
            paramLabel = "KIND",
            description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}). MinIO must be on the PATH.")
    BenchmarkSettings.Store store = BenchmarkSettings.Store.DIRECTORY;

    @Option(
            names = "--peer",
            paramLabel = "TOOL",
            split = ",",
            description = "Also time nodetool snapshot with these tools: ${COMPLETION-CANDIDATES}.")
    List<Peer.Tool> peers = new ArrayList<>();

    @Mixin
    DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--write-rate",
            paramLabel = "COUNT",
            description =
                    "Writes per second under traffic (default: ${DEFAULT-VALUE}); 0 for half of the measured peak.")
    int writeRate;

    @Option(
            names = "--window-seconds",
            paramLabel = "SECONDS",
            description = "Traffic before each backup (default: ${DEFAULT-VALUE}).")
    int windowSeconds = 30;

    @Option(
            names = "--store-latency-millis",
            paramLabel = "MEDIAN",
            description = "Add a log-normal delay to each store request of the source (default: ${DEFAULT-VALUE}).")
    int storeLatencyMillis;

    @Mixin
    BackupRequestOption requestOption = new BackupRequestOption();

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Replace a default of schemafence.yaml. KEY is a dotted path.")
    Map<String, String> config = new LinkedHashMap<>();

    ScenarioCommand(Scenario scenario) {
        this.scenario = scenario;
        Shape defaults = scenario.getDefaultShape();
        nodeCount = defaults.nodeCount();
        tableCount = defaults.tableCount();
        totalMegabytes = defaults.totalBytes() / MEGABYTE;
        changedTableCount = defaults.changedTableCount();
        changedMegabytes = defaults.changedBytes() / MEGABYTE;
        rowBytes = defaults.rowBytes();
        heap = defaults.heap();
    }

    @Override
    public Integer call() throws IOException {
        Shape shape = new Shape(
                nodeCount,
                tableCount,
                totalMegabytes * MEGABYTE,
                changedTableCount,
                changedMegabytes * MEGABYTE,
                rowBytes,
                heap);
        BenchmarkSettings settings = new BenchmarkSettings(
                scenario,
                shape,
                runCount,
                seed,
                store,
                peers,
                directoryOption.getParentDirectory(),
                writeRate,
                Duration.ofSeconds(windowSeconds),
                Duration.ofMillis(storeLatencyMillis),
                config);
        BenchmarkRunner.runBenchmark(getOutput(), settings, environment -> {
            environment.start();
            environment.setRequester(
                    requestOption.createRequester(environment.getSource().getCli()));
            return runScenario(environment);
        });
        return 0;
    }

    /** Returns the name of the main figure. */
    abstract String runScenario(BenchmarkEnvironment environment);
}
