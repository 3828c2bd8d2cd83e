package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** An unbounded, reproducible sequence of distinct rows with Zipf-distributed tables and partition keys. */
public final class RowStream {
    private static final int KEY_COUNT = 10_000_000;
    private static final double KEY_EXPONENT = 0.7;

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

    public int getTableIndex(long sequence) {
        if (sequence < tableIndexes.length) {
            return tableIndexes[(int) sequence];
        }
        return tableIndexes[
                (int) StrictMath.pow(
                                tableIndexes.length + 1,
                                createRandom(sequence, 0).nextDouble())
                        - 1];
    }

    public long getKey(long sequence) {
        return (long) (KEY_COUNT * StrictMath.pow(createRandom(sequence, 1).nextDouble(), 1 / (1 - KEY_EXPONENT)));
    }

    /** Returns incompressible bytes. */
    public ByteBuffer getPayload(long sequence) {
        byte[] payload = new byte[payloadBytes];
        new SplittableRandom(getPayloadSeed(sequence)).nextBytes(payload);
        return ByteBuffer.wrap(payload);
    }

    /** Returns the seed of the {@link SplittableRandom} whose first bytes are the payload. */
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
