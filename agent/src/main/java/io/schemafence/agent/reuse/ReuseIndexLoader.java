package io.schemafence.agent.reuse;

import com.google.common.collect.Streams;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a {@link ReuseIndex} from the repository. Manifests and the listing are always read from there, so an old or
 * empty local cache cannot make a backup reference something that is gone. Thread-safe.
 */
public final class ReuseIndexLoader {
    private static final Logger LOG = LoggerFactory.getLogger(ReuseIndexLoader.class);

    private final ObjectStore store;
    private final SegmentCache segmentCache;
    private final AcknowledgedPacks acknowledgedPacks;
    private final ManifestCache manifestCache;
    private final Executor executor;

    public ReuseIndexLoader(
            ObjectStore store, SegmentCache segmentCache, LocalCache packIndexCache, Executor executor) {
        this.store = store;
        this.segmentCache = segmentCache;
        this.acknowledgedPacks = new AcknowledgedPacks(packIndexCache);
        this.manifestCache = new ManifestCache(store);
        this.executor = executor;
    }

    /** A missing or corrupt manifest or segment is skipped, so that its files are uploaded again. */
    public ReuseIndex loadIndex(ReuseScope scope, SavedObjects savedObjects) {
        List<CompletableFuture<Boolean>> confirmations =
                manifestCache.confirmManifests(scope.baseManifests(), executor);
        ReuseIndex index = buildIndex(scope, savedObjects);
        return confirmations.stream().allMatch(CompletableFuture::join) ? index : loadIndex(scope, savedObjects);
    }

    /** Returns the index of a recovery point, which trusts the acknowledged writes of {@code savedEntries} and lists nothing. */
    public ReuseIndex createPointIndex(ReuseScope scope, List<StoredEntry> savedEntries) {
        UsableObjects pinned = readPinnedObjects(scope);
        List<StoredEntry> entries =
                savedEntries.stream().filter(pinned::containsPacks).toList();
        Map<NumberedKey, Long> sizes = new HashMap<>();
        entries.forEach(entry -> entry.getSummary()
                .packs()
                .forEach(usage -> sizes.merge(usage.getPack(), (long) usage.endOffset(), Math::max)));
        StoredEntry.groupBySegment(entries).keySet().stream()
                .map(Segment::getIndex)
                .forEach(index -> sizes.put(NumberedKey.parse(index.getKey()), Extents.getEndOffset(index)));
        sizes.entrySet().removeIf(object -> !pinned.containsObject(object.getKey(), object.getValue()));
        return new ReuseIndex(
                List.of(),
                entries,
                ObjectListing.ofSizes(sizes),
                new ResumableExtents(acknowledgedPacks, List.of(), executor),
                List.of(),
                List.of());
    }

    /** Returns the undamaged objects that the pins of {@code scope} protect from cleanup, whether or not they exist. */
    public UsableObjects readPinnedObjects(ReuseScope scope) {
        return new PinnedObjects(scope, readNodeManifests(scope, new ArrayList<>()));
    }

    /** Returns what the readable ones of {@code manifests} reference or reserve. */
    public ReferencedObjects readReferencedObjects(List<BlobReference> manifests) {
        ReferencedObjects objects = new ReferencedObjects();
        readManifests(manifests, new ArrayList<>()).forEach(objects::addAll);
        return objects;
    }

    /** Stores {@code manifest}, and caches it for the next backup. */
    public BlobReference writeManifest(NodeManifest manifest) {
        BlobReference reference = NodeManifests.write(store, manifest);
        manifestCache.putManifest(reference, manifest);
        return reference;
    }

    /** Permits later attempts to reuse a pack. Call it only after the store has acknowledged the write of {@code packKey}. */
    public void recordAcknowledgedPack(String packKey, byte[] frame) {
        acknowledgedPacks.recordPack(packKey, frame);
    }

