package io.schemafence.acceptance.continuous;

import static io.schemafence.acceptance.continuous.ContinuousBackups.assertFellBack;
import static io.schemafence.acceptance.continuous.ContinuousBackups.assertUsedLog;
import static io.schemafence.acceptance.continuous.ContinuousBackups.readRows;
import static io.schemafence.acceptance.continuous.ContinuousBackups.takeBackup;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores from a base and the log equal their source. Renewals are paused, so only a backup's fallback yields a base. */
class ContinuousTablesIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String COLUMNS = " (id int, line int, amount int, note text, PRIMARY KEY (id, line))";

    private static TestCluster cluster;
    private static CassandraNode node;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .continuous(true)
                .configureNodes(nodeSettings -> nodeSettings
                        .putYaml("accord", Map.of("enabled", true))
                        .putYaml("drop_compact_storage_enabled", true)));
        node = cluster.getNode(1);
        takeBackup(cluster);
        ContinuousBackups.awaitBases(cluster);
        cluster.runJson("schedule", "pause");
    }

    @Test
    void backupsDuringBatchesAndLightweightTransactionsHoldEachAcknowledgedWrite() {
        String[] tables = createTables("mixed", "debits", "credits", "claims");
        AtomicInteger rowCount = new AtomicInteger();
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    for (int id = 0; !stopped.get(); id = rowCount.incrementAndGet()) {
                        cluster.executeCql("BEGIN %s BATCH %s; %s; APPLY BATCH"
                                .formatted(
                                        id % 2 == 0 ? "" : "UNLOGGED",
                                        renderInsert("mixed.debits", id),
                                        renderInsert("mixed.credits", id)));
                        cluster.executeCql(renderInsert("mixed.claims", id) + " IF NOT EXISTS");
                    }
                },
                task -> new Thread(task).start());
        int acknowledgedCount;
        String backupId;
        try {
            takeBackup(cluster);
            acknowledgedCount = rowCount.get();
            backupId = takeLogBackup(tables);
        } finally {
            stopped.set(true);
            writer.join();
        }

        cluster.runJson("restore", backupId, "--include", "mixed.*", "--rename", "mixed=mixed_copy");
        assertThat(readRows(cluster, "mixed_copy.debits")).isEqualTo(readRows(cluster, "mixed_copy.credits"));
        for (String table : List.of("mixed_copy.debits", "mixed_copy.claims")) {
            List<Integer> ids = cluster.executeCql("SELECT id FROM " + table)
                    .map(row -> row.getInt(0))
                    .all();
            assertThat(ids.stream().sorted().toList())
                    .hasSizeGreaterThanOrEqualTo(acknowledgedCount)
                    .isEqualTo(IntStream.range(0, ids.size()).boxed().toList());
        }

        cluster.executeCql("UPDATE mixed.claims SET amount = -1 WHERE id = 0 AND line = 1 IF amount = 0");
        cluster.executeCql("UPDATE mixed.claims SET amount = -2 WHERE id = 1 AND line = 1 IF amount = 0");
        cluster.executeCql("DELETE FROM mixed.claims WHERE id = 2 AND line = 1 IF EXISTS");
        assertRestores(takeLogBackup(tables), "mixed_final", tables);
    }

    @Test
    void purgedTombstonesResurrectNoRow() {
        String[] tables = createTables("purged", "shards", "collected", "late", "retained");
        cluster.executeDdl(
                "ALTER TABLE purged.shards WITH compaction = {'class': 'UnifiedCompactionStrategy', 'min_sstable_size': '0B', 'base_shard_count': 4}");
        insertRows(0, 20, tables);
        deleteRow("purged.late", 3);
        node.flushTables("purged");
        takeBackup(cluster);

        node.compactTables("purged", "shards");
        Stream.of(tables).forEach(table -> deleteRow(table, 3));
        node.flushTables("purged");
        node.compactTables("purged", "shards", "retained");
        assertRestores(takeLogBackup(tables), "purged_logged", tables);

        String[] purgedTables = {"purged.shards", "purged.collected", "purged.late"};
        runWithAgentPaused(() -> {
            setGcGrace(0, purgedTables);
            // A tombstone is purgeable from the second after that of its write.
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100));
            node.runNodetool("garbagecollect", "purged", "collected").requireSuccess();
            node.compactTables("purged");
            setGcGrace(864_000, purgedTables);
        });
        cluster.executeCql(renderInsert("purged.late", 3) + " USING TIMESTAMP 1");
        cluster.executeCql(renderInsert("purged.retained", 3) + " USING TIMESTAMP 1");
        assertThat(Stream.of(tables).map(table -> readRows(cluster, table).size()))
                .containsExactly(19, 19, 20, 19);

        awaitEligibility(purgedTables);
        String backupId = takeFallbackBackup(purgedTables);
        assertUsedLog(cluster, backupId, "purged.retained");
        assertRestores(backupId, "purged_copy", tables);
    }

    @Test
    void ineligibleTablesAlwaysFallBack() {
        createTables("kinds", "plain");
        cluster.executeDdl(
                "CREATE TABLE kinds.accord" + COLUMNS + " WITH transactional_mode = 'full'",
                "CREATE TABLE kinds.counters (id int PRIMARY KEY, total counter)",
                renderCompactTable("kinds.compacted"));
        deleteRow("kinds.counters", 2);
        takeBackup(cluster);

        insertRows(0, 5, "kinds.plain", "kinds.accord", "kinds.compacted");
        IntStream.range(0, 5)
                .forEach(id -> cluster.executeCql("UPDATE kinds.counters SET total = total + 3 WHERE id = ?", id % 2));

        String[] tables = {"kinds.accord", "kinds.counters", "kinds.compacted"};
        String backupId = takeFallbackBackup(tables);
        assertUsedLog(cluster, backupId, "kinds.plain");
        assertRestores(backupId, "kinds_copy", tables);
        // Every later backup would wait for Accord's sync points.
        cluster.executeDdl("DROP TABLE kinds.accord", "DROP TABLE kinds_copy.accord");
    }

    @Test
    void countersBaseTablesOfViewsAndTablesWithoutGcGraceUseTheLog() {
        createTables("logged", "viewed", "expiring");
        cluster.executeDdl(
                renderView("logged.viewed"),
                "ALTER TABLE logged.expiring WITH gc_grace_seconds = 0 AND default_time_to_live = 86400",
                "CREATE TABLE logged.counters (id int PRIMARY KEY, total counter)");
        String[] tables = {"logged.viewed", "logged.expiring", "logged.counters"};
        for (int round = 0; round < 3; round++) {
            insertRows(round * 5, round * 5 + 10, "logged.viewed", "logged.expiring");
            deleteRow("logged.viewed", round);
            IntStream.range(0, 5)
                    .forEach(id ->
                            cluster.executeCql("UPDATE logged.counters SET total = total + 3 WHERE id = ?", id % 2));
            if (round == 0) {
                storeBases(tables);
            }
            node.flushTables("logged");
            node.compactTables("logged");
        }

        assertRestores(takeLogBackup(tables), "logged_copy", ObjectArrays.concat(tables, "logged.viewed_view"));

        cluster.executeCql("UPDATE logged_copy.counters SET total = total + 1 WHERE id = 0");
        assertThat(cluster.executeCql("SELECT total FROM logged_copy.counters WHERE id = 0")
                        .one()
                        .getLong(0))
                .isEqualTo(28);
    }

    @Test
    void rowsThatAStreamAppliesToTheBaseTableOfAViewAreRestored() {
        String[] tables = createTables("loaded", "viewed");
        insertRows(0, 5, tables);
        Path files = TableFiles.exportTable(node, "loaded", "viewed");
        cluster.executeDdl("TRUNCATE loaded.viewed", renderView("loaded.viewed"));
        insertRows(5, 10, tables);
        storeBases(tables);

        runWithAgentPaused(() -> node.getJmx().invoke(JmxClient.STORAGE_SERVICE, "bulkLoad", files.toString()));

        awaitEligibility(tables);
        assertRestores(takeFallbackBackup(tables), "loaded_copy", "loaded.viewed", "loaded.viewed_view");
        assertThat(readRows(cluster, "loaded_copy.viewed")).hasSize(10);
    }

    @Test
    void tableThatWasIneligibleBetweenTwoBackupsFallsBackOnce() {
        createTables("toggled", "items", "viewed");
        cluster.executeDdl(renderCompactTable("toggled.compacted"));
        String[] tables = {"toggled.items", "toggled.viewed", "toggled.compacted"};
        insertRows(0, 5, tables);
        takeBackup(cluster);

        runWithAgentPaused(() -> {
            cluster.executeDdl("ALTER KEYSPACE toggled WITH durable_writes = false", renderView("toggled.viewed"));
            insertRows(5, 10, tables);
            cluster.executeDdl(
                    "ALTER KEYSPACE toggled WITH durable_writes = true",
                    "DROP MATERIALIZED VIEW toggled.viewed_view",
                    "ALTER TABLE toggled.compacted DROP COMPACT STORAGE");
        });
        awaitEligibility(tables);
        takeFallbackBackup(tables);

        insertRows(10, 15, tables);
        assertRestores(takeLogBackup(tables), "toggled_logged", tables);

        cluster.executeDdl("ALTER KEYSPACE toggled WITH durable_writes = false");
        insertRows(15, 20, tables);
        assertRestores(takeFallbackBackup(tables), "toggled_copy", tables);
    }

    @Test
    void logOmitsATableOnlyWhileItIsIneligible() {
        createTables("unused", "plain");
        cluster.executeDdl(
                renderCompactTable("unused.compacted"),
                "CREATE TABLE unused.counters (id int PRIMARY KEY, total counter)");
        // The plugin would otherwise find the table eligible, and look again only after 5 s.
        runWithAgentPaused(() -> {
            deleteRow("unused.counters", -1);
            node.flushTables("unused");
        });
        String[] tables = {"unused.compacted", "unused.counters"};
        takeBackup(cluster);
        // The plugin finds the tables ineligible when it reads these rows, which the next backup awaits.
        writeUnusedRows(0);
        long startPosition = ContinuousBackups.readTable(cluster, takeBackup(cluster), "unused.plain")
                .get(0)
                .manifest()
                .getCut()
                .getPosition();
        writeUnusedRows(5);

        String backupId = takeFallbackBackup(tables);

        assertThat(ContinuousBackups.listLoggedTables(cluster, backupId, startPosition))
                .contains(ContinuousBackups.readTableId(cluster, "unused.plain"))
                .doesNotContain(
                        ContinuousBackups.readTableId(cluster, tables[0]),
                        ContinuousBackups.readTableId(cluster, tables[1]));
        assertRestores(backupId, "unused_copy", tables);

        cluster.executeDdl("ALTER TABLE unused.compacted DROP COMPACT STORAGE", "TRUNCATE unused.counters");
        writeUnusedRows(10);
        awaitEligibility(tables);
        takeFallbackBackup(tables);
        writeUnusedRows(15);
        assertRestores(takeLogBackup(tables), "unused_logged", tables);
    }

    private static void writeUnusedRows(int firstId) {
        insertRows(firstId, firstId + 5, "unused.plain", "unused.compacted");
        cluster.executeCql("UPDATE unused.counters SET total = total + 1 WHERE id = ?", firstId);
    }

    @Test
    void recordsOutliveColumnChanges() {
        String[] tables = createTables("altered", "renamed", "readded");
        insertRows(0, 5, tables);
        takeBackup(cluster);

        insertRows(5, 10, tables);
        cluster.executeDdl(
                "ALTER TABLE altered.renamed DROP amount",
                "ALTER TABLE altered.renamed RENAME line TO amount",
                "ALTER TABLE altered.renamed ADD tags set<text> STATIC",
                "ALTER TABLE altered.readded DROP note",
                "ALTER TABLE altered.readded ADD note blob");
        cluster.executeCql("INSERT INTO altered.renamed (id, amount, note, tags) VALUES (5, 2, 'renamed', {'new'})");
        cluster.executeCql("UPDATE altered.readded SET note = 0xff WHERE id = 5 AND line = 1");
        takeFallbackBackup("altered.readded");

        cluster.executeCql("UPDATE altered.readded SET note = 0xfe WHERE id = 6 AND line = 1");
        assertRestores(takeLogBackup(tables), "altered_copy", tables);
    }

    @Test
    void replacedContentFallsBackOnce() {
        String[] tables = createTables("replaced", "truncated", "recreated", "undeleted", "scrubbed");
        insertRows(0, 5, tables);
        Path files = TableFiles.exportTable(node, "replaced", "undeleted");
        deleteRow("replaced.undeleted", 3);
        node.flushTables("replaced");
        takeBackup(cluster);

        insertRows(5, 10, tables);
        Object tableId = cluster.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = 'replaced' AND table_name = 'recreated'")
                .one()
                .getUuid(0);
        cluster.executeDdl(
                "TRUNCATE replaced.truncated",
                "DROP TABLE replaced.recreated",
                "CREATE TABLE replaced.recreated (id int PRIMARY KEY, line int, amount varint, note text) WITH id = "
                        + tableId);
        node.runNodetool("forcecompact", "replaced", "undeleted", "3").requireSuccess();
        node.runNodetool("import", "replaced", "undeleted", files.toString()).requireSuccess();
        node.runNodetool("scrub", "--no-snapshot", "replaced", "scrubbed").requireSuccess();
        insertRows(10, 15, tables);
        takeFallbackBackup(tables);

        insertRows(15, 20, tables);
        assertThat(Stream.of(tables).map(table -> readRows(cluster, table).size()))
                .containsExactly(10, 10, 20, 20);
        assertRestores(takeLogBackup(tables), "replaced_copy", tables);
    }

    @Test
    void sstableThatIsImportedAndCompactedWhileTheAgentIsDownJoinsTheBase() {
        String[] tables = createTables("joined", "items");
        cluster.executeDdl(
                "CREATE INDEX ON joined.items (amount) USING 'legacy_local_table'",
                "CREATE INDEX ON joined.items (line) USING 'sai'");
        insertRows(100, 105, createTables("exported", "items"));
        deleteRow("exported.items", 1);
        Path files = TableFiles.exportTable(node, "exported", "items");
        cluster.executeCql(renderInsert("joined.items", 1) + " USING TIMESTAMP 1");
        insertRows(2, 5, tables);
        takeBackup(cluster);
        cluster.executeDdl("ALTER TABLE joined.items DROP note");
        deleteRow("joined.items", 100);
        takeLogBackup(tables);

        cluster.getAgent(1).stop();
        node.runNodetool("import", "joined", "items", files.toString()).requireSuccess();
        node.flushTables("joined");
        node.compactTables("joined");
        cluster.getAgent(1).start();
        Polling.waitUntil(
                "the agent has resumed its bases",
                () -> ContinuousBackups.readLogStatus(cluster, cluster.getAgent(1))
                                .getBaseCount()
                        > 0);

        String backupId = takeLogBackup(tables);
        cluster.runJson("verify", backupId, "--read-data");
        assertRestores(backupId, "joined_copy", tables);
        assertThat(readRows(cluster, "joined_copy.items")).hasSize(7);
        assertThat(readRows(cluster, "joined_copy.items WHERE line = 1")).hasSize(7);
        assertThat(readRows(cluster, "joined_copy.items WHERE amount = 101")).hasSize(1);
    }

    @Test
    void indexesFindLoggedRowsAlsoInBackupOfRestoredTables() {
        String[] tables = createTables("indexed", "legacy", "attached", "later");
        cluster.executeDdl(
                "CREATE INDEX ON indexed.legacy (amount) USING 'legacy_local_table'",
                "CREATE INDEX ON indexed.attached (amount) USING 'sai'");
        insertRows(0, 5, tables);
        node.flushTables("indexed");
        takeBackup(cluster);

        cluster.executeDdl("CREATE INDEX ON indexed.later (amount) USING 'sai'");
        Stream.of(tables)
                .forEach(table ->
                        cluster.executeCql("UPDATE " + table + " SET amount = 1 WHERE id IN (2, 7) AND line = 1"));
        String[] copies = assertRestores(takeLogBackup(tables), "indexed_copy", tables);

        takeFallbackBackup(copies);
        Stream.of(copies).forEach(table -> deleteRow(table, 1));
        for (String table : assertRestores(takeLogBackup(copies), "indexed_again", copies)) {
            assertThat(cluster.executeCql("SELECT id FROM " + table + " WHERE amount = 1")
                            .map(row -> row.getInt(0))
                            .all())
                    .containsExactlyInAnyOrder(2, 7);
            assertThat(cluster.executeCql("SELECT id FROM " + table + " WHERE amount = 2")
                            .all())
                    .isEmpty();
        }
    }

    /** With a view, the node's first bases wait for its write timeout, which a cut does not. */
    private static void storeBases(String... tables) {
        Polling.waitUntil("a backup uses the bases", () -> {
            String backupId = takeBackup(cluster);
            return Stream.of(tables)
                    .flatMap(table -> ContinuousBackups.readTable(cluster, backupId, table).stream())
                    .allMatch(stored -> stored.base().isPresent());
        });
    }

    private static String takeLogBackup(String... tables) {
        String backupId = takeBackup(cluster);
        Stream.of(tables).forEach(table -> assertUsedLog(cluster, backupId, table));
        return backupId;
    }

    private static String takeFallbackBackup(String... tables) {
        String backupId = takeBackup(cluster);
        Stream.of(tables).forEach(table -> assertFellBack(cluster, backupId, table));
        return backupId;
    }

    /** Restores the keyspace of {@code tables} as {@code target}, compares each with its copy, and returns the copies. */
    private static String[] assertRestores(String backupId, String target, String... tables) {
        String keyspace = tables[0].substring(0, tables[0].indexOf('.'));
        cluster.runJson("restore", backupId, "--include", keyspace + ".*", "--rename", keyspace + "=" + target);
        String[] copies = Stream.of(tables)
                .map(table -> target + table.substring(keyspace.length()))
                .toArray(String[]::new);
        for (int index = 0; index < tables.length; index++) {
            assertThat(readRows(cluster, copies[index]))
                    .as(copies[index])
                    .isNotEmpty()
                    .isEqualTo(readRows(cluster, tables[index]));
        }
        return copies;
    }

    /** An agent that sees a table ineligible discards its base, which would hide whether the plugin notices the change. */
    private static void runWithAgentPaused(Runnable action) {
        cluster.getAgent(1).pause();
        try {
            action.run();
        } finally {
            cluster.getAgent(1).resume();
        }
    }

    private static void awaitEligibility(String... tables) {
        List<String> names = List.of(tables);
        Polling.waitUntil(
                names + " are eligible",
                () -> ContinuousBackups.readLogStatus(cluster, cluster.getAgent(1)).getFallbacksList().stream()
                        .filter(summary -> !ContinuousBackups.RENEWABLE_CAUSES.contains(summary.getCause()))
                        .flatMap(summary -> summary.getTablesList().stream())
                        .noneMatch(names::contains));
    }

    private static String[] createTables(String keyspace, String... names) {
        cluster.executeDdl("CREATE KEYSPACE " + keyspace
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        String[] tables = Stream.of(names).map(name -> keyspace + "." + name).toArray(String[]::new);
        Stream.of(tables).forEach(table -> cluster.executeDdl("CREATE TABLE " + table + COLUMNS));
        return tables;
    }

    private static void setGcGrace(int seconds, String... tables) {
        Stream.of(tables)
                .forEach(table -> cluster.executeDdl("ALTER TABLE " + table + " WITH gc_grace_seconds = " + seconds));
    }

    private static void insertRows(int firstId, int endId, String... tables) {
        Stream.of(tables)
                .forEach(table ->
                        IntStream.range(firstId, endId).forEach(id -> cluster.executeCql(renderInsert(table, id))));
    }

    private static void deleteRow(String table, int id) {
        cluster.executeCql("DELETE FROM " + table + " WHERE id = ?", id);
    }

    private static String renderInsert(String table, int id) {
        return "INSERT INTO %s (id, line, amount, note) VALUES (%d, 1, %d, 'note %d')".formatted(table, id, id, id);
    }

    private static String renderView(String table) {
        return "CREATE MATERIALIZED VIEW %s_view AS SELECT * FROM %s WHERE id IS NOT NULL AND line IS NOT NULL PRIMARY KEY (line, id)"
                .formatted(table, table);
    }

    private static String renderCompactTable(String table) {
        return "CREATE TABLE " + table + " (id int PRIMARY KEY, line int, amount int, note text) WITH COMPACT STORAGE";
    }
}
