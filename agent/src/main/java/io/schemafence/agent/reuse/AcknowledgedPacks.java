package io.schemafence.agent.reuse;

import io.schemafence.repository.manifest.NumberedKey;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The local record of the packs whose write the store acknowledged, each with its index. A listing cannot replace it: a
 * write with an unknown outcome can be listed, and even read, without being durable. A lost record costs an upload.
 * Thread-safe.
 */
final class AcknowledgedPacks {
    /** A cached index without this suffix may have been written before its pack, and proves nothing. */
    private static final String SUFFIX = ".acknowledged";

    /** A record outside one backup's scope can belong to a concurrent backup, which may upload for days. */
    private static final Duration MAX_UNUSED_AGE = Duration.ofDays(7);

    private final LocalCache cache;
    private volatile Map<NumberedKey, long[]> slotPrefixes = Map.of();

    AcknowledgedPacks(LocalCache cache) {
        this.cache = cache;
    }

    void recordPack(String key, byte[] indexFrame) {
        cache.putValue(key + SUFFIX, indexFrame);
    }

    /** Returns what the last {@link ResumableExtents} has derived from the indexes. */
    Map<NumberedKey, long[]> getSlotPrefixes() {
        return slotPrefixes;
    }

    void setSlotPrefixes(Map<NumberedKey, long[]> prefixes) {
        slotPrefixes = prefixes;
    }

    Optional<byte[]> findIndexFrame(String key) {
        return cache.findValue(key + SUFFIX);
    }

    /**
     * Deletes the records that are not {@code needed}, if a segment has {@code described} their packs or they are old.
     * Returns the packs of the needed records.
     */
    Set<String> pruneRecords(Predicate<String> needed, Predicate<String> described) {
        Instant cutoff = Instant.now().minus(MAX_UNUSED_AGE);
        Set<String> neededKeys = new HashSet<>();
        cache.retainKeys(recordKey -> {
            if (!recordKey.endsWith(SUFFIX)) {
                return false;
            }
            String key = recordKey.replace(SUFFIX, "");
            if (needed.test(key)) {
                neededKeys.add(key);
                return true;
            }
            return !described.test(key) && cache.isWrittenAfter(recordKey, cutoff);
        });
        return neededKeys;
    }
}
