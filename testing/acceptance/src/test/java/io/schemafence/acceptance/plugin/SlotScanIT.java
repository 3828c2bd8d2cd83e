package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.TableFiles;
import io.schemafence.acceptance.plugin.PluginProbe.OpenSnapshot;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.FallbackTables;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cut that polls the slots of unchanged tables, against one that examines every table. And the limit of a backup's cut. */
class SlotScanIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String REPLICATION =
            " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}";
    private static final int TABLE_COUNT = 4;
    private static final int ROUND_COUNT = 3;

    private static TestCluster cluster;
    private static CassandraNode node;
    private static PluginProbe plugin;
    private static CutTables tables;

    private final Map<String, String> exports = new TreeMap<>();
    private CutProbe cuts;
    private int columnCount;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .disableServices()
                .configureNodes(nodeSettings -> nodeSettings.putYaml(
                        "memtable",
                        Map.of(
                                "configurations",
                                Map.of(
                                        "trie", Map.of("class_name", "TrieMemtable"),
                                        "sharded", Map.of("class_name", "ShardedSkipListMemtable"))))));
        node = cluster.getNode(1);
        plugin = new PluginProbe(node);
        tables = new CutTables(cluster);
        plugin.awaitReady();
        cluster.executeDdl(
                "CREATE KEYSPACE shop" + REPLICATION,
                "CREATE KEYSPACE other" + REPLICATION,
                "CREATE KEYSPACE counts" + REPLICATION);
    }

    @BeforeEach
    void startLog() {
        cuts = CutProbe.startLog(plugin, tables);
    }

    /** Each event follows a cut that has verified every slot, so that only the poll can find it. */
    @Test
    void cutAndSurveyEqualTheFullPlanAfterEachEvent() {
        Random random = new Random(1);
        for (int index = 0; index < TABLE_COUNT; index++) {
            createTable("t" + index);
            exports.put(
                    "t" + index,
                    TableFiles.exportTable(node, "shop", "t" + index).toString());
        }
        List<Map.Entry<String, Consumer<String>>> events =
                new ArrayList<>(createEvents().entrySet());
        for (int round = 0; round < ROUND_COUNT; round++) {
            Collections.shuffle(events, random);
            for (Map.Entry<String, Consumer<String>> event : events) {
                cuts.takeCut("shop.*");
                assertThat(cuts.takeCut("shop.*").getReusedTableCount()).isEqualTo(TABLE_COUNT);

                event.getValue().accept("t" + random.nextInt(TABLE_COUNT));

                if (round == 1) {
                    compareSurveys(event.getKey());
                }
                compareCuts(event.getKey(), round == 2 ? "shop.t0" : "shop.*");
                compareCuts(event.getKey(), "shop.*");
                compareSurveys(event.getKey());
            }
        }
    }

    private Map<String, Consumer<String>> createEvents() {
        Map<String, Consumer<String>> events = new TreeMap<>();
        events.put("flush", table -> writeSstable(table, "INSERT INTO %s (bucket, id) VALUES (1, 1)"));
        events.put("truncation", table -> cluster.executeDdl("TRUNCATE shop." + table));
        events.put(
                "column", table -> cluster.executeDdl("ALTER TABLE shop." + table + " ADD c" + columnCount++ + " int"));
        events.put("new ID", table -> {
            cluster.executeDdl("DROP TABLE shop." + table);
            createTable(table);
        });
        events.put(
                "same ID",
                table -> cluster.executeDdl(
                        "DROP TABLE shop." + table,
                        "CREATE TABLE shop.%s (bucket int, id int, payload text, PRIMARY KEY (bucket, id)) WITH id = %s"
                                .formatted(table, tables.readId("shop." + table))));
        tables.createTable("other.origin", 1);
        String files = TableFiles.exportTable(node, "other", "origin").toString();
        events.put(
                "import",
                table -> node.runNodetool("import", "--copy-data", "shop", table, files)
                        .requireSuccess());
        events.put("purge", this::purgeTombstone);
        events.put("hidden write", table -> {
            purgeTombstone(table);
            cuts.takeCut("shop.*");
            // As after a renewal: the purge precedes the base, so that the slot is verified again.
            long nowNanos = cuts.listFallbacks().getEnd().getMonotonicNanos();
            cuts.bases()
                    .replaceAll((id, base) ->
                            base.toBuilder().setPinnedAtNanos(nowNanos).build());
            assertThat(cuts.takeCut("shop.*").getReusedTableIdsList()).isEmpty();
            cluster.executeCql("INSERT INTO shop." + table + " (bucket, id) VALUES (3, 3) USING TIMESTAMP 1");
        });
        events.put("view", table -> {
            tables.createView("shop." + table);
            compareCuts("with view", "shop.*");
            cuts.takeCut("shop.*");
            assertThat(cuts.takeCut("shop.*").getReusedTableCount()).isEqualTo(TABLE_COUNT);
            node.getJmx().invoke(JmxClient.STORAGE_SERVICE, "bulkLoad", exports.get(table));
            compareCuts("stream with view", "shop.*");
            assertThat(cuts.takeCut("shop.*").getReusedTableCount()).isEqualTo(TABLE_COUNT - 1);
            cluster.executeDdl("DROP MATERIALIZED VIEW shop." + table + "_view");
        });
        events.put(
                "durability",
                table -> cluster.executeDdl(
                        "ALTER KEYSPACE shop WITH durable_writes = false",
                        "ALTER KEYSPACE shop WITH durable_writes = true"));
        events.put("restore mark", table -> {
            cluster.executeDdl("ALTER TABLE shop." + table
                    + " WITH comment = '[incomplete: schemafence restore-1, then compaction enabled=true]'");
            compareCuts("with restore mark", "shop.*");
            cluster.executeDdl("ALTER TABLE shop." + table + " WITH comment = ''");
        });
        events.put(
                "old base",
                table -> cuts.bases()
                        .compute(
                                readId(table),
                                (id, base) -> base.toBuilder()
                                        .setPinnedAtNanos(base.getPinnedAtNanos()
                                                - Duration.ofDays(11).toNanos())
                                        .build()));
        events.put("discarded base", table -> cuts.bases().remove(readId(table)));
        events.put("new log", table -> {
            plugin.client().call(PluginMethods.STOP_LOG, Empty.getDefaultInstance());
            CutProbe next = CutProbe.startLog(plugin, tables);
            next.bases().putAll(cuts.bases());
            cuts = next;
        });
        return events;
    }

    /** The deletion follows a cut that has verified the table's slot, so that only the poll can find it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    partition | default | DELETE FROM %s WHERE id = 1
                    range     | trie    | DELETE FROM %s WHERE id = 1 AND line > 0
                    line      | sharded | DELETE FROM %s WHERE id = 1 AND line = 1
                    cell      | trie    | DELETE total FROM %s WHERE id = 1 AND line = 1
                    shared    | default | DELETE shared FROM %s WHERE id = 1
                    batch     | default | BEGIN COUNTER BATCH UPDATE %1$s SET total = total + 1 WHERE id = 1 AND line = 2; DELETE FROM %1$s WHERE id = 1 AND line = 1; APPLY BATCH
                    """)
    void counterTableHasABaseOnlyWhileItHasNoTombstone(String name, String memtable, String deletion) {
        String table = "counts." + name + "_deleted";
        cluster.executeDdl(
                "CREATE TABLE %s (id int, line int, total counter, shared counter STATIC, PRIMARY KEY (id, line)) WITH memtable = '%s'"
                        .formatted(table, memtable));
        cluster.executeCql("UPDATE " + table + " SET total = total + 1, shared = shared + 1 WHERE id = 1 AND line = 1");
        cuts.assertRenewed(table, FallbackCause.FALLBACK_CAUSE_NO_BASE);
        node.flushTables("counts");
        cuts.assertReused(table);

        cluster.executeCql(deletion.formatted(table));
        cuts.assertPinnedWithoutBase(table, FallbackCause.FALLBACK_CAUSE_COUNTER);
        node.flushTables("counts");
        cuts.assertPinnedWithoutBase(table, FallbackCause.FALLBACK_CAUSE_COUNTER);

        node.runNodetool("forcecompact", "counts", name + "_deleted", "1").requireSuccess();
        cuts.assertRenewed(table, FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED);
    }

    /** The tombstone would hide each later increment in a restore, whatever its timestamp. */
    @Test
    void counterTombstoneThatIsAddedAndPurgedBetweenTwoCutsInvalidatesTheBase() {
        cluster.executeDdl(
                "CREATE TABLE counts.exported (id int PRIMARY KEY, total counter)",
                "CREATE TABLE counts.joined (id int PRIMARY KEY, total counter)");
        cluster.executeCql("DELETE total FROM counts.exported WHERE id = 1");
        String files = TableFiles.exportTable(node, "counts", "exported").toString();
        cuts.assertRenewed("counts.joined", FallbackCause.FALLBACK_CAUSE_NO_BASE);

        node.runNodetool("import", "counts", "joined", files).requireSuccess();
        node.runNodetool("forcecompact", "counts", "joined", "1").requireSuccess();
        cluster.executeCql("UPDATE counts.joined SET total = total + 1 WHERE id = 1");

        cuts.assertRenewed("counts.joined", FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED);
    }

    private void purgeTombstone(String table) {
        writeSstable(table, "DELETE FROM %s WHERE bucket = 3");
        node.runNodetool("forcecompact", "shop", table, "3").requireSuccess();
    }

    private void compareCuts(String event, String include) {
        CreateSnapshotRequest.Builder full = cuts.describeCut(include).toBuilder();
        full.getCutBuilder().clearBaseVersion();
        assertThat(summarizeCut(cuts.describeCut(include))).as(event).isEqualTo(summarizeCut(full.build()));
    }

    private static Map<String, Object> summarizeCut(CreateSnapshotRequest request) {
        try (OpenSnapshot snapshot = plugin.openSnapshot(request)) {
            PinnedSnapshot pinned = snapshot.pinned();
            CutResult result = pinned.getCutResult();
            return Map.of(
                    "tables", Set.copyOf(pinned.getTableIdsList()),
                    "marks", Set.copyOf(pinned.getFillingTablesList()),
                    "purges",
                            pinned.getPurgesList().stream()
                                    .collect(Collectors.toMap(TablePurge::getTableId, TablePurge::getMaxTimestamp)),
                    "reused count", result.getReusedTableCount(),
                    "reused", Set.copyOf(result.getReusedTableIdsList()),
                    "unused", Set.copyOf(result.getUnusedBaseTableIdsList()),
                    "generations",
                            result.getBaseEntriesList().stream()
                                    .collect(Collectors.toMap(
                                            DataEntry::getTableId,
                                            entry -> entry.getBase().getGeneration())));
        }
    }

    private void compareSurveys(String event) {
        FallbackTables polled = cuts.listFallbacks();
        FallbackTables full = plugin.client()
                .call(
                        PluginMethods.LIST_FALLBACK_TABLES,
                        cuts.describeBases().toBuilder().clearBaseVersion().build());
        assertThat(summarizeSurvey(polled)).as(event).isEqualTo(summarizeSurvey(full));
    }

    private static List<Set<?>> summarizeSurvey(FallbackTables survey) {
        return List.of(
                Set.copyOf(survey.getTablesList()),
                Set.copyOf(survey.getAbsentTableIdsList()),
                Set.copyOf(survey.getExtendedTableIdsList()),
                Set.copyOf(survey.getExpiringTableIdsList()));
    }

    @Test
    void unknownVersionIsRefusedAndTheAttemptCanBeRepeated() {
        CreateSnapshotRequest request = cuts.describeCut("other.none");
        CreateSnapshotRequest.Builder delta = request.toBuilder();
        delta.getCutBuilder().setPreviousBaseVersion(7);

        assertThatThrownBy(() -> plugin.openSnapshot(delta.build())).hasMessageContaining("previous_base_version 7");
        try (OpenSnapshot cut = plugin.openSnapshot(request)) {
            assertThat(cut.pinned().hasCutResult()).isTrue();
        }
    }

    @Test
    void cutAboveItsLimitPinsNothingAndIneligibleTablesDoNotCount() {
        ByteString tableId = tables.createTable("other.large", 10);
        ByteString ineligibleId = tables.createCompactTable("other.legacy", 10);

        PinnedSnapshot limited = takeLimitedCut();
        assertThat(limited.getHandlesList()).isEmpty();
        assertThat(limited.getCutResult().getUnsavedTableIdsList()).contains(tableId, ineligibleId);

        cuts.takeCut("other.large");
        PinnedSnapshot complete = takeLimitedCut();
        assertThat(complete.getCutResult().getUnsavedTableIdsList()).isEmpty();
        assertThat(cuts.listReusedIds(complete.getCutResult())).containsExactly(tableId);
        assertThat(complete.getTableIdsList()).contains(ineligibleId);
    }

    @Test
    void onlyClientWritesBelowAQuorumAreReported() {
        tables.createTable("other.weak", 1);
        node.runNodetool("repair", "--full", "other").requireSuccess();
        cluster.getSession()
                .execute(SimpleStatement.newInstance("INSERT INTO other.weak (bucket, id) VALUES (1, 1)")
                        .setConsistencyLevel(ConsistencyLevel.LOCAL_QUORUM)
                        .setTracing(true))
                .getExecutionInfo()
                .getQueryTrace();
        assertThat(readState().getHasWritesBelowQuorum()).isFalse();

        cluster.getSession()
                .execute(SimpleStatement.newInstance("INSERT INTO other.weak (bucket, id) VALUES (1, 1)")
                        .setConsistencyLevel(ConsistencyLevel.LOCAL_ONE));
        Polling.waitUntil("the write is counted", () -> readState().getHasWritesBelowQuorum());
    }

    private static NodeState readState() {
        return plugin.client().call(PluginMethods.GET_NODE_STATE, NodeStateRequest.getDefaultInstance());
    }

    private PinnedSnapshot takeLimitedCut() {
        CreateSnapshotRequest.Builder request =
                cuts.describeCut("other.*e*").toBuilder().addExcludes("other.weak");
        request.getCutBuilder().setMaxPinBytes(CutTables.ROW_BYTES);
        try (OpenSnapshot cut = plugin.openSnapshot(request.build())) {
            return cut.pinned();
        }
    }

    private static void createTable(String table) {
        tables.createTable("shop." + table, 1);
    }

    private static ByteString readId(String table) {
        return CutTables.toBytes(tables.readId("shop." + table));
    }

    private static void writeSstable(String table, String statement) {
        cluster.executeCql(statement.formatted("shop." + table));
        node.flushTables("shop", table);
    }
}
