package io.schemafence.testkit.dataset;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Open-loop client traffic: writes and reads at fixed rates, and a schema change every 3 seconds. Latency runs from a request's scheduled time, so a stall counts against every request that it delays.
 */
public final class Traffic implements AutoCloseable {
    /** The kinds of request whose latencies are recorded apart. */
    public enum RequestKind {
        READ,
        WRITE,
        DDL
    }

    private static final Duration SCHEMA_CHANGE_INTERVAL = Duration.ofSeconds(3);
    private static final int MAX_PENDING_REQUESTS = 1000;
    private static final double READS_PER_WRITE = 0.2;

    private final RowClient client;
    private final List<StreamPrefix> existingRows;
    private final RowStream stream;
    private final Map<RequestKind, Recorder> recorders = new EnumMap<>(RequestKind.class);
    private final List<Thread> threads = new ArrayList<>();
    private final NavigableSet<Long> unacknowledged = new ConcurrentSkipListSet<>(List.of(0L));

    /** Writes {@code stream}. Each read selects any row of {@code existingRows} or of the stream with equal probability. */
    public Traffic(RowClient client, List<StreamPrefix> existingRows, RowStream stream, double writesPerSecond) {
        this.client = client;
        this.existingRows = List.copyOf(existingRows);
        this.stream = stream;
        startRequests(RequestKind.WRITE, writesPerSecond, this::writeRow);
        startRequests(RequestKind.READ, writesPerSecond * READS_PER_WRITE, index -> readRandomRow());
        startRequests(RequestKind.DDL, 1.0 / SCHEMA_CHANGE_INTERVAL.toSeconds(), this::changeSchema);
    }

    /** Returns the longest prefix of the stream in which every write is acknowledged. */
    public StreamPrefix getAcknowledgedPrefix() {
        return new StreamPrefix(stream, unacknowledged.first());
    }

    /** Returns the latencies, in nanoseconds, of the requests that ended since the previous call. */
    public Histogram drainLatencies(RequestKind kind) {
        return getRecorder(kind).getIntervalHistogram();
    }

    private Recorder getRecorder(RequestKind kind) {
        return recorders.computeIfAbsent(kind, key -> new Recorder(3));
    }

    private CompletableFuture<?> writeRow(long sequence) {
        unacknowledged.add(sequence + 1);
        return client.writeRow(stream, sequence).thenRun(() -> unacknowledged.remove(sequence));
    }

    private CompletableFuture<?> readRandomRow() {
        long existingRowCount =
                existingRows.stream().mapToLong(StreamPrefix::rowCount).sum();
        long rowIndex = ThreadLocalRandom.current().nextLong(existingRowCount + unacknowledged.first() + 1);
        for (StreamPrefix prefix : existingRows) {
            if (rowIndex < prefix.rowCount()) {
                return client.readRow(prefix.stream(), rowIndex);
            }
            rowIndex -= prefix.rowCount();
        }
        return client.readRow(stream, rowIndex);
    }

    private CompletableFuture<?> changeSchema(long index) {
        String table = Dataset.getQualifiedName(stream.getTableIndex(Integer.MAX_VALUE + index / 3));
        String column = "extra_" + stream.getId() + "_" + index / 3;
        String change = switch ((int) (index % 3)) {
            case 0 -> "ADD IF NOT EXISTS " + column + " text";
            case 1 -> "WITH comment = '" + column + "'";
            default -> "DROP IF EXISTS " + column;
        };
        return client.executeStatement("ALTER TABLE " + table + " " + change);
    }

    private void startRequests(RequestKind kind, double requestsPerSecond, LongFunction<CompletableFuture<?>> request) {
        Recorder recorder = getRecorder(kind);
        Thread thread = new Thread(() -> sendRequests(recorder, requestsPerSecond, request), "traffic-" + kind);
        threads.add(thread);
        thread.start();
    }

    private static void sendRequests(
            Recorder recorder, double requestsPerSecond, LongFunction<CompletableFuture<?>> request) {
        Semaphore permits = new Semaphore(MAX_PENDING_REQUESTS);
        long startNanos = System.nanoTime();
        long index = 0;
        while (!Thread.currentThread().isInterrupted()) {
            long scheduledNanos = startNanos + (long) (index * 1e9 / requestsPerSecond);
            if (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                continue;
            }
            permits.acquireUninterruptibly();
            var unused = request.apply(index++).whenComplete((result, failure) -> {
                recorder.recordValue(System.nanoTime() - scheduledNanos);
                permits.release();
            });
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
}
