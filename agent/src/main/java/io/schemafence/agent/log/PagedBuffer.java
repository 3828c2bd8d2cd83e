package io.schemafence.agent.log;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** A growing sequence of bytes in pages that are used again, so that the log's bytes never become garbage. Several threads may append, or several may read. */
final class PagedBuffer implements AutoCloseable {
    private static final int PAGE_BYTES = 256 << 10;

    private final Pool pool;
    private final List<byte[]> pages = new ArrayList<>();
    private int length;

    /** Never blocks: the number of pending runs bounds the pages in use. Thread-safe. */
    static final class Pool {
        /** A run that is being read, one that is being compressed, and the packs of two. */
        private static final int MAX_RETAINED_BYTES = 48 << 20;

        private final Queue<byte[]> freePages = new ArrayBlockingQueue<>(MAX_RETAINED_BYTES / PAGE_BYTES);

        private byte[] acquirePage() {
            byte[] page = freePages.poll();
            return page == null ? new byte[PAGE_BYTES] : page;
        }
    }

    PagedBuffer(Pool pool) {
        this.pool = pool;
    }

    int getLength() {
        return length;
    }

    /** Consumes the remaining bytes of {@code source}, and returns their offset. */
    @CanIgnoreReturnValue
    synchronized int appendBytes(ByteBuffer source) {
        int offset = length;
        while (source.hasRemaining()) {
            int pageOffset = length % PAGE_BYTES;
            if (pageOffset == 0) {
                pages.add(pool.acquirePage());
            }
            int count = Math.min(source.remaining(), PAGE_BYTES - pageOffset);
            source.get(pages.get(length / PAGE_BYTES), pageOffset, count);
            length = Math.addExact(length, count);
        }
        return offset;
    }

    void copyRange(int offset, int byteCount, OutputStream output) throws IOException {
        int position = offset;
        while (position < offset + byteCount) {
            int pageOffset = position % PAGE_BYTES;
            int count = Math.min(offset + byteCount - position, PAGE_BYTES - pageOffset);
            output.write(pages.get(position / PAGE_BYTES), pageOffset, count);
            position += count;
        }
    }

    /** Returns views of the content, which other buffers overwrite after {@link #close}. */
    List<ByteBuffer> listPages() {
        List<ByteBuffer> views = new ArrayList<>();
        for (int index = 0; index < pages.size(); index++) {
            views.add(ByteBuffer.wrap(pages.get(index), 0, Math.min(PAGE_BYTES, length - index * PAGE_BYTES)));
        }
        return views;
    }

    @Override
    public void close() {
        pages.forEach(pool.freePages::offer);
        pages.clear();
        length = 0;
    }
}
