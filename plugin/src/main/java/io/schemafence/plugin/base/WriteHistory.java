package io.schemafence.plugin.base;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Bounds the timestamps of the writes that have reached a table's SSTables since a given time. Not thread-safe. */
final class WriteHistory {
    private static final int MAX_ENTRY_COUNT = 10;

    /** From an upper bound of arrival times in milliseconds to a lower bound of write timestamps. */
    private final NavigableMap<Long, Long> minTimestamps = new TreeMap<>();

    /** Merges the entries that are closest relative to their age, so that a recent time has a close bound. */
    void addWrites(long timeMillis, long minTimestamp) {
        minTimestamps.merge(timeMillis, minTimestamp, Math::min);
        if (minTimestamps.size() > MAX_ENTRY_COUNT) {
            long newestMillis = minTimestamps.lastKey();
            long closestMillis = Collections.min(
                    minTimestamps.headMap(newestMillis, false).keySet(),
                    Comparator.comparingDouble(
                            millis -> (minTimestamps.higherKey(millis) - millis) / (double) (newestMillis - millis)));
            minTimestamps.merge(minTimestamps.higherKey(closestMillis), minTimestamps.remove(closestMillis), Math::min);
        }
    }

    /** Returns {@code Long.MAX_VALUE} if there was no such write. */
    long findMinTimestampSince(long timeMillis) {
        return minTimestamps.tailMap(timeMillis, true).values().stream().reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns arguments of {@link #addWrites} that reproduce this history. */
    Map<Long, Long> listEntries() {
        return Map.copyOf(minTimestamps);
    }
}
