package io.schemafence.repository.manifest;

import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import java.util.ArrayList;
import java.util.List;

/** Values derived from a {@link DataEntry}. */
public final class DataEntries {
    private DataEntries() {}

    /** Returns the sum of the sizes of the entry's files. */
    public static long getSize(DataEntry entry) {
        return entry.getFilesList().stream().mapToLong(StoredFile::getSize).sum();
    }

    /** Returns the extents of all of the entry's files. */
    public static List<Extent> listExtents(DataEntry entry) {
        List<Extent> extents = new ArrayList<>();
        entry.getFilesList().forEach(file -> extents.addAll(file.getExtentsList()));
        return extents;
    }
}
