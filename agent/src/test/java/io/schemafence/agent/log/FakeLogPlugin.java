package io.schemafence.agent.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.RecordFrames;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.PluginServer;
import io.schemafence.protocol.plugin.ReusableBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;

/** Serves a log from memory on a plugin socket, with the plugin's rules for continuing one. Thread-safe. */
final class FakeLogPlugin implements AutoCloseable {
    static final int MESSAGING_VERSION = 14;

    volatile boolean lacksFreeSpace;
    volatile boolean lacksStopLog;
    volatile boolean hasOtherVersion;

    private final PluginServer server;
    private final NavigableMap<Long, TableRecord> records = new TreeMap<>();
    private final NavigableMap<Long, LogMark> marks = new TreeMap<>();
    private int maxResponseBytes = 4 << 20;
    private String logId = "";
    private int logCount;
    private long end = 100;
    private long storedPosition;
    private long readPosition;
    private long maxReadPosition = Long.MAX_VALUE;
    private long crashEnd;
    private long epoch = 1;

    record TableRecord(TableId tableId, LogRecord record) {}

    FakeLogPlugin(Path socket) throws IOException {
        MethodTable methods = new MethodTable();
        methods.registerWithBuffer(PluginMethods.READ_LOG, this::readLog);
        methods.register(PluginMethods.STOP_LOG, request -> {
            if (lacksStopLog) {
                throw MethodTable.createUnimplementedError(PluginMethods.STOP_LOG.name());
            }
            endLog();
            return request;
        });
        server = PluginServer.start(socket, methods, Executors.defaultThreadFactory(), (message, cause) -> {});
    }

    static TableId getTableId(int tableIndex) {
        return new TableId(UUID.nameUUIDFromBytes(Ints.toByteArray(tableIndex)));
    }

    synchronized void addRecord(int tableIndex, ByteString update) {
        end += update.size() + 12;
        records.put(end, new TableRecord(getTableId(tableIndex), new LogRecord(new LogPosition(end), update)));
    }

    /** Also advances the log, as a write to a system table does. */
    synchronized void addMark() {
        marks.put(
                end + 1,
                LogMark.newBuilder().setPosition(end + 1).setEpoch(epoch).build());
        end += 20;
    }

    synchronized void advanceEpoch() {
        addMark();
        epoch++;
        addMark();
    }

    synchronized void setMaxResponseBytes(int byteCount) {
        maxResponseBytes = byteCount;
    }

    synchronized void endLog() {
        logId = "";
    }

    /** Resumes the log from a disk image with a seal at {@code position}. */
    synchronized void rollBackLog(long position) {
        records.tailMap(position, false).clear();
        marks.tailMap(position, false).clear();
        end = position;
        maxReadPosition = position;
    }

    /** Continues the log after a crash, without the records that are not stored. */
    synchronized void crashNode() {
        records.tailMap(storedPosition, false).clear();
        end += 1_000_000;
        crashEnd = end;
    }

    synchronized LogCut cutLog() {
        return LogCut.newBuilder().setLogId(logId).setPosition(end).build();
    }

    synchronized long getStoredPosition() {
        return storedPosition;
    }

    synchronized long getReadPosition() {
        return readPosition;
    }

    synchronized List<TableRecord> listRecords(long after, long through) {
        return List.copyOf(records.subMap(after, false, through, true).values());
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private synchronized ReadLogResponse readLog(ReadLogRequest request, ReusableBuffer buffer) {
        if (hasOtherVersion) {
            throw MethodTable.createUnimplementedError(PluginMethods.READ_LOG.name());
        }
        checkArgument(request.getStoredPosition() <= request.getAfter(), "stored_position exceeds after");
        if (lacksFreeSpace) {
            endLog();
            throw new PluginException(CallStatus.Code.RESOURCE_EXHAUSTED, "too little free space");
        }
        ReadLogResponse.Builder response = ReadLogResponse.newBuilder().setMessagingVersion(MESSAGING_VERSION);
        if (!logId.isEmpty()
                && logId.equals(request.getLogId())
                && request.getAfter() >= storedPosition
                && request.getAfter() <= maxReadPosition) {
            storedPosition = Math.max(storedPosition, request.getStoredPosition());
            response.setStart(request.getAfter());
        } else {
            logId = "log-" + ++logCount;
            storedPosition = end;
            response.setStart(end).setGapCause("the log was not continued");
        }
        maxReadPosition = Long.MAX_VALUE;
        readPosition = end;
        for (TableRecord record : records.tailMap(response.getStart(), false).values()) {
            ByteString update = record.record().update();
            UUID id = record.tableId().value();
            ByteBuffer output = buffer.reserveBytes(RecordFrames.HEADER_BYTES + update.size());
            RecordFrames.writeHeader(
                    output,
                    id.getMostSignificantBits(),
                    id.getLeastSignificantBits(),
                    record.record().position().value(),
                    update.size());
            update.copyTo(output);
            if (record.record().position().value() - response.getStart() >= maxResponseBytes) {
                readPosition = record.record().position().value();
                break;
            }
        }
        return response.setLogId(logId)
                .setRecords(buffer.wrapContent())
                .setEnd(readPosition)
                .setCrashEnd(crashEnd)
                .setHasMore(readPosition < end)
                .addAllMarks(marks.subMap(response.getStart(), false, readPosition, true)
                        .values())
                .build();
    }
}
