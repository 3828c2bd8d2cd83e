package io.schemafence.protocol.log;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.TableId;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * A cursor over the records of all tables, as the plugin sends them to its agent in the order of the log. A frame is a table
 * ID (16 bytes), a position (8), the length of the update (4) and the update. Numbers are big-endian. Not thread-safe.
 */
public final class RecordFrames {
    public static final int HEADER_BYTES = 3 * Long.BYTES + Integer.BYTES;

    private static final int POSITION_OFFSET = 2 * Long.BYTES;
    private static final int LENGTH_OFFSET = 3 * Long.BYTES;

    private final ByteBuffer frames;
    private int start;
    private int end;

    /** Starts before the first frame, and copies no byte. */
    public RecordFrames(ByteString frames) {
        this.frames = frames.asReadOnlyByteBuffer().slice();
    }

    /** Writes a frame's header, which {@code updateLength} bytes must follow. */
    public static void writeHeader(
            ByteBuffer output, long tableIdHigh, long tableIdLow, long position, int updateLength) {
        output.putLong(tableIdHigh).putLong(tableIdLow).putLong(position).putInt(updateLength);
    }

    /** Moves to the next frame, and returns false if there is none. Throws if the bytes end within it. */
    public boolean advanceFrame() {
        start = end;
        int remainingBytes = frames.limit() - start;
        if (remainingBytes == 0) {
            return false;
        }
        if (remainingBytes < HEADER_BYTES
                || getUpdateLength() < 0
                || getUpdateLength() > remainingBytes - HEADER_BYTES) {
            throw new IllegalArgumentException(
                    "The record at offset " + start + " does not end within " + frames.limit() + " bytes");
        }
        end = getUpdateOffset() + getUpdateLength();
        return true;
    }

    public TableId getTableId() {
        return new TableId(new UUID(frames.getLong(start), frames.getLong(start + Long.BYTES)));
    }

    public long getPosition() {
        return frames.getLong(start + POSITION_OFFSET);
    }

    public int getUpdateOffset() {
        return start + HEADER_BYTES;
    }

    public int getUpdateLength() {
        return frames.getInt(start + LENGTH_OFFSET);
    }

    /** Returns a copy of the frame's record. */
    public LogRecords.LogRecord readRecord() {
        return new LogRecords.LogRecord(
                new LogPosition(getPosition()),
                ByteString.copyFrom(frames.slice(getUpdateOffset(), getUpdateLength())));
    }

    /** Returns the frames of {@code bytes} whose positions are after {@code position}. */
    public static ByteString dropFramesThrough(ByteString bytes, long position) {
        RecordFrames cursor = new RecordFrames(bytes);
        while (cursor.advanceFrame()) {
            if (cursor.getPosition() > position) {
                return bytes.substring(cursor.start);
            }
        }
        return ByteString.EMPTY;
    }
}
