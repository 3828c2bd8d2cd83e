package io.schemafence.agent.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.RecordFrames;
import io.schemafence.store.StoreTasks;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * A range of the log that has been read, and is not encoded yet. The records stay in the order of the log, and those of each
 * table form a linked list. Not thread-safe.
 */
final class RunBuffer {
    private static final int INITIAL_RECORD_COUNT = 1024;

    /** Compressing this takes about 5 ms. */
    private static final int MIN_SLICE_BYTES = 1 << 20;

    private final PagedBuffer.Pool pool;
    private final LogRun.Builder range;
    private final PagedBuffer frames;
    private final Map<TableId, TableRecords> tables = new HashMap<>();
    private final List<LogMark> marks = new ArrayList<>();

    /** These three are indexed by record. An update ends where the next record's frame starts. */
    private long[] positions = new long[INITIAL_RECORD_COUNT];

    private int[] updateEnds = new int[INITIAL_RECORD_COUNT];
    private int[] nextIndexes = new int[INITIAL_RECORD_COUNT];
    private int recordCount;

    private static final class TableRecords {
        final TableId tableId;
        final int firstIndex;
        int lastIndex;
        long updateBytes;

        TableRecords(TableId tableId, int firstIndex) {
            this.tableId = tableId;
            this.firstIndex = firstIndex;
            lastIndex = firstIndex;
        }
    }

    RunBuffer(PagedBuffer.Pool pool, long start) {
        this.pool = pool;
        frames = new PagedBuffer(pool);
        range = LogRun.newBuilder().setStart(start).setEnd(start);
    }

    /** Extends the range by that of {@code response}, which must start at its end. Keeps no view of its records. */
    void addResponse(ReadLogResponse response, List<LogMark> selectedMarks) {
        checkArgument(
                response.getStart() == range.getEnd() && response.getEnd() >= response.getStart(),
                "the plugin returned the positions from %s to %s, expected a range from %s",
                response.getStart(),
                response.getEnd(),
                range.getEnd());
        RecordFrames cursor = new RecordFrames(response.getRecords());
        while (cursor.advanceFrame()) {
            indexRecord(cursor);
        }
        frames.appendBytes(response.getRecords().asReadOnlyByteBuffer());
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
        return frames.getLength();
    }

    boolean hasMarks() {
        return !marks.isEmpty();
    }

    /** Compresses the records on up to {@code maxThreadCount} threads, and releases their memory. The caller closes the result. */
    EncodedRun encodeRun(Executor executor, int maxThreadCount) {
        PagedBuffer extents = new PagedBuffer(pool);
        try (frames) {
            List<List<DataEntry>> entries = StoreTasks.mapConcurrently(
                    executor, divideTables(maxThreadCount), slice -> packTables(slice, extents));
            return new EncodedRun(
                    range.build(), entries.stream().flatMap(List::stream).toList(), extents, marks);
        }
    }

    /** Returns consecutive slices of the tables in the order of their IDs, with about equal bytes. */
    private List<List<TableRecords>> divideTables(int maxSliceCount) {
        List<TableRecords> sorted = new ArrayList<>(tables.values());
        sorted.sort(Comparator.comparing(table -> table.tableId));
        long sliceBytes = Math.max(MIN_SLICE_BYTES, frames.getLength() / maxSliceCount + 1);
        Map<Long, List<TableRecords>> slices = new LinkedHashMap<>();
        long precedingBytes = 0;
        for (TableRecords table : sorted) {
            slices.computeIfAbsent(precedingBytes / sliceBytes, index -> new ArrayList<>())
                    .add(table);
            precedingBytes += table.updateBytes;
        }
        return List.copyOf(slices.values());
    }

    private List<DataEntry> packTables(List<TableRecords> slice, PagedBuffer extents) {
        try (RecordPacker packer = new RecordPacker(extents)) {
            for (TableRecords table : slice) {
                packer.packFile(table.tableId, table.updateBytes, output -> writeRecords(table, output));
            }
            return packer.finishEntries();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void indexRecord(RecordFrames cursor) {
        if (recordCount == positions.length) {
            positions = Arrays.copyOf(positions, 2 * recordCount);
            updateEnds = Arrays.copyOf(updateEnds, 2 * recordCount);
            nextIndexes = Arrays.copyOf(nextIndexes, 2 * recordCount);
        }
        TableId tableId = cursor.getTableId();
        TableRecords table = tables.get(tableId);
        if (table == null) {
            table = new TableRecords(tableId, recordCount);
            tables.put(tableId, table);
        }
        positions[recordCount] = cursor.getPosition();
        updateEnds[recordCount] = frames.getLength() + cursor.getUpdateOffset() + cursor.getUpdateLength();
        nextIndexes[table.lastIndex] = recordCount;
        table.lastIndex = recordCount++;
        table.updateBytes += cursor.getUpdateLength();
    }

    private void writeRecords(TableRecords table, OutputStream output) throws IOException {
        LogRecords.Writer writer = new LogRecords.Writer(output);
        for (int index = table.firstIndex; ; index = nextIndexes[index]) {
            int offset = (index == 0 ? 0 : updateEnds[index - 1]) + RecordFrames.HEADER_BYTES;
            writer.writeHeader(positions[index], updateEnds[index] - offset);
            frames.copyRange(offset, updateEnds[index] - offset, output);
            if (index == table.lastIndex) {
                return;
            }
        }
    }
}
