package io.schemafence.testkit.dataset;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.google.common.util.concurrent.RateLimiter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Writes to the table of one {@link TableKind} at QUORUM without retries, and checks a restore against the times of the
 * acknowledgements. Write n is a new row in a partition from a Zipf distribution, or adds 1 to a counter. Thread-safe.
 */
public final class KindWriter {
    private static final int CONCURRENCY = 64;
    private static final int PARTITION_COUNT = 100_000;

    /** One in this many rows of {@link TableKind#EXPIRING} outlives the check. */
    private static final int LASTING_ROW_PERIOD = 8;

    private static final int LASTING_TTL_SECONDS = 86_400;

    private final TableKind kind;
    private final long seed;
    private final int rowBytes;
    private final boolean reusesCounters;
    private final Map<Integer, Long> repeatCounts = new ConcurrentHashMap<>();

    /** By sequence number. 0 until the write is acknowledged. */
    private long[] acknowledgedMillis = new long[1024];

    private int sentCount;

    /** Without {@code reusesCounters}, each counter gets one increment, because a crash of its leader can lose earlier ones in Cassandra itself. */
    public KindWriter(TableKind kind, long seed, int rowBytes, boolean reusesCounters) {
        this.kind = kind;
        this.seed = seed;
        this.rowBytes = rowBytes;
        this.reusesCounters = reusesCounters && kind.isCounter();
    }

    public TableKind getKind() {
        return kind;
    }

    /** Returns once {@code isDone} holds and every write has been answered. */
    public void writeUntil(RowClient client, int writesPerSecond, BooleanSupplier isDone) {
        RateLimiter limiter = RateLimiter.create(writesPerSecond);
        Semaphore permits = new Semaphore(CONCURRENCY);
        if (kind == TableKind.DELETED_COUNTER) {
            var unused = client.executeStatement("DELETE FROM " + kind.getTable() + " WHERE p = -1")
                    .join();
        }
        while (!isDone.getAsBoolean()) {
            limiter.acquire();
            permits.acquireUninterruptibly();
            int sequence = allocateSequence();
            var unused = sendWrite(client, sequence).whenComplete((result, failure) -> {
                if (failure == null) {
                    recordAcknowledgement(sequence);
                }
                permits.release();
            });
        }
        permits.acquireUninterruptibly(CONCURRENCY);
    }

    /** Makes the check accept the increments that Cassandra has applied twice in the source, as during a schema change. */
    public void acceptRepeatedIncrements(RowClient source) {
        if (kind.isCounter() && !reusesCounters) {
            // Only the leader may have the second application.
            SimpleStatement query = SimpleStatement.newInstance("SELECT c, v FROM " + kind.getTable())
                    .setConsistencyLevel(ConsistencyLevel.ALL);
            source.scanRows(query, row -> {
                if (row.getLong(1) > 1) {
                    repeatCounts.put(row.getInt(0), row.getLong(1) - 1);
                }
            });
        }
    }

    public synchronized long countAcknowledged() {
        return Arrays.stream(acknowledgedMillis).filter(millis -> millis > 0).count();
    }

    /** Throws unless the table has each write that was acknowledged before {@code time}, and none that was not sent. Returns the number of the former. */
    public synchronized int checkTable(RowClient client, Instant time) {
        int rowCount = reusesCounters ? PARTITION_COUNT : sentCount;
        long[] requiredCounts = new long[rowCount];
        long[] sentCounts = new long[rowCount];
        for (int sequence = 0; sequence < sentCount; sequence++) {
            sentCounts[getRowIndex(sequence)]++;
            if (acknowledgedMillis[sequence] > 0
                    && acknowledgedMillis[sequence] < time.toEpochMilli()
                    && isLasting(sequence)) {
                requiredCounts[getRowIndex(sequence)]++;
            }
        }
        repeatCounts.forEach((index, count) -> sentCounts[index] += count);
        Differences differences = new Differences();
        compareRows(client, kind.getTable(), requiredCounts, sentCounts, differences);
        if (kind == TableKind.VIEWED) {
            compareRows(client, kind.getTable() + "_view", requiredCounts, sentCounts, differences);
        }
        differences.requireNone();
        return (int) Arrays.stream(requiredCounts).sum();
    }

    private void compareRows(
            RowClient client, String table, long[] requiredCounts, long[] sentCounts, Differences differences) {
        long[] foundCounts = new long[sentCounts.length];
        client.scanRows("SELECT p, c, v FROM " + table, row -> {
            int index = row.getInt(1);
            if (index < 0
                    || index >= foundCounts.length
                    || row.getInt(0) != getPartition(index)
                    || !(kind.isCounter() || createValue(index).equals(row.getByteBuffer(2)))) {
                differences.addDifference(
                        "%s has the row (%s, %s), which was not written", table, row.getInt(0), index);
            } else {
                foundCounts[index] += kind.isCounter() ? row.getLong(2) : 1;
            }
        });
        for (int index = 0; index < foundCounts.length; index++) {
            if (foundCounts[index] < requiredCounts[index] || foundCounts[index] > sentCounts[index]) {
                differences.addDifference(
                        "row %s of %s has %s writes, expected from %s to %s",
                        index, table, foundCounts[index], requiredCounts[index], sentCounts[index]);
            }
        }
    }

    private CompletableFuture<?> sendWrite(RowClient client, int sequence) {
        int index = getRowIndex(sequence);
        int partition = getPartition(index);
        String table = kind.getTable();
        String insert = "INSERT INTO " + table + " (p, c, v) VALUES (?, ?, ?)";
        return switch (kind) {
            case COUNTER, DELETED_COUNTER ->
                client.executeOnce("UPDATE " + table + " SET v = v + 1 WHERE p = ? AND c = ?", partition, index);
            case EXPIRING ->
                client.executeOnce(
                        insert + " USING TTL ?",
                        partition,
                        index,
                        createValue(index),
                        isLasting(sequence) ? LASTING_TTL_SECONDS : TableKind.TTL_SECONDS);
            // A replica that misses the deletion of a written row would return it once the others have purged that.
            case PURGING ->
                client.executeOnce(
                        "BEGIN UNLOGGED BATCH " + insert + "; DELETE FROM " + table
                                + " WHERE p = ? AND c = ?; APPLY BATCH",
                        partition,
                        index,
                        createValue(index),
                        partition,
                        -1 - index);
            case PLAIN, VIEWED, NOT_DURABLE, ACCORD -> client.executeOnce(insert, partition, index, createValue(index));
        };
    }

    private boolean isLasting(int sequence) {
        return kind != TableKind.EXPIRING || sequence % LASTING_ROW_PERIOD == 0;
    }

    private int getRowIndex(int sequence) {
        return reusesCounters ? drawZipf(sequence) : sequence;
    }

    private int getPartition(int rowIndex) {
        return reusesCounters ? rowIndex : drawZipf(rowIndex);
    }

    private int drawZipf(int number) {
        return (int) Math.pow(PARTITION_COUNT, createRandom(number).nextDouble()) - 1;
    }

    private ByteBuffer createValue(int rowIndex) {
        byte[] bytes = new byte[rowBytes];
        createRandom(rowIndex).nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    private SplittableRandom createRandom(int number) {
        return new SplittableRandom(seed << Integer.SIZE | number);
    }

    private synchronized int allocateSequence() {
        if (sentCount == acknowledgedMillis.length) {
            acknowledgedMillis = Arrays.copyOf(acknowledgedMillis, 2 * sentCount);
        }
        return sentCount++;
    }

    private synchronized void recordAcknowledgement(int sequence) {
        acknowledgedMillis[sequence] = System.currentTimeMillis();
    }
}
