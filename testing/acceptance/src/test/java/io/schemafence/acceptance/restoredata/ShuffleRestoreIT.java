package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.fault.Fault;
import io.schemafence.testkit.fault.FaultInjector;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restores a backup of three nodes into four nodes with other tokens, whose agents exchange the rows through proxies. */
class ShuffleRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int REPLICATION_FACTOR = 3;
    private static final int LARGE_ROW_COUNT = 1600;
    private static final int SMALL_TABLE_COUNT = 6;
    private static final int SMALL_ROW_COUNT = 5;
    private static final int VALUE_BYTES = 10_000;

    /** The incompressible values on all saved nodes. */
    private static final long SAVED_BYTES =
            (long) REPLICATION_FACTOR * VALUE_BYTES * (LARGE_ROW_COUNT + SMALL_TABLE_COUNT * SMALL_ROW_COUNT);

    private static final Map<String, List<String>> EXPECTED_ROWS = new LinkedHashMap<>();

    private static TestCluster target;
    private static FaultInjector injector;
    private static String backupId;

    @BeforeAll
    static void backUpSourceAndStartTarget() {
        S3Server store = FIXTURE.startS3Proxy();
        try (TestCluster source = FIXTURE.startCluster(
                settings -> store.configureCluster(TopologyRestoreIT.configureRing(settings, 3, 0), "shuffle"))) {
            Map<String, Integer> rowCounts = new LinkedHashMap<>(Map.of("large", LARGE_ROW_COUNT));
            IntStream.range(0, SMALL_TABLE_COUNT).forEach(index -> rowCounts.put("small" + index, SMALL_ROW_COUNT));
            source.executeDdl(Stream.concat(
                            Stream.of(TableRows.createKeyspace("saved", REPLICATION_FACTOR)),
                            rowCounts.keySet().stream()
                                    .map(table -> "CREATE TABLE saved." + table
                                            + " (k int PRIMARY KEY, v blob) WITH read_repair = 'NONE'"))
                    .toArray(String[]::new));
            source.pauseRenewals();
            rowCounts.forEach((table, rowCount) -> {
                TableRows.insertBlobs(source, "saved." + table, table.hashCode() / 2, rowCount, VALUE_BYTES);
                EXPECTED_ROWS.put(table, TableRows.readRows(source, "SELECT k, v, writetime(v) FROM saved." + table));
            });
            backupId =
                    source.runJson("backup", "--require-all-replicas").get("id").asText();
        }
        target = FIXTURE.createCluster(settings -> store.configureCluster(
                TopologyRestoreIT.configureRing(settings, 4, 1).cmsCount(3), "shuffle"));
        injector = FIXTURE.registerResource(new FaultInjector(target, Optional.of(store)));
        target.start();
    }

    @Test
    void readsEachStoredByteOnce() {
        long bytesBefore = injector.sumAgentDownloadBytes();

        JsonNode restore = target.runJson("restore", backupId, "--rename", "saved=once");

        long storeBytes = injector.sumAgentDownloadBytes() - bytesBefore;
        System.out.printf("The store has sent %d bytes for %d saved ones%n", storeBytes, SAVED_BYTES);
        assertThat(storeBytes).isBetween(SAVED_BYTES, SAVED_BYTES * 11 / 10);
        assertThat(restore.get("downloaded_bytes").asLong()).isBetween(SAVED_BYTES, SAVED_BYTES * 11 / 10);
        // The source cluster owns the repository.
        assertThat(restore.get("warnings")).allMatch(warning -> warning.asText().contains("--read-only"));
        assertEveryReplicaIsFilled("once");
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL_AGENT", "PAUSE_AGENT", "PARTITION_AGENT_FROM_PEERS"})
    void completesWithoutAReaderThatFailsDuringAMerge(Fault.Kind kind) {
        String keyspace = kind.name().toLowerCase(Locale.ROOT);
        List<TcpProxy> proxies =
                target.getAgents().stream().map(injector::getPeerProxy).toList();
        // A reader sends less than this of the small tables.
        proxies.forEach(proxy -> proxy.blockAfterDownload(SAVED_BYTES / 4));
        String restoreId = Restores.startRestore(target, backupId, "--rename", "saved=" + keyspace);
        Restores.awaitRestore(target, restoreId, "has a reader that is sending the large table", restore -> {
            assertThat(restore.get("status").asText()).as(restore.toString()).isEqualTo("running");
            return proxies.stream().anyMatch(TcpProxy::isBlocked);
        });
        int number = 1 + Iterables.indexOf(proxies, TcpProxy::isBlocked);
        Runnable recovery = injector.injectFault(new Fault(kind, number));
        try {
            proxies.stream()
                    .filter(proxy ->
                            kind != Fault.Kind.PARTITION_AGENT_FROM_PEERS || !proxy.equals(proxies.get(number - 1)))
                    .forEach(proxy -> proxy.setBlocked(false));

            JsonNode restore = Restores.awaitEnd(target, restoreId);

            Restores.assertCompleted(restore);
            assertThat(restore.get("warnings").toString()).doesNotContain("unreadable");
            // A node that only other agents cannot reach is still filled.
            assertThat(restore.get("pending_nodes")).hasSize(kind == Fault.Kind.PARTITION_AGENT_FROM_PEERS ? 0 : 1);
        } finally {
            recovery.run();
        }
        target.getAgent(number).awaitReady();
        Restores.awaitNoPendingNodes(target);
        assertEveryReplicaIsFilled(keyspace);
    }

    @Test
    void readsTheRepositoryOnEachNodeIfAPeerPortIsInUse() throws IOException {
        ServiceProcess agent = target.getAgent(2);
        agent.kill();
        try (ServerSocket occupant =
                new ServerSocket(FaultInjector.PROXIED_PEER_PORT, 1, InetAddress.getByName(agent.getAddress()))) {
            agent.start();
            JsonNode restore = target.runJson("restore", backupId, "--rename", "saved=direct");

            assertThat(restore.get("warnings").toString()).contains("agent.peer_port", ":" + occupant.getLocalPort());
        }
        assertEveryReplicaIsFilled("direct");
    }

    /** Each node coordinates from its own replica where it has one. */
    private static void assertEveryReplicaIsFilled(String keyspace) {
        for (int number = 1; number <= target.getNodes().size(); number++) {
            for (Map.Entry<String, List<String>> table : EXPECTED_ROWS.entrySet()) {
                assertThat(TableRows.formatRows(target.executeOnNode(
                                number,
                                ConsistencyLevel.ONE,
                                "SELECT k, v, writetime(v) FROM " + keyspace + "." + table.getKey())))
                        .as("%s on node %d", table.getKey(), number)
                        .isEqualTo(table.getValue());
            }
        }
    }
}
