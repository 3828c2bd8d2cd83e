package io.schemafence.repository.store;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Sends a second copy of a request that is much slower than usual, and uses the first answer. Every hedged operation is
 * idempotent: both copies of a write carry the same content.
 */
public final class HedgingObjectStore extends ForwardingObjectStore {
    private static final int LARGE_READ_BYTES = 1 << 20;

    private final ExecutorService executor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("store-request-%d")
            .build());
    private final RequestHedger smallReads = new RequestHedger(executor, Duration.ofMillis(200), 8);
    private final RequestHedger smallWrites = new RequestHedger(executor, Duration.ofMillis(300), 4);
    private final RequestHedger listings = new RequestHedger(executor, Duration.ofSeconds(1), 2);
    private final RequestHedger largeReads = new RequestHedger(executor, Duration.ofSeconds(2), 1);
    private final RequestHedger largeWrites = new RequestHedger(executor, Duration.ofSeconds(2), 1);
    private volatile long lastLargeSendNanos;

    public HedgingObjectStore(ObjectStore delegate) {
        super(delegate);
    }

    @Override
    public void put(String key, ObjectContent content) {
        try (RevocableContent shared = new RevocableContent(content)) {
            if (content.getLength() < UploadLimiter.LARGE_WRITE_BYTES) {
                smallWrites.executeWrite(key, Executors.callable(() -> super.put(key, shared)));
            } else {
                putLargeObject(key, shared);
            }
        }
    }

    /** Hedges only after a time in which no large write has sent a byte. A second copy of a slow write only adds load. */
    private void putLargeObject(String key, ObjectContent content) {
        AtomicBoolean started = new AtomicBoolean();
        ObjectContent observed = new ObservedContent(content, byteCount -> {
            lastLargeSendNanos = System.nanoTime();
            started.set(true);
        });
        largeWrites.executeWrite(
                key,
                Executors.callable(() -> super.put(key, observed)),
                () -> started.get() ? lastLargeSendNanos : System.nanoTime());
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) {
        byte[] copy = content.clone();
        return smallWrites.executeWrite(key, () -> super.createIfAbsent(key, copy));
    }

    @Override
    public Optional<byte[]> find(String key) {
        return smallReads.executeRead(key, () -> super.find(key));
    }

    @Override
    public byte[] readAtMost(String key, long offset, int length) {
        return (length < LARGE_READ_BYTES ? smallReads : largeReads)
                .executeRead(key, () -> super.readAtMost(key, offset, length));
    }

    @Override
    public OptionalLong findSize(String key) {
        return smallReads.executeRead(key, () -> super.findSize(key));
    }

    /** Hedges the first page, which is the only one of most listings. */
    @Override
    public Stream<StoredObject> list(String prefix) {
        return listings.executeRead(prefix, () -> super.list(prefix));
    }

    @Override
    public void close() {
        executor.shutdownNow();
        super.close();
    }
}
