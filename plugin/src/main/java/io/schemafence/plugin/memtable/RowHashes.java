package io.schemafence.plugin.memtable;

import io.schemafence.plugin.spool.DiskAccess;
import io.schemafence.plugin.spool.SpoolRegion;
import io.schemafence.plugin.spool.SpoolWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the hashes of the rows that the previous capture of a memtable saw. They are pairs of a token and a hash in
 * token order, so that comparing takes fixed memory. Not thread-safe.
 */
final class RowHashes {
    private static final int PAIR_BYTES = 2 * Long.BYTES;
    private static final int BUFFER_BYTES = 4096 * PAIR_BYTES;
    /** The further rows of a partition always count as changed. */
    private static final int MAX_HASHES_PER_TOKEN = 1 << 17;

    private final @Nullable SpoolRegion region;
    private final DiskAccess disk;
    private final ByteBuffer buffer;
    private long readBytes;
    private long[] hashes = new long[16];
    private int hashCount;

    /** With a null {@code region}, no row is known. */
    RowHashes(@Nullable SpoolRegion region, DiskAccess disk) {
        this.region = region;
        this.disk = disk;
        buffer = ByteBuffer.allocate(region == null ? 0 : (int) Math.min(BUFFER_BYTES, region.getLength()))
                .flip();
    }

    static void writeHash(SpoolWriter output, long token, long hash) throws IOException {
        output.writeLong(token);
        output.writeLong(hash);
    }

    /** Loads the hashes of {@code token}. Tokens must not descend from call to call. */
    void seekToken(long token) throws IOException {
        hashCount = 0;
        while (fillBuffer() && buffer.getLong(buffer.position()) <= token) {
            boolean matches = buffer.getLong() == token;
            long hash = buffer.getLong();
            if (matches && hashCount < MAX_HASHES_PER_TOKEN) {
                if (hashCount == hashes.length) {
                    hashes = Arrays.copyOf(hashes, 2 * hashCount);
                }
                hashes[hashCount++] = hash;
            }
        }
        Arrays.sort(hashes, 0, hashCount);
    }

    boolean containsHash(long hash) {
        return Arrays.binarySearch(hashes, 0, hashCount, hash) >= 0;
    }

    private boolean fillBuffer() throws IOException {
        SpoolRegion source = region;
        if (!buffer.hasRemaining() && source != null && readBytes < source.getLength()) {
            disk.runOperation(() -> readBuffer(source));
        }
        return buffer.hasRemaining();
    }

    private void readBuffer(SpoolRegion source) throws IOException {
        buffer.clear().limit((int) Math.min(buffer.capacity(), source.getLength() - readBytes));
        try (FileChannel file = FileChannel.open(source.getPath())) {
            while (buffer.hasRemaining()) {
                if (file.read(buffer, source.getOffset() + readBytes + buffer.position()) < 0) {
                    throw new EOFException(source.getPath() + " is truncated");
                }
            }
        }
        readBytes += buffer.flip().remaining();
    }
}
