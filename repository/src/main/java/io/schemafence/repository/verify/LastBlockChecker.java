package io.schemafence.repository.verify;

import com.google.common.collect.Iterables;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Finds encrypted packs that were truncated after their last needed byte, but within its block. No reference records a
 * pack's length, so only a read of the last block shows that.
 */
public final class LastBlockChecker {
    private static final int BATCH_PACK_COUNT = 1000;

    private LastBlockChecker() {}

    /** Returns whether the byte before {@code endOffset} is in the last block of an object of {@code size} bytes, which is always short. */
    static boolean endsInLastBlock(ObjectStore store, long size, long endOffset) {
        return endOffset <= size && endOffset > size - size % store.getAuthenticatedBlockSize();
    }

    /** Returns the listed size of each pack whose last block is unreadable and holds one of {@code endOffsets}. */
    public static Map<NumberedKey, Integer> findTruncatedPacks(
            ObjectStore store,
            ToIntFunction<NumberedKey> listedSizes,
            Stream<Map.Entry<NumberedKey, Long>> endOffsets) {
        Map<NumberedKey, Integer> suspectSizes = new HashMap<>();
        endOffsets.forEach(reference -> {
            int size = listedSizes.applyAsInt(reference.getKey());
            if (endsInLastBlock(store, size, reference.getValue())) {
                suspectSizes.put(reference.getKey(), size);
            }
        });
        Map<NumberedKey, Integer> truncatedSizes = new ConcurrentHashMap<>();
        for (List<Map.Entry<NumberedKey, Integer>> packs :
                Iterables.partition(suspectSizes.entrySet(), BATCH_PACK_COUNT)) {
            StoreTasks.runConcurrently(store.getRequestExecutor(), packs, pack -> {
                if (isLastBlockLost(store, pack.getKey(), pack.getValue())) {
                    truncatedSizes.put(pack.getKey(), pack.getValue());
                }
            });
        }
        return truncatedSizes;
    }

    private static boolean isLastBlockLost(ObjectStore store, NumberedKey pack, int size) {
        try {
            // A truncation just after a block boundary is listed as one just before it, so the read goes beyond the
            // size.
            return store.readAtMost(pack.toString(), size - 1L, store.getAuthenticatedBlockSize()).length != 1;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return true;
        } catch (EncryptionKeyException e) {
            // A key that this host lacks is no evidence of damage.
            return false;
        }
    }
}
