package io.schemafence.testkit.bench;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.cluster.SubnetReservation;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.Differences;
import io.schemafence.testkit.dataset.RowChecker;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.RowStream;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.s3.MinioServer;
import io.schemafence.testkit.s3.S3ProxyServer;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes, directory and written rows of one benchmark. Closing it, from any thread, removes them all. */
public final class BenchmarkEnvironment implements AutoCloseable {
    static final int NODE_PROCESSOR_COUNT = 4;
    private static final int LARGE_NODE_PROCESSOR_COUNT = 16;
    private static final int RANDOM_TOKEN_COUNT = 16;
    private static final double LATENCY_SIGMA = 0.5;

    private final BenchmarkSettings settings;
    private final Report report;
    private final Dataset dataset;
    private final Path directory;
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<StreamPrefix> writtenRows = new ArrayList<>();
    private final String sourceSubnet;
    private final String targetSubnet;
    private final @Nullable S3Server server;
    private final @Nullable TcpProxy proxy;
    private final LocalCluster source;
    private Supplier<JsonNode> requester;
    private int nextStreamId;
    private boolean targetHasOtherTokens;
    private Set<String> sourceDifferences = Set.of();

    /** Starts no process, so that the caller can first arrange for {@link #close} on Ctrl-C. */
    public BenchmarkEnvironment(BenchmarkSettings settings, Report report) throws IOException {
        this.settings = settings;
        this.report = report;
        dataset = new Dataset(
                settings.shape().tableCount(),
                settings.seed(),
                settings.scenario().hasTraffic(),
                settings.scenario() == Scenario.LARGE_NODE
                        ? settings.shape().changedTableCount()
                        : Dataset.MAX_POPULATED_TABLE_COUNT);
        directory = Files.createTempDirectory(Files.createDirectories(settings.parentDirectory()), "bench");
        resources.push(() -> Directories.deleteRecursively(directory));
        sourceSubnet = register(SubnetReservation.reserveSubnet()).getSubnet();
        targetSubnet = register(SubnetReservation.reserveSubnet()).getSubnet();
        server = switch (settings.store()) {
            case DIRECTORY -> null;
            case MINIO -> register(new MinioServer(directory.resolve("store"), sourceSubnet + ".1"));
            case S3PROXY -> register(new S3ProxyServer(directory.resolve("store"), sourceSubnet + ".1"));
        };
        proxy = server == null || settings.storeLatency().isZero() ? null : register(startProxy(server.getEndpoint()));
        source = createCluster("source", sourceSubnet);
        requester = () -> source.getCli().runJson("backup");
    }

    private TcpProxy startProxy(URI endpoint) {
        TcpProxy started =
                new TcpProxy(endpoint.getHost(), 0, new InetSocketAddress(endpoint.getHost(), endpoint.getPort()));
        Random random = new Random(settings.seed());
        started.setResponseDelay(() -> Duration.ofNanos(
                (long) (settings.storeLatency().toNanos() * Math.exp(LATENCY_SIGMA * random.nextGaussian()))));
        return started;
    }

    /** Replaces the delay of {@link BenchmarkSettings#storeLatency}, which must not be zero. */
    public void setStoreDelay(Supplier<Duration> delay) {
        requireNonNull(proxy).setResponseDelay(delay);
    }

    /** Replaces the command {@code schemafence backup} in {@link #measureBackup}. */
    public void setRequester(Supplier<JsonNode> value) {
        requester = value;
    }

    /** Starts the store and the source cluster, and fills the tables with flushed rows. */
    public void start() {
        report.measureSeconds("set-up", () -> {
            if (server != null) {
                server.start();
            }
            source.start();
            TestNodes.installSchema(source.getNode(1), dataset, settings.shape().nodeCount());
            source.awaitSchemaAgreement();
            writeInitialRows();
            flushTables();
        });
    }

    private void writeInitialRows() {
        Shape shape = settings.shape();
        if (settings.scenario() == Scenario.LARGE_FILES && shape.nodeCount() == 1) {
            StreamPrefix rows =
                    new StreamPrefix(createStream(shape.tableCount()), shape.totalBytes() / shape.rowBytes());
            TestNodes.installSstables(source.getNode(1), rows);
            writtenRows.add(rows);
        } else {
            writeRows(shape.tableCount(), shape.totalBytes());
        }
    }

