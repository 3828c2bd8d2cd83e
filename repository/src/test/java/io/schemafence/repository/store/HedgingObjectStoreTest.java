package io.schemafence.repository.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.encryption.Keysets;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HedgingObjectStoreTest {
    @Test
    void abandonedWriteCannotStoreAReusedBuffer() throws InterruptedException {
        CountDownLatch bufferReused = new CountDownLatch(1);
        CountDownLatch attemptsEnded = new CountDownLatch(2);
        AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
        ObjectStore stalling = new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public void put(String key, ObjectContent content) {
                if (isFirstAttempt.getAndSet(false)) {
                    Uninterruptibles.awaitUninterruptibly(bufferReused);
                }
                try {
                    super.put(key, content);
                } finally {
                    attemptsEnded.countDown();
                }
            }
        };
        try (ObjectStore store = new HedgingObjectStore(stalling)) {
            byte[] buffer = {1, 2, 3};
            String key = ObjectWrites.writeObject(store, "first", () -> "second", ObjectContent.of(buffer));
            Arrays.fill(buffer, (byte) 9);
            bufferReused.countDown();
            attemptsEnded.await();
            assertThat(store.list("")).extracting(StoredObject::key).containsExactly("second");
            assertThat(store.get(key)).containsExactly(1, 2, 3);
        }
    }

    @Test
    void stalledReadOfEncryptedObjectIsHedged(@TempDir Path directory) throws Exception {
        AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
        CountDownLatch readEnded = new CountDownLatch(1);
        ObjectStore stalling = new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public InputStream openRange(String key, long offset, long length) {
                if (isFirstAttempt.getAndSet(false)) {
                    assertThat(Uninterruptibles.awaitUninterruptibly(readEnded, Duration.ofMinutes(1)))
                            .isTrue();
                }
                return super.openRange(key, offset, length);
            }
        };
        Path keyFile = directory.resolve("key.json");
        Keysets.createKeyFile(keyFile);
        try (ObjectStore store = new EncryptingObjectStore(new HedgingObjectStore(stalling), keyFile)) {
            store.put("object", new byte[] {1, 2, 3});
            assertThat(store.readRange("object", 1, 2)).containsExactly(2, 3);
        } finally {
            readEnded.countDown();
        }
    }
}
