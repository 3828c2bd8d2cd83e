package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.fault.Fault;
import io.schemafence.testkit.fault.FaultInjector;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Interrupts restores into a live cluster while a reader is sending fragments. */
class InterruptedShuffleIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int COUNTER_COUNT = 40;
    private static final long SAVED_BYTES = 3 * 1000 * 10_000;

    private static TestCluster cluster;
    private static FaultInjector injector;
    private static String backupId;

    @BeforeAll
    static void startCluster() {
        S3Server store = FIXTURE.startS3Proxy();
        cluster = FIXTURE.createCluster(settings -> store.configureCluster(
                settings.nodeCount(3)
                        .managerCount(2)
                        .configureNodes(TableRows::extendTimeouts)
                        .configureNodes(Restores::isolateReplicas),
                "interrupted"));
        injector = FIXTURE.registerResource(new FaultInjector(cluster, Optional.of(store)));
        cluster.start();
        cluster.executeDdl(
                TableRows.createKeyspace("saved", 3),
                "CREATE TABLE saved.items (k int PRIMARY KEY, v blob) WITH read_repair = 'NONE'",
                "CREATE TABLE saved.counters (k int PRIMARY KEY, v counter) WITH read_repair = 'NONE'");
        TableRows.insertBlobs(cluster, "saved.items", 0, 1000, 10_000);
        incrementCounters("saved");
        cluster.pauseRenewals();
        backupId = cluster.runJson("backup", "--require-all-replicas", "--include", "saved.*")
                .get("id")
                .asText();
    }

    @Test
    void anotherManagerContinuesWithoutASecondRead() {
        String restoreId = startBlockedRestore("resumed");
        ServiceProcess manager = cluster.getManagers().stream()
                .filter(candidate -> candidate.readLog().contains("Running " + restoreId))
                .collect(MoreCollectors.onlyElement());
        manager.kill();
        try {
            Polling.waitUntil(
                    "the other manager runs the restore",
                    () -> cluster.getManagers().stream()
                            .allMatch(candidate -> candidate.readLog().contains("Running " + restoreId)));
            getReaderProxy().setBlocked(false);

            JsonNode restore = Restores.awaitEnd(cluster, restoreId);

            Restores.assertCompleted(restore);
            assertEveryReplicaIsFilled("resumed", 1);
            assertThat(restore.get("downloaded_bytes").asLong()).isBetween(SAVED_BYTES, SAVED_BYTES * 11 / 10);
        } finally {
            manager.start();
        }
    }

    @Test
    void aRepetitionCountsEachIncrementOnceAlthoughANodeMissedTheCancellation() {
        String restoreId = startBlockedRestore("repeated");
        Polling.waitUntil(
                "a node has imported the counters",
                () -> cluster.getNodes().stream()
                        .anyMatch(node -> !TableFiles.listDataFiles(node, "repeated", "counters")
                                .isEmpty()));
        cluster.getAgent(3).kill();
        cluster.runJson("cancel", restoreId);
        Restores.awaitRelease(cluster, restoreId);
        cluster.getAgent(3).start();
        getReaderProxy().setBlocked(false);
        incrementCounters("repeated");

        cluster.runJson("restore", backupId, "--rename", "saved=repeated");

        assertEveryReplicaIsFilled("repeated", 2);
        Polling.waitUntil(
                "no node has fragments",
                () -> cluster.getNodes().stream()
                        .allMatch(node -> TableFiles.listFragmentFiles(node).isEmpty()));
    }

    @Test
    void aTargetThatReachesNoReaderIsFilledAfterTheRestore() {
        String restoreId = startBlockedRestore("isolated");
        Runnable recovery = injector.injectFault(new Fault(Fault.Kind.PARTITION_AGENT_FROM_READERS, 2));
        try {
            getReaderProxy().setBlocked(false);

            JsonNode restore = Restores.awaitEnd(cluster, restoreId);

            Restores.assertCompleted(restore);
            assertThat(cluster.getManagers())
                    .anyMatch(manager -> manager.readLog()
                            .contains(restoreId + " continues without the nodes ["
                                    + cluster.getNode(2).getAddress() + "]"));
            Restores.awaitNoPendingNodes(cluster);
            assertEveryReplicaIsFilled("isolated", 1);
        } finally {
            recovery.run();
        }
    }

    private static String startBlockedRestore(String keyspace) {
        getReaderProxy().blockAfterDownload(SAVED_BYTES / 4);
        String restoreId = Restores.startRestore(cluster, backupId, "--rename", "saved=" + keyspace);
        Restores.awaitRestore(cluster, restoreId, "is held up by a reader", restore -> {
            assertThat(restore.get("status").asText()).as(restore.toString()).isEqualTo("running");
            return getReaderProxy().isBlocked() && restore.get("phase").asText().equals("importing");
        });
        return restoreId;
    }

    private static TcpProxy getReaderProxy() {
        return injector.getPeerProxy(cluster.getAgent(1));
    }

    private static void incrementCounters(String keyspace) {
        for (int key = 0; key < COUNTER_COUNT; key++) {
            cluster.executeOnNode(
                    key % 3 + 1,
                    ConsistencyLevel.ALL,
                    "UPDATE " + keyspace + ".counters SET v = v + 1 WHERE k = ?",
                    key);
        }
    }

    private static void assertEveryReplicaIsFilled(String keyspace, long counterValue) {
        for (int number = 1; number <= 3; number++) {
            assertThat(TableRows.formatRows(cluster.executeOnNode(
                            number, ConsistencyLevel.ONE, "SELECT * FROM " + keyspace + ".items")))
                    .isEqualTo(TableRows.readRows(cluster, "SELECT * FROM saved.items"));
            assertThat(cluster.executeOnNode(number, ConsistencyLevel.ONE, "SELECT v FROM " + keyspace + ".counters")
                            .map(row -> row.getLong(0))
                            .all())
                    .hasSize(COUNTER_COUNT)
                    .containsOnly(counterValue);
        }
    }
}
