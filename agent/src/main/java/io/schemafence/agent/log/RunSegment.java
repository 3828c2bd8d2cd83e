package io.schemafence.agent.log;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the segment of one run, and the run's summary. Not thread-safe. */
final class RunSegment {
    private final SegmentWriter writer = new SegmentWriter();
    private final Map<String, Long> objectLengths = new HashMap<>();
    private final Map<TableId, Long> tableSizes = new HashMap<>();
    private boolean hasMarks;

    /** The key and the length of a pack in the repository. */
    record Pack(String key, long length) {}

    /** Adds {@code entries}, with the key of each extent replaced by that of its value in {@code packs}. */
    void addEntries(List<DataEntry> entries, Map<String, Pack> packs) {
        for (DataEntry entry : entries) {
            DataEntry.Builder relocated = entry.toBuilder();
            for (StoredFile.Builder file : relocated.getFilesBuilderList()) {
                for (int i = 0; i < file.getExtentsCount(); i++) {
                    Pack pack = requireNonNull(
                            packs.get(file.getExtents(i).getBlob().getKey()));
                    file.setExtents(i, Extents.withKey(file.getExtents(i), pack.key()));
                    objectLengths.put(pack.key(), pack.length());
                }
            }
            writer.addEntry(relocated.build());
            DataEntries.forEachTable(entry, (id, size) -> tableSizes.merge(TableId.fromBytes(id), size, Long::sum));
        }
    }

    void addMarks(List<LogMark> marks) {
        writer.addMarks(marks);
        hasMarks |= !marks.isEmpty();
    }

    /** Stores the segment unless it is empty, and returns the run of {@code range}. */
    RetainedRun writeSegment(ObjectStore store, LogSessions.Write write, LogRun range) {
        RetainedRun.Builder run = RetainedRun.newBuilder().setRun(range);
        if (hasMarks || !tableSizes.isEmpty()) {
            String key = ObjectWrites.writeWithCopy(
                    store,
                    write::createSegmentKey,
                    attemptKey -> writer.encode(attemptKey).bytes().toByteArray());
            BlobReference index = writer.encode(key).index();
            objectLengths.put(key, Extents.getEndOffset(index));
            run.addAllObjects(RunObjects.encodeLengths(objectLengths))
                    .getRunBuilder()
                    .setIndex(index);
            TableSizes.recordSizes(run, tableSizes);
        }
        return run.build();
    }

    /** Returns the bytes of the segment of {@code run} and of its copy. */
    static long getStoredBytes(RetainedRun run) {
        return 2 * Extents.getEndOffset(run.getRun().getIndex());
    }
}
