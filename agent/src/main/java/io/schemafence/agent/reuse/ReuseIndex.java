package io.schemafence.agent.reuse;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.schemafence.agent.source.FilePosition;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Looks up stored entries and extents. It returns only what its {@link ReuseScope} permits. */
public final class ReuseIndex {
    private final List<NodeManifest> manifests;
    private final Set<Segment> segments;
    private final ObjectListing listing;
    private final ResumableExtents resumableExtents;
    private final ReferencedObjects copiedPacks = new ReferencedObjects();
    private final Map<Fingerprint, StoredEntry> entriesByFingerprint = new HashMap<>();
    private final Map<Long, StoredEntry> entriesByName = new HashMap<>();
    private final Map<NumberedKey, EntrySummary.PackUsage> packUsages = new HashMap<>();
    private final Set<NumberedKey> vanishedPacks = new HashSet<>();

    private final Set<BlobReference> unusableBlobs;

    /** Of two equal entries in {@code baseEntries}, the first is used. */
    ReuseIndex(
            List<NodeManifest> manifests,
            List<StoredEntry> baseEntries,
            ObjectListing listing,
            ResumableExtents resumableExtents,
            List<PackCopy> storedCopies,
            List<BlobReference> unreadableBlobs) {
        this.manifests = manifests;
        segments = StoredEntry.groupBySegment(baseEntries).keySet();
        unusableBlobs = new HashSet<>(unreadableBlobs);
        // A cached segment is not read, so only the listing shows that it is gone.
        segments.stream()
                .map(Segment::getIndex)
                .filter(index -> !listing.containsBlob(index))
                .forEach(unusableBlobs::add);
        storedCopies.forEach(copy -> copiedPacks.addSeries(copy.getSourcesList()));
        this.listing = listing;
        this.resumableExtents = resumableExtents;
        for (StoredEntry entry : baseEntries) {
            if (entriesByFingerprint.putIfAbsent(entry.getSummary().fingerprint(), entry) == null) {
                entry.getSummary().packs().forEach(this::addUsage);
            }
            entriesByName.putIfAbsent(entry.getSummary().nameHash(), entry);
        }
    }

    public ObjectListing getListing() {
        return listing;
    }

    Set<String> listSegmentKeys() {
        return segments.stream().map(segment -> segment.getIndex().getKey()).collect(Collectors.toSet());
    }

    public Collection<StoredEntry> listBaseEntries() {
        return Collections.unmodifiableCollection(entriesByFingerprint.values());
    }

    /** Returns the base entries' packs that are missing, damaged or too short. */
    public Set<NumberedKey> getVanishedPacks() {
        return Collections.unmodifiableSet(vanishedPacks);
    }

    /** Returns the sparse packs whose live extents {@link #findResumableExtent} finds in a copy. */
    public ReferencedObjects getCopiedPacks() {
        return copiedPacks;
    }

    /** Returns the manifests' objects that cannot be reused, other than the {@code knownKeys} that the catalog has recorded. */
    public UnusableObjects findUnusableObjects(Set<String> knownKeys) {
        ReferencedObjects committed = new ReferencedObjects();
        manifests.forEach(committed::addAll);
        // No entry names the objects of a run.
        Stream<String> unlistedKeys = manifests.stream()
                .filter(NodeManifest::hasCut)
                .flatMap(manifest -> ReferencedObjects.of(manifest).streamNumberedKeys())
                .filter(key -> listing.getSize(key) == 0)
                .map(NumberedKey::toString);
        Map<Boolean, List<String>> keysByNumbering = Streams.concat(
                        vanishedPacks.stream().map(NumberedKey::toString),
                        unusableBlobs.stream().map(BlobReference::getKey),
                        unlistedKeys)
                .filter(key ->
                        NumberedKey.tryParse(key).map(committed::contains).orElse(true))
                .filter(key -> !knownKeys.contains(key))
                .collect(Collectors.partitioningBy(
                        key -> NumberedKey.tryParse(key).isPresent()));
        return UnusableObjects.newBuilder()
                .addAllSeries(ReferencedObjects.ofKeys(requireNonNull(keysByNumbering.get(true)))
                        .toSeries())
                .addAllManifestKeys(keysByNumbering.get(false))
                .build();
    }

    /** Returns what all base entries together use of each pack that entries can share. */
    public Collection<EntrySummary.PackUsage> listPackUsages() {
        return Collections.unmodifiableCollection(packUsages.values());
    }

    /** Returns the base entry with exactly these files. Its packs may have vanished. */
    public Optional<StoredEntry> findEntry(Fingerprint fingerprint) {
        return Optional.ofNullable(entriesByFingerprint.get(fingerprint));
    }

    /** Returns a base entry with the name of {@code description}. Only fingerprints tell which files it shares. */
    public Optional<StoredEntry> findPredecessor(DataEntry description) {
        return Optional.ofNullable(entriesByName.get(Fingerprint.hashName(description)));
    }

    /** Returns an extent that an interrupted upload or repacking stored, in a pack that was acknowledged and is listed. */
    public Optional<Extent> findResumableExtent(FilePosition position) {
        return resumableExtents.findExtent(position).filter(extent -> listing.containsBlob(extent.getBlob()));
    }

    private void addUsage(EntrySummary.PackUsage usage) {
        NumberedKey pack = usage.getPack();
        if (listing.getSize(pack) < usage.endOffset()) {
            vanishedPacks.add(pack);
        }
        if (!usage.fillsPack()) {
            packUsages.merge(pack, usage, EntrySummary.PackUsage::merge);
        }
    }
}
