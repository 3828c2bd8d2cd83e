package io.schemafence.protocol.plugin;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** Holds one large message after another, so that a stream of them allocates nothing. Not thread-safe. */
public final class ReusableBuffer {
    /** A response of the log, which ends with the first update beyond 4 MiB. */
    private static final int MAX_RETAINED_BYTES = (4 << 20) + (256 << 10);

    private ByteBuffer bytes = ByteBuffer.allocate(0);

    /** Discards the content, and the memory that an unusually large message took. */
    public void clearContent() {
        bytes = bytes.capacity() > MAX_RETAINED_BYTES ? ByteBuffer.allocate(0) : bytes.clear();
    }

    /** Returns a heap buffer with the content before its position, and at least {@code byteCount} bytes remaining. */
    public ByteBuffer reserveBytes(int byteCount) {
        if (bytes.remaining() < byteCount) {
            int neededBytes = Math.addExact(bytes.position(), byteCount);
            int doubledBytes = (int) Math.min(Integer.MAX_VALUE / 2, 2L * bytes.capacity());
            int capacity = Math.max(neededBytes, doubledBytes);
            bytes = ByteBuffer.allocate(
                            neededBytes <= MAX_RETAINED_BYTES ? Math.min(capacity, MAX_RETAINED_BYTES) : capacity)
                    .put(bytes.flip());
        }
        return bytes;
    }

    /** Returns a view of the content, which is valid until {@link #clearContent}. */
    public ByteString wrapContent() {
        return UnsafeByteOperations.unsafeWrap(bytes.array(), 0, bytes.position());
    }
}