    public BenchmarkSettings getSettings() {
        return settings;
    }

    public Report getReport() {
        return report;
    }

    public Dataset getDataset() {
        return dataset;
    }

    public LocalCluster getSource() {
        return source;
    }

    public List<StreamPrefix> getWrittenRows() {
        return List.copyOf(writtenRows);
    }

    public RowStream createStream(int tableCount) {
        return new RowStream(
                dataset, nextStreamId++, tableCount, settings.shape().rowBytes());
    }

    public void writeRows(int tableCount, long byteCount) {
        StreamPrefix rows = new StreamPrefix(
                createStream(tableCount), byteCount / settings.shape().rowBytes());
        try (RowClient client = TestNodes.openClient(source.getNode(1))) {
            client.writeRows(rows, sequence -> true);
        }
        writtenRows.add(rows);
    }

    public void flushTables() {
        source.getNodes().parallelStream().forEach(TestNodes::flushAndCompact);
    }

    Peer createPeer(Peer.Tool tool) {
        return createPeers(tool).get(0);
    }

    /** Returns one for each node of the source, with a repository of its own. */
    List<Peer> createPeers(Peer.Tool tool) {
        S3Server peerServer = requireNonNull(server);
        return source.getNodes().stream()
                .map(node -> new Peer(
                        tool,
                        node,
                        peerServer.getEndpoint(),
                        S3Server.BUCKET + "/" + tool + "/" + node.getAddress(),
                        peerServer.getClientEnvironment()))
                .toList();
    }

    /** Sets whether the next targets of {@link Scenario#LARGE_RESTORE} have other random tokens than the source. */
    void setTargetHasOtherTokens(boolean value) {
        targetHasOtherTokens = value;
    }

    /** Deletes what {@code tool} has stored and cached, so that its next backup is a first one. */
    void deletePeerRepository(Peer.Tool tool) {
        Directories.deleteRecursively(
                requireNonNull(server).getBucketDirectory().resolve(tool.toString()));
        Directories.deleteRecursively(source.getNode(1).getDirectory().resolve(tool.toString()));
    }

    /** Returns the rate at which the store accepts as many bytes as the tables hold, in megabytes per second. */
    double measureStoreWrite() {
        Path root = server == null ? directory : server.getBucketDirectory();
        try (ObjectStore store = openStore()) {
            return Roofline.measureStoreWrite(store, settings.shape().totalBytes());
        } finally {
            Directories.deleteRecursively(root.resolve(Roofline.KEY_PREFIX));
        }
    }

    /** Returns the rate at which the store alone serves the repository's objects. */
    double measureStoreRead() {
        try (ObjectStore store = openStore()) {
            return Roofline.measureStoreRead(store, server == null ? "repository/" : "schemafence/");
        }
    }

    /** Returns the median time of a small PUT from the source cluster. */
    public double measureStoreRequestSeconds() {
        try (ObjectStore store = openStore()) {
            return Roofline.measureRequestSeconds(store)
                    + settings.storeLatency().toMillis() / 1e3;
        }
    }

    /** Returns the directory in which the store keeps the repository's objects. */
    public Path getRepositoryDirectory() {
        return server == null
                ? directory.resolve("repository")
                : server.getBucketDirectory().resolve("schemafence");
    }

    /** Opens the repository's objects, without the added latency. */
    public ObjectStore openRepositoryStore() {
        return server == null ? new FileObjectStore(getRepositoryDirectory()) : openS3Store(server, "schemafence");
    }

