package io.schemafence.repository.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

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
            store.put("object", buffer);
            Arrays.fill(buffer, (byte) 9);
            bufferReused.countDown();
            attemptsEnded.await();
            assertThat(store.get("object")).containsExactly(1, 2, 3);
        }
    }
}
