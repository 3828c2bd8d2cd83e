package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * An unbounded, reproducible sequence of writes with Zipf-distributed tables and partition keys. A row's number is the
 * sequence number of its insertion.
 */
public final class RowStream {
    private static final int KEY_COUNT = 10_000_000;
    private static final double KEY_EXPONENT = 0.7;
    private static final long FIRST_TIMESTAMP_MICROS = 1_700_000_000_000_000L;

    private final Dataset dataset;
    private final int id;
    private final int payloadBytes;
    private final int[] tableIndexes;

    /** The first {@code tableCount} rows go to one table each, so that every selected table changes. */
    public RowStream(Dataset dataset, int id, int tableCount, int payloadBytes) {
        checkArgument(tableCount > 0, "tableCount must be positive, but is %s", tableCount);
        checkArgument(payloadBytes > 0, "payloadBytes must be positive, but is %s", payloadBytes);
        this.dataset = dataset;
        this.id = id;
        this.payloadBytes = payloadBytes;
        // Weighted sampling without replacement: the tables with the earliest exponential arrival times.
        SplittableRandom random = createRandom(-1, 0);
        double[] arrivalTimes = IntStream.range(0, dataset.countPopulatedTables())
                .mapToDouble(index -> random.nextExponential() * (index + 1))
                .toArray();
        tableIndexes = IntStream.range(0, arrivalTimes.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> arrivalTimes[index]))
                .limit(tableCount)
                .mapToInt(index -> index)
                .sorted()
                .toArray();
    }

    public int getId() {
        return id;
    }

    int countTables() {
        return tableIndexes.length;
    }

    boolean isMixed() {
        return dataset.mixed();
    }

    WriteKind getKind(long sequence) {
        return isMixed() ? WriteKind.selectKind(sequence) : WriteKind.INSERT;
    }

    public boolean isIncrement(long sequence) {
        return getKind(sequence) == WriteKind.INCREMENT;
    }

    /** Returns the row that a write changes. The distance back to an overwritten or deleted row is Zipf-distributed. */
    public long getRowNumber(long sequence) {
        long rowNumber = sequence;
        while (getKind(rowNumber).changesEarlierRow()) {
            rowNumber -= (long) StrictMath.pow(
                    (double) rowNumber, createRandom(rowNumber, 3).nextDouble());
        }
        return rowNumber;
    }

    /** Timestamps follow the sequence, so that a row's final state depends neither on retries nor on arrival order. */
    static long toTimestamp(long sequence) {
        return FIRST_TIMESTAMP_MICROS + sequence;
    }

    static long toSequence(long timestamp) {
        return timestamp - FIRST_TIMESTAMP_MICROS;
    }

    public int getTableIndex(long rowNumber) {
        if (rowNumber < tableIndexes.length) {
            return tableIndexes[(int) rowNumber];
        }
        double exponent = createRandom(rowNumber, 0).nextDouble();
        return tableIndexes[(int) StrictMath.pow(tableIndexes.length + 1, exponent) - 1];
    }

    public long getKey(long rowNumber) {
        return (long) (KEY_COUNT * StrictMath.pow(createRandom(rowNumber, 1).nextDouble(), 1 / (1 - KEY_EXPONENT)));
    }

    /** Returns text in a mixed dataset, and otherwise incompressible bytes. */
    public ByteBuffer getPayload(long sequence) {
        byte[] payload = new byte[payloadBytes];
        SplittableRandom random = new SplittableRandom(getPayloadSeed(sequence));
        if (isMixed()) {
            TextGenerator.fillWithText(payload, random);
        } else {
            random.nextBytes(payload);
        }
        return ByteBuffer.wrap(payload);
    }

    /** Returns the seed of the {@link SplittableRandom} whose first bytes are an incompressible payload. */
    public long getPayloadSeed(long sequence) {
        return computeSeed(sequence, 2);
    }

    public int getPayloadBytes() {
        return payloadBytes;
    }

    private SplittableRandom createRandom(long sequence, int field) {
        return new SplittableRandom(computeSeed(sequence, field));
    }

    private long computeSeed(long sequence, int field) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(dataset.seed())
                .putInt(id)
                .putLong(sequence)
                .putInt(field)
                .hash()
                .asLong();
    }
}
