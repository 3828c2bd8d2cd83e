package io.schemafence.repository.pack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackReaderTest {
    private static final String KEY = "nodes/host/backup/pack-token-0";

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final byte[] pack = new byte[1_000_000];

    PackReaderTest() {
        new Random(1).nextBytes(pack);
    }

    @Test
    void readsNeighboringExtentsWithOneRequest() {
        store.put(KEY, pack);
        MeteredObjectStore metered = new MeteredObjectStore(store);
        List<Extent> extents = IntStream.range(0, 100)
                .mapToObj(i -> describeFile(i * 5000, 3000).getExtents(0))
                .toList();
        Map<Extent, byte[]> contents = new HashMap<>();

        new PackReader(metered).readExtents(Lists.reverse(extents), contents::put);

        assertThat(metered.getRequestCount()).isEqualTo(1);
        for (int i = 0; i < 100; i++) {
            assertThat(contents.get(extents.get(i))).isEqualTo(Arrays.copyOfRange(pack, i * 5000, i * 5000 + 3000));
        }
    }

    @Test
    void retriesAWrongAnswer(@TempDir Path directory) {
        store.put(KEY, pack);
        AtomicBoolean answered = new AtomicBoolean();
        ObjectStore faulty = new ForwardingObjectStore(store) {
            @Override
            public InputStream openRange(String key, long offset, long length) {
                return super.openRange(key, answered.getAndSet(true) ? offset : offset + 1, length);
            }
        };

        new PackReader(faulty)
                .copyExtent(describeFile(0, 600_000).getExtents(0), MoreFiles.asByteSink(directory.resolve("file")));

        assertThat(directory.resolve("file")).hasBinaryContent(Arrays.copyOf(pack, 600_000));
    }

    @Property(tries = 50, seed = "1")
    void namesThePackAfterAnyFlippedBitOrTruncation(
            @ForAll @IntRange(max = 599_999) int offset, @ForAll boolean truncate) {
        byte[] damaged = Arrays.copyOf(pack, truncate ? offset : pack.length);
        if (!truncate) {
            damaged[offset] ^= 1;
        }
        MemoryObjectStore damagedStore = new MemoryObjectStore();
        damagedStore.put(KEY, damaged);
        PackReader reader = new PackReader(damagedStore);
        StoredFile file = describeFile(0, 600_000);

        assertThatThrownBy(() -> reader.readFile(file))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining(KEY);
        assertThatThrownBy(() -> reader.verifyExtents(file.getExtentsList()))
                .isInstanceOf(CorruptObjectException.class);
    }

    @Test
    void refusesAFileWhoseExtentsDoNotAddUp() {
        StoredFile file = describeFile(0, 10).toBuilder().setSize(11).build();

        assertThatThrownBy(() -> new PackReader(store).readFile(file))
                .hasMessageContaining("has size 11, but its extents hold 10");
    }

    @Property(tries = 30, seed = "2")
    void trailerHoldsTheFrameItsHashAndItsLength(@ForAll @IntRange(max = 200_000) int frameLength) {
        byte[] frame = Arrays.copyOf(pack, frameLength);

        assertThat(PackIndexes.createTrailer(frame))
                .isEqualTo(ByteBuffer.wrap(Bytes.concat(
                        frame, Hashing.sha256().hashBytes(frame).asBytes(), Ints.toByteArray(frameLength))));
    }

    private StoredFile describeFile(int offset, int length) {
        BlobReference blob = Blobs.createReference(KEY, offset, Arrays.copyOfRange(pack, offset, offset + length));
        return StoredFile.newBuilder()
                .setName("file")
                .setSize(length)
                .addExtents(Extent.newBuilder().setBlob(blob))
                .build();
    }
}
