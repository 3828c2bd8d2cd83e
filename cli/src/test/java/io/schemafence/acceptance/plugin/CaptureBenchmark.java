package io.schemafence.acceptance.plugin;

import io.schemafence.testkit.bench.TestNodes;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.RowStream;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.process.JvmProfile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Compares ways to capture memtables on one node, for journal/memtable-capture.md. */
final class CaptureBenchmark {
    private static final Map<String, Histogram> LATENCIES = new TreeMap<>();

    private CaptureBenchmark() {}

    /** Takes DIRECTORY SUBNET FLUSH_THREADS TABLES CHANGED_TABLES ROWS ROW_BYTES ROUNDS WRITES_PER_SECOND. */
    public static void main(String[] arguments) throws Exception {
        int[] numbers =
                Arrays.stream(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
        ClusterSettings settings = ClusterSettings.builder()
                .subnet(arguments[1])
                .nodeCount(1)
                .cmsCount(1)
                .disableServices()
                .profile(JvmProfile.STANDARD)
                .configureNodes(node -> TestNodes.configureNode(node)
                        .heap(System.getProperty("heap", "2g"))
                        .putYaml("memtable_heap_space", "1000MiB")
                        .putYaml("memtable_cleanup_threshold", 0.9)
                        .putYaml("memtable_flush_writers", Math.max(2, numbers[0]))
                        .putYaml("commitlog_total_space", "2048MiB")
                        .putYaml("commitlog_segment_size", "32MiB")
                        .addJvmFlags(
                                "-XX:ActiveProcessorCount=4",
                                "-Xms" + System.getProperty("heap", "2g"),
                                "-XX:+AlwaysPreTouch",
                                "-XX:+Use" + System.getProperty("collector", "G1") + "GC",
                                "-Dschemafence.flush_thread_count=" + numbers[0]))
                .build();
        try (LocalCluster cluster = LocalCluster.create(Path.of(arguments[0]), settings)) {
            cluster.start();
            CassandraNode node = cluster.getNode(1);
            Dataset dataset = new Dataset(numbers[1], 1);
            TestNodes.installSchema(node, dataset, 1);
            try (RowClient client = TestNodes.openClient(node)) {
                client.executeStatement("CREATE TABLE team0.empty (id int PRIMARY KEY)")
                        .join();
                Set<Long> handles = new HashSet<>();
                for (int round = 0; round < numbers[5]; round++) {
                    RowStream stream = new RowStream(dataset, round, numbers[2], numbers[4]);
                    client.writeRows(new StreamPrefix(stream, numbers[3]), sequence -> true);
                    if (numbers[6] == 0) {
                        measureSnapshot(node, client, handles);
                    } else {
                        measureLatency(
                                round,
                                node,
                                client,
                                new RowStream(dataset, 1000 + round, numbers[2], numbers[4]),
                                numbers[6]);
                    }
                }
                LATENCIES.forEach((name, latencies) -> System.out.printf(
                        "pooled %s: count %d, p50 %d us, p95 %d us, p99 %d us%n",
                        name,
                        latencies.getTotalCount(),
                        latencies.getValueAtPercentile(50) / 1000,
                        latencies.getValueAtPercentile(95) / 1000,
                        latencies.getValueAtPercentile(99) / 1000));
                System.out.print("last: ");
                measureSnapshot(node, client, handles);
            }
        }
    }

    private static void measureSnapshot(CassandraNode node, RowClient client, Set<Long> handles) throws Exception {
        ProcessHandle process = ProcessHandle.of(node.findPid().orElseThrow()).orElseThrow();
        long idleDdlMillis = measureDdl(client);
        Thread.sleep(1000);
        Duration startCpu = process.info().totalCpuDuration().orElseThrow();
        long startNanos = System.nanoTime();
        var ddlMillis = CompletableFuture.supplyAsync(
                () -> measureDdl(client), CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));
        try (var snapshot = new PluginProbe(node).openSnapshot("*.*")) {
            System.out.printf(
                    "snapshot %d ms, node CPU %d ms, new bytes %d, DDL %d ms (idle %d ms)%n",
                    (System.nanoTime() - startNanos) / 1_000_000,
                    process.info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .minus(startCpu)
                            .toMillis(),
                    PluginProbe.sumBytes(snapshot.describeEntries().stream()
                            .filter(entry -> handles.add(entry.getHandle()))
                            .toList()),
                    ddlMillis.join(),
                    idleDdlMillis);
        }
    }

    private static long measureDdl(RowClient client) {
        long startNanos = System.nanoTime();
        client.executeStatement("ALTER TABLE team0.empty WITH comment = '" + startNanos + "'")
                .join();
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    private static void measureLatency(
            int round, CassandraNode node, RowClient client, RowStream stream, int writesPerSecond) throws Exception {
        try (Traffic traffic = new Traffic(client, stream, writesPerSecond)) {
            for (String window : round % 2 == 0
                    ? List.of("warm-up", "control", "snapshot")
                    : List.of("warm-up", "snapshot", "control")) {
                long startNanos = System.nanoTime();
                if (window.equals("snapshot")) {
                    new PluginProbe(node).openSnapshot("*.*").close();
                }
                long snapshotMillis = (System.nanoTime() - startNanos) / 1_000_000;
                Thread.sleep(Math.max(0, (window.equals("warm-up") ? 1000 : 9000) - snapshotMillis));
                for (Traffic.RequestKind kind : Traffic.RequestKind.values()) {
                    Histogram latencies = traffic.drainLatencies(kind);
                    System.out.printf(
                            "%s %d ms: %s p99 %d us%n",
                            window, snapshotMillis, kind, latencies.getValueAtPercentile(99) / 1000);
                    if (round > 1) {
                        LATENCIES
                                .computeIfAbsent(kind + " " + window, name -> new Histogram(3))
                                .add(latencies);
                    }
                }
            }
        }
    }
}
