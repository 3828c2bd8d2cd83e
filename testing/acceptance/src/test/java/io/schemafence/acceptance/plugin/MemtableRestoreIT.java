package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that exist only in memtables, or that the stock snapshot misses, restore exactly. */
class MemtableRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String FLUSH_STALL = "io.schemafence.testkit:type=FlushStall";
    private static final int ROUND_COUNT = Integer.getInteger("schemafence.memtable.rounds", 3);
    private static final String SELECT_ROWS =
            "SELECT JSON bucket, id, label, note, tags, address, writetime(note), ttl(note) / 1000000 FROM %s.items";
    private static final List<String> MUTATIONS = List.of(
            "INSERT INTO %s.items (bucket, id, note) VALUES (%d, %d, 'v%d')",
            "INSERT INTO %s.items (bucket, id, note, tags) VALUES (%d, %d, 'expiring', {%d}) USING TTL 5500000",
            "INSERT INTO %s.items (bucket, id, note) VALUES (%d, %d, 'backdated') USING TIMESTAMP -%d AND TTL 1500000",
            "UPDATE %1$s.items SET tags = tags + {%4$d} WHERE bucket = %2$d AND id = %3$d",
            "UPDATE %1$s.items SET address.zip = %4$d WHERE bucket = %2$d AND id = %3$d",
            "DELETE note FROM %s.items WHERE bucket = %d AND id = %d",
            "DELETE FROM %s.items WHERE bucket = %d AND id = %d",
            "UPDATE %1$s.items SET label = 'l%4$d' WHERE bucket = %2$d",
            "DELETE FROM %1$s.items WHERE bucket = %2$d AND id > %3$d",
            "DELETE FROM %s.items WHERE bucket = %d");
    private static TestCluster cluster;
    private static CassandraNode node;

    @BeforeAll
    static void startCluster() {
        Map<String, Object> memtables = Map.of(
                "skiplist", Map.of("class_name", "SkipListMemtable"),
                "sharded", Map.of("class_name", "ShardedSkipListMemtable"),
                "trie", Map.of("class_name", "TrieMemtable"));
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .configureNodes(nodeSettings -> nodeSettings
                        .putYaml(
                                "memtable_allocation_type",
                                System.getProperty("schemafence.memtable.allocation", "offheap_objects"))
                        .putYaml("memtable", Map.of("configurations", memtables))));
        node = cluster.getNode(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"skiplist", "sharded", "trie"})
    void incrementalImagesRestoreExactly(String memtable) {
        createKeyspace(memtable, memtable);
        Random random = new Random(1);
        applyMutations(memtable, random, 300);
        node.flushTables(memtable);
        for (int round = 0; round < ROUND_COUNT; round++) {
            applyMutations(memtable, random, round == 0 ? 600 : 100);
            new PluginProbe(node).openSnapshot(memtable + ".*").close();
        }
        applyMutations(memtable, random, 100);
        cluster.executeCql(
                "INSERT INTO " + memtable + ".items (bucket, id, note) VALUES (1, 1, ?)", "large".repeat(100_000));

        restoreCopy(memtable, backUp(memtable));

        assertThat(readRows(memtable + "_copy")).hasSizeGreaterThan(50).isEqualTo(readRows(memtable));
    }

    @ParameterizedTest
    @ValueSource(strings = {"skiplist", "trie"})
    void captureUnderWritesAndFlushesHoldsEveryAcknowledgedRowWhole(String memtable) {
        String keyspace = "busy_" + memtable;
        createKeyspace(keyspace, memtable);
        int columnCount = 100;
        cluster.executeDdl(IntStream.range(0, columnCount)
                .mapToObj(index -> "c" + index + " int")
                .collect(Collectors.joining(", ", "ALTER TABLE " + keyspace + ".items ADD (", ")")));
        AtomicInteger acknowledgedCount = new AtomicInteger();
        AtomicBoolean stopped = new AtomicBoolean();
        // Every 50 rows, the writes use a column that the memtable has not seen.
        CompletableFuture<?> load = CompletableFuture.allOf(
                repeatUntil(stopped, () -> {
                    int id = acknowledgedCount.get();
                    cluster.executeCql(
                            "INSERT INTO %s.items (bucket, id, note, c%d) VALUES (?, 0, 'n', ?)"
                                    .formatted(keyspace, id / 50 % columnCount),
                            id,
                            id);
                    if (acknowledgedCount.incrementAndGet() % 2500 == 0) {
                        node.flushTables(keyspace);
                    }
                }),
                repeatUntil(
                        stopped,
                        () -> new PluginProbe(node)
                                .openSnapshot(keyspace + ".*")
                                .close()));
        Polling.waitUntil("4,000 rows are written", () -> acknowledgedCount.get() > 4000 || load.isDone());

        int expectedCount = acknowledgedCount.get();
        String backupId = backUp(keyspace);
        stopped.set(true);
        load.join();
        restoreCopy(keyspace, backupId);

        List<Row> rows =
                cluster.executeCql("SELECT * FROM " + keyspace + "_copy.items").all();
        assertThat(rows.stream()
                        .filter(row -> row.getInt("bucket") < expectedCount)
                        .count())
                .isEqualTo(expectedCount);
        for (Row row : rows) {
            int id = row.getInt("bucket");
            assertThat(row.getObject("c" + id / 50 % columnCount)).isEqualTo(id);
        }
    }

    @Test
    void imagesRestoreAcrossAlteredTypeAndDroppedColumn() {
        createKeyspace("altered", "skiplist");
        Random random = new Random(4);
        for (String statement :
                List.of("ALTER TABLE altered.items DROP note", "ALTER TYPE altered.address ADD street text")) {
            applyMutations("altered", random, 200);
            new PluginProbe(node).openSnapshot("altered.*").close();
            cluster.executeDdl(statement, "ALTER TABLE altered.items ADD IF NOT EXISTS note text");
        }
        cluster.executeCql("UPDATE altered.items SET address.street = 'Main' WHERE bucket = 1 AND id = 1");

        restoreCopy("altered", backUp("altered"));

        assertThat(readRows("altered_copy"))
                .anyMatch(row -> row.contains("Main"))
                .isEqualTo(readRows("altered"));
    }

    @Test
    void incrementalImagesDoNotAddCountersTwice() {
        createKeyspace("counting", "skiplist");
        cluster.executeDdl("CREATE TABLE counting.totals (id int PRIMARY KEY, total counter)");
        IntStream.range(0, 100)
                .forEach(id -> cluster.executeCql("UPDATE counting.totals SET total = total + 5 WHERE id = ?", id));
        backUp("counting");
        cluster.executeCql("UPDATE counting.totals SET total = total - 2 WHERE id = 7");

        restoreCopy("counting", backUp("counting"));

        assertThat(cluster.executeCql("SELECT sum(total) FROM counting_copy.totals")
                        .one()
                        .getLong(0))
                .isEqualTo(498);
    }

    @Test
    void savesTableThatStockSnapshotOmitsSilently() throws IOException {
        createKeyspace("omitted", "skiplist");
        applyMutations("omitted", new Random(2), 50);
        Path obstacle = Files.createFile(findTableDirectory("omitted").resolve("snapshots"));
        node.runNodetool("snapshot", "--tag", "stock", "omitted").requireSuccess();
        assertThat(obstacle).isRegularFile();

        restoreCopy("omitted", backUp("omitted"));

        assertThat(readRows("omitted_copy")).isNotEmpty().isEqualTo(readRows("omitted"));
    }

    @Test
    void savesMemtableThatIsAlreadyFlushing() throws IOException {
        createKeyspace("flushing", "skiplist");
        applyMutations("flushing", new Random(3), 50);
        List<String> expectedRows = readRows("flushing");
        Path directory = findTableDirectory("flushing");
        node.getJmx().createMBean(FLUSH_STALL, "io.schemafence.testnode.FlushStall");
        node.getJmx().invoke(FLUSH_STALL, "startStall");
        var unused = CompletableFuture.runAsync(() -> node.flushTables("flushing"), task -> new Thread(task).start());
        String backupId;
        try {
            Polling.waitUntil("the flush has started", () -> Files.exists(directory.resolve("pa-1-big-Data.db")));
            node.runNodetool("snapshot", "--tag", "flushing", "flushing").requireSuccess();
            assertThat(directory.resolve("snapshots/flushing")).isDirectoryNotContaining("glob:**Data.db");

            backupId = backUp("flushing");
        } finally {
            node.kill();
            node.start();
            cluster.awaitConnectivity();
        }
        restoreCopy("flushing", backupId);

        assertThat(readRows("flushing_copy")).isNotEmpty().isEqualTo(expectedRows);
    }

    private static CompletableFuture<?> repeatUntil(AtomicBoolean stopped, Runnable action) {
        return CompletableFuture.runAsync(
                        () -> {
                            while (!stopped.get()) {
                                action.run();
                            }
                        },
                        task -> new Thread(task).start())
                .whenComplete((result, error) -> stopped.set(true));
    }

    private static void createKeyspace(String keyspace, String memtable) {
        cluster.executeDdl(
                "CREATE KEYSPACE " + keyspace
                        + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TYPE " + keyspace + ".address (zip int, city text)",
                "CREATE TABLE " + keyspace + ".items (bucket int, id int, label text STATIC, note text, tags set<int>,"
                        + " address address, PRIMARY KEY (bucket, id)) WITH memtable = '" + memtable + "'");
    }

    private static void applyMutations(String keyspace, Random random, int mutationCount) {
        for (int index = 0; index < mutationCount; index++) {
            String template =
                    MUTATIONS.get(Math.min(random.nextInt(MUTATIONS.size()), random.nextInt(MUTATIONS.size())));
            cluster.executeCql(
                    template.formatted(keyspace, random.nextInt(40), random.nextInt(20), random.nextInt(1_000_000)));
        }
    }

    private static String backUp(String keyspace) {
        JsonNode backup = cluster.runJson("backup", "--include", keyspace + ".*");
        assertThat(backup.get("status").asText()).isEqualTo("restorable");
        return backup.get("id").asText();
    }

    private static void restoreCopy(String keyspace, String backupId) {
        cluster.runCli(
                        "restore",
                        backupId,
                        "--include",
                        keyspace + ".*",
                        "--rename",
                        keyspace + "=" + keyspace + "_copy")
                .requireSuccess();
    }

    private static List<String> readRows(String keyspace) {
        return cluster.executeCql(SELECT_ROWS.formatted(keyspace))
                .map(row -> row.getString(0))
                .all();
    }

    private static Path findTableDirectory(String keyspace) throws IOException {
        try (Stream<Path> directories = Files.list(node.getDataDirectory().resolve(keyspace))) {
            return directories.findFirst().orElseThrow();
        }
    }
}
