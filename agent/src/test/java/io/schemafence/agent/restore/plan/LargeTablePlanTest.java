package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans generated manifests of three replicas with 3.2 TB each, whose parsed extents would take about 200 MB. */
class LargeTablePlanTest {
    private static final TableId TABLE_ID = new TableId(new UUID(0, 1));
    private static final int EXTENT_BYTES = 16 << 20;
    private static final int EXTENTS_PER_NODE = 192_000;

    @TempDir
    Path directory;

    /** The layouts of size-tiered and of leveled compaction. */
    @ParameterizedTest
    @CsvSource({"4, true", "19200, false"})
    void memoryDoesNotFollowTheSizeOfTheTable(int fileCount, boolean overlapping) throws IOException {
        ObjectStore store = new MemoryObjectStore();
        RootManifest.Builder root = RootManifest.newBuilder();
        for (int node = 0; node < 3; node++) {
            HostId hostId = new HostId(new UUID(0, node));
            root.addNodesBuilder()
                    .setManifest(writeManifest(store, hostId, fileCount, overlapping))
                    .getNodeBuilder()
                    .setHostId(hostId.toBytes());
        }
        long baselineBytes = measureLiveHeap();
        long peakBytes = 0;
        long plannedBytes = 0;
        RangeSet<Long> plannedRanges = TreeRangeSet.create();

        try (SourceNodes sources = new SourceNodes(store, root.build(), Runnable::run, directory)) {
            ImmutableRangeSet<Long> ring = TokenRanges.WHOLE_RING;
            PlannedTable table = PlannedTable.create(
                    TableDefinition.newBuilder()
                            .setId(TABLE_ID.toBytes())
                            .build()
                            .toByteString(),
                    "shop",
                    sources.findReplicas("shop", ring, Optional.empty()),
                    ring,
                    List.of(new TargetDisk(0, ring)));
            for (List<PlannedTable> group : sources.groupTables(List.of(table))) {
                SourceNodes.TableEntries part = sources.readEntries(group).get(0);
                TableWork work = TableWork.planTable(part.table(), part.entries(), "");
                peakBytes = Math.max(peakBytes, measureLiveHeap() - baselineBytes);
                for (BuildTask task : work.tasks()) {
                    assertThat(task.expectedBytes()).isLessThanOrEqualTo(2L << 30);
                    plannedBytes += task.expectedBytes();
                    task.inputs().forEach(input -> plannedRanges.addAll(input.ranges()));
                }
            }
        }

        System.out.printf("%d files a node: %d bytes of heap%n", fileCount, peakBytes);
        assertThat(peakBytes).isLessThan(16 << 20);
        assertThat(plannedBytes).isCloseTo((long) EXTENT_BYTES * EXTENTS_PER_NODE, withinPercentage(0.1));
        assertThat(plannedRanges.enclosesAll(TokenRanges.WHOLE_RING)).isTrue();
    }

    private static long measureLiveHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static BlobReference writeManifest(ObjectStore store, HostId hostId, int fileCount, boolean overlapping) {
        NodeManifest.Builder manifest =
                NodeManifest.newBuilder().setHostId(hostId.toBytes()).setBackupId("20270108T020000Z-7f3a9c");
        List<ImmutableRangeSet<Long>> bounds = overlapping
                ? Collections.nCopies(fileCount, TokenRanges.WHOLE_RING)
                : TokenSets.splitEvenly(TokenRanges.WHOLE_RING, fileCount);
        int sequence = 0;
        for (List<ImmutableRangeSet<Long>> segmentBounds : Lists.partition(bounds, fileCount / 4)) {
            String key = "segment-" + hostId + "-" + sequence;
            SegmentWriter writer = new SegmentWriter();
            for (ImmutableRangeSet<Long> tokens : segmentBounds) {
                writer.addEntry(createEntry("oa-" + ++sequence + "-big", tokens.span(), EXTENTS_PER_NODE / fileCount));
            }
            SegmentWriter.EncodedSegment segment = writer.encode(key);
            store.put(key, segment.bytes().toByteArray());
            manifest.addSegmentsBuilder().setIndex(segment.index());
        }
        return NodeManifests.write(store, manifest.build());
    }

    private static DataEntry createEntry(String name, Range<Long> tokens, int extentCount) {
        DataEntry.Builder entry = DataEntry.newBuilder()
                .setTableId(TABLE_ID.toBytes())
                .setKind(DataEntry.Kind.SSTABLE)
                .setName(name)
                .setFirstToken(tokens.lowerEndpoint() + 1)
                .setLastToken(tokens.upperEndpoint());
        entry.addFilesBuilder().setName(name + "-Index.db");
        entry.addFilesBuilder().setName(name + "-Summary.db");
        StoredFile.Builder data =
                entry.addFilesBuilder().setName(name + "-Data.db").setSize((long) EXTENT_BYTES * extentCount);
        for (int index = 0; index < extentCount; index++) {
            data.addExtentsBuilder()
                    .getBlobBuilder()
                    .setKey("k".repeat(100) + index)
                    .setLength(EXTENT_BYTES)
                    .setSha256(ByteString.copyFrom(new byte[32]));
        }
        return entry.build();
    }
}
