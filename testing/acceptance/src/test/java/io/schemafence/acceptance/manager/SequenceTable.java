package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A table of consecutive integers, so that the rows a backup must hold are known from one count. */
final class SequenceTable {
    private static final AtomicInteger RESTORE_COUNT = new AtomicInteger();

    private final TestCluster cluster;
    private final String keyspace;
    private int rowCount;

    SequenceTable(TestCluster cluster, String keyspace, int replicationFactor) {
        this.cluster = cluster;
        this.keyspace = keyspace;
        cluster.executeDdl(
                "CREATE KEYSPACE " + keyspace + formatReplication(replicationFactor),
                "CREATE TABLE " + getName() + " (id int PRIMARY KEY, payload blob)");
    }

    static String formatReplication(int replicationFactor) {
        return " WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': " + replicationFactor + "}";
    }

    String getName() {
        return keyspace + ".numbers";
    }

    /** Writes at QUORUM, and returns the number of rows acknowledged so far. */
    int appendRows(int count, int payloadLength) {
        for (int index = 0; index < count; index++) {
            int id = rowCount;
            byte[] payload = new byte[payloadLength];
            new Random(id).nextBytes(payload);
            await().pollInSameThread()
                    .pollDelay(Duration.ZERO)
                    .atMost(Polling.TIMEOUT)
                    .ignoreExceptionsInstanceOf(DriverException.class)
                    .until(() -> cluster.executeCql(
                                    "INSERT INTO " + getName() + " (id, payload) VALUES (?, ?)",
                                    id,
                                    ByteBuffer.wrap(payload))
                            .wasApplied());
            rowCount++;
        }
        return rowCount;
    }

    void flushMemtables() {
        cluster.getRunningNodes().forEach(node -> node.flushTables(keyspace));
    }

    /** Restores the table into a new keyspace of {@code target}, checks its rows, and returns its qualified name. */
    String assertRestoresRows(TestCluster target, JsonNode backup, int expectedRowCount) {
        String restoredKeyspace = "restored" + RESTORE_COUNT.incrementAndGet();
        target.runJson(
                "restore",
                backup.path("id").asText(),
                "--include",
                getName(),
                "--rename",
                keyspace + "=" + restoredKeyspace);
        String restoredTable = restoredKeyspace + ".numbers";
        assertThat(target.executeOnNode(1, ConsistencyLevel.ONE, "SELECT id FROM " + restoredTable).all().stream()
                        .map(row -> row.getInt(0))
                        .sorted()
                        .toList())
                .as("rows of %s", backup)
                .isEqualTo(IntStream.range(0, expectedRowCount).boxed().toList());
        return restoredTable;
    }
}