    private static ObjectStore openS3Store(S3Server server, String prefix) {
        return new S3ObjectStore(
                server.getRepositoryUri(prefix),
                S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY));
    }

    private ObjectStore openStore() {
        return server == null ? new FileObjectStore(directory) : openS3Store(server, "");
    }

    /** Deletes a backup, and frees its disk space at once. */
    void deleteBackup(String backupId) {
        source.getCli().runJson("expire", backupId, "--yes");
        source.getCli().runJson("cleanup");
        if (server instanceof MinioServer minio) {
            minio.emptyTrash();
        }
    }

    /** Times {@code schemafence backup}, which must end as restorable, and returns the backup's ID. */
    public String measureBackup(String name) {
        long startNanos = System.nanoTime();
        JsonNode backup = requester.get();
        checkState(backup.path("status").asText().equals("restorable"), "the backup is not restorable: %s", backup);
        return BackupFigures.reportBackup(report, name, startNanos, backup);
    }

    /** Restores {@code backupId} into a new cluster, records the time, and checks every row. */
    public void checkBackup(String backupId, List<StreamPrefix> acknowledgedRows) {
        checkBackup(backupId, acknowledgedRows, dataset.tableCount());
    }

    /** Lets later checks accept the absence of the acknowledged increments that the source lacks too, as after a crash of their leader. */
    public void recordLostIncrements(List<StreamPrefix> acknowledgedRows) {
        try (RowClient client = TestNodes.openClient(getSource().getNode(1))) {
            sourceDifferences = new RowChecker(dataset, acknowledgedRows).listLostIncrements(client);
        }
        report.addSample("increments lost in the source", sourceDifferences.size());
    }

    /** Restores and checks only the keyspaces of the first {@code tableCount} tables. */
    public void checkBackup(String backupId, List<StreamPrefix> acknowledgedRows, int tableCount) {
        Stream<String> excludes = IntStream.range(tableCount, dataset.tableCount())
                .mapToObj(index -> "--exclude=" + Dataset.getKeyspaceName(index) + ".*")
                .distinct();
        String[] command =
                Stream.concat(Stream.of("restore", backupId), excludes).toArray(String[]::new);
        checkRestore(
                "restore",
                acknowledgedRows,
                tableCount,
                (target, client) -> target.getCli().runJson(command));
    }

    /** Times {@code restore} on a new, empty cluster, and then checks every row there. */
    void checkRestore(String name, List<StreamPrefix> acknowledgedRows, BiConsumer<LocalCluster, RowClient> restore) {
        checkRestore(name, acknowledgedRows, dataset.tableCount(), restore);
    }

    private void checkRestore(
            String name,
            List<StreamPrefix> acknowledgedRows,
            int tableCount,
            BiConsumer<LocalCluster, RowClient> restore) {
        runOnEmptyCluster((target, client) -> {
            double startCpuSeconds = getCpuSeconds(target);
            double nodeStartCpuSeconds = getMeanCpuSeconds(target.getNodes());
            double agentStartCpuSeconds = getMeanCpuSeconds(target.getAgents());
            report.measureSeconds(name, () -> restore.accept(target, client));
            report.addSample(name + " CPU s", getCpuSeconds(target) - startCpuSeconds);
            report.addSample(name + " node CPU s", getMeanCpuSeconds(target.getNodes()) - nodeStartCpuSeconds);
            report.addSample(name + " agent CPU s", getMeanCpuSeconds(target.getAgents()) - agentStartCpuSeconds);
            Differences differences = new Differences(sourceDifferences);
            report.addSample("checked rows", (double) new RowChecker(dataset, acknowledgedRows, differences)
                    .checkTables(client, index -> index < tableCount));
            if (!sourceDifferences.isEmpty()) {
                report.addSample(
                        "increments lost in source and restore", (double) differences.countSourceDifferences());
            }
        });
    }

    private static double getMeanCpuSeconds(List<? extends ManagedProcess> processes) {
        return processes.stream()
                .mapToDouble(ProcessUsage::getCpuSeconds)
                .average()
                .orElseThrow();
    }

    /** Starts a cluster on the same repository, passes it to {@code action} with a client, and deletes it. */
    public void runOnEmptyCluster(BiConsumer<LocalCluster, RowClient> action) {
        LocalCluster target = createCluster("target", targetSubnet);
        target.start();
        try (target;
                RowClient client = TestNodes.openClient(target.getNode(1))) {
            awaitIdleServices(target);
            action.accept(target, client);
        }
        Directories.deleteRecursively(target.getDirectory());
    }

    /** Agents and managers warm up after they start, which must not count as a restore's CPU time, least of all a peer's. */
    private static void awaitIdleServices(LocalCluster cluster) {
        DoubleSupplier cpuSeconds = () -> Stream.concat(cluster.getAgents().stream(), cluster.getManagers().stream())
                .mapToDouble(ProcessUsage::getCpuSeconds)
                .average()
                .orElse(0);
        Polling.waitUntil(
                "agents and managers use under 10% of a core each",
                () -> {
                    double startCpuSeconds = cpuSeconds.getAsDouble();
                    Thread.sleep(300);
                    return cpuSeconds.getAsDouble() - startCpuSeconds < 0.03;
                });
    }

    /** Returns the CPU time of everything but the store: nodes, agents, managers and ended commands. */
    static double getCpuSeconds(LocalCluster cluster) {
        return ProcessUsage.getEndedChildrenCpuSeconds()
                + Stream.of(cluster.getNodes(), cluster.getAgents(), cluster.getManagers())
                        .flatMap(List::stream)
                        .mapToDouble(ProcessUsage::getCpuSeconds)
                        .sum();
    }

    private LocalCluster createCluster(String name, String subnet) {
        ClusterSettings.Builder cluster = ClusterSettings.builder()
                .subnet(subnet)
                .nodeCount(settings.shape().nodeCount())
                .managerCount(settings.scenario() == Scenario.FAULTS ? 2 : 1)
                .continuous(settings.scenario().hasTraffic())
                .profile(JvmProfile.STANDARD)
                .repository(directory.resolve("repository").toUri())
                .configureNodes(node -> TestNodes.configureNode(node)
                        .heap(settings.shape().heap())
                        .addJvmFlags("-XX:ActiveProcessorCount=" + NODE_PROCESSOR_COUNT));
        if (settings.scenario().hasTraffic()) {
            cluster.configureNodes(node -> node.addJvmFlags("-Dcassandra.system_auth.default_rf="
                    + Math.min(3, settings.shape().nodeCount())));
        }
        if (settings.scenario() == Scenario.LARGE_NODE) {
            cluster.configureNodes(node -> TestNodes.configureFullSizeNode(
                            node, settings.shape().heap(), GarbageCollector.G1)
                    .addJvmFlags("-XX:ActiveProcessorCount=" + LARGE_NODE_PROCESSOR_COUNT)
                    .putYaml("compaction_throughput", "64MiB/s"));
        }
        if (settings.scenario() == Scenario.CLIENT_LATENCY) {
            cluster.configureNodes(node ->
                    TestNodes.configureFullSizeNode(node, settings.shape().heap(), GarbageCollector.SHENANDOAH));
        }
        if (settings.scenario() == Scenario.LARGE_RESTORE) {
            long tokenSeed = 1000 * settings.seed() + (targetHasOtherTokens ? 500 : 0);
            // A renewal would move rows from the log to the bases.
            cluster.putConfig("continuous.base_age", "24h")
                    .configureEachNode((number, node) -> node.putYaml("num_tokens", RANDOM_TOKEN_COUNT)
                            .putYaml(
                                    "initial_token",
                                    new SplittableRandom(tokenSeed + number)
                                            .longs(RANDOM_TOKEN_COUNT)
                                            .mapToObj(Long::toString)
                                            .collect(Collectors.joining(","))));
        }
        if (server != null) {
            server.configureCluster(cluster, "schemafence");
        }
        if (proxy != null && subnet.equals(sourceSubnet)) {
            cluster.s3Endpoint(proxy.getHttpEndpoint());
        }
        settings.config().forEach(cluster::putConfig);
        return register(LocalCluster.create(directory.resolve(name), cluster.build()));
    }

    private synchronized <T extends AutoCloseable> T register(T resource) {
        checkState(!resources.isEmpty(), "the benchmark is closed");
        resources.push(resource);
        return resource;
    }

    @Override
    public synchronized void close() {
        while (!resources.isEmpty()) {
            Unchecked.run(resources.pop()::close);
        }
    }
}
