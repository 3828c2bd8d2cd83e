package io.schemafence.repository.verify;

import com.google.common.collect.Streams;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import io.schemafence.store.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks the store whether objects that were acknowledged still exist. An object whose copy exists is not lost. */
public final class LostObjects {
    private LostObjects() {}

    /**
     * Returns the packs and segments that {@code manifest} needs and that a new listing lacks or shows as too short,
     * or whose last block is needed and unreadable.
     *
     * @param neededLengths the end offsets of the manifest's references, in which a key may occur several times
     * @param packLengths those of {@code neededLengths} that can be less than the length of their object
     */
    public static UnusableObjects findUnusableObjects(
            ObjectStore store,
            NodeManifest manifest,
            Stream<Map.Entry<NumberedKey, Long>> neededLengths,
            Stream<Map.Entry<NumberedKey, Long>> packLengths,
            LastBlockChecker lastBlockChecker) {
        ReferencedObjects needed = ReferencedObjects.of(manifest);
        Executor executor = store.getRequestExecutor();
        Predicate<StoredObject> isUsable = object -> !object.archived();
        // The node's whole prefix, to which the second form can resort, holds the runs of every retained point.
        ObjectListing listing = manifest.hasCut()
                ? ObjectListing.readPrefixes(
                        store,
                        needed.toSeries().stream()
                                .map(series -> ObjectListing.getDirectory(series.getKeyPrefix()))
                                .collect(Collectors.toSet()),
                        needed,
                        isUsable,
                        executor)
                : ObjectListing.read(
                        store, HostId.fromBytes(manifest.getHostId()), List.of(manifest), Set.of(), isUsable, executor);
        ReferencedObjects unusable = new ReferencedObjects();
        needed.streamNumberedKeys().filter(listing::lacksObject).forEach(unusable::add);
        Map<String, Long> truncatedLengths = neededLengths
                .filter(reference -> listing.isTruncated(reference.getKey(), reference.getValue()))
                .collect(Collectors.toMap(
                        reference -> reference.getKey().toString(), Map.Entry::getValue, Math::max, HashMap::new));
        lastBlockChecker.findTruncatedPacks(listing, packLengths).forEach(truncatedLengths::putIfAbsent);
        truncatedLengths.keySet().forEach(unusable::add);
        return UnusableObjects.newBuilder()
                .addAllSeries(unusable.toSeries())
                .putAllNeededLengths(truncatedLengths)
                .build();
    }

    /** Returns the keys of the lost node manifests, schema layers and role copies of {@code root}. */
    public static List<String> findLostMetadata(ObjectStore store, RootManifest root) {
        return findLostKeys(
                store,
                Streams.concat(
                                root.getNodesList().stream().map(SavedNode::getManifest),
                                root.getSchema().getLayersList().stream().map(SchemaLayerReference::getDefinitions),
                                RootManifests.listRoleBlobs(root).stream())
                        .map(BlobReference::getKey)
                        .distinct()
                        .toList());
    }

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

    private static boolean isLost(ObjectStore store, String key, long offset) {
        try {
            var unused = MetadataCopies.readWithFallback(key, candidate -> store.readRange(candidate, offset, 1));
            return false;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            return true;
        }
    }
}
