package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.s3.S3Server;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares one reader for each saved node, one merger for each batch, and direct reads, on six nodes. */
class ShuffleRaceIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void compareDesigns() throws Exception {
        S3Server store = FIXTURE.startMinio();
        Path marker = FIXTURE.createDirectory().resolve("merger");
        TestCluster cluster = FIXTURE.createCluster(settings -> store.configureCluster(
                settings.nodeCount(6)
                        .cmsCount(1)
                        .profile(JvmProfile.STANDARD)
                        .putEnvironment(Map.of(
                                "JAVA_TOOL_OPTIONS",
                                "-XX:ActiveProcessorCount=2",
                                "SCHEMAFENCE_MERGER_MARKER",
                                marker.toString()))
                        .configureNodes(node -> node.profile(JvmProfile.LIGHT)
                                .skipSchemaFlushes()
                                .skipSyncCalls()
                                .putYaml("auto_snapshot", false)
                                .putYaml("num_tokens", 16))
                        .configureNodes(TableRows::extendTimeouts),
                "race"));
        AtomicLong requestCount = new AtomicLong();
        TcpProxy storeProxy = FIXTURE.registerResource(new TcpProxy(
                cluster.getAgent(1).getAddress(),
                0,
                new InetSocketAddress(
                        store.getEndpoint().getHost(), store.getEndpoint().getPort())));
        storeProxy.setResponseDelay(() -> {
            requestCount.incrementAndGet();
            return Duration.ZERO;
        });
        List<TcpProxy> peers = new ArrayList<>();
        for (ServiceProcess agent : cluster.getAgents()) {
            agent.putConfig(
                    "repository.s3.endpoint", storeProxy.getHttpEndpoint().toString());
            agent.putConfig("agent.peer_port", 8484);
            agent.putConfig("agent.broadcast_peer_port", 8482);
            peers.add(FIXTURE.registerResource(
                    new TcpProxy(agent.getAddress(), 8482, new InetSocketAddress(agent.getAddress(), 8484))));
        }
        cluster.start();
        cluster.executeDdl(TableRows.createKeyspace("small", 3), TableRows.createKeyspace("large", 3));
        Map<String, Integer> rowCounts = new LinkedHashMap<>();
        IntStream.range(0, 48).forEach(index -> rowCounts.put("small.t" + index, 40));
        IntStream.range(0, 6).forEach(index -> rowCounts.put("large.t" + index, 7_500));
        cluster.executeDdl(rowCounts.keySet().stream()
                .map(table -> "CREATE TABLE " + table + " (k int PRIMARY KEY, v blob)")
                .toArray(String[]::new));
        rowCounts.forEach(
                (table, count) -> TableRows.insertBlobs(cluster, table, table.hashCode() / 2, count * 2 / 3, 4000));
        cluster.getNodes().forEach(node -> List.of("small", "large").forEach(node::flushTables));
        cluster.renewBases(rowCounts.keySet().toArray(String[]::new));
        cluster.pauseRenewals();
        rowCounts.forEach(
                (table, count) -> TableRows.insertBlobs(cluster, table, table.hashCode() / 2 + count, count / 3, 4000));
        String backupId =
                cluster.runJson("backup", "--require-all-replicas").get("id").asText();
        Map<String, List<String>> expected = new HashMap<>();
        for (String keyspace : List.of("small", "large")) {
            expected.put(keyspace, TableRows.readRows(cluster, "SELECT k, mask_hash(v) FROM " + keyspace + ".t3"));
        }
        int runCount = 0;
        for (int round = 0; round < 4; round++) {
            for (String keyspace : List.of("large", "small")) {
                for (String design : List.of("readers", "merger")) {
                    if (design.equals("merger")) {
                        Files.createFile(marker);
                    }
                    String copy = "copy" + runCount++;
                    double seconds = sumSeconds(cluster);
                    long requests = requestCount.get();
                    long storeBytes = storeProxy.getDownloadedBytes();
                    long peerBytes = peers.stream()
                            .mapToLong(TcpProxy::getDownloadedBytes)
                            .sum();
                    JsonNode restore = cluster.runJson(
                            "restore", backupId, "--include", keyspace + ".*", "--rename", keyspace + "=" + copy);
                    System.out.printf(
                            "RESULT %d %s %s: %d requests, %.1f MB from the store, %.1f MB from peers, %.1f CPU s, restored %s, %s%n",
                            round,
                            keyspace,
                            design,
                            requestCount.get() - requests,
                            (storeProxy.getDownloadedBytes() - storeBytes) / 1e6,
                            (peers.stream()
                                                    .mapToLong(TcpProxy::getDownloadedBytes)
                                                    .sum()
                                            - peerBytes)
                                    / 1e6,
                            sumSeconds(cluster) - seconds,
                            restore.get("restored_bytes"),
                            restore.get("warnings"));
                    Files.deleteIfExists(marker);
                    assertThat(TableRows.readRows(cluster, "SELECT k, mask_hash(v) FROM " + copy + ".t3"))
                            .isEqualTo(expected.get(keyspace));
                    cluster.executeCql("DROP KEYSPACE " + copy);
                }
            }
        }
    }

    private static double sumSeconds(TestCluster cluster) {
        return cluster.getAgents().stream()
                .flatMap(agent -> Stream.concat(
                        ProcessHandle.of(agent.findPid().orElseThrow()).stream(), agent.findWorkers().stream()))
                .mapToDouble(FanInIT::getSeconds)
                .sum();
    }
}
