package io.schemafence.tools.bench;

import io.schemafence.testkit.bench.GarbageCollector;
import io.schemafence.testkit.bench.LatencyRatios;
import io.schemafence.testkit.bench.MachineSampler;
import io.schemafence.testkit.bench.PauseSchedule;
import io.schemafence.testkit.bench.Peer;
import io.schemafence.testkit.bench.ProcessUsage;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.scale.Ring;
import io.schemafence.testkit.scale.RingFault;
import io.schemafence.testkit.scale.RingLayout;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a benchmark on a large ring. docs/benchmarks.md gives their order. */
@Command(
        name = "ring",
        subcommands = {
            RingBackupsCommand.class,
            RingCheckCommand.class,
            RingLatencyCommand.class,
            RingReportCommand.class
        },
        description =
                "Run one step of a large test ring on this machine. Its nodes have no authentication: use a private network.")
final class RingCommand {
    private final Report report = new Report(new PrintWriter(System.out, true, StandardCharsets.UTF_8));

    @Command(name = "plan", description = "Write the layout, credentials and configuration.")
    void writePlan(
            @Mixin RingOptions options,
            @Option(
                            names = "--machines",
                            paramLabel = "IP",
                            split = ",",
                            required = true,
                            description = "The machines that run nodes.")
                    List<String> machines,
            @Option(
                            names = "--managers",
                            paramLabel = "IP",
                            split = ",",
                            required = true,
                            description = "The machines that run managers.")
                    List<String> managers,
            @Option(names = "--nodes-per-machine", paramLabel = "COUNT", defaultValue = "1") int nodesPerMachine,
            @Option(names = "--tokens", paramLabel = "COUNT", defaultValue = "4") int tokenCount,
            @Option(
                            names = "--token-seed",
                            paramLabel = "NUMBER",
                            description = "Draw random tokens from this seed, instead of spacing them evenly.")
                    Optional<Long> tokenSeed,
            @Option(names = "--heap", paramLabel = "SIZE", defaultValue = "256m") String heap,
            @Option(names = "--full-size-nodes", description = "Use production JVM flags and thread pools.")
                    boolean fullSizeNodes,
            @Option(
                            names = "--collector",
                            paramLabel = "NAME",
                            defaultValue = "g1",
                            description =
                                    "The garbage collector of full-size nodes: g1 or shenandoah (default: ${DEFAULT-VALUE}).")
                    GarbageCollector collector,
            @Option(names = "--tables", paramLabel = "COUNT", defaultValue = "30") int tableCount,
            @Option(
                            names = "--mixed",
                            description =
                                    "Use compressible rows, overwrites, deletes, TTLs, counters, and CREATE and DROP TABLE.")
                    boolean mixed,
            @Option(names = "--seed", paramLabel = "NUMBER", defaultValue = "1") long seed)
            throws IOException {
        Ring.writePlan(
                options.ringDirectory,
                new RingLayout(
                        machines,
                        nodesPerMachine,
                        tokenCount,
                        tokenSeed.orElse(null),
                        heap,
                        fullSizeNodes,
                        collector,
                        new Dataset(tableCount, seed, mixed)),
                managers,
                options.config);
    }

    @Command(name = "seed", description = "On the first machine: start the seed, and install the ring and the tables.")
    void startSeed(
            @Mixin RingOptions options, @Option(names = "--empty", description = "Install no tables.") boolean empty)
            throws IOException {
        options.openRing().startSeed(!empty);
    }

    @Command(name = "start", description = "Start this machine's nodes and agents that are not running.")
    void startNodes(
            @Mixin RingOptions options,
            @Option(
                            names = "--cpu-cgroup",
                            paramLabel = "DIR",
                            description = "Give each agent a cgroup in this one, as the systemd unit does. Needs root.")
                    Optional<Path> cpuCgroup)
            throws IOException {
        options.openRing().startNodes(options.address, options.config, cpuCgroup);
    }

    @Command(name = "cms", description = "Set the number of CMS members.")
    void reconfigureCms(@Mixin RingOptions options, @Parameters(paramLabel = "COUNT") int memberCount)
            throws IOException {
        options.openRing().reconfigureCms(memberCount);
    }

    @Command(name = "manager", description = "Start this machine's manager.")
    void startManager(@Mixin RingOptions options) throws IOException {
        options.openRing().describeManager(options.address).start();
    }

    @Command(name = "stop", description = "Kill this machine's nodes, agents and manager.")
    void killProcesses(@Mixin RingOptions options) throws IOException {
        options.openRing().killProcesses();
    }

    @Command(name = "write", description = "Write generated rows.")
    void writeRows(@Mixin RingOptions options, @Mixin RowOptions rows) throws IOException {
        Ring ring = options.openRing();
        try (RowClient client = ring.openClient()) {
            rows.parsePrefixes(ring.getDataset()).forEach(prefix -> client.writeRows(prefix, rows::isInShard));
        }
    }

    @Command(
            name = "load",
            description =
                    "On every machine: write the rows that its nodes replicate, without coordinators and network.")
    void loadRows(@Mixin RingOptions options, @Parameters(paramLabel = "ID:TABLES:ROW_BYTES:ROWS") String text)
            throws IOException {
        Ring ring = options.openRing();
        ring.loadRows(options.address, StreamPrefix.parse(ring.getDataset(), text));
    }

