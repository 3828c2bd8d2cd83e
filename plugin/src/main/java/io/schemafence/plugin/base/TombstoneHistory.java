package io.schemafence.plugin.base;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Bounds the write timestamps of a table's tombstones that have passed gc_grace_seconds. Not thread-safe. */
final class TombstoneHistory {
    private static final int MAX_ENTRY_COUNT = 16;

    /** From a lower bound of deletion times in seconds to an upper bound of write timestamps. */
    private final NavigableMap<Long, Long> maxTimestamps = new TreeMap<>();

    private long gcBeforeSeconds = Long.MIN_VALUE;
    private long maxPurgeableTimestamp = Long.MIN_VALUE;

    void addTombstones(long minDeletionSeconds, long maxTimestamp) {
        if (isPurgeable(minDeletionSeconds)) {
            maxPurgeableTimestamp = Math.max(maxPurgeableTimestamp, maxTimestamp);
            return;
        }
        maxTimestamps.merge(minDeletionSeconds, maxTimestamp, Math::max);
        if (maxTimestamps.size() > MAX_ENTRY_COUNT) {
            long closestSeconds = Collections.min(
                    maxTimestamps.tailMap(maxTimestamps.firstKey(), false).keySet(),
                    Comparator.comparingLong(seconds -> seconds - maxTimestamps.lowerKey(seconds)));
            maxTimestamps.merge(
                    maxTimestamps.lowerKey(closestSeconds), maxTimestamps.remove(closestSeconds), Math::max);
        }
    }

    /** The limit never falls, because a running compaction keeps the gc_grace_seconds with which it started. */
    void advanceGcBefore(long seconds) {
        gcBeforeSeconds = Math.max(gcBeforeSeconds, seconds);
        Map<Long, Long> purgeable = maxTimestamps.headMap(gcBeforeSeconds, true);
        maxPurgeableTimestamp = purgeable.values().stream().reduce(maxPurgeableTimestamp, Math::max);
        purgeable.clear();
    }

    boolean isPurgeable(long deletionSeconds) {
        return deletionSeconds <= gcBeforeSeconds;
    }

    /** Returns {@code Long.MIN_VALUE} if no tombstone is purgeable. */
    long getMaxPurgeableTimestamp() {
        return maxPurgeableTimestamp;
    }
}