    private ReuseIndex buildIndex(ReuseScope scope, SavedObjects savedObjects) {
        List<BlobReference> unreadable = new CopyOnWriteArrayList<>();
        List<NodeManifest> bases = readNodeManifests(scope, unreadable);
        CompletableFuture<List<StoredEntry>> baseEntries =
                CompletableFuture.supplyAsync(() -> listLiveEntries(bases, unreadable), executor);
        PinnedObjects pinned = new PinnedObjects(scope, bases);
        ReferencedObjects saved = savedObjects.collectKeys();
        ObjectListing listing = pinned.listObjects(store, saved, executor);
        List<PackCopy> storedCopies = bases.stream()
                .flatMap(manifest -> manifest.getPackCopiesList().stream())
                .filter(copy -> listing.getSize(NumberedKey.parse(copy.getKey())) > 0)
                .filter(copy -> acknowledgedPacks.findIndexFrame(copy.getKey()).isPresent())
                .toList();
        List<String> copyKeys = storedCopies.stream().map(PackCopy::getKey).toList();
        Set<String> resumablePrefixes = scope.getResumablePrefixes();
        Set<String> recordedKeys = acknowledgedPacks.pruneRecords(
                key -> (resumablePrefixes.contains(ObjectListing.getDirectory(key)) && !saved.contains(key))
                        || copyKeys.contains(key),
                key -> pinned.isCommitted(key) || saved.contains(key));
        // A session's manifests can be older than the next backup's, which would then not protect their copies.
        List<PackCopy> adoptedCopies = scope.isBackground() ? List.of() : storedCopies;
        List<NumberedKey> packs = Stream.concat(
                        adoptedCopies.stream().map(copy -> NumberedKey.parse(copy.getKey())),
                        resumablePrefixes.stream()
                                .flatMap(prefix -> listing.streamKeys(prefix + PackIndexes.PACK_KIND))
                                .filter(pack -> recordedKeys.contains(pack.toString())))
                .toList();
        ResumableExtents resumableExtents = new ResumableExtents(acknowledgedPacks, packs, executor);
        // A saved entry that lacks a pack must not hide an equal, intact one.
        Predicate<StoredEntry> isIntact = UsableObjects.fromListing(listing)::containsPacks;
        List<StoredEntry> entries = Streams.concat(
                        savedObjects.entries().stream().filter(isIntact),
                        baseEntries.join().stream(),
                        savedObjects.entries().stream().filter(isIntact.negate()))
                .toList();
        return new ReuseIndex(bases, entries, listing, resumableExtents, adoptedCopies, unreadable);
    }

    private List<NodeManifest> readNodeManifests(ReuseScope scope, List<BlobReference> unreadable) {
        return readManifests(scope.baseManifests(), unreadable)
                .filter(manifest -> manifest.getHostId().equals(scope.hostId().toBytes()))
                .toList();
    }

    private Stream<NodeManifest> readManifests(List<BlobReference> references, List<BlobReference> unreadable) {
        return references.stream()
                .distinct()
                .flatMap(reference -> readUnlessDamaged(reference, manifestCache::getManifest, unreadable).stream());
    }

    private List<StoredEntry> listLiveEntries(List<NodeManifest> bases, List<BlobReference> unreadable) {
        List<StoredEntry> entries = new ArrayList<>();
        bases.stream()
                .flatMap(manifest -> manifest.getSegmentsList().stream())
                .distinct()
                .forEach(reference -> readUnlessDamaged(
                                reference.getIndex(), index -> segmentCache.listLiveEntries(reference), unreadable)
                        .ifPresent(entries::addAll));
        return entries;
    }

    private static <T> Optional<T> readUnlessDamaged(
            BlobReference blob, Function<BlobReference, T> reader, List<BlobReference> unreadable) {
        try {
            return Optional.of(reader.apply(blob));
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            unreadable.add(blob);
            LOG.warn("{}; the files that it describes are uploaded again", e.getMessage());
            return Optional.empty();
        }
    }
}
