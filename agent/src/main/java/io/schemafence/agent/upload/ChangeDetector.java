package io.schemafence.agent.upload;

import com.google.common.collect.Lists;
import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.validation.EntryValidator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares one snapshot with the repository, and releases the pins of what is stored. An entry whose handle is known
 * costs a hash lookup in each segment; any other costs one {@code stat} for each file. No file is read.
 */
final class ChangeDetector {
    static final int DESCRIBE_BATCH_SIZE = 512;
    private static final int MAX_DESCRIBED_ENTRIES = 4096;

    private final SnapshotSource snapshot;
    private final EntrySet reusedEntries;
    private final ReuseIndex reuseIndex;
    private final Map<Long, Fingerprint> knownHandles;
    private final Map<Long, StoredEntry> storedEntries = new HashMap<>();
    private final Map<Long, SourceEntry> describedEntries = new HashMap<>();
    private final List<Long> revalidatedHandles = new ArrayList<>();
    private long changedBytes;
    private long revalidatedBytes;

    /** {@code knownHandles} holds the fingerprints that earlier snapshots found, and receives the new ones. */
    ChangeDetector(
            SnapshotSource snapshot,
            EntrySet reusedEntries,
            ReuseIndex reuseIndex,
            Map<Long, Fingerprint> knownHandles) {
        this.snapshot = snapshot;
        this.reusedEntries = reusedEntries;
        this.reuseIndex = reuseIndex;
        this.knownHandles = knownHandles;
    }

    ChangeSet detectChanges() throws IOException {
        for (List<Long> batch : Lists.partition(matchKnownHandles(), DESCRIBE_BATCH_SIZE)) {
            snapshot.describeEntries(batch).forEach(this::matchEntry);
        }
        long newBytes = changedBytes;
        markEntriesWithUnusablePacks();

        for (Long handle : revalidatedHandles) {
            StoredEntry stored = storedEntries.remove(handle);
            changedBytes += stored == null ? 0 : stored.getSummary().size();
        }
        snapshot.releaseEntries(List.copyOf(storedEntries.keySet()));
        List<Long> changedHandles = snapshot.listHandles().stream()
                .filter(handle -> !storedEntries.containsKey(handle))
                .toList();
        return new ChangeSet(
                reusedEntries.unite(EntrySet.copyOf(storedEntries.values())),
                changedHandles,
                changedBytes,
                newBytes,
                describedEntries);
    }

    /** Returns the handles that need a description. */
    private List<Long> matchKnownHandles() {
        List<Long> unknownHandles = new ArrayList<>();
        for (Long handle : snapshot.listHandles()) {
            Optional.ofNullable(knownHandles.get(handle))
                    .flatMap(reuseIndex::findEntry)
                    .ifPresentOrElse(stored -> storedEntries.put(handle, stored), () -> unknownHandles.add(handle));
        }
        return unknownHandles;
    }

    private void matchEntry(SourceEntry entry) {
        Fingerprint fingerprint = entry.computeFingerprint();
        Optional<StoredEntry> stored = reuseIndex.findEntry(fingerprint);
        if (stored.isPresent()
                && !stored.get().getSummary().validated()
                && entry.expectedContent().isPresent()) {
            matchUnvalidatedEntry(entry, stored.get());
            return;
        }
        knownHandles.put(
                entry.handle(),
                stored.map(found -> found.getSummary().fingerprint()).orElse(fingerprint));
        if (stored.isPresent()) {
            storedEntries.put(entry.handle(), stored.get());
            return;
        }
        changedBytes += entry.getSize();
        if (describedEntries.size() < MAX_DESCRIBED_ENTRIES) {
            describedEntries.put(entry.handle(), entry);
        }
    }

    /**
     * Within a budget, treats an entry that was stored without validation as changed, so that it is validated and its
     * extents are reused. Its handle stays unknown, so the next snapshot considers it again.
     */
    private void matchUnvalidatedEntry(SourceEntry entry, StoredEntry stored) {
        if (revalidatedBytes < EntryValidator.MAX_REREAD_BYTES) {
            revalidatedBytes += entry.getSize();
            revalidatedHandles.add(entry.handle());
        }
        storedEntries.put(entry.handle(), stored);
    }

    private void markEntriesWithUnusablePacks() {
        for (Iterator<StoredEntry> entries = storedEntries.values().iterator(); entries.hasNext(); ) {
            StoredEntry entry = entries.next();
            if (!reuseIndex.containsPacks(entry)) {
                entries.remove();
                changedBytes += entry.getSummary().size();
            }
        }
    }
}
