package io.schemafence.agent.audit;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;

/** What is known of the objects of one key series, at 16 bytes each, indexed by their numbers. Not thread-safe. */
final class SeriesState {
    /** Acknowledged or observed since the last invalidation. */
    final BitSet known = new BitSet();

    /** Observed under a witness since the last invalidation. See {@link ObjectInventory}. */
    final BitSet verified = new BitSet();

    /** Missing, archived or too short when last observed. */
    final BitSet lost = new BitSet();

    long lastUsePassNumber;
    private Instant firstWriteTime = Instant.MAX;
    private int[] sizes = {};
    private int[] expectedSizes = {};
    private long[] writeSequences = {};

    int getSize(int number) {
        return number < sizes.length && !lost.get(number) ? sizes[number] : 0;
    }

    long sumSizes() {
        return Arrays.stream(sizes).asLongStream().sum();
    }

    /** Returns the size that the object must have, if it exists with a smaller one, and otherwise 0. */
    int getTruncatedLength(int number) {
        return lost.get(number) && sizes[number] > 0 ? expectedSizes[number] : 0;
    }

    /** Returns when the write was acknowledged, or 0 if another process wrote the object. */
    long getWriteSequence(int number) {
        return number < writeSequences.length ? writeSequences[number] : 0;
    }

    Instant getFirstWriteTime() {
        return firstWriteTime;
    }

    void recordWriteTime(Instant time) {
        firstWriteTime = Comparators.min(firstWriteTime, time);
    }

    void recordWrite(int number, int size, long sequence) {
        recordSize(number, size);
        writeSequences[number] = sequence;
        verified.clear(number);
    }

    boolean isSufficient(int number, int size) {
        return size > 0 && (number >= expectedSizes.length || size >= expectedSizes[number]);
    }

    /** {@code size} is 0 for an object that is missing or archived. */
    void recordSize(int number, int size) {
        ensureCapacity(number);
        lost.set(number, !isSufficient(number, size));
        known.set(number);
        sizes[number] = size;
        expectedSizes[number] = Math.max(expectedSizes[number], size);
    }

    /** Makes the verified objects unknown, except {@code retained}. */
    void expireObjects(BitSet retained) {
        BitSet expired = (BitSet) verified.clone();
        expired.andNot(retained);
        known.andNot(expired);
        verified.andNot(expired);
    }

    /** Returns whether this shows for the first time that the object is too short. */
    boolean expectSize(int number, int size) {
        ensureCapacity(number);
        expectedSizes[number] = Math.max(expectedSizes[number], size);
        boolean isNewLoss = sizes[number] > 0 && sizes[number] < size && !lost.get(number);
        if (isNewLoss) {
            lost.set(number);
        }
        return isNewLoss;
    }

    private void ensureCapacity(int number) {
        sizes = Ints.ensureCapacity(sizes, number + 1, number / 4);
        expectedSizes = Ints.ensureCapacity(expectedSizes, number + 1, number / 4);
        writeSequences = Longs.ensureCapacity(writeSequences, number + 1, number / 4);
    }
}
