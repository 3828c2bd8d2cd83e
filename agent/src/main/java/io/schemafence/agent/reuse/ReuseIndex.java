package io.schemafence.agent.reuse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.schemafence.agent.audit.ObjectAudit;
import io.schemafence.agent.source.FilePosition;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Extents;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Looks up stored entries and extents in the indexes of their segments, which all uploads share. It returns only what its
 * {@link ReuseScope} permits.
 */
public final class ReuseIndex implements UsableObjects {
    private final List<EntrySet> candidates;
    private final ReferencedObjects usableObjects;
    private final ObjectAudit audit;
    private final Supplier<ResumableExtents> resumableExtents;
    private final ReferencedObjects copiedPacks = new ReferencedObjects();
    private final UnusableObjects findings;

    /** Of two equal entries in {@code candidates} with usable packs, the first is used. */
    ReuseIndex(
            List<EntrySet> candidates,
            ReferencedObjects usableObjects,
            ObjectAudit audit,
            Supplier<ResumableExtents> resumableExtents,
            List<PackCopy> storedCopies,
            UnusableObjects findings) {
        this.candidates = candidates;
        this.usableObjects = usableObjects;
        this.audit = audit;
        this.resumableExtents = Suppliers.memoize(resumableExtents::get);
        this.findings = findings;
        storedCopies.forEach(copy -> copiedPacks.addSeries(copy.getSourcesList()));
    }

    @Override
    public ReferencedObjects findUnusable(ReferencedObjects keys) {
        return keys.subtract(usableObjects);
    }

    /** Returns the size of the object {@code key}, or 0 if it must not be reused. */
    public int getSize(NumberedKey key) {
        return usableObjects.contains(key) ? audit.getSize(key) : 0;
    }

    /** See {@link ObjectAudit#computeAge}. */
    public Duration computeAge(NumberedKey key, Instant now) {
        return audit.computeAge(key, now);
    }

    /** Returns whether the object of {@code blob}, and any copy of it, may be reused and is long enough to hold it. */
    public boolean containsBlob(BlobReference blob) {
        return getSize(NumberedKey.parse(blob.getKey())) >= Extents.getEndOffset(blob);
    }

    /** Returns whether every pack of {@code entry} may be reused. */
    public boolean containsPacks(StoredEntry entry) {
        return Iterables.all(entry.getSummary().packs(), usage -> usableObjects.contains(usage.getPack()));
    }

    Set<String> listSegmentKeys() {
        return candidates.stream()
                .flatMap(entries -> entries.listSelections().stream())
                .map(selection -> selection.getSegment().getIndex().getKey())
                .collect(Collectors.toSet());
    }

    /** Returns the entries of the saved state and of each pinned manifest. */
    public List<EntrySet> listCandidates() {
        return candidates;
    }

    /** Returns the sparse packs whose live extents {@link #findResumableExtent} finds in a copy. */
    public ReferencedObjects getCopiedPacks() {
        return copiedPacks;
    }

    /** Returns the lost objects of earlier backups and points that the catalog has not recorded. */
    public UnusableObjects getFindings() {
        return findings;
    }

    /** Returns a stored entry with exactly these files. Its packs are unusable only if those of every such entry are. */
    public Optional<StoredEntry> findEntry(Fingerprint fingerprint) {
        return findCandidate(entries -> entries.findEntry(fingerprint));
    }

    /** Returns a stored entry with the name of {@code description}. Only fingerprints tell which files it shares. */
    public Optional<StoredEntry> findPredecessor(DataEntry description) {
        long nameHash = Fingerprint.hashName(description);
        return findCandidate(entries -> entries.findEntryByName(nameHash));
    }

    /** Returns an extent that an interrupted upload or repacking stored, in a pack that was acknowledged and is not lost. */
    public Optional<Extent> findResumableExtent(FilePosition position) {
        return resumableExtents.get().findExtent(position).filter(extent -> containsBlob(extent.getBlob()));
    }

    private Optional<StoredEntry> findCandidate(Function<EntrySet, Optional<StoredEntry>> finder) {
        Optional<StoredEntry> incomplete = Optional.empty();
        for (EntrySet entries : candidates) {
            Optional<StoredEntry> found = finder.apply(entries);
            if (found.filter(this::containsPacks).isPresent()) {
                return found;
            }
            incomplete = incomplete.or(() -> found);
        }
        return incomplete;
    }
}
