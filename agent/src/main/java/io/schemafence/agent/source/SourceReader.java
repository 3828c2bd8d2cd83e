package io.schemafence.agent.source;

import com.google.common.base.Suppliers;
import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads source files. Large ones are read with direct I/O unless they are cached, so that a backup does not evict the
 * database's page cache. Not thread-safe.
 */
public final class SourceReader {
    public static final int MAX_READ_BYTES = 1 << 20;

    /** A new file below this size is usually in the page cache already, where a direct read would add disk I/O. */
    private static final long MIN_DIRECT_FILE_BYTES = 8 << 20;

    /** A buffered read of this size can start megabytes of readahead, which no rate limit sees. */
    private static final long MIN_PACED_DIRECT_FILE_BYTES = 64 << 10;

    /** A multiple of the block size of every common file system. */
    private static final int ALIGNMENT = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);

    private final Supplier<ByteBuffer> alignedBuffer = Suppliers.memoize(
            () -> ByteBuffer.allocateDirect(MAX_READ_BYTES + 2 * ALIGNMENT).alignedSlice(ALIGNMENT));

    private final PageCache pageCache = new PageCache();
    private @Nullable Path pathWithoutDirectIo;

    /**
     * Returns {@code length} bytes of {@code file} in a direct buffer, which is valid until the next call.
     *
     * @param offset a multiple of {@link #MAX_READ_BYTES}
     * @param paced whether the node serves clients or has a rate limit, in which case the page cache is not used
     * @throws EOFException if the file has become shorter
     */
    public ByteBuffer readBlock(SourceFile file, long offset, int length, boolean paced) throws IOException {
        boolean direct = paced
                ? file.size() >= MIN_PACED_DIRECT_FILE_BYTES
                : file.size() >= MIN_DIRECT_FILE_BYTES && file.version().isPresent();
        if (direct && !file.path().equals(pathWithoutDirectIo)) {
            try {
                if (paced || !pageCache.containsWindow(file.path(), file.offset() + offset)) {
                    return readDirect(file.path(), file.offset() + offset, length);
                }
            } catch (IOException | UnsupportedOperationException e) {
                // tmpfs and some network file systems refuse direct I/O. A real read error recurs below.
                LOG.debug("Direct I/O on {} failed", file.path(), e);
                pathWithoutDirectIo = Thread.currentThread().isInterrupted() ? null : file.path();
            }
        }
        try (FileChannel channel = FileChannel.open(file.path())) {
            ByteBuffer buffer = alignedBuffer.get().clear().limit(length);
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, file.offset() + offset + buffer.position()) < 0) {
                    throw new EOFException(
                            file.path() + " is shorter than " + (file.offset() + file.size()) + " bytes");
                }
            }
            return buffer.flip();
        }
    }

    /** Reads from the disk even if the bytes are cached. The result is valid until the next call. */
    public ByteBuffer readDirect(Path path, long offset, int length) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, ExtendedOpenOption.DIRECT)) {
            int start = (int) (offset % ALIGNMENT);
            int end = start + length;
            ByteBuffer buffer = alignedBuffer.get().clear().limit(end + Math.floorMod(-end, ALIGNMENT));
            if (channel.read(buffer, offset - start) < end) {
                throw new EOFException("short direct read at offset " + offset);
            }
            return buffer.slice(start, length);
        }
    }
}
