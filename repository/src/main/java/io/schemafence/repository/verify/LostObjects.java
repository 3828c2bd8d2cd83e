package io.schemafence.repository.verify;

import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.List;
import java.util.Map;

/** Asks the store whether objects that were acknowledged still exist. An object whose copy exists is not lost. */
public final class LostObjects {
    private LostObjects() {}

    /** Returns those of {@code keys} whose first byte is absent or corrupt, with one request for each. */
    public static List<String> findLostKeys(ObjectStore store, List<String> keys) {
        return findLostKeys(store, keys, Map.of());
    }

    /** Like {@link #findLostKeys(ObjectStore, List)}, but reads the last needed byte of the keys in {@code neededLengths}. */
    static List<String> findLostKeys(ObjectStore store, List<String> keys, Map<String, Long> neededLengths) {
        return StoreTasks.mapConcurrently(
                        store.getRequestExecutor(),
                        keys,
                        key -> isLost(store, key, neededLengths.getOrDefault(key, 1L) - 1)
                                ? List.of(key)
                                : List.<String>of())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /**
     * Returns whether {@code key} or its copy exists, without reading it. An erasure-coded store reads a whole block of 1 MiB for one
     * byte, so use this where every node of a large cluster asks.
     */
    public static boolean exists(ObjectStore store, String key) {
        try {
            var unused = MetadataCopies.readWithFallback(
                    key,
                    candidate -> store.findSize(candidate).orElseThrow(() -> new ObjectNotFoundException(candidate)));
            return true;
        } catch (ObjectNotFoundException e) {
            return false;
        }
    }

    private static boolean isLost(ObjectStore store, String key, long offset) {
        try {
            var unused = MetadataCopies.readWithFallback(key, candidate -> store.readRange(candidate, offset, 1));
            return false;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return true;
        }
    }
}
