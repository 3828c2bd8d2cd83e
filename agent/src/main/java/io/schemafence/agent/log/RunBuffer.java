package io.schemafence.agent.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.TableRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A range of the log that has been read, and is not encoded yet. Not thread-safe. */
final class RunBuffer {
    /** The objects that hold one table's part of one response. */
    private static final int PART_OVERHEAD_BYTES = 48;

    private final LogRun.Builder range;
    private final Map<ByteString, List<ByteString>> partsByTable = new HashMap<>();
    private final List<LogMark> marks = new ArrayList<>();
    private long byteCount;

    RunBuffer(long start) {
        range = LogRun.newBuilder().setStart(start).setEnd(start);
    }

    /** Extends the range by that of {@code response}, which must start at its end. */
    void addResponse(ReadLogResponse response, List<LogMark> selectedMarks) {
        checkArgument(
                response.getStart() == range.getEnd() && response.getEnd() >= response.getStart(),
                "the plugin returned the positions from %s to %s, expected a range from %s",
                response.getStart(),
                response.getEnd(),
                range.getEnd());
        for (TableRecords table : response.getTablesList()) {
            partsByTable
                    .computeIfAbsent(table.getTableId(), id -> new ArrayList<>())
                    .add(table.getRecords());
            byteCount += table.getRecords().size() + PART_OVERHEAD_BYTES;
        }
        marks.addAll(selectedMarks);
        range.setEnd(response.getEnd()).setMessagingVersion(response.getMessagingVersion());
    }

    long getStart() {
        return range.getStart();
    }

    long getEnd() {
        return range.getEnd();
    }

    /** Returns the memory that the records take. */
    long getByteCount() {
        return byteCount;
    }

    boolean hasMarks() {
        return !marks.isEmpty();
    }

    /** Compresses the records, and releases their memory. */
    EncodedRun encodeRun(int maxPackBytes) throws IOException {
        SortedMap<TableId, List<ByteString>> sorted = new TreeMap<>();
        partsByTable.forEach((id, parts) -> sorted.put(TableId.fromBytes(id), parts));
        partsByTable.clear();
        try (RecordPacker packer = new RecordPacker(MergeLevel.UNMERGED, maxPackBytes)) {
            for (Map.Entry<TableId, List<ByteString>> table : sorted.entrySet()) {
                packer.packRecords(table.getKey(), table.getValue());
            }
            RecordPacker.PackedRecords packed = packer.finishPacks();
            return new EncodedRun(range.build(), packed.entries(), packed.packs(), marks);
        }
    }
}
