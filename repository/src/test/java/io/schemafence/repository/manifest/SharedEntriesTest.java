package io.schemafence.repository.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class SharedEntriesTest {
    @Property(tries = 50, seed = "1")
    void eachTableReadsOnlyItsOwnFile(
            @ForAll @Size(min = 1, max = 20) List<@Size(min = 1, max = 30) List<Byte>> contents) {
        List<byte[]> files = contents.stream().map(Bytes::toArray).toList();
        ObjectStore store = new MemoryObjectStore();

        NodeManifestReader reader = writeRun(store, writePack(store, files));

        for (int index = 0; index < files.size(); index++) {
            TableId tableId = createTableId(index);
            assertThat(reader.listEntries(tableId::equals))
                    .extracting(entry -> new PackReader(store).readFile(entry.getFiles(0)))
                    .containsExactly(files.get(index));
            assertThat(reader.getTableSizes()).containsEntry(tableId, (long) files.get(index).length);
        }
    }

    @Test
    void sizesThatDoNotDivideTheExtentAreCorruption() {
        ObjectStore store = new MemoryObjectStore();
        DataEntry.Builder entry = writePack(store, List.of(new byte[3], new byte[4]));

        NodeManifestReader reader = writeRun(store, entry.setSharedSizes(0, 4));

        assertThatThrownBy(() -> reader.listEntries(tableId -> true))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContainingAll("segment-0", "shared_sizes [4, 4]");
    }

    private static DataEntry.Builder writePack(ObjectStore store, List<byte[]> files) {
        byte[] content = Bytes.concat(files.toArray(byte[][]::new));
        store.put("pack-0", content);
        DataEntry.Builder entry = DataEntry.newBuilder().setKind(DataEntry.Kind.MUTATION_LOG);
        entry.addFilesBuilder()
                .setSize(content.length)
                .addExtents(Extent.newBuilder().setBlob(Blobs.createReference("pack-0", 0, content)));
        for (int index = 0; index < files.size(); index++) {
            entry.addSharedTableIds(createTableId(index).toBytes()).addSharedSizes(files.get(index).length);
        }
        return entry;
    }

    private static NodeManifestReader writeRun(ObjectStore store, DataEntry.Builder entry) {
        SegmentWriter writer = new SegmentWriter();
        writer.addEntry(entry.build());
        SegmentWriter.EncodedSegment segment = writer.encode("segment-0");
        store.put("segment-0", segment.bytes().toByteArray());
        return NodeManifestReader.forRun(
                store, LogRun.newBuilder().setIndex(segment.index()).build());
    }

    private static TableId createTableId(int index) {
        return new TableId(new UUID(1, index));
    }
}
