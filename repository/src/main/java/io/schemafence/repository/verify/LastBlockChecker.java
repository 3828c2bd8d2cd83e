package io.schemafence.repository.verify;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Finds encrypted packs that were truncated after their last needed byte, but within its block. No reference records a
 * pack's length, so only a read of the last block shows that. A pack is read again if its size changes. Thread-safe.
 */
public final class LastBlockChecker {
    private static final int BATCH_PACK_COUNT = 1000;
    private static final Duration CACHE_EXPIRY = Duration.ofDays(2);
    private static final int[] NO_SIZES = {};

    private final ObjectStore store;

    /** The sizes at which packs were read, indexed by their numbers. */
    private final Cache<String, int[]> checkedSizesByPrefix =
            CacheBuilder.newBuilder().expireAfterAccess(CACHE_EXPIRY).build();

    public LastBlockChecker(ObjectStore store) {
        this.store = store;
    }

    /** Returns whether the byte before {@code endOffset} is in the last block of an object of {@code size} bytes, which is always short. */
    static boolean endsInLastBlock(ObjectStore store, long size, long endOffset) {
        return endOffset <= size && endOffset > size - size % store.getAuthenticatedBlockSize();
    }

    /** Returns the listed size of each pack whose last block is unreadable and holds the end of one of {@code packLengths}. */
    Map<String, Long> findTruncatedPacks(ObjectListing listing, Stream<Map.Entry<NumberedKey, Long>> packLengths) {
        ReferencedObjects unchecked = new ReferencedObjects();
        packLengths.forEach(reference -> {
            int size = listing.getSize(reference.getKey());
            if (endsInLastBlock(store, size, reference.getValue()) && getCheckedSize(reference.getKey()) != size) {
                unchecked.add(reference.getKey());
            }
        });
        Map<String, Long> sizesByKey = new ConcurrentHashMap<>();
        Iterators.partition(unchecked.streamNumberedKeys().iterator(), BATCH_PACK_COUNT)
                .forEachRemaining(packs -> StoreTasks.runConcurrently(store.getRequestExecutor(), packs, pack -> {
                    int size = listing.getSize(pack);
                    if (isLastBlockLost(pack, size)) {
                        sizesByKey.put(pack.toString(), (long) size);
                    } else {
                        putCheckedSize(pack, size);
                    }
                }));
        return sizesByKey;
    }

    private boolean isLastBlockLost(NumberedKey pack, int size) {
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

    private int[] getCheckedSizes(NumberedKey pack) {
        return Objects.requireNonNullElse(checkedSizesByPrefix.getIfPresent(pack.prefix()), NO_SIZES);
    }

    private synchronized int getCheckedSize(NumberedKey pack) {
        int[] sizes = getCheckedSizes(pack);
        return pack.number() < sizes.length ? sizes[pack.number()] : 0;
    }

    private synchronized void putCheckedSize(NumberedKey pack, int size) {
        int[] sizes = Ints.ensureCapacity(getCheckedSizes(pack), pack.number() + 1, pack.number() / 2);
        sizes[pack.number()] = size;
        checkedSizesByPrefix.put(pack.prefix(), sizes);
    }
}
