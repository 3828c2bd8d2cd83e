package io.schemafence.acceptance.restoredata;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.google.common.primitives.Bytes;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Starts restores, holds them up and waits for them. */
final class Restores {
    private Restores() {}

    /** Makes each node answer a read at consistency ONE from its own replica, and never get a missed write. */
    static void isolateReplicas(NodeSettings.Builder node) {
        node.skipSchemaFlushes().putYaml("dynamic_snitch", false).putYaml("hinted_handoff_enabled", false);
    }

    /** Calls {@link #createItems}, and returns the ID of a backup of the keyspace. */
    static String createAndBackUpItems(TestCluster cluster, String keyspace, int replicationFactor) {
        createItems(cluster, keyspace, replicationFactor);
        return backUpKeyspace(cluster, keyspace);
    }

    /** Creates {@code keyspace.items} with the keys 0 to 99. */
    static void createItems(TestCluster cluster, String keyspace, int replicationFactor) {
        cluster.executeDdl(
                "CREATE KEYSPACE " + keyspace + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': "
                        + replicationFactor + "}",
                "CREATE TABLE " + keyspace
                        + ".items (k int PRIMARY KEY, v blob) WITH compression = {'enabled': false} AND read_repair = 'NONE'");
        TableRows.insertBlobs(cluster, keyspace + ".items", 0, 100, 2000);
        cluster.getRunningNodes().forEach(node -> node.flushTables(keyspace));
    }

    /** Like {@link #createItems}, but backups have the rows in a base, whose download {@link #blockDownloads} can prevent. */
    static void createBaseItems(TestCluster cluster, String keyspace, int replicationFactor) {
        createItems(cluster, keyspace, replicationFactor);
        cluster.renewBases(keyspace + ".items");
    }

    static String createAndBackUpBaseItems(TestCluster cluster, String keyspace, int replicationFactor) {
        createBaseItems(cluster, keyspace, replicationFactor);
        return backUpKeyspace(cluster, keyspace);
    }

    static String backUpKeyspace(TestCluster cluster, String keyspace) {
        return cluster.runJson("backup", "--include", keyspace + ".*").get("id").asText();
    }

    /** Starts {@code restore arguments} and returns its ID. */
    static String startRestore(TestCluster cluster, String... arguments) {
        return cluster.runJson(Stream.concat(Stream.of("restore", "--detach"), Stream.of(arguments))
                        .toArray(String[]::new))
                .get("id")
                .asText();
    }

    /** Starts {@code restore arguments}, runs {@code fault} between the creation of the tables and their import, and returns the ID. */
    static String startRestoreWithFault(
            AcceptanceFixture fixture, TestCluster cluster, Runnable fault, String... arguments) throws IOException {
        try (Closeable outage = blockDownloads(fixture, cluster)) {
            String restoreId = startRestore(cluster, arguments);
            awaitRestore(
                    cluster,
                    restoreId,
                    "is importing",
                    restore -> restore.get("phase").asText().equals("importing"));
            fault.run();
            return restoreId;
        }
    }

    static void awaitNoPendingNodes(TestCluster cluster) {
        Polling.waitUntil(
                "no node is pending",
                () -> readProblems(cluster, "restore_pending_nodes").isEmpty());
    }

    static JsonNode awaitRestore(
            TestCluster cluster, String restoreId, String description, Predicate<JsonNode> condition) {
        AtomicReference<JsonNode> restore = new AtomicReference<>();
        Polling.waitUntil(restoreId + " " + description, () -> {
            restore.set(cluster.runCli("show", restoreId, "--json").parseJson());
            boolean isMet = condition.test(restore.get());
            boolean isFinal = restore.get().hasNonNull("finished_at")
                    && restore.get().path("pending_nodes").isEmpty();
            checkState(isMet || !isFinal, "%s has ended before it %s: %s", restoreId, description, restore.get());
            return isMet;
        });
        return restore.get();
    }

    static JsonNode awaitEnd(TestCluster cluster, String restoreId) {
        return awaitRestore(
                cluster,
                restoreId,
                "has ended",
                restore -> !restore.get("status").asText().equals("running"));
    }

    static void awaitRelease(TestCluster cluster, String restoreId) {
        Polling.waitUntil(
                restoreId + " is released",
                () -> cluster.runJson("audit")
                        .valueStream()
                        .anyMatch(entry -> entry.get("action").asText().equals("restore_released")
                                && entry.at("/details/id").asText().equals(restoreId)));
    }

    static void assertCompleted(JsonNode restore) {
        assertThat(restore.path("status").asText()).as(restore.toString()).isEqualTo("completed");
    }

    /** Returns the text of the {@code status} problems with {@code code}. */
    static String readProblems(TestCluster cluster, String code) {
        return cluster.runCli("status", "--json")
                .parseJson()
                .get("problems")
                .valueStream()
                .filter(problem -> problem.get("code").asText().equals(code))
                .map(JsonNode::toString)
                .collect(joining());
    }

    /** Returns the first column of {@code query}, read from the node's own replica where it has one. */
    static Set<Integer> readLocalKeys(TestCluster cluster, int nodeNumber, String query) {
        return Set.copyOf(cluster.executeOnNode(nodeNumber, ConsistencyLevel.ONE, query)
                .map(row -> row.getInt(0))
                .all());
    }

    /** Until the result is closed, no node can download a table of {@link #createBaseItems}. */
    static Closeable blockDownloads(AcceptanceFixture fixture, TestCluster cluster) throws IOException {
        byte[] firstValuePrefix = new byte[16];
        new Random(0).nextBytes(firstValuePrefix);
        Closer outages = Closer.create();
        List<Path> packs = TableFiles.listFiles(cluster.getRepositoryDirectory().resolve("nodes")).stream()
                // The temporary file of a running upload can vanish before it is read.
                .filter(file -> !file.getFileName().toString().startsWith(".upload-"))
                // A pack of the log also holds the index of its run, which planning reads.
                .filter(file -> !file.toString().contains("/log-"))
                .filter(file -> Bytes.indexOf(Unchecked.call(() -> Files.readAllBytes(file)), firstValuePrefix) >= 0)
                .toList();
        assertThat(packs).isNotEmpty();
        for (Path pack : packs) {
            outages.register(injectIoError(fixture, pack));
        }
        return outages;
    }

    /** Until the result is closed, reads of {@code pack} fail with an error that a restore retries. */
    static Closeable injectIoError(AcceptanceFixture fixture, Path pack) throws IOException {
        Path copy = Files.copy(pack, fixture.createDirectory().resolve("pack"));
        Path link = Files.createSymbolicLink(copy.resolveSibling("link"), copy.getParent());
        // Both renames are atomic, because a missing or short pack would fail the restore.
        Files.move(link, pack, StandardCopyOption.ATOMIC_MOVE);
        return () -> Files.move(copy, pack, StandardCopyOption.ATOMIC_MOVE);
    }
}
