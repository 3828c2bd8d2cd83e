package io.schemafence.repository.manifest;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Values derived from a {@link DataEntry}. */
public final class DataEntries {
    private DataEntries() {}

    /** Returns the sum of the sizes of the entry's files. */
    public static long getSize(DataEntry entry) {
        return entry.getFilesList().stream().mapToLong(StoredFile::getSize).sum();
    }

    /** Passes the ID and the size of each table of a stored entry, which several tables may share, to {@code consumer}. */
    public static void forEachTable(DataEntry entry, ObjLongConsumer<ByteString> consumer) {
        if (entry.getSharedTableIdsCount() == 0) {
            consumer.accept(entry.getTableId(), getSize(entry));
        }
        for (int i = 0; i < entry.getSharedTableIdsCount(); i++) {
            consumer.accept(entry.getSharedTableIds(i), entry.getSharedSizes(i));
        }
    }

    /** Returns the extents of all of the entry's files. */
    public static List<Extent> listExtents(DataEntry entry) {
        List<Extent> extents = new ArrayList<>();
        entry.getFilesList().forEach(file -> extents.addAll(file.getExtentsList()));
        return extents;
    }
}
