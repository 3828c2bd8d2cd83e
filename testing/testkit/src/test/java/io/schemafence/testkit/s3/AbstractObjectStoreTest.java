package io.schemafence.testkit.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.util.concurrent.Futures;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract of {@link ObjectStore}, which every implementation passes. */
abstract class AbstractObjectStoreTest {
    private ObjectStore store;

    /** Opens an empty store, which may use {@code directory}. */
    abstract ObjectStore openEmptyStore(Path directory);

    static ObjectStore addEncryption(ObjectStore store, Path directory) {
        Path keyFile = directory.resolve("keyset.json");
        Keysets.createKeyFile(keyFile);
        return new EncryptingObjectStore(store, keyFile);
    }

    @BeforeEach
    final void openStore(@TempDir Path directory) {
        store = openEmptyStore(directory);
    }

    @AfterEach
    final void closeStore() {
        store.close();
    }

    @Test
    void objectsOfAnySizeAreReadBack() {
        for (int size : new int[] {0, 1, 16_384, 5_000_001}) {
            byte[] content = createContent(size);
            store.put("a/size-" + size, content);
            assertThat(store.get("a/size-" + size)).isEqualTo(content);
            assertThat(store.findSize("a/size-" + size)).hasValue(size);
        }
    }

    @Test
    void buffersAreConcatenatedAndTheWriteCanBeRepeated() {
        ByteBuffer direct = ByteBuffer.allocateDirect(2).put(new byte[] {4, 5}).flip();
        ObjectContent content = ObjectContent.of(
                List.of(ByteBuffer.wrap(new byte[] {1, 2, 3, 9}, 1, 2), ByteBuffer.allocate(0), direct));
        store.put("object", content);
        store.put("object", content);
        assertThat(store.get("object")).containsExactly(2, 3, 4, 5);
        assertThat(direct.remaining()).isEqualTo(2);
    }

    @Test
    void rangesEndWithTheObject() throws IOException {
        byte[] content = createContent(100_000);
        store.put("object", content);
        assertThat(store.readRange("object", 20_000, 50_000)).isEqualTo(Arrays.copyOfRange(content, 20_000, 70_000));
        assertThat(store.readRange("object", 5, 0)).isEmpty();
        try (InputStream tail = store.openRange("object", 99_990, Long.MAX_VALUE);
                InputStream pastEnd = store.openRange("object", 200_000, 10);
                InputStream unfinished = store.openRange("object", 0, 100_000)) {
            assertThat(tail.readAllBytes()).isEqualTo(Arrays.copyOfRange(content, 99_990, 100_000));
            assertThat(pastEnd.readAllBytes()).isEmpty();
            assertThat((byte) unfinished.read()).isEqualTo(content[0]);
        }
        assertThatThrownBy(() -> store.readRange("object", 99_990, 11)).isInstanceOf(CorruptObjectException.class);
    }

    @Test
    void missingObjectIsItsOwnResult() {
        assertThat(store.find("a/missing")).isEmpty();
        assertThat(store.findSize("a/missing")).isEmpty();
        assertThat(store.list("a/")).isEmpty();
        assertThatThrownBy(() -> store.readRange("a/missing", 0, 1)).isInstanceOf(ObjectNotFoundException.class);
        assertThatCode(() -> store.delete(List.of("a/missing"))).doesNotThrowAnyException();
    }

    @Test
    void exactlyOneOfManyConcurrentCreatorsWins() {
        int writerCount = 8;
        ExecutorService executor = Executors.newFixedThreadPool(writerCount);
        try {
            for (int round = 0; round < 20; round++) {
                String key = "log/" + round;
                CyclicBarrier start = new CyclicBarrier(writerCount);
                List<Future<Boolean>> results = IntStream.range(0, writerCount)
                        .mapToObj(writer -> executor.submit(() -> {
                            start.await();
                            return store.createIfAbsent(key, new byte[] {(byte) writer});
                        }))
                        .toList();
                assertThat(IntStream.range(0, writerCount)
                                .filter(writer -> Futures.getUnchecked(results.get(writer)))
                                .toArray())
                        .containsExactly(store.get(key)[0]);
            }
        } finally {
            executor.shutdownNow();
        }
    }

    @Test
    void listingRespectsDirectoryBoundaries() {
        List.of("a/1", "a/b/2", "a/c/d/3", "a-b/4", "ab/5").forEach(key -> store.put(key, new byte[7]));
        store.abortIncompleteUploads("a/");
        assertThat(store.list("a/"))
                .extracting(StoredObject::key, StoredObject::size)
                .containsExactlyInAnyOrder(tuple("a/1", 7L), tuple("a/b/2", 7L), tuple("a/c/d/3", 7L));
        assertThat(store.list("")).hasSize(5);
        assertThat(store.listDirectories("a/")).containsExactlyInAnyOrder("b", "c");
    }

    @Test
    void listingAndDeletionSpanSeveralRequests() {
        List<String> keys =
                IntStream.range(10_000, 11_010).mapToObj(index -> "a/" + index).toList();
        keys.parallelStream().forEach(key -> store.put(key, new byte[1]));
        assertThat(store.list("a/").map(StoredObject::key).toList()).isEqualTo(keys);
        assertThat(store.splitListing("a/", List.of("a/10002", "a/10002x", "a/11007")).stream()
                        .flatMap(Supplier::get))
                .extracting(StoredObject::key, StoredObject::size)
                .isEqualTo(keys.stream().map(key -> tuple(key, 1L)).toList());
        store.delete(keys.subList(1, keys.size()));
        assertThat(store.list("a/").map(StoredObject::key)).containsExactly(keys.get(0));
    }

    @Test
    void keysCannotLeaveTheStore() {
        for (String key : List.of("../outside", "/absolute", "a/../../b", "a//b", "a/", "", "a\\b", "a/.hidden")) {
            assertThatThrownBy(() -> store.put(key, new byte[1])).hasMessageContaining("Invalid object key");
            assertThatThrownBy(() -> store.find(key)).hasMessageContaining("Invalid object key");
        }
    }

    private static byte[] createContent(int size) {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        return content;
    }
}
