package io.schemafence.agent.reuse;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.schemafence.agent.source.FilePosition;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.PackIndex;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.ObjectNotFoundException;
import io.schemafence.repository.store.ObjectStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds extents in the packs of interrupted uploads, which no manifest names. It keeps eight bytes for each extent: a
 * part of its hash and the index of its pack. A hit is confirmed against the pack's own index.
 */
final class ResumableExtents {
    private static final Logger LOG = LoggerFactory.getLogger(ResumableExtents.class);
    private static final long PACK_INDEX_MASK = (1L << 24) - 1;
    private static final int MAX_PARSED_EXTENTS = 50_000;
    private static final int CONCURRENT_READS = 16;

    private final Function<NumberedKey, Optional<byte[]>> frameReader;
    private final List<NumberedKey> packs;
    private final long[] sortedSlots;
    private final LoadingCache<NumberedKey, Map<FilePosition, Extent>> parsedIndexes;

    /** Reads the index of each of {@code packs}, from {@code localCache} if it is there. */
    ResumableExtents(
            ObjectStore store,
            LocalCache localCache,
            ObjectListing listing,
            List<NumberedKey> packs,
            Executor executor) {
        this.packs = packs;
        this.frameReader = pack -> readFrame(store, localCache, pack.toString(), listing.getSize(pack));
        this.parsedIndexes = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(MAX_PARSED_EXTENTS)
                .weigher((NumberedKey pack, Map<FilePosition, Extent> extents) -> extents.size() + 100)
                .build(CacheLoader.from(pack -> parseIndex(pack, frameReader.apply(pack))));
        LongStream.Builder slots = LongStream.builder();
        int packIndex = 0;
        for (List<NumberedKey> batch : Lists.partition(packs, CONCURRENT_READS)) {
            List<CompletableFuture<Optional<byte[]>>> frames = batch.stream()
                    .map(pack -> CompletableFuture.supplyAsync(() -> frameReader.apply(pack), executor))
                    .toList();
            for (CompletableFuture<Optional<byte[]>> frame : frames) {
                for (FilePosition position :
                        parseIndex(packs.get(packIndex), frame.join()).keySet()) {
                    slots.add(computeSlotPrefix(position) | packIndex);
                }
                packIndex++;
            }
        }
        this.sortedSlots = slots.build().toArray();
        Arrays.sort(sortedSlots);
    }

    /** Returns a stored extent that starts at {@code position}. */
    Optional<Extent> findExtent(FilePosition position) {
        if (sortedSlots.length == 0) {
            return Optional.empty();
        }

        long prefix = computeSlotPrefix(position);
        int found = Arrays.binarySearch(sortedSlots, prefix);
        for (int i = found < 0 ? ~found : found;
                i < sortedSlots.length && (sortedSlots[i] & ~PACK_INDEX_MASK) == prefix;
                i++) {
            NumberedKey pack = packs.get((int) (sortedSlots[i] & PACK_INDEX_MASK));
            Extent extent = parsedIndexes.getUnchecked(pack).get(position);
            if (extent != null) {
                return Optional.of(Extents.withKey(extent, pack.toString()));
            }
        }
        return Optional.empty();
    }

    private static Optional<byte[]> readFrame(ObjectStore store, LocalCache localCache, String key, long size) {
        try {
            return Optional.of(localCache.getValue(key, () -> PackIndexes.readFrame(store, key, size)));
        } catch (CorruptObjectException | ObjectNotFoundException e) {
            LOG.warn("Not resuming from a pack: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private static Map<FilePosition, Extent> parseIndex(NumberedKey pack, Optional<byte[]> frame) {
        Map<FilePosition, Extent> extents = new HashMap<>();
        frame.ifPresent(bytes -> Blobs.parseMessage(pack.toString(), bytes, PackIndex.parser())
                .getExtentsList()
                .forEach(packed -> extents.put(
                        new FilePosition(Fingerprint.fromBytes(packed.getFingerprint()), packed.getFileOffset()),
                        packed.getExtent())));
        return extents;
    }

    private static long computeSlotPrefix(FilePosition position) {
        return Fingerprint.compute(
                                hasher -> hasher.putLong(position.file().high()).putLong(position.offset()))
                        .high()
                & ~PACK_INDEX_MASK;
    }
}
