package io.schemafence.agent.reuse;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.schemafence.agent.audit.ObjectAudit;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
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
 * Creates each upload's {@link ReuseIndex} from cached segments and the {@link ObjectAudit}, in one step for each segment
 * and key series. An old or empty local cache cannot make a backup reference something that is gone, because the audit
 * lists whatever this process has not written. Thread-safe.
 */
public final class ReuseIndexLoader {
    private static final Logger LOG = LoggerFactory.getLogger(ReuseIndexLoader.class);

    private final ObjectStore store;
    private final ObjectAudit audit;
    private final SegmentCache segmentCache;
    private final AcknowledgedPacks acknowledgedPacks;
    private final ManifestCache manifestCache;
    private final Executor executor;

    /** {@code audit} must observe the writes to {@code store}. */
    public ReuseIndexLoader(
            ObjectStore store,
            ObjectAudit audit,
            SegmentCache segmentCache,
            LocalCache packIndexCache,
            Executor executor) {
        this.store = store;
        this.audit = audit;
        this.segmentCache = segmentCache;
        this.acknowledgedPacks = new AcknowledgedPacks(packIndexCache);
        this.manifestCache = new ManifestCache(store);
        this.executor = executor;
    }

    /** A missing or corrupt manifest or segment is skipped, so that its files are uploaded again. */
    public ReuseIndex loadIndex(ReuseScope scope, SavedObjects savedObjects) {
        List<CompletableFuture<Boolean>> confirmations =
                manifestCache.confirmManifests(scope.isBackground() ? List.of() : scope.baseManifests(), executor);
        ReuseIndex index = buildIndex(scope, savedObjects);
        return confirmations.stream().allMatch(CompletableFuture::join) ? index : loadIndex(scope, savedObjects);
    }

