package io.schemafence.repository.store;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Sends a second copy of a request that is much slower than usual, and uses the first answer. Every hedged operation is
 * idempotent: both copies of a write carry the same content.
 */
public final class HedgingObjectStore extends ForwardingObjectStore {
    private static final int LARGE_TRANSFER_SIZE = 1 << 20;

    private final ExecutorService executor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("store-request-%d")
            .build());
    private final RequestHedger smallReads = new RequestHedger(executor, Duration.ofMillis(200), 8);
    private final RequestHedger smallWrites = new RequestHedger(executor, Duration.ofMillis(300), 4);
    private final RequestHedger listings = new RequestHedger(executor, Duration.ofSeconds(1), 2);
    private final RequestHedger largeTransfers = new RequestHedger(executor, Duration.ofSeconds(2), 1);

    public HedgingObjectStore(ObjectStore delegate) {
        super(delegate);
    }

    @Override
    public void put(String key, ObjectContent content) {
        try (RevocableContent shared = new RevocableContent(content)) {
            (content.getLength() < LARGE_TRANSFER_SIZE ? smallWrites : largeTransfers).executeWrite(key, () -> {
                super.put(key, shared);
                return true;
            });
        }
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
        return (length < LARGE_TRANSFER_SIZE ? smallReads : largeTransfers)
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
