package io.schemafence.repository.manifest;

import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.List;

/** Reads the stored entries in which several tables share one extent. See journal/log-runs.md. */
final class SharedEntries {
    private SharedEntries() {}

    /**
     * Returns one entry for each table of {@code stored}.
     *
     * @throws CorruptObjectException for {@code segmentKey}, if the tables' sizes do not add up to one extent
     */
    static List<DataEntry> expandEntry(String segmentKey, DataEntry stored) {
        if (stored.getSharedTableIdsCount() == 0) {
            return List.of(stored);
        }
        List<Integer> sizes = stored.getSharedSizesList();
        if (sizes.size() != stored.getSharedTableIdsCount()
                || stored.getFilesCount() != 1
                || stored.getFiles(0).getExtentsCount() != 1
                || sizes.stream().anyMatch(size -> size <= 0)
                || sizes.stream().mapToLong(size -> size).sum() != DataEntries.getSize(stored)) {
            throw new CorruptObjectException(
                    segmentKey,
                    "the shared_sizes " + sizes + " do not divide one extent among " + stored.getSharedTableIdsCount()
                            + " tables");
        }
        StoredFile file = stored.getFiles(0);
        List<DataEntry> entries = new ArrayList<>();
        int offset = 0;
        for (int i = 0; i < sizes.size(); i++) {
            Extent.Builder slice =
                    file.getExtents(0).toBuilder().setSliceOffset(offset).setSliceLength(sizes.get(i));
            entries.add(DataEntry.newBuilder()
                    .setTableId(stored.getSharedTableIds(i))
                    .setKind(stored.getKind())
                    .addFiles(StoredFile.newBuilder()
                            .setName(file.getName())
                            .setSize(sizes.get(i))
                            .addExtents(slice))
                    .build());
            offset += sizes.get(i);
        }
        return entries;
    }
}
