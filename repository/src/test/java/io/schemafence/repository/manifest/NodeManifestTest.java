package io.schemafence.repository.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.InputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class NodeManifestTest {
    @Property(tries = 100, seed = "1")
    void readsExactlyTheLiveEntriesOfATable(
            @ForAll List<@IntRange(max = 5) Integer> tables, @ForAll @Size(max = 40) byte[] deadEntries) {
        List<DataEntry> entries = IntStream.range(0, tables.size())
                .mapToObj(i -> createEntry(tables.get(i), i))
                .toList();
        ObjectStore store = new MemoryObjectStore();
        NodeManifestReader reader = writeManifest(store, entries, deadEntries);

        for (int table = 0; table <= 5; table++) {
            TableId tableId = createTableId(table);
            List<DataEntry> expected = IntStream.range(0, entries.size())
                    .filter(i -> !BitSet.valueOf(deadEntries).get(i))
                    .mapToObj(entries::get)
                    .filter(entry -> entry.getTableId().equals(tableId.toBytes()))
                    .toList();
            assertThat(reader.listEntries(tableId::equals)).isEqualTo(expected);
            assertThat(reader.getTableSizes().getOrDefault(tableId, 0L))
                    .isEqualTo(expected.stream().mapToLong(DataEntries::getSize).sum());
        }
    }

    @Test
    void readsOneTableWithoutTheOtherBlocks() {
        AtomicLong readBytes = new AtomicLong();
        ObjectStore store = new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public InputStream openRange(String key, long offset, long length) {
                readBytes.addAndGet(length);
                return super.openRange(key, offset, length);
            }
        };
        NodeManifestReader reader = writeManifest(
                store, IntStream.range(0, 3000).mapToObj(i -> createEntry(i, i)).toList(), new byte[0]);
        assertThat(reader.listEntries(tableId -> true)).hasSize(3000);
        long allBytes = readBytes.getAndSet(0);

        assertThat(reader.listEntries(createTableId(1500)::equals)).hasSize(1);
        assertThat(readBytes.get()).isLessThan(allBytes / 20);
    }

    @Test
    void readsEachBlockOnceWhenTablesAreSelectedInOrder() {
        MeteredObjectStore store = new MeteredObjectStore(new MemoryObjectStore());
        // As after a parallel upload, an entry is up to one block away from its sorted position.
        NodeManifestReader reader = writeManifest(
                store,
                IntStream.range(0, 512).mapToObj(i -> createEntry(i ^ 21, i)).toList(),
                new byte[0]);
        assertThat(reader.getTableSizes()).hasSize(512);
        long startCount = store.getRequestCount();

        for (int table = 0; table < 512; table++) {
            assertThat(reader.listEntries(createTableId(table)::equals))
                    .containsExactly(createEntry(table, table ^ 21));
        }

        assertThat(store.getRequestCount() - startCount).isEqualTo(10);
    }

    @Property(tries = 100, seed = "2")
    void referencedObjectsSurviveTheStoredForm(@ForAll Set<@IntRange(max = 5000) Integer> numbers) {
        List<String> keys = numbers.stream()
                .map(number -> "nodes/h/b/pack-" + number % 3 + "-" + number)
                .toList();
        ReferencedObjects objects = new ReferencedObjects();
        keys.forEach(objects::add);

        ReferencedObjects parsed = ReferencedObjects.of(
                NodeManifest.newBuilder().addAllObjects(objects.toSeries()).build());

        assertThat(parsed.streamKeys())
                .containsExactlyInAnyOrderElementsOf(keys)
                .allMatch(parsed::contains);
        assertThat(List.of("nodes/h/b/pack-0-00", "nodes/h/b/pack-0-5001", "nodes/h/b/pack-0-"))
                .noneMatch(parsed::contains);
    }

    @Test
    void refusesAnUnknownFormatVersion() {
        ObjectStore store = new MemoryObjectStore();
        BlobReference reference = Blobs.writeMessage(
                store,
                () -> "manifest",
                NodeManifest.newBuilder().setFormatVersion(3).build());

        assertThatThrownBy(() -> NodeManifests.read(store, reference)).hasMessageContaining("has format version 3");
    }

    private static NodeManifestReader writeManifest(ObjectStore store, List<DataEntry> entries, byte[] deadEntries) {
        SegmentWriter writer = new SegmentWriter();
        entries.forEach(writer::addEntry);
        SegmentWriter.EncodedSegment segment = writer.encode("segment-0");
        store.put("segment-0", segment.bytes().toByteArray());
        NodeManifest manifest = NodeManifest.newBuilder()
                .setHostId(new HostId(new UUID(0, 1)).toBytes())
                .setBackupId(BackupId.generate().value())
                .addSegments(SegmentReference.newBuilder()
                        .setIndex(segment.index())
                        .setDeadEntries(ByteString.copyFrom(deadEntries)))
                .build();
        return NodeManifestReader.open(store, NodeManifests.write(store, manifest));
    }

    /** The long name makes a block hold about 50 entries. */
    private static DataEntry createEntry(int table, int number) {
        return DataEntry.newBuilder()
                .setTableId(createTableId(table).toBytes())
                .setName(number + "x".repeat(5000))
                .addFiles(StoredFile.newBuilder().setSize(number + 1))
                .build();
    }

    private static TableId createTableId(int table) {
        return new TableId(new UUID(0, table));
    }
}
