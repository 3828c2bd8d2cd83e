package io.schemafence.testkit.dataset;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Client traffic: writes and reads at fixed rates, and optionally a schema change every 3 seconds. */
public final class Traffic implements AutoCloseable {
    /** The kinds of request whose latencies are recorded apart. */
    public enum RequestKind {
        READ,
        WRITE,
        DDL
    }

    /** A backup, and the arguments of the {@link RowChecker} for its restore. */
    public record ObservedBackup(String id, List<StreamPrefix> expectedRows) {}

    private static final Duration SCHEMA_CHANGE_INTERVAL = Duration.ofSeconds(3);
    private static final double READS_PER_WRITE = 0.2;

    private final RowClient client;
    private final List<StreamPrefix> existingRows;
    private final RowStream stream;
    private final RequestSeries writes;
    private final RequestSeries reads;
    private final RequestSeries schemaChanges;
    private volatile ObjLongConsumer<RequestKind> latencyListener = (kind, nanos) -> {};

    /** Writes {@code stream}. Each read selects any write of {@code existingRows} or of the stream with equal probability. */
    public Traffic(RowClient client, List<StreamPrefix> existingRows, RowStream stream, double writesPerSecond) {
        this.client = client;
        this.existingRows = List.copyOf(existingRows);
        this.stream = stream;
        writes = new RequestSeries(
                "traffic-writes",
                writesPerSecond,
                sequence -> new RequestSeries.Request(client.writeRow(stream, sequence)),
                nanos -> latencyListener.accept(RequestKind.WRITE, nanos));
        reads = new RequestSeries(
                "traffic-reads",
                writesPerSecond * READS_PER_WRITE,
                index -> new RequestSeries.Request(readRandomRow()),
                nanos -> latencyListener.accept(RequestKind.READ, nanos));
        schemaChanges = new RequestSeries(
                "traffic-schema-changes",
                1.0 / SCHEMA_CHANGE_INTERVAL.toSeconds(),
                new SchemaChanges(client, stream)::startChange,
                nanos -> latencyListener.accept(RequestKind.DDL, nanos));
        writes.start();
        reads.start();
    }

    /** {@code listener} receives the latency of each request in nanoseconds, when it ends. */
    public void setLatencyListener(ObjLongConsumer<RequestKind> listener) {
        latencyListener = listener;
    }

    public void startSchemaChanges() {
        schemaChanges.start();
    }

    /** Returns the length of the longest prefix of the stream in which every write is acknowledged. */
    public long countAcknowledgedWrites() {
        return writes.countAcknowledgedRequests();
    }

    /** Runs {@code backup}, which returns an ID, and records the requests acknowledged before it and sent until its end. */
    public ObservedBackup observeBackup(Supplier<String> backup) {
        StreamPrefix initialPrefix = getPrefix();
        String id = backup.get();
        return new ObservedBackup(id, listExpectedRows(initialPrefix));
    }

    /** Returns the arguments of the {@link RowChecker} for a finished backup that started after {@code initialPrefix}. */
    public List<StreamPrefix> listExpectedRows(StreamPrefix initialPrefix) {
        StreamPrefix prefix = createPrefix(
                initialPrefix.rowCount(), initialPrefix.schemaChanges().acknowledgedCount());
        return Stream.concat(existingRows.stream(), Stream.of(prefix)).toList();
    }

    /** Returns the requests that were acknowledged and sent so far. */
    public StreamPrefix getPrefix() {
        return createPrefix(writes.countAcknowledgedRequests(), schemaChanges.countAcknowledgedRequests());
    }

    /** Returns the latencies, in nanoseconds, of the requests that ended since the previous call. */
    public Histogram drainLatencies(RequestKind kind) {
        return switch (kind) {
            case READ -> reads.drainLatencies();
            case WRITE -> writes.drainLatencies();
            case DDL -> schemaChanges.drainLatencies();
        };
    }

    private StreamPrefix createPrefix(long acknowledgedWriteCount, long acknowledgedChangeCount) {
        return new StreamPrefix(
                stream,
                new RequestCounts(acknowledgedWriteCount, writes.countSentRequests()),
                new RequestCounts(acknowledgedChangeCount, schemaChanges.countSentRequests()));
    }

    private CompletableFuture<?> readRandomRow() {
        long existingRowCount =
                existingRows.stream().mapToLong(StreamPrefix::rowCount).sum();
        long rowIndex = ThreadLocalRandom.current().nextLong(existingRowCount + writes.countSentRequests() + 1);
        for (StreamPrefix prefix : existingRows) {
            if (rowIndex < prefix.rowCount()) {
                return client.readRow(prefix.stream(), rowIndex);
            }
            rowIndex -= prefix.rowCount();
        }
        return client.readRow(stream, rowIndex);
    }

    @Override
    public void close() {
        List.of(writes, reads, schemaChanges).forEach(RequestSeries::close);
    }
}
