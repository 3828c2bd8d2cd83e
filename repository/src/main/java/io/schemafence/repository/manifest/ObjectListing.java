package io.schemafence.repository.manifest;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The packs and segments of one node that are listed and pass a filter, at four bytes each. It does not prove that a write completed. */
public final class ObjectListing {
    /** Up to this many backups' prefixes are listed separately, which skips the history that is no longer referenced. */
    private static final int MAX_SEPARATE_LISTINGS = 6;

    /** More prefixes are listed separately if they held this many objects on average, a good part of a listing's page. */
    private static final int LARGE_PREFIX_OBJECT_COUNT = 250;

    private static final int CONCURRENT_LISTINGS = 32;

    /** A page has 1,000 keys, of which some belong to other series. */
    private static final int KEYS_PER_PART = 900;

    private static final int[] NO_SIZES = {};

    /** An absent object has size 0; a stored pack or segment never has. */
    private final Map<String, int[]> sizesByPrefix = new HashMap<>();

    private final Map<String, Instant> firstWritesByPrefix = new HashMap<>();
    private final Map<String, Long> copySizesByKey = new HashMap<>();

    private ObjectListing() {}

    /** Lists at least the objects that the node's {@code manifests} reference, and those under {@code otherPrefixes}. */
    public static ObjectListing read(
            ObjectStore store,
            HostId hostId,
            List<NodeManifest> manifests,
            Set<String> otherPrefixes,
            Predicate<StoredObject> filter,
            Executor executor) {
        ReferencedObjects expected = new ReferencedObjects();
        manifests.forEach(expected::addAll);
        return readPrefixes(store, selectPrefixes(hostId, manifests, otherPrefixes), expected, filter, executor);
    }

    /** Lists the objects under each of {@code listedPrefixes} concurrently, and a directory with many {@code expected} objects in parts. */
    public static ObjectListing readPrefixes(
            ObjectStore store,
            Set<String> listedPrefixes,
            ReferencedObjects expected,
            Predicate<StoredObject> filter,
            Executor executor) {
        ObjectListing listing = new ObjectListing();
        ListMultimap<String, ObjectSeries> seriesByDirectory =
                Multimaps.index(expected.toSeries(), series -> getDirectory(series.getKeyPrefix()));
        Queue<Supplier<Stream<StoredObject>>> parts = new ConcurrentLinkedQueue<>();
        listedPrefixes.forEach(
                prefix -> parts.addAll(store.splitListing(prefix, selectBoundaryKeys(seriesByDirectory.get(prefix)))));
        Runnable worker = () -> {
            for (var part = parts.poll(); part != null; part = parts.poll()) {
                part.get().filter(filter).forEach(listing::addObject);
            }
        };
        Collections.nCopies(Math.min(CONCURRENT_LISTINGS, parts.size()), worker).stream()
                .map(task -> CompletableFuture.runAsync(task, executor))
                .toList()
                .forEach(CompletableFuture::join);
        return listing;
    }

    public static ObjectListing collectObjects(Stream<StoredObject> objects) {
        ObjectListing listing = new ObjectListing();
        objects.forEach(listing::addObject);
        return listing;
    }

    /** Returns the prefix whose listing has {@code key} and the fewest other objects. */
    public static String getDirectory(String key) {
        return key.substring(0, key.lastIndexOf('/') + 1);
    }

    private static List<String> selectBoundaryKeys(List<ObjectSeries> directory) {
        ReferencedObjects objects = new ReferencedObjects();
        objects.addSeries(directory);
        if (objects.streamNumberedKeys().count() <= KEYS_PER_PART) {
            return List.of();
        }
        List<String> boundaryKeys = new ArrayList<>();
        int keyCount = 0;
        for (ObjectSeries series : directory) {
            // Keys are ordered as text, so 10 precedes 2.
            for (String number : BitSet.valueOf(series.getNumbers().toByteArray()).stream()
                    .mapToObj(Integer::toString)
                    .sorted()
                    .toList()) {
                if (++keyCount % KEYS_PER_PART == 0) {
                    boundaryKeys.add(series.getKeyPrefix() + number);
                }
            }
        }
        return boundaryKeys;
    }

    private static Set<String> selectPrefixes(HostId hostId, List<NodeManifest> manifests, Set<String> otherPrefixes) {
        Set<String> prefixes = new HashSet<>(otherPrefixes);
        long objectCount = 0;
        for (NodeManifest manifest : manifests) {
            for (ObjectSeries series : manifest.getObjectsList()) {
                prefixes.add(getDirectory(series.getKeyPrefix()));
                objectCount += (long) series.getNumbers().size() * Byte.SIZE;
            }
        }
        boolean separate = prefixes.size() <= MAX_SEPARATE_LISTINGS + objectCount / LARGE_PREFIX_OBJECT_COUNT;
        return separate ? prefixes : Set.of(ObjectKeys.getNodePrefix(hostId));
    }

    /** Returns the size of the object {@code key}, or 0 if it must not be reused. */
    public int getSize(NumberedKey key) {
        int[] sizes = sizesByPrefix.getOrDefault(key.prefix(), NO_SIZES);
        return key.number() < sizes.length ? sizes[key.number()] : 0;
    }

    /** Returns the size of the copy of the segment {@code key}, or 0. */
    public int getCopySize(NumberedKey key) {
        return Ints.saturatedCast(copySizesByKey.getOrDefault(key.toString(), 0L));
    }

    public Optional<Instant> findFirstWriteTime(String seriesPrefix) {
        return Optional.ofNullable(firstWritesByPrefix.get(seriesPrefix));
    }

    /** Returns whether the object of {@code blob} may be reused and is long enough to hold it. */
    public boolean containsBlob(BlobReference blob) {
        return getSize(NumberedKey.parse(blob.getKey())) >= Extents.getEndOffset(blob);
    }

    /** Returns whether neither the object {@code key} nor its copy is listed. */
    public boolean lacksObject(NumberedKey key) {
        return getSize(key) == 0 && !copySizesByKey.containsKey(key.toString());
    }

    private synchronized void addObject(StoredObject object) {
        String originalKey = MetadataCopies.getOriginalKey(object.key());
        if (!originalKey.equals(object.key())) {
            copySizesByKey.put(originalKey, object.size());
        }
        NumberedKey.tryParse(object.key()).ifPresent(key -> {
            putSize(key, object.size());
            firstWritesByPrefix.merge(key.prefix(), object.writtenAt(), Comparators::min);
        });
    }

    private void putSize(NumberedKey key, long size) {
        int[] sizes = Ints.ensureCapacity(
                sizesByPrefix.getOrDefault(key.prefix(), NO_SIZES), key.number() + 1, key.number() / 2);
        sizes[key.number()] = Ints.saturatedCast(size);
        sizesByPrefix.put(key.prefix(), sizes);
    }
}
