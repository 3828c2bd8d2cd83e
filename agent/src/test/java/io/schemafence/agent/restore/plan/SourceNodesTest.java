package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MetadataCopies;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A generated ring of 120 nodes with three replicas, in which node {@code i} replicates (i, i + 3]. */
class SourceNodesTest {
    private static final int NODE_COUNT = 120;
    private static final long TABLE_BYTES_PER_NODE = 300L << 30;
    private static final TableId TABLE_ID = new TableId(new UUID(0, 1));
    private static final ImmutableRangeSet<Long> TARGET_RANGES = ImmutableRangeSet.of(Range.openClosed(50L, 53L));

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final RootManifest root = writeBackup();
    private final SourceNodes sources =
            new SourceNodes(store, root, Runnable::run, Path.of(System.getProperty("java.io.tmpdir")));

    @Test
    void readsOnlyTheNodesThatReplicatedTheTargetsRanges() {
        store.delete(List.of(
                root.getNodes(47).getManifest().getKey(),
                root.getNodes(53).getManifest().getKey()));

        assertThat(sources.readEntries(planTable()).get(0).entries())
                .extracting(ReplicaEntry::hostId)
                .isEqualTo(IntStream.rangeClosed(48, 52)
                        .mapToObj(SourceNodesTest::createHostId)
                        .toList());
    }

    @Test
    void readsEveryNodeForAKeyspaceWithoutAKnownPlacement() {
        assertThat(sources.findReplicas("dropped", TARGET_RANGES, Optional.empty()))
                .hasSize(NODE_COUNT);
    }

    @Test
    void estimatesTheSizeOfOneReplica() {
        SourceNodes.TableEntries table = sources.readEntries(planTable()).get(0);

        assertThat(Streams.stream(TableWork.planTable(table.table(), table.entries(), "")
                                .tasks())
                        .mapToLong(BuildTask::expectedBytes)
                        .sum())
                .isBetween(TABLE_BYTES_PER_NODE - 5, TABLE_BYTES_PER_NODE + 5);
    }

    @Test
    void reportsALostManifestAndReadsTheOthers() {
        String key = root.getNodes(48).getManifest().getKey();
        store.delete(List.of(key, MetadataCopies.getCopyKey(key)));

        SourceNodes.TableEntries table =
                sources.readEntries(sources.groupTables(planTable()).get(0)).get(0);

        assertThat(table.entries()).hasSize(4);
        assertThat(table.failures()).singleElement().satisfies(failure -> {
            assertThat(failure.getHostId()).isEqualTo(createHostId(48));
            assertThat(failure.getRanges().asRanges()).containsExactly(Range.openClosed(50L, 51L));
        });
    }

    private List<PlannedTable> planTable() {
        TableDefinition table = TableDefinition.newBuilder()
                .setId(TABLE_ID.toBytes())
                .setKeyspace("shop")
                .setName("orders")
                .build();
        return List.of(PlannedTable.create(
                table.toByteString(),
                "shop",
                sources.findReplicas("shop", TARGET_RANGES, Optional.empty()),
                TARGET_RANGES,
                List.of(new TargetDisk(0, TARGET_RANGES))));
    }

    private RootManifest writeBackup() {
        RootManifest.Builder manifest = RootManifest.newBuilder();
        KeyspaceOwnership.Builder ownership = manifest.addOwnershipBuilder().addKeyspaces("shop");
        for (int index = 0; index < NODE_COUNT; index++) {
            HostId hostId = createHostId(index);
            ownership
                    .addNodesBuilder()
                    .setHostId(hostId.toBytes())
                    .addRangesBuilder()
                    .setStart(index)
                    .setEnd(index + 3L);
            manifest.addNodesBuilder()
                    .setManifest(writeNodeManifest(hostId))
                    .getNodeBuilder()
                    .setHostId(hostId.toBytes());
        }
        return manifest.build();
    }

    private BlobReference writeNodeManifest(HostId hostId) {
        String key = "segment-" + hostId;
        SegmentWriter writer = new SegmentWriter();
        writer.addEntry(DataEntry.newBuilder()
                .setTableId(TABLE_ID.toBytes())
                .setKind(DataEntry.Kind.SSTABLE)
                .setName("oa-1-big")
                .setLastToken(Long.MAX_VALUE)
                .addFiles(StoredFile.newBuilder().setName("oa-1-big-Data.db").setSize(TABLE_BYTES_PER_NODE))
                .build());
        SegmentWriter.EncodedSegment segment = writer.encode(key);
        store.put(key, segment.bytes().toByteArray());
        return NodeManifests.write(
                store,
                NodeManifest.newBuilder()
                        .setHostId(hostId.toBytes())
                        .setBackupId("20270108T020000Z-7f3a9c")
                        .addSegments(SegmentReference.newBuilder().setIndex(segment.index()))
                        .build());
    }

    private static HostId createHostId(int index) {
        return new HostId(new UUID(0, index));
    }
}
