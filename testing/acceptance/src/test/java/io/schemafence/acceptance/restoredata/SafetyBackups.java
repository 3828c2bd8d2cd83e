package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.process.Polling;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Suspends a {@code restore --replace} in its safety backup, and checks which writes it has lost. */
final class SafetyBackups {
    private SafetyBackups() {}

    /** Makes the next backup of {@code keyspace.items} last until {@link #resumeUploads}. */
    static void throttleUploads(TestCluster cluster, String keyspace) {
        // The limit comes first, because a log would store the rows at once.
        cluster.runJson("rate-limit", "50KiB/s");
        ContinuousBackups.configureAgents(cluster);
        TableRows.insertBlobs(cluster, keyspace + ".items", 0, 200, 100_000);
    }

    static void resumeUploads(TestCluster cluster) {
        cluster.runJson("rate-limit", "unlimited");
    }

    /** Waits until {@code nodeCount} nodes have taken their snapshots for the running backup. */
    static void awaitSnapshots(TestCluster cluster, int nodeCount) {
        Polling.waitUntil(
                "the safety backup has its snapshots",
                () -> cluster.runJson("list")
                                .valueStream()
                                .filter(backup -> backup.get("status").asText().equals("running"))
                                .flatMap(backup -> cluster.runJson(
                                                "show", backup.get("id").asText())
                                        .path("nodes")
                                        .valueStream())
                                .filter(node -> node.path("state").asText().equals("uploading"))
                                .count()
                        == nodeCount);
    }

    /** Requires each of {@code acknowledgedKeys} in {@code keyspace.items}, or in the safety backup of {@code restore}. */
    static void assertNoWriteIsLost(
            TestCluster cluster, String keyspace, JsonNode restore, Set<Integer> acknowledgedKeys) {
        Set<Integer> lostKeys = new HashSet<>(acknowledgedKeys);
        readKeys(cluster, keyspace).forEach(lostKeys::remove);
        if (restore.hasNonNull("safety_backup_id")) {
            String copy = keyspace + "_replaced";
            cluster.runJson("restore", restore.get("safety_backup_id").asText(), "--rename", keyspace + "=" + copy);
            readKeys(cluster, copy).forEach(lostKeys::remove);
        }
        assertThat(lostKeys.size())
                .as("lost writes, of %s acknowledged", acknowledgedKeys.size())
                .isZero();
    }

    private static List<Integer> readKeys(TestCluster cluster, String keyspace) {

        return cluster.executeCql("SELECT k FROM " + keyspace + ".items")
                .map(row -> row.getInt(0))
                .all();
    }
}
