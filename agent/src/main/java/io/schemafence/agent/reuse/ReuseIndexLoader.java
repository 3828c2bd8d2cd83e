package io.schemafence.agent.reuse;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.ObjectNotFoundException;
import io.schemafence.repository.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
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
    private final Executor executor;

    public ReuseIndexLoader(
            ObjectStore store, SegmentCache segmentCache, LocalCache packIndexCache, Executor executor) {
        this.store = store;
        this.segmentCache = segmentCache;
        this.acknowledgedPacks = new AcknowledgedPacks(packIndexCache);
        this.executor = executor;
    }

    /** A missing or corrupt manifest or segment is skipped, so that its files are uploaded again. */
    public ReuseIndex loadIndex(ReuseScope scope) {
        List<BlobReference> unreadable = new CopyOnWriteArrayList<>();
        List<NodeManifest> bases = scope.baseManifests().stream()
                .distinct()
                .flatMap(reference ->
                        readUnlessDamaged(reference, blob -> NodeManifests.read(store, blob), unreadable).stream())
                .filter(manifest -> manifest.getHostId().equals(scope.hostId().toBytes()))
                .toList();
        CompletableFuture<List<StoredEntry>> baseEntries =
                CompletableFuture.supplyAsync(() -> listLiveEntries(bases, unreadable), executor);

        Set<String> resumablePrefixes = scope.getResumablePrefixes();
        // An archived object that is readable now is only a temporary copy.
        ObjectListing listing = ObjectListing.read(
                store,
                scope.hostId(),
                bases,
                resumablePrefixes,
                object -> !object.archived() && !scope.damagedKeys().contains(object.key()),
                executor);

        List<PackCopy> storedCopies = bases.stream()
                .flatMap(manifest -> manifest.getPackCopiesList().stream())
                .filter(copy -> listing.getSize(NumberedKey.parse(copy.getKey())) > 0)
                .filter(copy -> acknowledgedPacks.findIndexFrame(copy.getKey()).isPresent())
                .toList();
        List<String> copyKeys = storedCopies.stream().map(PackCopy::getKey).toList();
        ReferencedObjects committed = new ReferencedObjects();
        bases.forEach(committed::addAll);
        acknowledgedPacks.pruneRecords(
                key -> resumablePrefixes.stream().anyMatch(key::startsWith) || copyKeys.contains(key), committed);
        List<NumberedKey> packs = Stream.concat(
                        copyKeys.stream().map(NumberedKey::parse),
                        resumablePrefixes.stream()
                                .flatMap(prefix -> listing.streamKeys(prefix + PackIndexes.PACK_KIND)))
                .toList();
        ResumableExtents resumableExtents = new ResumableExtents(acknowledgedPacks, packs, executor);
        return new ReuseIndex(baseEntries.join(), listing, resumableExtents, storedCopies, unreadable);
    }

    /** Permits later attempts to reuse a pack. Call it only after the store has acknowledged the write of {@code packKey}. */
    public void recordAcknowledgedPack(String packKey, byte[] frame) {
        acknowledgedPacks.recordPack(packKey, frame);
    }

    private List<StoredEntry> listLiveEntries(List<NodeManifest> bases, List<BlobReference> unreadable) {
        List<SegmentReference> references = bases.stream()
                .flatMap(manifest -> manifest.getSegmentsList().stream())
                .distinct()
                .toList();
        segmentCache.retainSegments(references.stream()
                .map(reference -> reference.getIndex().getKey())
                .collect(Collectors.toSet()));
        List<StoredEntry> entries = new ArrayList<>();
        for (SegmentReference reference : references) {
            readUnlessDamaged(reference.getIndex(), segmentCache::getSegment, unreadable)
                    .ifPresent(segment -> SegmentReader.getLiveEntries(
                                    reference, segment.getEntries().size())
                            .stream()
                            .forEach(index -> entries.add(new StoredEntry(segment, index))));
        }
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
