package io.schemafence.protocol.plugin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;

/** Fails a writer of a restore before it takes the free space that Cassandra needs. An instance is not thread-safe. */
public final class RestoreSpaceGuard {
    private static final long FREE_SPACE_FLOOR = 256L << 20;

    /** On a disk under 5 GiB, the floor is this fraction of it. */
    private static final int FREE_SPACE_DIVISOR = 20;

    private static final long CHECK_INTERVAL_BYTES = 1 << 20;

    private final List<Path> directories;
    private final LongSupplier bufferedBytes;
    private long permittedBytes;

    /** Creates a guard. {@code bufferedBytes} returns what has been written, but has yet to reach each of the directories. */
    public RestoreSpaceGuard(List<Path> directories, LongSupplier bufferedBytes) {
        this.directories = List.copyOf(directories);
        this.bufferedBytes = bufferedBytes;
    }

    /** Returns the bytes that a restore may write to the directory's file system. */
    public static long getAvailableBytes(Path directory) {
        long floor = Math.min(FREE_SPACE_FLOOR, directory.toFile().getTotalSpace() / FREE_SPACE_DIVISOR);
        return Math.max(0, directory.toFile().getUsableSpace() - floor);
    }

    /** Throws unless {@code byteCount} bytes fit above the floor, with a margin for concurrent writers. */
    public static void requireSpace(Path directory, long byteCount) throws IOException {
        long requiredBytes = byteCount + 2 * CHECK_INTERVAL_BYTES;
        long availableBytes = getAvailableBytes(directory);
        if (requiredBytes > availableBytes) {
            // A missing directory also has no usable space.
            if (Files.notExists(directory)) {
                throw new NoSuchFileException(directory.toString());
            }
            throw new IOException("The restore needs " + requiredBytes + " more bytes in " + directory + ", which has "
                    + availableBytes + " beyond those that must stay free");
        }
    }

    /** Precedes each write. Measures the free space once per MiB, and throws {@link UncheckedIOException} at the floor. */
    public void checkWrite(long byteCount) {
        permittedBytes -= byteCount;
        if (permittedBytes < 0) {
            try {
                for (Path directory : directories) {
                    requireSpace(directory, byteCount + bufferedBytes.getAsLong());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
            permittedBytes = CHECK_INTERVAL_BYTES;
        }
    }
}
