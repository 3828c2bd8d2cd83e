package io.schemafence.plugin.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.junit.ExpectedFailure;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimestampHistoriesTest {
    private static final int FLUSH_COUNT = 3000;
    private static final int GC_GRACE = 240;

    private final Random random = new Random(1);
    private final NavigableMap<Long, Long> exact = new TreeMap<>();
    private final TombstoneHistory tombstones = new TombstoneHistory();
    private final WriteHistory writes = new WriteHistory();

    @Test
    void purgeableTimestampIsAnUpperBoundThatStaysBelowCurrentWrites() {
        for (long time = 0; time < FLUSH_COUNT; time++) {
            long timestamp = time + random.nextInt(10);
            long deletionTime = time - random.nextInt(10);
            exact.merge(deletionTime, timestamp, Math::max);
            tombstones.addTombstones(deletionTime, timestamp);
            tombstones.advanceGcBefore(time - GC_GRACE);

            assertThat(tombstones.getMaxPurgeableTimestamp())
                    .isBetween(
                            exact.headMap(time - GC_GRACE, true).values().stream()
                                    .reduce(Long.MIN_VALUE, Math::max),
                            time - GC_GRACE / 2);
        }
    }

    @Test
    void raisedGcGraceLeavesTombstonesPurgeable() {
        tombstones.advanceGcBefore(100);
        tombstones.advanceGcBefore(0);
        tombstones.addTombstones(50, 7);

        assertThat(tombstones.getMaxPurgeableTimestamp()).isEqualTo(7);
    }

    /** journal/purged-tombstone-hides-write.md. The node purges an expired cell gc_grace_seconds after it was written. */
    @Test
    @ExpectedFailure("lower bound of the cell's write time")
    void writeTimeOfAFutureDatedCellFromAHintIsALowerBound() {
        long writeSeconds = 1_700_000_000;
        long timestamp = TimeUnit.SECONDS.toMicros(writeSeconds + 3600);
        long hintDeliverySeconds = writeSeconds + 7200;

        assertThat(PurgedTombstones.computeMinWriteSeconds(timestamp, timestamp, hintDeliverySeconds))
                .as("lower bound of the cell's write time")
                .isLessThanOrEqualTo(writeSeconds);
    }

    @Test
    void writeTimestampIsALowerBound() {
        for (long time = 0; time < FLUSH_COUNT; time++) {
            long timestamp = random.nextLong();
            exact.put(time, timestamp);
            writes.addWrites(time, timestamp);
            long start = time - random.nextInt(100);

            assertThat(writes.findMinTimestampSince(start))
                    .isLessThanOrEqualTo(
                            exact.tailMap(start, true).values().stream().reduce(Long.MAX_VALUE, Math::min));
        }
    }

    @Test
    void oldWriteStopsCountingForRecentTimes() {
        writes.addWrites(0, Long.MIN_VALUE);
        for (long time = 1; time < FLUSH_COUNT; time++) {
            writes.addWrites(time, time);

            assertThat(writes.findMinTimestampSince(Math.max(1, time - 2))).isGreaterThan(time - GC_GRACE / 2);
        }
    }
}
