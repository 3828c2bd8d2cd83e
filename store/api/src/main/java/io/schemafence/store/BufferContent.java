package io.schemafence.store;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Object content in a sequence of buffers. */
final class BufferContent implements ObjectContent {
    private final List<ByteBuffer> buffers;
    private final long length;

    BufferContent(List<ByteBuffer> buffers) {
        this.buffers = duplicateBuffers(buffers);
        length = buffers.stream().mapToLong(ByteBuffer::remaining).sum();
    }

    @Override
    public long getLength() {
        return length;
    }

    @Override
    public Optional<List<ByteBuffer>> findBuffers() {
        return Optional.of(duplicateBuffers(buffers));
    }

    @Override
    public InputStream openStream() {
        Deque<ByteBuffer> unread = new ArrayDeque<>(duplicateBuffers(buffers));
        unread.removeIf(buffer -> !buffer.hasRemaining());
        return new BlockInputStream() {
            @Override
            protected int readBlock(byte[] target, int offset, int maxCount) {
                ByteBuffer buffer = unread.peek();
                if (buffer == null) {
                    return -1;
                }
                int count = Math.min(maxCount, buffer.remaining());
                buffer.get(target, offset, count);
                if (!buffer.hasRemaining()) {
                    unread.remove();
                }
                return count;
            }
        };
    }

    private static List<ByteBuffer> duplicateBuffers(List<ByteBuffer> buffers) {
        return buffers.stream().map(ByteBuffer::duplicate).toList();
    }
}
