package io.schemafence.store;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** The bytes of an object to write. They are read again for each attempt, possibly by two threads at once. */
public interface ObjectContent {
    /** Returns the number of bytes in each stream. */
    long getLength();

    /** Opens an independent stream at the first byte. */
    InputStream openStream();

    /**
     * Returns independent views of the content if it is in memory, so that a store can compute a checksum in
     * advance. The bytes that it writes must come from {@link #openStream}, which may be paced.
     */
    default Optional<List<ByteBuffer>> findBuffers() {
        return Optional.empty();
    }

    /** Wraps an array without copying it. */
    static ObjectContent of(byte[] bytes) {
        return of(ByteBuffer.wrap(bytes));
    }

    /** Wraps the remaining bytes of a heap or direct buffer without copying them or changing its position. */
    static ObjectContent of(ByteBuffer buffer) {
        return of(List.of(buffer));
    }

    /** Concatenates the remaining bytes of several buffers. They may be reused as soon as the write returns. */
    static ObjectContent of(List<ByteBuffer> buffers) {
        return new BufferContent(buffers);
    }
}
