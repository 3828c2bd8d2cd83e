package io.schemafence.repository.manifest;

import com.google.common.primitives.Ints;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoredObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The packs and segments of one node that exist and are not known to be damaged, at four bytes each. */
public final class ObjectListing {
    /** Up to this many backups' prefixes are listed separately, which skips the history that is no longer reused. */
    private static final int MAX_SEPARATE_LISTINGS = 4;

    private static final int[] NO_SIZES = {};

    /** An absent object has size 0; a stored pack or segment never has. */
    private final Map<String, int[]> sizesByPrefix = new HashMap<>();

    private ObjectListing() {}

    /** Lists at least the objects that the node's {@code manifests} reference, and those under {@code otherPrefixes}. */
    public static ObjectListing read(
            ObjectStore store,
            HostId hostId,
            List<NodeManifest> manifests,
            Set<String> otherPrefixes,
            Set<String> damagedKeys) {
        Set<String> backupPrefixes = new HashSet<>(otherPrefixes);
        manifests.stream()
                .flatMap(manifest -> manifest.getObjectsList().stream())
                .map(ObjectSeries::getKeyPrefix)
                .forEach(prefix -> backupPrefixes.add(prefix.substring(0, prefix.lastIndexOf('/') + 1)));
        String nodePrefix = ObjectKeys.getNodePrefix(hostId);
        ObjectListing listing = new ObjectListing();
        for (String prefix : backupPrefixes.size() <= MAX_SEPARATE_LISTINGS ? backupPrefixes : Set.of(nodePrefix)) {
            store.list(prefix)
                    .filter(object -> !damagedKeys.contains(object.key()))
                    .forEach(listing::addObject);
        }
        return listing;
    }

    /** Returns the size of the object {@code key}, or 0 if it must not be reused. */
    public int getSize(NumberedKey key) {
        int[] sizes = sizesByPrefix.getOrDefault(key.prefix(), NO_SIZES);
        return key.number() < sizes.length ? sizes[key.number()] : 0;
    }

    /** Returns whether the object of {@code blob} may be reused and is long enough to hold it. */
    public boolean containsBlob(BlobReference blob) {
        return getSize(NumberedKey.parse(blob.getKey())) >= Extents.getEndOffset(blob);
    }

    /** Returns the objects whose keys start with {@code prefix}. */
    public Stream<NumberedKey> streamKeys(String prefix) {
        return sizesByPrefix.entrySet().stream()
                .filter(series -> series.getKey().startsWith(prefix))
                .flatMap(series -> IntStream.range(0, series.getValue().length)
                        .filter(number -> series.getValue()[number] > 0)
                        .mapToObj(number -> new NumberedKey(series.getKey(), number)));
    }

    private void addObject(StoredObject object) {
        NumberedKey.tryParse(object.key()).ifPresent(key -> {
            int[] sizes = Ints.ensureCapacity(
                    sizesByPrefix.getOrDefault(key.prefix(), NO_SIZES), key.number() + 1, key.number() / 2);
            sizes[key.number()] = Ints.saturatedCast(object.size());
            sizesByPrefix.put(key.prefix(), sizes);
        });
    }
}
