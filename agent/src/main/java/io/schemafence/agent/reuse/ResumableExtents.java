package io.schemafence.agent.reuse;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.schemafence.agent.source.FilePosition;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.PackIndex;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.StoreTasks;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds extents in the acknowledged packs that no manifest references. It keeps eight bytes for each extent: a
 * part of its hash and the index of its pack. A hit is confirmed against the pack's own index.
 */
final class ResumableExtents {
    private static final long PACK_INDEX_MASK = (1L << 24) - 1;
    private static final int MAX_PARSED_EXTENTS = 50_000;

    private final Function<NumberedKey, Optional<byte[]>> frameReader;
    private final List<NumberedKey> packs;
    private final long[] sortedSlots;
    private final LoadingCache<NumberedKey, Map<FilePosition, Extent>> parsedIndexes;

    /** Ignores those of {@code packs} that {@code acknowledgedPacks} lacks. */
    ResumableExtents(AcknowledgedPacks acknowledgedPacks, List<NumberedKey> packs, Executor executor) {
        this.packs = packs;
        this.frameReader = pack -> acknowledgedPacks.findIndexFrame(pack.toString());
        this.parsedIndexes = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(MAX_PARSED_EXTENTS)
                .weigher((NumberedKey pack, Map<FilePosition, Extent> extents) -> extents.size() + 100)
                .build(CacheLoader.from(pack -> parseIndex(pack, frameReader.apply(pack))));
        // Each backup during a long renewal sees that renewal's packs, and parses only the new ones.
        Map<NumberedKey, long[]> prefixesByPack = new ConcurrentHashMap<>(acknowledgedPacks.getSlotPrefixes());
        prefixesByPack.keySet().retainAll(new HashSet<>(packs));
        StoreTasks.runConcurrently(
                executor,
                packs.stream().filter(pack -> !prefixesByPack.containsKey(pack)).toList(),
                pack -> prefixesByPack.put(
                        pack,
                        parseIndex(pack, frameReader.apply(pack)).keySet().stream()
                                .mapToLong(ResumableExtents::computeSlotPrefix)
                                .toArray()));
        if (!packs.isEmpty()) {
            acknowledgedPacks.setSlotPrefixes(prefixesByPack);
        }
        sortedSlots = IntStream.range(0, packs.size())
                .boxed()
                .flatMapToLong(packIndex -> Arrays.stream(requireNonNull(prefixesByPack.get(packs.get(packIndex))))
                        .map(prefix -> prefix | packIndex))
                .sorted()
                .toArray();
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
