package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.source.FilePosition;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.manifest.NumberedKey;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Points one backup's entries at the copies that {@link Repacker} has stored. It moves no file data. Not thread-safe. */
final class CopyAdoption {
    private final ReuseIndex reuseIndex;
    private final Set<String> adoptedKeys = new HashSet<>();

    CopyAdoption(ReuseIndex reuseIndex) {
        this.reuseIndex = reuseIndex;
    }

    EntrySet selectAffectedEntries(EntrySet entries) {
        return entries.selectReferencing(reuseIndex.getCopiedPacks());
    }

    /** Returns {@code entry} with each extent that has a copy of the same SHA-256 replaced by that copy. */
    DataEntry relocateEntry(DataEntry entry) {
        return EntryExtents.replaceExtents(entry, this::relocateExtent);
    }

    /** Returns the size of the copies that the relocated entries reference. */
    long getAdoptedBytes() {
        return adoptedKeys.stream()
                .map(NumberedKey::parse)
                .mapToLong(reuseIndex::getSize)
                .sum();
    }

    private Extent relocateExtent(FilePosition position, Extent extent) {
        if (!reuseIndex.getCopiedPacks().contains(extent.getBlob().getKey())) {
            return extent;
        }
        Optional<BlobReference> copy = reuseIndex
                .findResumableExtent(position)
                .map(Extent::getBlob)
                .filter(blob -> blob.getSha256().equals(extent.getBlob().getSha256()));
        copy.ifPresent(blob -> adoptedKeys.add(blob.getKey()));
        return copy.map(blob -> extent.toBuilder().setBlob(blob).build()).orElse(extent);
    }
}
