package io.schemafence.agent.source;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Queries the operating system's page cache without changing it. Not thread-safe. */
final class PageCache {

    private static final long WINDOW_BYTES = 16 << 20;

    private @Nullable Path lastPath;
    private long lastWindowOffset;
    private boolean lastResult;

    /**
     * Returns whether the window around {@code offset} and the next one are cached. Without the next one, a buffered read
     * could start readahead, and each later read would continue it through the whole file.
     */
    boolean containsWindow(Path path, long offset) throws IOException {
        long windowOffset = offset - offset % WINDOW_BYTES;
        if (!path.equals(lastPath) || windowOffset != lastWindowOffset) {
            lastResult = containsRange(path, windowOffset, 2 * WINDOW_BYTES);
            lastPath = path;
            lastWindowOffset = windowOffset;
        }
        return lastResult;
    }

    /** Linux answers only the file's owner and its writers. To any other user it reports every range as cached. */
    private static boolean containsRange(Path path, long offset, long maxLength) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            long length = Math.min(maxLength, Math.max(0, channel.size() - offset));
            MappedByteBuffer mapping = channel.map(FileChannel.MapMode.READ_ONLY, offset, length);
            try {
                return mapping.isLoaded();
            } finally {
                // A mapping that waited for the garbage collector would keep the disk space of a deleted file.
                unmapBuffer(mapping);
            }
        }
    }

    /** Java 17 has no public method for this. */
    private static void unmapBuffer(ByteBuffer mapping) {
        try {
            Field field = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
            field.setAccessible(true);
            field.getType().getMethod("invokeCleaner", ByteBuffer.class).invoke(field.get(null), mapping);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("sun.misc.Unsafe is not available", e);
        }
    }
}
