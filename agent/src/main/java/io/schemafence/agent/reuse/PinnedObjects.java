package io.schemafence.agent.reuse;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** The undamaged objects that a {@link ReuseScope} protects from cleanup, whether or not they exist. */
final class PinnedObjects implements UsableObjects {
    private final ReuseScope scope;
    private final List<NodeManifest> manifests;
    private final ReferencedObjects committed = new ReferencedObjects();
    private final ReferencedObjects damaged;
    private final List<String> writerPrefixes;
    private final Map<String, Boolean> pinnedSeries = new ConcurrentHashMap<>();

    /** {@code manifests} are the readable ones of {@code scope}. */
    PinnedObjects(ReuseScope scope, List<NodeManifest> manifests) {
        this.scope = scope;
        this.manifests = manifests;
        manifests.forEach(committed::addAll);
        damaged = ReferencedObjects.ofKeys(scope.damagedKeys());
        writerPrefixes = scope.streamWriters()
                .map(writer -> ObjectKeys.getNodePrefix(scope.hostId(), writer))
                .toList();
    }

    @Override
    public boolean containsObject(NumberedKey key, long length) {
        return !damaged.contains(key)
                && (committed.contains(key) || pinnedSeries.computeIfAbsent(key.prefix(), this::hasPinnedWriter));
    }

    /** Returns whether a manifest references or reserves {@code key}. */
    boolean isCommitted(String key) {
        return committed.contains(key);
    }

    /** Lists those that exist, at least among {@code saved}. For a background upload, all of {@code saved} count as pinned. */
    ObjectListing listObjects(ObjectStore store, ReferencedObjects saved, Executor executor) {
        // An archived object that is readable now is only a temporary copy.
        Predicate<StoredObject> isUsable = object -> !object.archived()
                && !scope.damagedKeys().contains(object.key())
                && (!object.mayBeArchived() || (isReuseCandidate(object, saved) && object.isAvailableIn(store)));
        if (!scope.hasSessions()) {
            return ObjectListing.read(
                    store, scope.hostId(), manifests, scope.getResumablePrefixes(), isUsable, executor);
        }
        // Neither a session's nor the node's whole prefix is listed: they hold the runs of every retained backup.
        Set<String> directories = new HashSet<>(scope.getResumablePrefixes());
        ReferencedObjects expected = new ReferencedObjects();
        manifests.forEach(expected::addAll);
        expected.addSeries(saved.toSeries().stream()
                .filter(series -> scope.isBackground() || hasPinnedWriter(series.getKeyPrefix()))
                .toList());
        expected.toSeries().stream()
                .map(series -> ObjectListing.getDirectory(series.getKeyPrefix()))
                .filter(directory -> directory.startsWith(ObjectKeys.getNodePrefix(scope.hostId())))
                .forEach(directories::add);
        Predicate<StoredObject> isPinned = object -> scope.isBackground()
                || isCommitted(MetadataCopies.getOriginalKey(object.key()))
                || hasPinnedWriter(object.key());
        return ObjectListing.readPrefixes(store, directories, expected, isUsable.and(isPinned), executor);
    }

    /** A read takes an object out of its cheaper tier, so those that only older backups need are not read. */
    private boolean isReuseCandidate(StoredObject object, ReferencedObjects saved) {
        String key = MetadataCopies.getOriginalKey(object.key());
        return isCommitted(key) || saved.contains(key) || hasPinnedWriter(key);
    }

    private boolean hasPinnedWriter(String key) {
        return Iterables.any(writerPrefixes, key::startsWith);
    }
}
