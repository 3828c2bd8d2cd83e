package io.schemafence.repository.pack;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CachingPackStoreTest {
    private static final int EXTENT_BYTES = 100_000;
    private static final int EXTENT_COUNT = 20;
    private static final int PACK_COUNT = 12;
    private static final long PACK_BYTES = EXTENT_BYTES * EXTENT_COUNT;

    /** Holds three packs, since a download reserves the largest size. */
    private static final long SMALL_CAPACITY_BYTES = CachingPackStore.MAX_PACK_BYTES + 2 * PACK_BYTES;

    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final byte[] content = new byte[(int) PACK_BYTES];
    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLong downloadedBytes = new AtomicLong();
    private final ObjectStore store = new ForwardingObjectStore(objects) {
        @Override
        public InputStream openRange(String key, long offset, long length) {
            requestCount.incrementAndGet();
            byte[] bytes = objects.readAtMost(key, offset, (int) length);
            downloadedBytes.addAndGet(bytes.length);
            return new ByteArrayInputStream(bytes);
        }
    };

    @TempDir
    Path directory;

    CachingPackStoreTest() {
        new Random(1).nextBytes(content);
        IntStream.range(0, PACK_COUNT).forEach(index -> objects.put(getKey(index), content));
    }

    @Test
    void concurrentReadsDownloadEachPackOnce() {
        try (CachingPackStore cache = new CachingPackStore(store, directory, 1L << 30)) {
            IntStream.range(0, PACK_COUNT * EXTENT_COUNT)
                    .parallel()
                    .forEach(index -> assertReadable(cache, index % PACK_COUNT, index / PACK_COUNT));
        }

        assertThat(requestCount).hasValue(PACK_COUNT);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void consumedPacksAreEvictedForLaterOnes() throws IOException {
        CachingPackStore cache = new CachingPackStore(store, directory, SMALL_CAPACITY_BYTES);

        IntStream.range(0, PACK_COUNT * EXTENT_COUNT)
                .forEach(index -> assertReadable(cache, index / EXTENT_COUNT, index % EXTENT_COUNT));

        assertThat(requestCount).hasValue(PACK_COUNT);
        assertThat(MoreFiles.listFiles(directory)).hasSize(3);
    }

    @Test
    void cyclicReadsOfMorePacksThanFitDownloadEachByteOnce() {
        CachingPackStore cache = new CachingPackStore(store, directory, SMALL_CAPACITY_BYTES);

        IntStream.range(0, PACK_COUNT * EXTENT_COUNT)
                .forEach(index -> assertReadable(cache, index % PACK_COUNT, index / PACK_COUNT));

        assertThat(downloadedBytes).hasValue(PACK_COUNT * PACK_BYTES);
        assertThat(requestCount).hasValue(3 + (PACK_COUNT - 3) * EXTENT_COUNT);
    }

    @Test
    void idlePackIsEvictedAlthoughMostOfItWasNeverRead() {
        CachingPackStore cache = new CachingPackStore(store, directory, SMALL_CAPACITY_BYTES);
        IntStream.range(0, 3).forEach(index -> assertReadable(cache, index, 0));
        for (long byteCount = 0; byteCount <= SMALL_CAPACITY_BYTES; byteCount += EXTENT_BYTES) {
            assertReadable(cache, 3, 0);
        }
        requestCount.set(0);

        IntStream.range(0, EXTENT_COUNT).forEach(index -> assertReadable(cache, 4, index));

        assertThat(requestCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedLocalFileIsNoDamageOfThePack(boolean readsRange) throws IOException {
        CachingPackStore cache = new CachingPackStore(store, directory, 1L << 30);
        assertReadable(cache, 0, 0);
        Files.write(MoreFiles.listFiles(directory).get(0), new byte[content.length]);

        if (readsRange) {
            new PackReader(cache).verifyExtents(List.of(describeExtent(0, 1)));
        }

        assertReadable(cache, 0, 1);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void damageAffectsOnlyTheExtentsThatItOverlaps() {
        objects.delete(List.of(getKey(0), getKey(1)));
        objects.put(getKey(1), Arrays.copyOf(content, EXTENT_BYTES + 1));
        ObjectStore failsWholeReads = new ForwardingObjectStore(store) {
            @Override
            public InputStream openRange(String key, long offset, long length) {
                if (key.equals(getKey(2)) && offset + length > EXTENT_BYTES) {
                    throw new CorruptObjectException(key, "a segment fails its authentication");
                }
                return super.openRange(key, offset, length);
            }
        };
        CachingPackStore cache = new CachingPackStore(failsWholeReads, directory, 1L << 30);

        assertThatThrownBy(() -> assertReadable(cache, 0, 0)).isInstanceOf(ObjectNotFoundException.class);
        for (int packIndex : List.of(1, 2)) {
            assertReadable(cache, packIndex, 0);
            assertThatThrownBy(() -> assertReadable(cache, packIndex, 1)).isInstanceOf(CorruptObjectException.class);
            assertReadable(cache, packIndex, 0);
        }
    }

    @Test
    void encryptedPackIsDownloadedOnce(@TempDir Path keyDirectory) throws IOException {
        Path keyFile = keyDirectory.resolve("keyset.json");
        Keysets.createKeyFile(keyFile);
        ObjectStore encrypted = new EncryptingObjectStore(store, keyFile);
        encrypted.put(getKey(PACK_COUNT), content);
        CachingPackStore cache = new CachingPackStore(encrypted, directory, 1L << 30);

        IntStream.range(0, EXTENT_COUNT).forEach(index -> assertReadable(cache, PACK_COUNT, index));

        assertThat(requestCount).hasValue(1);
    }

    @Test
    void unwritableDirectoryLeavesPacksReadable() {
        assertReadable(new CachingPackStore(store, directory.resolve("missing"), 1L << 30), 0, 0);

        assertThat(downloadedBytes).hasValue(EXTENT_BYTES);
    }

    private void assertReadable(ObjectStore cache, int packIndex, int extentIndex) {
        assertThat(Arrays.equals(
                        new PackReader(cache).readExtent(describeExtent(packIndex, extentIndex)),
                        getBytes(extentIndex)))
                .isTrue();
    }

    private Extent describeExtent(int packIndex, int extentIndex) {
        return Extent.newBuilder()
                .setBlob(Blobs.createReference(
                        getKey(packIndex), (long) extentIndex * EXTENT_BYTES, getBytes(extentIndex)))
                .build();
    }

    private byte[] getBytes(int extentIndex) {
        return Arrays.copyOfRange(content, extentIndex * EXTENT_BYTES, (extentIndex + 1) * EXTENT_BYTES);
    }

    private static String getKey(int packIndex) {
        return "nodes/host/backup/pack-token-" + packIndex;
    }
}
