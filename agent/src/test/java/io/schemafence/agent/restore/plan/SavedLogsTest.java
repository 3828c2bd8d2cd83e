package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.agent.restore.stream.ExtentSpool;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.agent.TableLocation;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.LogInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node whose run {@code i} covers the positions (10i, 10i + 10], with a file of {@code i + 1} bytes for each table. */
class SavedLogsTest {
    private static final HostId HOST = new HostId(new UUID(0, 1));
    private static final int TABLE_COUNT = 1000;
    private static final int RUN_COUNT = 6;
    private static final int TABLE_WITHOUT_BASE = 999;

    private final AtomicInteger readCount = new AtomicInteger();
    private final ObjectStore store = new ForwardingObjectStore(new MemoryObjectStore()) {
        @Override
        public InputStream openRange(String key, long offset, long length) {
            readCount.addAndGet(key.startsWith("run-") ? 1 : 0);
            return super.openRange(key, offset, length);
        }
    };
    private final NodeManifest.Builder manifest = NodeManifest.newBuilder().setFormatVersion(2);

    private final Closer resources = Closer.create();

    @TempDir
    Path directory;

    @AfterEach
    void closeResources() throws IOException {
        resources.close();
    }

    /** The base of table {@code t} is at position {@code t % 56}, and the cut at 55. */
    @BeforeEach
    void writeSegments() {
        manifest.getCutBuilder().setPosition(55);
        manifest.addSegmentsBuilder()
                .setIndex(writeSegment(
                        "bases",
                        TABLE_WITHOUT_BASE,
                        index -> DataEntry.newBuilder()
                                .setKind(DataEntry.Kind.TABLE_BASE)
                                .setBase(TableBase.newBuilder().setReplayFrom(index % 56))));
        for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
            DataEntry.Builder entry = DataEntry.newBuilder().setKind(DataEntry.Kind.MUTATION_LOG);
            entry.addFilesBuilder()
                    .setSize(runIndex + 1L)
                    .addExtentsBuilder()
                    .getBlobBuilder()
                    .setKey("pack-" + runIndex)
                    .setLength(runIndex + 1L);
            manifest.addLogRunsBuilder()
                    .setStart(10L * runIndex)
                    .setEnd(10L * runIndex + 10)
                    .setIndex(writeSegment("run-" + runIndex, TABLE_COUNT, index -> entry));
        }
    }

    @Test
    void tableGetsTheRunsAfterItsBaseAndEachRunIsReadOnce() {
        List<SourceNodes.TableEntries> tables = readTables();

        assertThat(tables).allMatch(table -> table.failures().isEmpty());
        assertThat(listFileSizes(tables.get(0))).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
        assertThat(listFileSizes(tables.get(29))).containsExactly(3L, 4L, 5L, 6L);
        assertThat(listFileSizes(tables.get(560 + 30))).containsExactly(4L, 5L, 6L);
        assertThat(tables.get(55).entries()).isEmpty();
        assertThat(tables.get(TABLE_WITHOUT_BASE).entries()).isEmpty();
        assertThat(readCount).as("requests for indexes and blocks").hasValue(2 * RUN_COUNT);
    }

    @Test
    void slicesOfALargeLogAreReadWithThoseOfOtherTables() {
        StoredFile.Builder log = StoredFile.newBuilder();
        for (int runIndex = 0; runIndex < 3000; runIndex++) {
            Extent.Builder extent = log.addExtentsBuilder()
                    .setBlob(BlobReference.newBuilder()
                            .setKey("pack-" + runIndex)
                            .setLength(16 << 10))
                    .setSliceLength(runIndex % 10 == 0 ? 0 : 4 << 10);
            log.setSize(log.getSize() + Extents.getContentLength(extent.build()));
        }
        SavedFile file = new SavedFile(log.build(), resources.register(new ExtentSpool(directory)));
        ReplicaEntry entry =
                ReplicaEntry.createForLog(HOST, LogInput.getDefaultInstance(), file, TokenRanges.WHOLE_RING);

        TableWork work = TableWork.planTable(readTables().get(0).table(), List.of(entry), "");

        assertThat(work.smallExtents()).hasSize((8 << 20) / (4 << 10)).allMatch(extent -> extent.getSliceLength() > 0);
        assertThat(work.memoryBytes()).isGreaterThan(8 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5})
    void gapMakesTheReplicaUnreadableForTheTablesThatNeedTheRun(int runIndex) {
        manifest.removeLogRuns(runIndex);

        assertUnreadableBefore(Math.min(55, 10 * runIndex + 10), "manifest");
    }

    @Test
    void incompleteResultKeepsTheLogFilesOfOtherRunsAndPacks() {
        store.delete(List.of("run-1"));

        ReplicaEntry log =
                readTables().get(0).failures().get(0).getIntactEntries().get(0);
        ReplicaEntry withoutPack = log.omitLogFiles("pack-3").orElseThrow();

        assertThat(log.log().orElseThrow().getFileSizesList()).containsExactly(1L, 3L, 4L, 5L, 6L);
        assertThat(withoutPack.log().orElseThrow().getFileSizesList()).containsExactly(1L, 3L, 5L, 6L);
        assertThat(withoutPack.size()).isEqualTo(15);
        assertThat(withoutPack.name()).isNotEqualTo(log.name());
        assertThat(withoutPack.omitLogFiles("pack-3")).isEmpty();
    }

    @Test
    void lostSegmentMakesTheReplicaUnreadableForTheTablesThatNeedItsRun() {
        store.delete(List.of("run-1"));

        assertUnreadableBefore(20, "run-1");
    }

    @Test
    void baseWithoutACutIsUnreadable() {
        manifest.clearCut();

        assertUnreadableBefore(56, "manifest");
    }

    @Test
    void locationLetsAnotherAgentReadOnlyTheRunsOfItsTable() {
        manifest.getLogRunsBuilder(1)
                .setIndex(
                        writeSegment("run-1", 1, index -> DataEntry.newBuilder().setKind(DataEntry.Kind.MUTATION_LOG)));
        PlannedTable table = readTables().get(1).table();
        TableLocation location = openSources().locateTable(table).orElseThrow();
        SourceNodes other = openSources();
        readCount.set(0);

        SourceNodes.TableEntries entries = other.readEntries(List.of(other.applyLocations(table, List.of(location))))
                .get(0);

        assertThat(listFileSizes(entries)).containsExactly(1L, 3L, 4L, 5L, 6L);
        assertThat(readCount).hasValue(2 * (RUN_COUNT - 1));
    }

    @Test
    void nodeIsLeftOutOnlyIfItIsKnownToHaveNothing() {
        List<SourceNodes.TableEntries> tables = readTables();
        store.delete(List.of("run-1"));
        SourceNodes sources = openSources();

        assertThat(sources.locateTable(tables.get(0).table())).isEmpty();
        TableLocation location = sources.locateTable(tables.get(55).table()).orElseThrow();
        assertThat(sources.applyLocations(tables.get(55).table(), List.of(location))
                        .sourceRanges())
                .isEmpty();
    }

    private void assertUnreadableBefore(int position, String damagedKey) {
        List<SourceNodes.TableEntries> tables = readTables();
        assertThat(tables.subList(0, position)).allSatisfy(table -> {
            assertThat(table.entries()).isEmpty();
            assertThat(table.failures()).map(DamagedObjects::findKey).containsExactly(Optional.of(damagedKey));
        });
        assertThat(tables.subList(position, 56))
                .allMatch(table -> table.failures().isEmpty());
        assertThat(tables.get(TABLE_WITHOUT_BASE).failures()).isEmpty();
    }

    private static List<Long> listFileSizes(SourceNodes.TableEntries table) {
        ReplicaEntry entry = Iterables.getOnlyElement(table.entries());
        List<Long> sizes = entry.log().orElseThrow().getFileSizesList();
        assertThat(entry.files().get(SstableComponents.DATA).getExtents())
                .map(extent -> extent.getBlob().getLength())
                .isEqualTo(sizes);
        return sizes;
    }

    private SourceNodes openSources() {
        RootManifest.Builder root = RootManifest.newBuilder();
        root.addNodesBuilder()
                .setManifest(Blobs.writeMessage(store, () -> "manifest", manifest.build()))
                .getNodeBuilder()
                .setHostId(HOST.toBytes());
        return resources.register(new SourceNodes(store, root.build(), ForkJoinPool.commonPool(), directory));
    }

    private List<SourceNodes.TableEntries> readTables() {
        ImmutableRangeSet<Long> ring = TokenRanges.WHOLE_RING;
        List<PlannedTable> tables = IntStream.range(0, TABLE_COUNT)
                .mapToObj(index -> PlannedTable.create(
                        TableDefinition.newBuilder()
                                .setId(createTableId(index))
                                .build()
                                .toByteString(),
                        "shop",
                        Map.of(HOST, ring),
                        ring,
                        List.of(new TargetDisk(0, ring))))
                .toList();
        SourceNodes sources = openSources();
        List<List<PlannedTable>> groups = sources.groupTables(tables);
        assertThat(groups).hasSizeGreaterThan(1);
        return groups.stream()
                .flatMap(group -> sources.readEntries(group).stream())
                .toList();
    }

    private BlobReference writeSegment(String key, int tableCount, IntFunction<DataEntry.Builder> entries) {
        SegmentWriter writer = new SegmentWriter();
        for (int index = 0; index < tableCount; index++) {
            writer.addEntry(
                    entries.apply(index).setTableId(createTableId(index)).build());
        }
        SegmentWriter.EncodedSegment segment = writer.encode(key);
        store.put(key, segment.bytes().toByteArray());
        return segment.index();
    }

    private static ByteString createTableId(int index) {
        return new TableId(new UUID(0, index)).toBytes();
    }
}
