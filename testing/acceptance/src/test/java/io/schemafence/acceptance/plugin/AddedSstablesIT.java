package io.schemafence.acceptance.plugin;

import static io.schemafence.acceptance.plugin.CutTables.toBytes;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_NO_BASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.TableFiles;
import io.schemafence.acceptance.plugin.PluginProbe.OpenSnapshot;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** When the plugin lets a streamed or imported SSTable join a base, and when it releases the file. */
class AddedSstablesIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String DISK_FAILURE = "io.schemafence.testnode:type=DiskFailure";
    private static final String ADDITION_STALL = "io.schemafence.testkit:type=AdditionStall";

    private static TestCluster cluster;
    private static CassandraNode node;
    private static PluginProbe plugin;
    private static CutTables tables;
    private CutProbe cuts;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).cmsCount(1).disableServices());
        node = cluster.getNode(1);
        plugin = new PluginProbe(node);
        tables = new CutTables(cluster);
        plugin.awaitReady();
        createStallBean();
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    }

    @BeforeEach
    void startLog() {
        cuts = CutProbe.startLog(plugin, tables);
    }

    @Test
    void streamedAndImportedSstablesJoinBaseAfterTheirCompaction() {
        Path files = createExportedTable("joined");
        streamFiles(files);
        importFiles("joined", files);
        List<Path> liveFiles = listLiveFiles("joined");
        node.compactTables("shop", "joined");
        assertThat(cuts.listFallbacks().getExtendedTableIdsList())
                .containsExactly(toBytes(tables.readId("shop.joined")));

        List<Path> addedFiles = listPinnedFiles(cuts.describeCut("shop.joined"), "joined");

        assertThat(addedFiles).hasSize(2).isSubsetOf(liveFiles).allMatch(Files::exists);
        assertThat(cuts.takeCut("shop.joined").getBaseEntries(0).getBase().getAddedSstableCount())
                .isEqualTo(2);
        cuts.assertReused("shop.joined");
        assertThat(listPinnedFiles(cuts.describeCut("shop.joined"), "joined")).isEmpty();
    }

    @Test
    void recoveryPointOmitsTableUntilLargeAdditionIsStored() {
        ByteString tableId = tables.createTable("shop.large", 0);
        cluster.executeDdl("ALTER TABLE shop.large WITH compression = {'enabled': false}");
        tables.insertRows("shop.large", 0, 900);
        Path files = TableFiles.exportTable(node, "shop", "large");
        cuts.takeCut("shop.large");
        importFiles("large", files);

        for (boolean isStored : List.of(false, true)) {
            CreateSnapshotRequest.Builder request = cuts.describeCut("shop.large").toBuilder();
            request.getCutBuilder().setPoint(true).setMaxPinBytes(8 << 20);
            try (OpenSnapshot point = plugin.openSnapshot(request.build())) {
                assertThat(cuts.listReusedIds(point.pinned().getCutResult()).contains(tableId))
                        .isEqualTo(isStored);
                assertThat(point.pinned()
                                .getCutResult()
                                .getUnsavedTableIdsList()
                                .contains(tableId))
                        .isEqualTo(!isStored);
            }
            assertThat(cuts.listReusedIds(cuts.takeCut("shop.large"))).containsExactly(tableId);
        }
    }

    @Test
    void unstoredSstablesAreReleasedAtDiskLimitTruncationDropAndEndOfLog() {
        Map<String, Runnable> events = new LinkedHashMap<>();
        events.put(
                "full",
                () -> assertThatThrownBy(() -> plugin.openSnapshot(PluginProbe.describeSnapshot("shop.none")
                                .setMinimumFreeBytes(Long.MAX_VALUE)
                                .build()))
                        .hasMessageContaining("free space"));
        events.put("truncated", () -> cluster.executeDdl("TRUNCATE shop.added_truncated"));
        events.put("dropped", () -> cluster.executeDdl("DROP TABLE shop.added_dropped"));
        events.put("stopped", () -> plugin.client().call(PluginMethods.STOP_LOG, Empty.getDefaultInstance()));

        events.forEach((name, event) -> {
            String table = "added_" + name;
            importFiles(table, createExportedTable(table));
            node.compactTables("shop", table);
            Path addedFile = Iterables.getOnlyElement(listPinnedFiles(cuts.describeCut("shop." + table), table));
            assertThat(addedFile).exists();

            event.run();

            Polling.waitUntil(addedFile + " is deleted", () -> Files.notExists(addedFile));
            assertThat(cuts.takeCut("shop." + table).getReusedTableCount())
                    .as(name)
                    .isZero();
        });
    }

    @Test
    void sstableDoesNotJoinBaseThatWasPinnedBeforeItsNotification() {
        tables.createTable("shop.visible", 2);
        Path files = TableFiles.exportTable(node, "shop", "visible");
        node.getJmx().invoke(ADDITION_STALL, "stallTable", "shop", "visible");
        cuts.assertRenewed("shop.visible", FALLBACK_CAUSE_NO_BASE);

        for (boolean compacts : List.of(false, true)) {
            var addition = CompletableFuture.runAsync(() -> streamFiles(files), task -> new Thread(task).start());
            node.getJmx().invoke(ADDITION_STALL, "awaitAddition");
            try {
                if (compacts) {
                    node.compactTables("shop", "visible");
                }
                cuts.bases().clear();
                cuts.assertRenewed("shop.visible", FALLBACK_CAUSE_NO_BASE);
            } finally {
                node.getJmx().invoke(ADDITION_STALL, "resumeAddition");
            }
            addition.join();

            cuts.assertRenewed("shop.visible", FALLBACK_CAUSE_GENERATION_CHANGED);
        }
    }

    @Test
    void bulkLoadOfRowsOlderThanPurgedTombstoneInvalidatesBase() {
        Path files = createExportedTable("undeleted");
        cluster.executeCql("DELETE FROM shop.undeleted WHERE bucket = 1");
        node.flushTables("shop", "undeleted");
        node.runNodetool("forcecompact", "shop", "undeleted", "1").requireSuccess();

        streamFiles(files);

        cuts.assertRenewed("shop.undeleted", FALLBACK_CAUSE_GENERATION_CHANGED);
    }

    @Test
    void nodeStartsAfterCrashWhileOneCompactionInputWithIndexIsPinned() throws IOException {
        List<Path> unpinnedFiles = new ArrayList<>();
        for (String name : List.of("addition_pin", "snapshot_pin")) {
            tables.createTable("shop." + name, 0);
            cluster.executeDdl("CREATE INDEX ON shop." + name + " (id) USING 'sai'");
            tables.insertRows("shop." + name, 0, 2);
            Path files = TableFiles.exportTable(node, "shop", name);
            cuts.assertRenewed("shop." + name, FALLBACK_CAUSE_NO_BASE);
            if (name.equals("addition_pin")) {
                importFiles(name, files);
            } else {
                plugin.client()
                        .call(
                                PluginMethods.CREATE_SNAPSHOT,
                                PluginProbe.describeSnapshot("shop." + name).build());
            }
            unpinnedFiles.addAll(flushIndexedSstable(name));
            node.compactTables("shop", name);
        }
        Polling.waitUntil(
                "the unpinned inputs are deleted", () -> unpinnedFiles.stream().allMatch(Files::notExists));

        node.kill();
        node.start();

        plugin.awaitReady();
        createStallBean();
        assertThat(cluster.executeOnNode(1, ConsistencyLevel.ONE, "SELECT id FROM shop.addition_pin")
                        .all())
                .hasSize(4);
    }

    @Test
    void nodeStartsAfterDrainThatDiscardsQueuedDeletions() throws IOException {
        List<Path> files = pinIndexedSstable("drained");
        orphanIndexFiles("drained", files);

        node.runNodetool("drain").requireSuccess();
        node.stop();
        List<Path> remainingFiles = files.stream().filter(Files::exists).toList();

        assertNodeStartsWithRows("drained");
        assertThat(remainingFiles).isEmpty();
    }

    @Test
    void nodeStartsAfterCrashBeforeOrphanedIndexFilesAreDeleted() throws IOException {
        List<Path> files = pinIndexedSstable("orphaned");
        orphanIndexFiles("orphaned", files);

        node.kill();

        assertThat(files).anyMatch(Files::exists);
        assertNodeStartsWithRows("orphaned");
    }

    /** journal/sai-pin-prevents-start.md */
    @Test
    void nodeStartsAfterCrashIfAComponentWasRewrittenDuringThePin() throws IOException {
        List<Path> files = pinIndexedSstable("resampled");
        Files.setLastModifiedTime(
                Iterables.find(files, file -> file.toString().endsWith("Summary.db")),
                FileTime.from(Instant.now().plusSeconds(10)));
        orphanIndexFiles("resampled", files);
        node.kill();

        Throwable failure = catchThrowable(node::start);

        for (Path file : files) {
            Files.deleteIfExists(file);
        }
        assertNodeStartsWithRows("resampled");
        assertThat(node.readLog().contains("Unexpected files detected")).isEqualTo(failure != null);
        assertThat(failure).as("failure of the first start").isNull();
    }

    @Test
    void drainReleasesEveryPinAndRefusesNewOnes() {
        importFiles("released", createExportedTable("released"));
        List<Path> obsoleteFiles = new ArrayList<>(listLiveFiles("released"));
        node.compactTables("shop", "released");
        obsoleteFiles.addAll(listLiveFiles("released"));
        plugin.client()
                .call(
                        PluginMethods.CREATE_SNAPSHOT,
                        PluginProbe.describeSnapshot("shop.released").build());
        node.compactTables("shop", "released");

        node.runNodetool("drain").requireSuccess();

        try {
            assertThat(obsoleteFiles).hasSize(3).noneMatch(Files::exists);
            assertThatThrownBy(() -> listLiveFiles("released")).hasMessageContaining("has drained");
        } finally {
            node.stop();
            node.start();
            plugin.awaitReady();
            createStallBean();
        }
    }

    private static List<Path> pinIndexedSstable(String name) throws IOException {
        tables.createTable("shop." + name, 0);
        cluster.executeDdl("CREATE INDEX ON shop." + name + " (id) USING 'sai'");
        List<Path> pinnedFiles = flushIndexedSstable(name);
        plugin.client()
                .call(
                        PluginMethods.CREATE_SNAPSHOT,
                        PluginProbe.describeSnapshot("shop." + name).build());
        return pinnedFiles;
    }

    /** Compacts the table, and leaves only the SAI files among {@code pinnedFiles}. Their deletion is stalled. */
    private static void orphanIndexFiles(String name, List<Path> pinnedFiles) throws IOException {
        node.compactTables("shop", name);
        node.getJmx().createMBean(DISK_FAILURE, "io.schemafence.testnode.DiskFailure");
        node.getJmx().invoke(DISK_FAILURE, "stallDeletions");
        // Cassandra deletes these when the pin of one input ends, and another input stays pinned.
        for (Path file :
                Iterables.filter(pinnedFiles, pinned -> !pinned.toString().contains("-SAI+"))) {
            Files.delete(file);
        }
    }

    private static void assertNodeStartsWithRows(String name) {
        node.start();
        plugin.awaitReady();
        createStallBean();
        assertThat(cluster.executeOnNode(1, ConsistencyLevel.ONE, "SELECT id FROM shop." + name)
                        .all())
                .hasSize(2);
    }

    private static void createStallBean() {
        node.getJmx().createMBean(ADDITION_STALL, "io.schemafence.testnode.AdditionStall");
    }

    /** Returns the files of a new SSTable. As in a large one, TOC.txt is seconds newer than the SAI files. */
    private static List<Path> flushIndexedSstable(String name) throws IOException {
        List<Path> earlierFiles = listLiveFiles(name);
        tables.insertRows("shop." + name, 2, 4);
        node.flushTables("shop", name);
        Path dataFile = Iterables.find(listLiveFiles(name), file -> !earlierFiles.contains(file));
        String prefix = dataFile.toString().replace("Data.db", "");
        Files.setLastModifiedTime(
                Path.of(prefix + "TOC.txt"), FileTime.from(Instant.now().plusSeconds(2)));
        try (Stream<Path> directory = Files.list(dataFile.getParent())) {
            List<Path> files =
                    directory.filter(file -> file.toString().startsWith(prefix)).toList();
            assertThat(files).anyMatch(file -> file.toString().startsWith(prefix + "SAI"));
            return files;
        }
    }

    private static List<Path> listLiveFiles(String name) {
        return listPinnedFiles(PluginProbe.describeSnapshot("shop." + name).build(), name);
    }

    /** Creates a table with one SSTable and a base, and returns a copy of its files. */
    private Path createExportedTable(String name) {
        tables.createTable("shop." + name, 2);
        Path files = TableFiles.exportTable(node, "shop", name);
        cuts.assertRenewed("shop." + name, FALLBACK_CAUSE_NO_BASE);
        return files;
    }

    private static List<Path> listPinnedFiles(CreateSnapshotRequest request, String name) {
        try (OpenSnapshot snapshot = plugin.openSnapshot(request)) {
            return snapshot.describeTable(tables.readId("shop." + name)).stream()
                    .map(PinnedEntry::getSstable)
                    .map(sstable -> Path.of(sstable.getDirectory(), sstable.getName() + "-Data.db"))
                    .toList();
        }
    }

    private static void streamFiles(Path files) {
        node.getJmx().invoke(JmxClient.STORAGE_SERVICE, "bulkLoad", files.toString());
    }

    private static void importFiles(String name, Path files) {
        node.runNodetool("import", "--copy-data", "shop", name, files.toString())
                .requireSuccess();
    }
}
