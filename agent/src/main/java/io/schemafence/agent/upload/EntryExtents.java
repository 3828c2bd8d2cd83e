package io.schemafence.agent.upload;

import io.schemafence.agent.source.FilePosition;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.repository.pack.Extents;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;

/** Addresses the extents of a stored entry by their positions in its files. */
final class EntryExtents {
    private EntryExtents() {}

    /** Returns a mutable map of every extent of {@code entry}. */
    static Map<FilePosition, Extent> indexExtents(DataEntry entry) {
        Map<FilePosition, Extent> extents = new HashMap<>();
        replaceExtents(entry, (position, extent) -> {
            extents.put(position, extent);
            return extent;
        });
        return extents;
    }

    /** Returns {@code entry} with the result of {@code replacement} in place of each extent. */
    static DataEntry replaceExtents(DataEntry entry, BiFunction<FilePosition, Extent, Extent> replacement) {
        DataEntry.Builder replaced = entry.toBuilder();
        for (StoredFile.Builder file : replaced.getFilesBuilderList()) {
            Fingerprint fingerprint = Fingerprint.fromBytes(file.getFingerprint());
            long offset = 0;
            for (int i = 0; i < file.getExtentsCount(); i++) {
                Extent extent = file.getExtents(i);
                file.setExtents(i, replacement.apply(new FilePosition(fingerprint, offset), extent));
                offset += Extents.getContentLength(extent);
            }
        }
        return replaced.build();
    }
}
