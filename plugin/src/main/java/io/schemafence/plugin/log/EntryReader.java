package io.schemafence.plugin.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Parses a segment's content. An entry consists of a length, its checksum, a mutation, and a checksum of both.
 *
 * <p>A sync marker is recognized as eight bytes at which no valid entry starts, followed by an entry or the end. Its
 * value is ignored: Cassandra writes it late and in two steps, and leaves stale bytes there in a reused buffer.
 * Not thread-safe.
 */
final class EntryReader {
    static final int WINDOW_BYTES = 256 << 10;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

    @FunctionalInterface
    interface MutationConsumer {
        /** Returns whether to continue. {@code mutation} is valid until the method returns. */
        boolean acceptMutation(int endOffset, ByteBuffer mutation) throws IOException;
    }

    private final CRC32 checksum = new CRC32();
    private final ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES);
    private int windowStart;
    private int windowEnd;

    /**
     * Passes the mutations from {@code start} to {@code consumer}, and returns the offset at which to continue.
     *
     * @param start 0, or the start of an entry or a marker
     * @param end the end of an entry or a marker, up to which all entries are completely written
     */
    int readEntries(SegmentContent content, int start, int end, MutationConsumer consumer) throws IOException {
        windowEnd = 0;
        int offset = start == 0 ? content.readHeaderLength() : start;
        boolean followsMarker = false;
        while (offset < end) {
            ByteBuffer mutation = findMutation(content, offset, end);
            if (mutation != null) {
                offset += mutation.remaining() + OVERHEAD_BYTES;
                if (!consumer.acceptMutation(offset, mutation)) {
                    break;
                }
            } else if (followsMarker || end - offset < SegmentContent.SYNC_MARKER_BYTES) {
                throw new IOException("The segment is corrupt: it has no valid entry at offset " + offset);
            } else {
                offset += SegmentContent.SYNC_MARKER_BYTES;
            }
            followsMarker = mutation == null;
        }
        return offset;
    }

    /** Returns null unless a valid entry starts at {@code offset}. */
    private @Nullable ByteBuffer findMutation(SegmentContent content, int offset, int end) throws IOException {
        if (end - offset <= OVERHEAD_BYTES) {
            return null;
        }
        ByteBuffer header = loadBytes(content, offset, HEADER_BYTES, end);
        checksum.reset();
        checksum.update(header.array(), header.arrayOffset() + header.position(), Integer.BYTES);
        int length = header.getInt();
        if (header.getInt() != (int) checksum.getValue() || length <= 0 || length > end - offset - OVERHEAD_BYTES) {
            return null;
        }
        ByteBuffer body = loadBytes(content, offset + HEADER_BYTES, length + Integer.BYTES, end);
        int limit = body.position() + length;
        checksum.update(body.array(), body.arrayOffset() + body.position(), length);
        return body.getInt(limit) == (int) checksum.getValue() ? body.limit(limit) : null;
    }

    /** Returns a buffer whose position is at {@code offset}. Offsets ascend from call to call. */
    private ByteBuffer loadBytes(SegmentContent content, int offset, int length, int end) throws IOException {
        if (length > WINDOW_BYTES) {
            ByteBuffer bytes = ByteBuffer.allocate(length);
            // In parts, because a file channel allocates a direct buffer of the size of each read.
            while (bytes.position() < length) {
                content.readBytes(
                        offset + bytes.position(), bytes.limit(Math.min(length, bytes.position() + WINDOW_BYTES)));
            }
            return bytes.flip();
        }
        if (offset + length > windowEnd) {
            windowStart = offset;
            windowEnd = offset + Math.min(end - offset, WINDOW_BYTES);
            content.readBytes(offset, window.clear().limit(windowEnd - offset));
        }
        return window.clear().position(offset - windowStart);
    }
}
