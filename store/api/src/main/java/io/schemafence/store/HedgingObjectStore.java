package io.schemafence.store;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends a second copy of a request that is much slower than usual, and uses the first answer. The copies of a
 * write have different keys: see {@link ObjectWrites}. A conditional write has a fixed key, and is not hedged.
 */
public final class HedgingObjectStore extends ForwardingObjectStore {
    private static final int LARGE_READ_BYTES = 1 << 20;
    private static final int SLOW_LINK_BYTES_PER_SECOND = 1 << 20;
    private static final int MIN_TRANSFER_BYTES = 64 << 10;
    private static final Duration SMALL_WRITE_DELAY = Duration.ofMillis(300);
    /** An S3 request fails if its response takes longer. */
    private static final Duration MAX_DRAIN_TIME = Duration.ofSeconds(30);

    /** Half of the time after which a manager leaves out a node that sends nothing. */
    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(10);

    /** A large write that has waited longer for the link or the server shows a queue. */
    private static final Duration MAX_BLOCKED_TIME = Duration.ofMillis(500);

    private final ExecutorService executor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("store-request-%d")
            .build());
    private final Ticker ticker;
    private final RequestHedger smallReads;
    private final RequestHedger smallWrites;
    private final RequestHedger listings;
    private final RequestHedger largeReads;
    private final RequestHedger largeWrites;
    /** The estimated time at which the bytes of all large writes have left the socket buffers. */
    private final AtomicLong drainedNanos;

    private final AtomicLong slowWriteEndNanos;
    private final AtomicLong activeWriteCount = new AtomicLong();
    private final AtomicLong lastSendNanos = new AtomicLong();

    /** The threads that have sent a part of a large write's content, but not all of it. */
    private final Set<Thread> sendingThreads = ConcurrentHashMap.newKeySet();

    private final Map<TimedContent, Long> startNanosByLargeWrite = new ConcurrentHashMap<>();

    public HedgingObjectStore(ObjectStore delegate) {
        this(delegate, Ticker.systemTicker());
    }

    public HedgingObjectStore(ObjectStore delegate, Ticker ticker) {
        super(delegate);
        this.ticker = ticker;
        smallReads = new RequestHedger(executor, ticker, Duration.ofMillis(200), 8);
        smallWrites = new RequestHedger(executor, ticker, SMALL_WRITE_DELAY, 4);
        listings = new RequestHedger(executor, ticker, Duration.ofSeconds(1), 2);
        largeReads = new RequestHedger(executor, ticker, Duration.ofSeconds(2), 1);
        largeWrites = new RequestHedger(executor, ticker, Duration.ofSeconds(2), 1);
        drainedNanos = new AtomicLong(ticker.read());
        slowWriteEndNanos = new AtomicLong(ticker.read());
    }

    @Override
    public void put(String key, ObjectContent content) {
        if (content.getLength() < UploadLimiter.LARGE_WRITE_BYTES) {
            super.put(key, content);
            return;
        }
        long startNanos = ticker.read();
        AtomicLong sentBytes = new AtomicLong();
        Thread thread = Thread.currentThread();
        IntConsumer listener = byteCount -> {
            recordSend(startNanos);
            if (sentBytes.addAndGet(byteCount) < content.getLength()) {
                sendingThreads.add(thread);
            } else {
                sendingThreads.remove(thread);
            }
        };
        TimedContent timed = new TimedContent(content, ticker);
        startNanosByLargeWrite.put(timed, startNanos);
        try {
            super.put(key, new ObservedContent(timed, listener));
        } finally {
            startNanosByLargeWrite.remove(timed);
            sendingThreads.remove(thread);
        }
    }

    /** Hedges a large write only after a time in which none has sent a byte. A second copy of a slow write only adds load. */
    @Override
    public String hedgeWrite(String firstKey, long byteCount, Supplier<String> write) {
        activeWriteCount.incrementAndGet();
        try {
            if (byteCount < UploadLimiter.LARGE_WRITE_BYTES) {
                return hedgeSmallWrite(firstKey, byteCount, write);
            }
            return hedgeLargeWrite(firstKey, write);
        } finally {
            activeWriteCount.decrementAndGet();
        }
    }

    /** A write whose server has stopped reading cannot see the response, so it is hedged whatever the usual latency is. */
    private String hedgeLargeWrite(String firstKey, Supplier<String> write) {
        recordSend(ticker.read());
        Set<Thread> attemptThreads = ConcurrentHashMap.newKeySet();
        return largeWrites.executeWrite(
                firstKey,
                () -> {
                    attemptThreads.add(Thread.currentThread());
                    return write.get();
                },
                drainedNanos::get,
                () -> !Collections.disjoint(sendingThreads, attemptThreads)
                        && ticker.read() - lastSendNanos.get() >= SEND_TIMEOUT.toNanos());
    }

    /**
     * A small write fits in the socket buffers, so its progress is invisible. Its delay starts after the time that it
     * would need on a slow link that it shares with all active writes, and starts again when a slow small write ends, and
     * for as long as a large write is blocked.
     */
    private String hedgeSmallWrite(String firstKey, long byteCount, Supplier<String> write) {
        long startNanos = ticker.read();
        long transferNanos =
                TimeUnit.SECONDS.toNanos(Math.max(byteCount, MIN_TRANSFER_BYTES)) / SLOW_LINK_BYTES_PER_SECOND;
        return smallWrites.executeWrite(
                firstKey,
                () -> {
                    long attemptStartNanos = ticker.read();
                    String key = write.get();
                    if (ticker.read() - attemptStartNanos > SMALL_WRITE_DELAY.toNanos()) {
                        slowWriteEndNanos.set(ticker.read());
                    }
                    return key;
                },
                () -> {
                    if (hasBlockedLargeWrite()) {
                        slowWriteEndNanos.set(ticker.read());
                    }
                    return Math.max(startNanos, slowWriteEndNanos.get()) + activeWriteCount.get() * transferNanos;
                });
    }

    /** The time for which a write is paced does not count, so the upload of a base defers no hedge on a healthy link. */
    private boolean hasBlockedLargeWrite() {
        return startNanosByLargeWrite.entrySet().stream()
                .anyMatch(write -> ticker.read()
                                - write.getValue()
                                - write.getKey().getReadTime().toNanos()
                        > MAX_BLOCKED_TIME.toNanos());
    }

    /** Socket buffers can hold half of a pack, so they may need as long to drain as the write has taken since {@code startNanos}. */
    private void recordSend(long startNanos) {
        long nowNanos = ticker.read();
        lastSendNanos.set(nowNanos);
        drainedNanos.accumulateAndGet(nowNanos + Math.min(nowNanos - startNanos, MAX_DRAIN_TIME.toNanos()), Math::max);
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
    public List<Supplier<Stream<StoredObject>>> splitListing(String prefix, List<String> boundaryKeys) {
        return Lists.transform(
                getDelegate().splitListing(prefix, boundaryKeys),
                part -> () -> listings.executeRead(prefix, part::get));
    }

    @Override
    public void close() {
        executor.shutdownNow();
        super.close();
    }
}
