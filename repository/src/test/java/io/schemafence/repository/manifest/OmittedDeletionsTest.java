package io.schemafence.repository.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OmittedDeletionsTest {
    private static final ByteString TABLE_ID = new TableId(new UUID(0, 1)).toBytes();

    private final ObjectStore store = new MemoryObjectStore();
    private final NodeManifest.Builder manifest = NodeManifest.newBuilder()
            .setBackupId("20270108T020000Z-7f3a9c")
            .setHostId(new HostId(new UUID(0, 2)).toBytes());

    /** The table has records in (0, 10], and none in (10, 20]. */
    @ParameterizedTest
    @CsvSource({"étiquettes, true, 0, 1", "étiquettes, true, 10, 0", "étiquettes, false, 0, 0", "catégories, true, 0, 0"
    })
    void reportsReplayedLogOfANonAsciiCollection(
            String column, boolean isMultiCell, long replayFrom, int expectedCount) {
        manifest.getCutBuilder().setPosition(20);
        manifest.addLogRunsBuilder()
                .setEnd(10)
                .setIndex(writeSegment(DataEntry.newBuilder().setKind(DataEntry.Kind.MUTATION_LOG)));
        manifest.addLogRunsBuilder().setStart(10).setEnd(20);
        DataEntry.Builder base = DataEntry.newBuilder().setKind(DataEntry.Kind.TABLE_BASE);
        base.getBaseBuilder().setReplayFrom(replayFrom);

        assertThat(findProblems(base, column, isMultiCell))
                .hasSize(expectedCount)
                .allMatch(problem -> problem.contains("shop.articles") && problem.contains(column));
    }

    @ParameterizedTest
    @CsvSource({"MEMTABLE_IMAGE, false, 1", "MEMTABLE_IMAGE, true, 0", "SSTABLE, false, 0"})
    void reportsMemtableImageOfAnEarlierVersion(DataEntry.Kind kind, boolean keepsDeletions, int expectedCount) {
        DataEntry.Builder entry = DataEntry.newBuilder().setKind(kind);
        entry.getHeaderBuilder().setKeepsNonAsciiDeletions(keepsDeletions);

        assertThat(findProblems(entry, "étiquettes", true)).hasSize(expectedCount);
    }

    private List<String> findProblems(DataEntry.Builder entry, String column, boolean isMultiCell) {
        entry.getHeaderBuilder().addColumnsBuilder().setName(column);
        manifest.addSegmentsBuilder().setIndex(writeSegment(entry));
        TableDefinition.Builder table =
                TableDefinition.newBuilder().setId(TABLE_ID).setKeyspace("shop").setName("articles");
        table.addColumnsBuilder().setName(column).getTypeBuilder().setMultiCell(isMultiCell);
        SavedNode node = SavedNode.newBuilder()
                .setManifest(NodeManifests.write(store, manifest.build()))
                .build();
        return OmittedDeletions.findProblems(store, List.of(node), List.of(table.build()));
    }

    private BlobReference writeSegment(DataEntry.Builder entry) {
        SegmentWriter writer = new SegmentWriter();
        writer.addEntry(entry.setTableId(TABLE_ID).build());
        String key = "nodes/host/backup/segment-" + entry.getKindValue();
        SegmentWriter.EncodedSegment segment = writer.encode(key);
        store.put(key, segment.bytes().toByteArray());
        return segment.index();
    }
}