    /** Returns the objects that the pins of {@code scope} protect from cleanup, except those that are known to be damaged or lost. */
    public UsableObjects readPinnedObjects(ReuseScope scope) {
        return new PinnedObjects(scope, readNodeManifests(scope, new ArrayList<>()), audit);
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

    /** Caches {@code manifest}, which a manager will embed, for the next backup. */
    public void cacheManifest(BlobReference reference, NodeManifest manifest) {
        manifestCache.putManifest(reference, manifest);
    }

    /** Permits later attempts to reuse a pack. Call it only after the store has acknowledged the write of {@code packKey}. */
    public void recordAcknowledgedPack(String packKey, byte[] frame) {
        acknowledgedPacks.recordPack(packKey, frame);
    }

    /** Has the audit compare the sizes of segments and packs with what those of {@code entries} need that are new to it. */
    public void checkLengths(EntrySet entries) {
        for (SegmentSelection selection : entries.listSelections()) {
            Segment segment = selection.getSegment();
            BitSet unchecked = selection.copyEntries();
            unchecked.andNot(segment.getCheckedEntries());
            if (!unchecked.isEmpty()) {
                List<Map.Entry<NumberedKey, Long>> endOffsets = unchecked.stream()
                        .mapToObj(segment::getSummary)
                        .flatMap(summary -> summary.packs().stream())
                        .map(usage -> Map.entry(usage.getPack(), (long) usage.endOffset()))
                        .toList();
                audit.expectLengths(Stream.concat(
                        endOffsets.stream(), segment.findKey().stream().map(key -> Map.entry(key, segment.getSize()))));
                audit.checkLastBlocks(endOffsets.stream());
                segment.setCheckedEntries(selection.getEntries());
            }
        }
    }

    private ReuseIndex buildIndex(ReuseScope scope, SavedObjects savedObjects) {
        List<BlobReference> unreadable = new CopyOnWriteArrayList<>();
        List<NodeManifest> pinnedManifests = readNodeManifests(scope, unreadable);
        PinnedObjects pinned = new PinnedObjects(scope, pinnedManifests, audit);
        // A point takes only small snapshots, so the saved state suffices for it.
        List<NodeManifest> manifests = scope.isPoint() ? List.of() : pinnedManifests;
        CompletableFuture<List<EntrySet>> committedEntries = CompletableFuture.supplyAsync(
                () -> manifests.stream()
                        .map(manifest -> readLiveEntries(manifest, unreadable))
                        .toList(),
                executor);
        ReferencedObjects committed = ReferencedObjects.unite(Lists.transform(manifests, ReferencedObjects::of));
        ReferencedObjects saved = savedObjects.collectKeys();
        List<PackCopy> copies = manifests.stream()
                .flatMap(manifest -> manifest.getPackCopiesList().stream())
                .toList();
        ReferencedObjects resumable =
                scope.isPoint() ? new ReferencedObjects() : listResumablePacks(scope, pinned, saved, copies);

        ReferencedObjects offered = ReferencedObjects.unite(List.of(committed, saved, resumable));
        ReferencedObjects needed = scope.isRefresh() ? pinned.removeDamaged(offered) : pinned.selectPinned(offered);
        auditObjects(scope, needed, savedObjects);
        List<EntrySet> candidates = Stream.concat(Stream.of(savedObjects.entries()), committedEntries.join().stream())
                .toList();
        checkLengths(candidates.stream().reduce(EntrySet.EMPTY, EntrySet::unite));

        ReferencedObjects usable = needed.subtract(audit.findUnusable(needed));
        List<NumberedKey> packs =
                resumable.intersect(usable).streamNumberedKeys().toList();
        return new ReuseIndex(
                candidates,
                usable,
                audit,
                () -> new ResumableExtents(acknowledgedPacks, packs, executor),
                copies.stream()
                        .filter(copy -> resumable.contains(copy.getKey()) && usable.contains(copy.getKey()))
                        .toList(),
                describeFindings(scope, pinned.removeDamaged(audit.listFindings(committed)), unreadable));
    }

    /** Returns the acknowledged packs that no segment describes, and deletes the records of the others. */
    private ReferencedObjects listResumablePacks(
            ReuseScope scope, PinnedObjects pinned, ReferencedObjects saved, List<PackCopy> copies) {
        Set<String> copyKeys = Set.copyOf(Lists.transform(copies, PackCopy::getKey));
        Predicate<String> isDescribed = key -> pinned.isCommitted(key) || saved.contains(key);
        Set<String> keys = acknowledgedPacks.pruneRecords(
                scope.createResumableFilter().and(isDescribed.negate()).or(copyKeys::contains), isDescribed);
        // A session's manifests can be older than the next backup's, which would then not protect their copies.
        return ReferencedObjects.ofKeys(scope.isBackground() ? Sets.difference(keys, copyKeys) : keys);
    }

    private void auditObjects(ReuseScope scope, ReferencedObjects needed, SavedObjects savedObjects) {
        if (!scope.isRefresh()) {
            audit.addReferences(needed);
        }
        if (audit.hasUnknownObjects(savedObjects.runKeys().intersect(needed))) {
            audit.expectLengths(savedObjects.runLengths().get());
        }
        // A point is only listed after its manifest: the next one follows soon, whereas a backup would be repeated.
        if (!scope.isBackground()) {
            audit.listWithinBudget(needed);
        }
        audit.listUnknownObjects(needed, scope.getOwnPrefix());
    }

    private static UnusableObjects describeFindings(
            ReuseScope scope, ReferencedObjects lost, List<BlobReference> unreadable) {
        UnusableObjects.Builder findings = UnusableObjects.newBuilder();
        for (BlobReference blob : scope.isPoint() ? List.<BlobReference>of() : unreadable) {
            if (!scope.damagedKeys().contains(blob.getKey())) {
                NumberedKey.tryParse(blob.getKey())
                        .ifPresentOrElse(lost::add, () -> findings.addManifestKeys(blob.getKey()));
            }
        }
        return findings.addAllSeries(lost.toSeries()).build();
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

    private EntrySet readLiveEntries(NodeManifest manifest, List<BlobReference> unreadable) {
        return segmentCache.readLiveEntries(manifest.getSegmentsList().stream()
                .filter(reference -> readUnlessDamaged(reference.getIndex(), segmentCache::getSegment, unreadable)
                        .isPresent())
                .toList());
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
