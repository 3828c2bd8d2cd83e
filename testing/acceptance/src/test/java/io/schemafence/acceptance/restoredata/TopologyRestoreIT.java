package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.TableRows.createKeyspace;
import static io.schemafence.acceptance.restoredata.TableRows.formatRows;
import static io.schemafence.acceptance.restoredata.TableRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores one backup of three nodes, whose replicas differ, into rings of other shapes. */
class TopologyRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String DIVERGED_QUERY = "SELECT k, c, s, v, writetime(v), tags FROM full_copy.diverged";
    private static final String COUNTER_QUERY = "SELECT * FROM spread.counters";
    private static final String SPREAD_QUERY = "SELECT * FROM spread.blobs";
    private static final String LARGE_QUERY = "SELECT k, mask_hash(v) FROM full_copy.large";
    private static final String STALE_QUERY = "SELECT * FROM shrunk.stale";
    /** From 810 on, the merge is divided into slices. */
    private static final int LARGE_MEGABYTES = Integer.getInteger("schemafence.restore.megabytes", 40);

    private static final int SPREAD_ROW_COUNT = 1500;
    private static final Map<String, List<String>> EXPECTED_ROWS = new HashMap<>();

    private static URI repository;
    private static String backupId;

    @BeforeAll
    static void backUpSource() {
        try (TestCluster source = FIXTURE.startCluster(settings -> configureRing(settings, 3, 0))) {
            source.executeDdl(
                    createKeyspace("full_copy", 3),
                    createKeyspace("spread", 2),
                    createKeyspace("shrunk", 3),
                    "CREATE TABLE full_copy.diverged (k int, c int, s text STATIC, v text, tags set<int>, PRIMARY KEY (k, c)) WITH read_repair = 'NONE'",
                    "CREATE TABLE full_copy.purgeable (k int PRIMARY KEY, v blob) WITH gc_grace_seconds = 0",
                    "CREATE TABLE full_copy.large (k int PRIMARY KEY, v blob)",
                    "CREATE TABLE spread.blobs (k int PRIMARY KEY, v blob)",
                    "CREATE TABLE spread.counters (k int, c int, s counter STATIC, v counter, PRIMARY KEY (k, c))",
                    "CREATE TABLE shrunk.stale (k int PRIMARY KEY, v blob) WITH gc_grace_seconds = 0");
            writeStaleRows(source);
            TableRows.insertBlobs(source, "spread.blobs", 0, SPREAD_ROW_COUNT, 2000);
            TableRows.insertBlobs(source, "full_copy.large", 0, 5_000, 200 * LARGE_MEGABYTES);
            TableRows.insertBlobs(source, "full_copy.purgeable", 0, 20, 8);
            source.getNodes().forEach(node -> {
                node.flushTables("spread");
                node.flushTables("full_copy");
                node.compactTables("full_copy", "large");
            });
            for (int index = 0; index < 90; index++) {
                source.executeOnNode(
                        index % 3 + 1,
                        ConsistencyLevel.ALL,
                        "UPDATE spread.counters SET s = s + 1, v = v + ? WHERE k = ? AND c = 0",
                        (long) index,
                        index % 10);
            }
            writeDivergedRows(source);
            backupId = source.runJson("backup").get("id").asText();
            for (String query : List.of(DIVERGED_QUERY, COUNTER_QUERY, SPREAD_QUERY, LARGE_QUERY, STALE_QUERY)) {
                EXPECTED_ROWS.put(query, readRows(source, query));
            }
            repository = source.getRepositoryDirectory().toUri();
        }
    }

    @Test
    void givesEachReplicaOfALargerRingExactlyItsRanges() {
        try (TestCluster target =
                startTarget(settings -> configureRing(settings, 4, 1).rackCount(2))) {
            target.runJson("restore", backupId);

            assertAllRows(target);
            Multiset<Integer> copies = HashMultiset.create();
            for (CassandraNode node : target.getNodes()) {
                Set<Integer> keys = TableFiles.readKeys(node, "spread", "blobs");
                copies.addAll(keys);
                keys.stream()
                        .limit(20)
                        .forEach(key -> assertThat(node.getJmx()
                                        .invoke(
                                                JmxClient.STORAGE_SERVICE,
                                                "getNaturalEndpointsWithPort",
                                                "spread",
                                                "blobs",
                                                key.toString())
                                        .orElseThrow()
                                        .toString())
                                .contains(node.getAddress() + ":"));
                Polling.waitUntil(
                        "the staging directory is deleted",
                        () -> TableFiles.listStagedFiles(node).isEmpty());
            }
            assertThat(copies.entrySet()).hasSize(SPREAD_ROW_COUNT).allMatch(key -> key.getCount() == 2);
            for (int number = 1; number <= 4; number++) {
                assertThat(formatRows(target.executeOnNode(number, ConsistencyLevel.ONE, DIVERGED_QUERY)))
                        .isEqualTo(EXPECTED_ROWS.get(DIVERGED_QUERY));
            }
            assertIncrementsAreExact(target);
        }
    }

    @Test
    void mergesThreeReplicasOnOneNodeWithinOneAndAHalfTimesTheFinalSize() {
        try (TestCluster target = startTarget(settings -> configureRing(settings, 1, 2)
                .configureNodes(node -> node.datacenter("other")
                        .putYaml("storage_compatibility_mode", "NONE")
                        .putYaml("sstable", Map.of("selected_format", "bti"))))) {
            CassandraNode node = target.getNode(1);
            CompletableFuture<CommandResult> restore =
                    target.getCli().runAsync("restore", backupId, "--replication", "other=1");
            AtomicLong peakBytes = new AtomicLong();
            Polling.waitUntil("the restore has ended", () -> {
                peakBytes.accumulateAndGet(TableFiles.sumSizes(TableFiles.listStagedFiles(node)), Math::max);
                return restore.isDone();
            });
            restore.join().requireSuccess();

            assertAllRows(target);
            long finalBytes = TableFiles.sumSizes(TableFiles.listTableFiles(node, "full_copy", "large"));
            System.out.printf("Peak of %d staged bytes for %d final bytes%n", peakBytes.get(), finalBytes);
            assertThat(finalBytes).isBetween(1_000_000L * LARGE_MEGABYTES, 1_100_000L * LARGE_MEGABYTES);
            assertThat(peakBytes.get()).isLessThan(finalBytes * 3 / 2);
        }
    }

    @Test
    void givesEachNodeWithTheSourcesTokensItsOwnFiles() {
        try (TestCluster target = startTarget(settings -> configureRing(settings, 3, 0))) {
            target.runJson("restore", backupId, "--own-files");

            EXPECTED_ROWS.forEach((query, rows) ->
                    assertThat(readRows(target, query)).as(query).isEqualTo(rows));
            assertThat(formatRows(target.executeOnNode(1, ConsistencyLevel.ONE, DIVERGED_QUERY)))
                    .isNotEqualTo(EXPECTED_ROWS.get(DIVERGED_QUERY));
            assertIncrementsAreExact(target);
        }
    }

    private static void assertAllRows(TestCluster target) {
        EXPECTED_ROWS.forEach((query, rows) ->
                assertThat(readRows(target, query)).as(query).isNotEmpty().isEqualTo(rows));
        assertThat(readRows(target, STALE_QUERY)).hasSize(10);
        assertThat(readRows(target, "SELECT k FROM full_copy.purgeable")).hasSize(10);
    }

    private static void assertIncrementsAreExact(TestCluster target) {
        String query = "SELECT sum(v) FROM spread.counters";
        long before = target.executeOnNode(1, ConsistencyLevel.ALL, query).one().getLong(0);
        for (int index = 0; index < 40; index++) {
            target.executeOnNode(
                    index % target.getNodes().size() + 1,
                    ConsistencyLevel.ALL,
                    "UPDATE spread.counters SET v = v + 1 WHERE k = ? AND c = 0",
                    index / 4);
        }
        assertThat(target.executeOnNode(1, ConsistencyLevel.ALL, query).one().getLong(0))
                .isEqualTo(before + 40);
    }

    /** Leaves deleted rows on nodes that no longer own them, while their owners hold neither row nor tombstone. */
    private static void writeStaleRows(TestCluster source) {
        TableRows.insertBlobs(source, "shrunk.stale", 0, 30, 8);
        source.executeDdl(createKeyspace("shrunk", 1)
                .replace("CREATE", "ALTER")
                .replace("replication_factor", NodeSettings.DEFAULT_DATACENTER));
        IntStream.range(10, 30).forEach(key -> source.executeCql("DELETE FROM shrunk.stale WHERE k = ?", key));
        awaitTombstoneExpiry();
        source.getNodes().forEach(node -> {
            node.flushTables("shrunk");
            node.compactTables("shrunk");
        });
    }

    /** Gives each node writes and deletions that no other node has, some in SSTables and some in memtables. */
    private static void writeDivergedRows(TestCluster source) {
        for (int index = 0; index < 300; index++) {
            source.executeOnNode(
                    1,
                    ConsistencyLevel.ALL,
                    "INSERT INTO full_copy.diverged (k, c, s, v, tags) VALUES (?, ?, 'old', 'old', {0})",
                    index / 10,
                    index % 10);
        }
        source.getNodes().forEach(node -> node.blockVerbs("MUTATION_REQ"));
        List<String> changes = List.of(
                "UPDATE full_copy.diverged SET v = 'new', s = 'new' WHERE k = ? AND c = ?",
                "UPDATE full_copy.diverged USING TTL 100000 SET tags = tags + {1} WHERE k = ? AND c = ?",
                "UPDATE full_copy.diverged SET tags = {2} WHERE k = ? AND c = ?",
                "DELETE v FROM full_copy.diverged WHERE k = ? AND c = ?",
                "DELETE FROM full_copy.diverged WHERE k = ? AND c = ?",
                "DELETE FROM full_copy.diverged WHERE k = ? AND c > ? AND c < 7");
        Random random = new Random(1);
        for (int index = 0; index < 200; index++) {
            source.executeOnNode(
                    index % 3 + 1,
                    ConsistencyLevel.ONE,
                    changes.get(random.nextInt(changes.size())),
                    random.nextInt(30),
                    random.nextInt(10));
            if (index == 100) {
                source.executeOnNode(2, ConsistencyLevel.ONE, "DELETE FROM full_copy.diverged WHERE k IN (3, 4)");
                source.getNodes().forEach(node -> node.flushTables("full_copy", "diverged"));
            }
        }
        IntStream.range(0, 10)
                .forEach(key -> source.executeOnNode(
                        key % 3 + 1, ConsistencyLevel.ONE, "DELETE FROM full_copy.purgeable WHERE k = ?", key));
        awaitTombstoneExpiry();
    }

    private static void awaitTombstoneExpiry() {
        long second = Instant.now().getEpochSecond();
        Polling.waitUntil(
                "tombstones without a grace period have expired",
                () -> Instant.now().getEpochSecond() > second);
    }

    private static TestCluster startTarget(Consumer<ClusterSettings.Builder> customizer) {
        return FIXTURE.startCluster(settings -> customizer.accept(settings.repository(repository)));
    }

    /** Gives each node tokens derived from the seed, and makes a coordinator read its own replica. */
    static ClusterSettings.Builder configureRing(ClusterSettings.Builder settings, int nodeCount, int tokenSeed) {
        return settings.nodeCount(nodeCount)
                .cmsCount(1)
                .configureNodes(TableRows::extendTimeouts)
                .configureEachNode((number, node) -> node.skipSchemaFlushes()
                        .putYaml("num_tokens", 4)
                        .putYaml(
                                "initial_token",
                                new SplittableRandom(100L * tokenSeed + number)
                                        .longs(4)
                                        .mapToObj(Long::toString)
                                        .collect(Collectors.joining(",")))
                        .putYaml("dynamic_snitch", false)
                        .putYaml("hinted_handoff_enabled", false));
    }
}