    @Command(
            name = "traffic",
            description =
                    "Write one stream at a fixed rate, with reads and schema changes. Print the time, the acknowledged row count and the schema agreement each second.")
    void runTraffic(@Mixin RingOptions options, @Mixin TrafficOptions trafficOptions)
            throws IOException, InterruptedException {
        Ring ring = options.openRing();
        StreamPrefix prefix = trafficOptions.parseNewRows(ring.getDataset());
        try (RowClient client = ring.openClient();
                Traffic traffic = trafficOptions.startTraffic(client, ring.getDataset())) {
            while (traffic.countAcknowledgedWrites() < prefix.rowCount()) {
                StreamPrefix written = traffic.getPrefix();
                System.out.println(Instant.now() + " " + written.rowCount() + " " + client.hasSchemaAgreement()
                        + (ring.getDataset().mixed() ? " " + written : ""));
                Thread.sleep(1000);
            }
            traffic.close();
            System.out.println("wrote " + traffic.getPrefix());
        }
    }

    @Command(
            name = "pause",
            description = "Stop this machine's agents and manager in each control window of 'latency'.")
    void pauseServices(
            @Mixin RingOptions options,
            @Option(names = "--cycle-seconds", paramLabel = "SECONDS", required = true) int cycleSeconds,
            @Option(names = "--window-seconds", paramLabel = "SECONDS", defaultValue = "30") int windowSeconds,
            @Option(names = "--cycles", paramLabel = "COUNT", required = true) int cycleCount)
            throws IOException {
        PauseSchedule schedule = new PauseSchedule(Duration.ofSeconds(cycleSeconds), Duration.ofSeconds(windowSeconds));
        List<ServiceProcess> services = options.openRing().listRunningServices(options.address);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> services.forEach(ServiceProcess::resume)));
        for (int cycle = 0; cycle < cycleCount; cycle++) {
            schedule.awaitStart();
            services.forEach(ServiceProcess::pause);
            System.out.println(Instant.now() + " paused " + services);
            schedule.awaitEnd();
            services.forEach(ServiceProcess::resume);
        }
    }

    @Command(name = "compare", description = "Pool the histogram logs of several runs of 'latency'.")
    void compareLatencies(@Parameters(paramLabel = "FILE", arity = "1..*") List<Path> histogramLogs)
            throws IOException {
        List<Histogram> windows = new ArrayList<>();
        for (Path histogramLog : histogramLogs) {
            try (HistogramLogReader reader = new HistogramLogReader(histogramLog.toFile())) {
                while (reader.nextIntervalHistogram() instanceof Histogram window) {
                    windows.add(window);
                }
            }
        }
        LatencyRatios.reportRatios(windows, report);
    }

    @Command(name = "fault", description = "Kill, pause, restart or repair on this machine at a given time.")
    void injectFault(
            @Mixin RingOptions options,
            @Parameters(paramLabel = "FAULT", description = "${COMPLETION-CANDIDATES}.") RingFault fault,
            @Option(
                            names = "--unix-millis",
                            paramLabel = "TIME",
                            required = true,
                            description = "The time of the fault.")
                    long unixMillis,
            @Option(names = "--pause-seconds", paramLabel = "SECONDS", defaultValue = "30") int pauseSeconds)
            throws IOException {
        fault.injectFault(
                options.openRing(),
                options.address,
                Instant.ofEpochMilli(unixMillis),
                Duration.ofSeconds(pauseSeconds));
    }

    @Command(name = "usage", description = "Print the CPU time and peak memory of this machine's agents and manager.")
    void reportUsage(@Mixin RingOptions options) throws IOException {
        for (ServiceProcess service : options.openRing().listRunningServices(options.address)) {
            report.addSample(service + " CPU s", ProcessUsage.getCpuSeconds(service));
            report.addSample(service + " peak resident MiB", ProcessUsage.getPeakResidentMebibytes(service));
        }
    }

    @Command(name = "sample", description = "Print this machine's CPU, disk and network counters four times a second.")
    void sampleMachine(@Mixin RingOptions options, @Parameters(paramLabel = "SECONDS") int seconds)
            throws IOException, InterruptedException {
        Ring ring = options.openRing();
        MachineSampler sampler = new MachineSampler(
                () -> ring.listRunningNodes(options.address), () -> ring.listRunningServices(options.address));
        for (int index = 0; index < seconds * 4; index++) {
            System.out.println(sampler.readSample());
            Thread.sleep(250);
        }
    }

    @Command(name = "flush", description = "Flush this machine's nodes.")
    void flushNodes(
            @Mixin RingOptions options,
            @Option(names = "--compact", description = "Also run a major compaction.") boolean compact)
            throws IOException {
        options.openRing().listNodes(options.address).parallelStream()
                .forEach(compact ? node -> TestNodes.flushAndCompact(node, 0) : TestNodes::flushAndCompact);
    }

    @Command(
            name = "peer",
            description = "Time a peer's backup of this machine's nodes. Uses the AWS environment variables.")
    void measurePeer(
            @Mixin RingOptions options,
            @Parameters(paramLabel = "TOOL") Peer.Tool tool,
            @Parameters(paramLabel = "S3_ENDPOINT") URI endpoint,
            @Parameters(paramLabel = "BUCKET") String bucket)
            throws IOException {
        List<Peer> peers = options.openRing().listNodes(options.address).stream()
                .map(node -> new Peer(tool, node, endpoint, bucket + "/" + tool + "/" + node.getHostId(), Map.of()))
                .toList();
        peers.parallelStream().forEach(Peer::prepareBackup);
        report.measureSeconds(tool + " backup", () -> peers.parallelStream().forEach(Peer::runBackup));
    }
}
