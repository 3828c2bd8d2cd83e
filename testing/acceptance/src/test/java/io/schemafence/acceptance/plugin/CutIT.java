package io.schemafence.acceptance.plugin;

import static io.schemafence.acceptance.plugin.CutProbe.findCauses;
import static io.schemafence.acceptance.plugin.CutTables.ROW_BYTES;
import static io.schemafence.acceptance.plugin.CutTables.toBytes;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_ACCORD;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_COMPACT_STORAGE;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_COUNTER;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_LOG_GAP;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_NOT_DURABLE;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_NOT_SELECTED;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_NO_BASE;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_OPEN_STREAM;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_SYSTEM_TABLE;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.TableFiles;
import io.schemafence.acceptance.plugin.PluginProbe.OpenSnapshot;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.HeaderColumn;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedDefinitionsRequest;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotAttemptRequest;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** When the plugin uses a base instead of a snapshot. Tests with a {@link SpoolStall} run first, while spool file numbers are low. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CutIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String REQUEST_STALL = "io.schemafence.testkit:type=RequestStall";
    private static final String FLUSH_STALL = "io.schemafence.testkit:type=PostFlushStall";
    private static final Executor NEW_THREAD = task -> new Thread(task).start();
    private static final String REPLICATION =
            " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}";

    private static TestCluster cluster;
    private static CassandraNode node;
    private static PluginProbe plugin;
    private static CutTables tables;

    private CutProbe cuts;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .disableServices()
                .configureNodes(nodeSettings -> nodeSettings
                        .putYaml("accord", Map.of("enabled", true))
                        .putYaml("drop_compact_storage_enabled", true)
                        .putYaml("stream_entire_sstables", false)));
        node = cluster.getNode(1);
        plugin = new PluginProbe(node);
        tables = new CutTables(cluster);
        plugin.awaitReady();
        node.getJmx().createMBean(REQUEST_STALL, "io.schemafence.testnode.RequestStall");
        node.getJmx().createMBean(FLUSH_STALL, "io.schemafence.testnode.PostFlushStall");
        cluster.executeDdl("CREATE KEYSPACE shop" + REPLICATION);
    }

    @BeforeEach
    void startLog() {
        cuts = CutProbe.startLog(plugin, tables, "*.excluded");
    }

    @Test
    @Order(1)
    void stalledRenewalDelaysNoCutAndItsCancellationKeepsImages() throws IOException {
        tables.createTable("shop.stalled", 200);
        UUID stalledId = tables.readId("shop.stalled");
        List<PinnedEntry> firstImages;
        try (OpenSnapshot first = plugin.openSnapshot(cuts.describeRenewal(toBytes(stalledId)))) {
            firstImages = first.describeTable(stalledId);
        }
        tables.insertRows("shop.stalled", 200, 400);
        CreateSnapshotRequest renewal = cuts.describeRenewal(toBytes(stalledId));
        List<PinnedEntry> cutImages;
        try (SpoolStall stall = new SpoolStall(node, () -> plugin.openSnapshot(renewal))) {
            stall.deletePipes();
            try (OpenSnapshot cut = plugin.openSnapshot(cuts.describeCut("shop.stalled"))) {
                cutImages = cut.describeTable(stalledId);
                assertThat(cut.pinned().getCutResult().getBaseEntriesList()).hasSize(1);
                assertThat(cutImages).hasSize(2).containsAll(firstImages);
                assertThat(PluginProbe.sumBytes(cutImages)).isBetween(400L * ROW_BYTES, 410L * ROW_BYTES);
            }
            assertThat(stall.getSnapshot()).isNotDone();

            plugin.client()
                    .call(
                            PluginMethods.END_SNAPSHOT,
                            SnapshotAttemptRequest.newBuilder()
                                    .setAttemptId(renewal.getAttemptId())
                                    .build());
            assertThatThrownBy(stall::resumeCapture).hasMessageContaining("it was ended");
        }
        try (OpenSnapshot later = plugin.openSnapshot("shop.stalled")) {
            assertThat(later.describeTable(stalledId)).isEqualTo(cutImages);
        }
    }

    @Test
    @Order(2)
    void truncationDuringCaptureInvalidatesNewBase() throws IOException {
        ByteString tableId = tables.createTable("shop.raced", 200);
        try (SpoolStall stall = new SpoolStall(node, () -> plugin.openSnapshot(cuts.describeRenewal(tableId)))) {
            cluster.executeDdl("TRUNCATE shop.raced");
            try (OpenSnapshot renewal = stall.resumeCapture()) {
                cuts.bases()
                        .put(
                                tableId,
                                renewal.pinned()
                                        .getCutResult()
                                        .getBaseEntries(0)
                                        .getBase());
            }
        }
        cuts.assertRenewed("shop.raced", FALLBACK_CAUSE_GENERATION_CHANGED);
    }

    @Test
    void newBaseHoldsWriteThatWasLoggedButNotYetApplied() {
        ByteString tableId = tables.createTable("shop.unapplied", 0);
        CompletableFuture<OpenSnapshot> renewal;
        node.getJmx().invoke(REQUEST_STALL, "logWrite", "shop", "unapplied", "1");
        try {
            renewal =
                    CompletableFuture.supplyAsync(() -> plugin.openSnapshot(cuts.describeRenewal(tableId)), NEW_THREAD);
            cuts.assertPinnedWithoutBase("shop.unapplied", FALLBACK_CAUSE_NO_BASE);
            assertThat(renewal).isNotDone();
        } finally {
            node.getJmx().invoke(REQUEST_STALL, "applyWrite");
        }
        try (OpenSnapshot base = renewal.join()) {
            assertThat(base.pinned().getCutResult().getBaseEntriesList()).hasSize(1);
            assertThat(base.describeTable(tables.readId("shop.unapplied"))).hasSize(1);
        }
    }

    @Test
    void truncationInvalidatesBaseThatWasTakenAfterItsFlush() {
        tables.createTable("shop.truncating", 2);
        node.getJmx().invoke(FLUSH_STALL, "startStall");
        var truncation = CompletableFuture.runAsync(() -> cluster.executeDdl("TRUNCATE shop.truncating"), NEW_THREAD);
        try {
            Polling.waitUntil("the truncation has flushed the table", () -> {
                try (OpenSnapshot snapshot = plugin.openSnapshot("shop.truncating")) {
                    return snapshot.describeTable(tables.readId("shop.truncating"))
                            .get(0)
                            .hasSstable();
                }
            });
            cuts.assertRenewed("shop.truncating", FALLBACK_CAUSE_NO_BASE);
        } finally {
            node.getJmx().invoke(FLUSH_STALL, "endStall");
        }
        truncation.join();
        cuts.assertRenewed("shop.truncating", FALLBACK_CAUSE_GENERATION_CHANGED);
    }

    @Test
    void runningDropOfTableWithValidBaseIsNamedAndNotAwaited() {
        ByteString tableId = tables.createTable("shop.dropping", 2);
        cuts.assertRenewed("shop.dropping", FALLBACK_CAUSE_NO_BASE);
        long epoch = node.getEpoch();
        node.getJmx().invoke(REQUEST_STALL, "startRead", "shop", "dropping");
        var drop = CompletableFuture.runAsync(() -> cluster.executeDdl("DROP TABLE shop.dropping"), NEW_THREAD);
        try {
            Polling.waitUntil(
                    "the drop has removed the store",
                    () -> cuts.findCause(tableId).isPresent());
            try (OpenSnapshot cut = plugin.openSnapshot(cuts.describeCut("shop.dropping"))) {
                assertThat(cut.pinned().getTableIdsList()).doesNotContain(tableId);
                assertThat(cut.pinned().getDroppedTableIdsList()).containsExactly(tableId);
                assertThat(cut.pinned().getCutResult().getReusedTableCount()).isZero();
                assertThat(cut.pinned().getCutResult().getBaseEntriesList()).isEmpty();
                assertThat(cut.pinned().getStartEpoch()).isEqualTo(epoch);
                assertThat(cut.pinned().getEpoch()).isEqualTo(epoch);
            }
            CreateSnapshotRequest.Builder request = cuts.describeCut("shop.dropping").toBuilder();
            request.getCutBuilder().setPoint(true);
            try (OpenSnapshot point = plugin.openSnapshot(request.build())) {
                assertThat(point.pinned().getDroppedTableIdsList()).containsExactly(tableId);
                assertThat(point.pinned().getCutResult().getUnsavedTableIdsList())
                        .isEmpty();
            }
        } finally {
            node.getJmx().invoke(REQUEST_STALL, "endRead");
        }
        drop.join();
    }

    @Test
    void reusedTableHasDefinitionAndNoPins() {
        ByteString tableId = tables.createTable("shop.reused", 2);
        CutResult first = cuts.takeCut("shop.reused");
        assertThat(findCauses(first, "shop.reused")).containsExactly(FALLBACK_CAUSE_NO_BASE);
        assertThat(findCauses(first, "system_auth.roles")).containsExactly(FALLBACK_CAUSE_SYSTEM_TABLE);
        assertThat(first.getBaseEntries(0).getBase().getReplayFrom())
                .isEqualTo(first.getCut().getPosition());

        tables.insertRows("shop.reused", 2, 4);
        try (OpenSnapshot cut = plugin.openSnapshot(cuts.describeCut("shop.reused"))) {
            CutResult result = cut.pinned().getCutResult();
            assertThat(cuts.listReusedIds(result)).containsExactly(tableId);
            assertThat(result.getBaseEntriesList()).isEmpty();
            assertThat(result.getCut().getPosition())
                    .isGreaterThan(first.getCut().getPosition());
            assertThat(cut.pinned().getTableIdsList()).doesNotContain(tableId);
            assertThat(cut.describeTable(tables.readId("shop.reused"))).isEmpty();

            cluster.executeDdl("DROP TABLE shop.reused");
            PinnedDefinitionsRequest request = PinnedDefinitionsRequest.newBuilder()
                    .setAttemptId(cut.attemptId())
                    .addTableIds(tableId)
                    .build();
            assertThat(plugin.client()
                            .call(PluginMethods.GET_DEFINITIONS, request)
                            .getTables(0)
                            .getTable()
                            .getName())
                    .isEqualTo("reused");
        }
        assertThat(cuts.listFallbacks().getAbsentTableIdsList()).containsExactly(tableId);
    }

    @Test
    void reusedTableReportsRestoreMark() {
        ByteString tableId = tables.createTable("shop.marked", 0);
        cuts.assertRenewed("shop.marked", FALLBACK_CAUSE_NO_BASE);
        cluster.executeDdl(
                "ALTER TABLE shop.marked WITH comment = '[incomplete: schemafence restore-1, then compaction enabled=true]'");
        try (OpenSnapshot cut = plugin.openSnapshot(cuts.describeCut("shop.marked"))) {
            assertThat(cut.pinned().getCutResult().getReusedTableIdsList()).containsExactly(tableId);
            assertThat(cut.pinned().getFillingTables(0).getTableId()).isEqualTo(tableId);
        }
    }

    @Test
    void baseOutlivesFlushCompactionAndIndexes() {
        tables.createTable("shop.stable", 2);
        cuts.assertRenewed("shop.stable", FALLBACK_CAUSE_NO_BASE);

        node.flushTables("shop", "stable");
        tables.insertRows("shop.stable", 2, 4);
        node.flushTables("shop", "stable");
        node.compactTables("shop", "stable");
        runNodetool("garbagecollect", "shop", "stable");
        runNodetool("upgradesstables", "--include-all-sstables", "shop", "stable");
        cluster.executeDdl(
                "CREATE INDEX ON shop.stable (id) USING 'sai'",
                "CREATE INDEX ON shop.stable (payload)",
                "ALTER TABLE shop.stable WITH gc_grace_seconds = 3600 AND compaction = {'class': 'LeveledCompactionStrategy'}");
        cuts.assertReused("shop.stable");
    }

    @Test
    void changeThatLogDoesNotDescribeInvalidatesOnlyItsTable() {
        tables.createTable("shop.changed", 2);
        tables.createTable("shop.unchanged", 2);
        node.flushTables("shop", "changed");
        cuts.takeCut("shop.*changed");
        Map<String, Runnable> changes = new LinkedHashMap<>();
        changes.put("scrub", () -> runNodetool("scrub", "--no-snapshot", "shop", "changed"));
        changes.put("truncation", () -> cluster.executeDdl("TRUNCATE shop.changed"));
        changes.put(
                "column",
                () -> cluster.executeDdl(
                        "ALTER TABLE shop.changed DROP payload",
                        "ALTER TABLE shop.changed ADD payload blob",
                        "ALTER TABLE shop.changed DROP payload"));
        changes.put(
                "gc_grace_seconds",
                () -> cluster.executeDdl(
                        "ALTER TABLE shop.changed WITH gc_grace_seconds = 600",
                        "ALTER TABLE shop.changed WITH gc_grace_seconds = 864000"));
        changes.put(
                "table",
                () -> cluster.executeDdl(
                        "DROP TABLE shop.changed",
                        "CREATE TABLE shop.changed (id int PRIMARY KEY) WITH id = " + tables.readId("shop.changed")));

        changes.forEach((name, change) -> {
            change.run();
            assertThat(cuts.findCause(toBytes(tables.readId("shop.changed"))))
                    .as(name)
                    .contains(FALLBACK_CAUSE_GENERATION_CHANGED);
            cuts.assertRenewed("shop.changed", FALLBACK_CAUSE_GENERATION_CHANGED);
            cuts.assertReused("shop.unchanged");
        });
    }

    @Test
    void alteredTableKeepsBaseAndGetsHeaderWithDroppedColumns() {
        cluster.executeDdl(
                "CREATE TYPE shop.address (city text)",
                "CREATE TABLE shop.altered (id int, line int, amount int, tags set<text> STATIC, origin frozen<address>, PRIMARY KEY (id, line))");
        TableBase base = cuts.takeCut("shop.altered").getBaseEntries(0).getBase();

        cluster.executeDdl(
                "ALTER TABLE shop.altered DROP (amount, tags)",
                "ALTER TABLE shop.altered RENAME line TO amount",
                "ALTER TABLE shop.altered ADD note text");
        CutResult altered = cuts.takeCut("shop.altered");

        assertThat(altered.getReusedTableIdsList()).hasSize(1);
        DataEntry entry = altered.getBaseEntries(0);
        assertThat(entry.getBase().toBuilder()
                        .setHeaderDigest(base.getHeaderDigest())
                        .build())
                .isEqualTo(base);
        assertThat(entry.getHeader().getColumnsList())
                .extracting(HeaderColumn::getName, HeaderColumn::getKind)
                .containsExactlyInAnyOrder(
                        tuple("tags", ColumnKind.COLUMN_KIND_STATIC),
                        tuple("amount", ColumnKind.COLUMN_KIND_REGULAR),
                        tuple("note", ColumnKind.COLUMN_KIND_REGULAR),
                        tuple("origin", ColumnKind.COLUMN_KIND_REGULAR));
        cuts.assertReused("shop.altered");

        cluster.executeDdl("ALTER TYPE shop.address ADD street text");
        assertThat(cuts.takeCut("shop.altered").getBaseEntries(0).getHeader().toString())
                .contains("street");
    }

    @Test
    void ineligibleTableIsPinnedAndYieldsNoBase() {
        cluster.executeDdl(
                "CREATE KEYSPACE volatile" + REPLICATION + " AND durable_writes = false",
                "CREATE TABLE shop.counters (id int PRIMARY KEY, total counter)",
                "CREATE TABLE shop.compacted (id int PRIMARY KEY, total int) WITH COMPACT STORAGE",
                "CREATE TABLE shop.accord (id int PRIMARY KEY) WITH transactional_mode = 'full'");
        cluster.executeCql("DELETE FROM shop.counters WHERE id = 1");
        List.of("volatile.items", "shop.excluded", "shop.viewed").forEach(table -> tables.createTable(table, 1));
        tables.createView("shop.viewed");

        Map.of(
                        "volatile.items", FALLBACK_CAUSE_NOT_DURABLE,
                        "shop.counters", FALLBACK_CAUSE_COUNTER,
                        "shop.compacted", FALLBACK_CAUSE_COMPACT_STORAGE,
                        "shop.accord", FALLBACK_CAUSE_ACCORD,
                        "shop.excluded", FALLBACK_CAUSE_NOT_SELECTED)
                .forEach(cuts::assertPinnedWithoutBase);
        assertThat(CutProbe.findCauses(cuts.takeCut("shop.viewed*"), "shop.viewed_view"))
                .containsExactly(FALLBACK_CAUSE_VIEW);
    }

    @Test
    void renewalPinsNoMemtableOfIneligibleTable() {
        List<ByteString> tableIds =
                List.of(tables.createTable("shop.renewed", 1), tables.createCompactTable("shop.prefetched", 1));
        node.flushTables("shop", "renewed", "prefetched");
        tables.insertRows("shop.renewed", 1, 2);
        tables.insertRows("shop.prefetched", 1, 2);

        try (OpenSnapshot renewal = plugin.openSnapshot(
                cuts.describeRenewal(tableIds.get(0), tableIds.get(1), toBytes(UUID.randomUUID())))) {
            assertThat(renewal.pinned().getTableIdsList()).containsExactlyInAnyOrderElementsOf(tableIds);
            assertThat(renewal.pinned().getCutResult().hasCut()).isFalse();
            assertThat(renewal.pinned().getCutResult().getBaseEntriesList())
                    .extracting(DataEntry::getTableId)
                    .containsExactly(tableIds.get(0));
            assertThat(renewal.describeTable(tables.readId("shop.renewed")))
                    .hasSize(2)
                    .anyMatch(PinnedEntry::hasMemtableImage);
            assertThat(renewal.describeTable(tables.readId("shop.prefetched")))
                    .hasSize(1)
                    .allMatch(PinnedEntry::hasSstable);
        }
    }

    @Test
    void ineligibilityBetweenTwoCutsInvalidatesBase() {
        cluster.executeDdl("CREATE KEYSPACE toggled" + REPLICATION);
        List<String> names = List.of("shop.was_viewed", "shop.was_purged", "toggled.was_volatile");
        names.forEach(table -> tables.createTable(table, 1));
        names.forEach(table -> cuts.assertRenewed(table, FALLBACK_CAUSE_NO_BASE));

        tables.createView("shop.was_viewed");
        cluster.executeDdl(
                "DROP MATERIALIZED VIEW shop.was_viewed_view",
                "ALTER TABLE shop.was_purged WITH gc_grace_seconds = 0",
                "ALTER TABLE shop.was_purged WITH gc_grace_seconds = 864000",
                "ALTER KEYSPACE toggled WITH durable_writes = false",
                "ALTER KEYSPACE toggled WITH durable_writes = true");

        names.forEach(table -> cuts.assertRenewed(table, FALLBACK_CAUSE_GENERATION_CHANGED));
    }

    @Test
    void streamThatWasOpenAtDropOfViewKeepsTableIneligible() {
        ByteString tableId = tables.createTable("shop.streamed", 0);
        cluster.executeDdl("ALTER TABLE shop.streamed WITH compression = {'enabled': false}");
        tables.insertRows("shop.streamed", 0, 1000);
        Path files = TableFiles.exportTable(node, "shop", "streamed");
        cuts.assertRenewed("shop.streamed", FALLBACK_CAUSE_NO_BASE);
        tables.createView("shop.streamed");

        runNodetool("setstreamthroughput", "1");
        try {
            node.getJmx().invoke(JmxClient.STORAGE_SERVICE, "bulkLoadAsync", files.toString());
            Polling.waitUntil(
                    "the stream has sent data",
                    () -> cluster.executeCql("SELECT status, bytes_sent FROM system_views.streaming").all().stream()
                            .anyMatch(row -> "start".equals(row.getString(0)) && row.getLong(1) > 0));
            cluster.executeDdl("DROP MATERIALIZED VIEW shop.streamed_view");
            cuts.assertPinnedWithoutBase("shop.streamed", FALLBACK_CAUSE_OPEN_STREAM);

            tables.createTable("shop.not_streamed", 1);
            cuts.assertRenewed("shop.not_streamed", FALLBACK_CAUSE_NO_BASE);
        } finally {
            runNodetool("setstreamthroughput", "0");
        }
        Polling.waitUntil(
                "the table is eligible",
                () -> cuts.findCause(tableId).orElseThrow() == FALLBACK_CAUSE_GENERATION_CHANGED);
        cuts.assertRenewed("shop.streamed", FALLBACK_CAUSE_GENERATION_CHANGED);
    }

    @Test
    void baseIsDueBeforeItsNodeCanPurgeLaterWrites() {
        ByteString tableId = tables.createTable("shop.aged", 1);
        TableBase base = cuts.takeCut("shop.aged").getBaseEntries(0).getBase();
        cuts.bases()
                .put(
                        tableId,
                        base.toBuilder()
                                .setPinnedAtNanos(base.getPinnedAtNanos()
                                        - Duration.ofHours(1).toNanos())
                                .build());
        assertThat(cuts.listFallbacks().getExpiringTableIdsList()).isEmpty();
        cluster.executeDdl("ALTER TABLE shop.aged WITH gc_grace_seconds = 5400");
        assertThat(cuts.listFallbacks().getExpiringTableIdsList()).containsExactly(tableId);
        cuts.assertReused("shop.aged");

        cluster.executeDdl("ALTER TABLE shop.aged WITH gc_grace_seconds = 0");
        assertThat(cuts.listFallbacks().getExpiringTableIdsList()).isEmpty();
        cluster.executeDdl("ALTER TABLE shop.aged WITH default_time_to_live = 5400");
        assertThat(cuts.listFallbacks().getExpiringTableIdsList()).containsExactly(tableId);
        cuts.assertReused("shop.aged");
    }

    @Test
    void cutOfEndedLogIsPlainSnapshot() {
        ByteString tableId = tables.createTable("shop.gapped", 1);
        cuts.assertRenewed("shop.gapped", FALLBACK_CAUSE_NO_BASE);

        plugin.client().call(PluginMethods.STOP_LOG, Empty.getDefaultInstance());
        assertThat(cuts.listFallbacks().hasEnd()).isFalse();
        CutProbe next = CutProbe.startLog(plugin, tables);
        assertThat(cuts.findCause(tableId)).contains(FALLBACK_CAUSE_LOG_GAP);
        try (OpenSnapshot cut = plugin.openSnapshot(cuts.describeCut("shop.gapped"));
                OpenSnapshot renewal = plugin.openSnapshot(cuts.describeRenewal(tableId))) {
            assertThat(cut.pinned().hasCutResult()).isFalse();
            assertThat(cut.describeTable(tables.readId("shop.gapped"))).isNotEmpty();
            assertThat(renewal.pinned().hasCutResult()).isFalse();
            assertThat(renewal.pinned().getHandlesList()).isEmpty();
        }
        next.bases().putAll(cuts.bases());
        assertThat(next.takeCut("shop.gapped").getReusedTableCount()).isZero();
    }

    private static void runNodetool(String... arguments) {
        node.runNodetool(arguments).requireSuccess();
    }
}
