package io.schemafence.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.encryption.Keysets;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HedgingObjectStoreTest {
    private static final Duration INITIAL_HEDGE_DELAY = Duration.ofSeconds(8);

    private static final class ManualTicker extends Ticker {
        private final AtomicLong nanos = new AtomicLong();

        @Override
        public long read() {
            return nanos.get();
        }

        void advanceTime(Duration duration) {
            nanos.addAndGet(duration.toNanos());
        }
    }

    /** Takes {@code sendDuration} to read the content of the key "stalled", or half of that of "blocked", and acknowledges neither. */
    private static final class StallingStore extends ForwardingObjectStore {
        final ManualTicker ticker = new ManualTicker();
        final CountDownLatch contentSent = new CountDownLatch(1);
        private final CountDownLatch closed = new CountDownLatch(1);
        private final Duration sendDuration;

        StallingStore(Duration sendDuration) {
            super(new MemoryObjectStore());
            this.sendDuration = sendDuration;
        }

        @Override
        public void put(String key, ObjectContent content) {
            if (key.equals("stalled")) {
                ticker.advanceTime(sendDuration);
                super.put(key, content);
                contentSent.countDown();
                Uninterruptibles.awaitUninterruptibly(closed);
            } else if (key.equals("blocked")) {
                ticker.advanceTime(sendDuration);
                try (InputStream input = content.openStream()) {
                    input.skipNBytes(content.getLength() / 2);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                contentSent.countDown();
                Uninterruptibles.awaitUninterruptibly(closed);
            } else {
                super.put(key, content);
            }
        }

        @Override
        public void close() {
            closed.countDown();
        }
    }

    @Test
    @Timeout(60)
    void slowWriteIsNotHedgedWhileItsSocketBuffersDrain() throws Exception {
        Duration sendDuration = Duration.ofSeconds(20);
        StallingStore stalling = new StallingStore(sendDuration);
        try (ObjectStore store = new HedgingObjectStore(stalling, stalling.ticker)) {
            Future<String> key = CompletableFuture.supplyAsync(() -> writeLargeObject(store, "stalled"));
            stalling.contentSent.await();
            while (!key.isDone()) {
                stalling.ticker.advanceTime(Duration.ofSeconds(1));
                Thread.sleep(50);
            }

            assertThat(key.get()).isEqualTo("stalled-hedge");
            assertThat(Duration.ofNanos(stalling.ticker.read()))
                    .isGreaterThanOrEqualTo(sendDuration.multipliedBy(2).plus(INITIAL_HEDGE_DELAY));
        }
    }

    @Test
    @Timeout(60)
    void fastWritesDoNotExtendTheDelayOfAStalledWrite() throws Exception {
        StallingStore stalling = new StallingStore(Duration.ZERO);
        try (ObjectStore store = new HedgingObjectStore(stalling, stalling.ticker)) {
            Future<String> key = CompletableFuture.supplyAsync(() -> writeLargeObject(store, "stalled"));
            stalling.contentSent.await();
            for (int index = 0; index < 10; index++) {
                stalling.ticker.advanceTime(Duration.ofSeconds(1));
                assertThat(writeLargeObject(store, "fast-" + index)).isEqualTo("fast-" + index);
            }
            assertThat(key).isNotDone();

            stalling.ticker.advanceTime(INITIAL_HEDGE_DELAY);

            assertThat(key.get()).isEqualTo("stalled-hedge");
        }
    }

    @Test
    void slowWriteThatBlocksInItsBodyIsHedgedBeforeTheManagersTimeout() throws InterruptedException {
        StallingStore stalling = new StallingStore(Duration.ofSeconds(7));
        try (ObjectStore store = new HedgingObjectStore(stalling, stalling.ticker)) {
            Future<String> key = CompletableFuture.supplyAsync(() -> writeLargeObject(store, "blocked"));
            stalling.contentSent.await();

            stalling.ticker.advanceTime(Duration.ofSeconds(10));

            assertThat(key).succeedsWithin(Duration.ofSeconds(60)).isEqualTo("blocked-hedge");
        }
    }

    /** The initial delay is 1.2 s, and the write needs 1 s on a slow link. */
    @Test
    void smallWriteIsHedgedOnlyAfterItsTimeOnASlowLink() throws InterruptedException {
        StallingStore stalling = new StallingStore(Duration.ofSeconds(2));
        try (ObjectStore store = new HedgingObjectStore(stalling, stalling.ticker)) {
            Future<String> key = startWrite(store, "stalled", UploadLimiter.LARGE_WRITE_BYTES - 1);
            stalling.contentSent.await();
            assertThatThrownBy(() -> key.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

            stalling.ticker.advanceTime(Duration.ofSeconds(1));

            assertThat(key).succeedsWithin(Duration.ofSeconds(60)).isEqualTo("stalled-hedge");
        }
    }

    /** journal/small-packs-hedged-on-slow-link.md */
    @Test
    void smallWriteIsNotHedgedWhileASlowLargeWriteFillsTheLink() throws InterruptedException {
        StallingStore stalling = new StallingStore(Duration.ofSeconds(5));
        try (ObjectStore store = new HedgingObjectStore(stalling, stalling.ticker)) {
            var unused = startWrite(store, "blocked", UploadLimiter.LARGE_WRITE_BYTES);
            stalling.contentSent.await();

            Future<String> key = startWrite(store, "stalled", 1);

            assertThatThrownBy(() -> key.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        }
    }

    @Test
    void smallWriteIsHedgedBesideAPacedLargeWrite() throws InterruptedException {
        StallingStore stalling = new StallingStore(Duration.ofSeconds(5));
        CountDownLatch paced = new CountDownLatch(1);
        CountDownLatch ended = new CountDownLatch(1);
        ObjectContent content =
                new ObservedContent(ObjectContent.of(new byte[UploadLimiter.LARGE_WRITE_BYTES]), byteCount -> {
                    if (byteCount > 0) {
                        paced.countDown();
                        Uninterruptibles.awaitUninterruptibly(ended);
                    }
                });
        try (ObjectStore store = new HedgingObjectStore(stalling, stalling.ticker)) {
            new Thread(() -> store.put("paced", content)).start();
            paced.await();

            assertThat(startWrite(store, "stalled", 1))
                    .succeedsWithin(Duration.ofSeconds(60))
                    .isEqualTo("stalled-hedge");
        } finally {
            ended.countDown();
        }
    }

    private static Future<String> startWrite(ObjectStore store, String key, int byteCount) {
        return CompletableFuture.supplyAsync(
                () -> writeObject(store, key, byteCount), task -> new Thread(task).start());
    }

    private static String writeLargeObject(ObjectStore store, String key) {
        return writeObject(store, key, UploadLimiter.LARGE_WRITE_BYTES);
    }

    private static String writeObject(ObjectStore store, String key, int byteCount) {
        return ObjectWrites.writeObject(store, key, () -> key + "-hedge", ObjectContent.of(new byte[byteCount]));
    }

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
