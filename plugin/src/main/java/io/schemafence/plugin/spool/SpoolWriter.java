package io.schemafence.plugin.spool;

import com.google.common.hash.Hasher;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.cassandra.io.util.BufferedDataOutputStreamPlus;
import org.jspecify.annotations.Nullable;

/**
 * Appends regions to spool files through one fixed buffer. Many small regions share a file and a write call. Nothing is
 * synced, because a snapshot does not survive its node's process. Not thread-safe.
 */
public final class SpoolWriter extends BufferedDataOutputStreamPlus {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final long TARGET_FILE_BYTES = 8 << 20;
    private static final XXHash64 XXH64 = XXHashFactory.fastestJavaInstance().hash64();

    private final Spool spool;
    private final String extension;
    private final ObjIntConsumer<Path> writeListener;
    private final byte[] bytes;
    private SpoolFile file;
    private @Nullable OutputStream fileOutput;
    private @Nullable IOException failure;
    private long flushedBytes;

    private DiskAccess disk = DiskAccess.DIRECT;
    private @Nullable Hasher regionHasher;
    private long regionOffset;

    /** {@code writeListener} receives the file and the length of each write. */
    public SpoolWriter(Spool spool, String extension, ObjIntConsumer<Path> writeListener) {
        this(spool, extension, writeListener, new byte[BUFFER_BYTES]);
    }

    private SpoolWriter(Spool spool, String extension, ObjIntConsumer<Path> writeListener, byte[] bytes) {
        super(ByteBuffer.wrap(bytes));
        this.spool = spool;
        this.extension = extension;
        this.writeListener = writeListener;
        this.bytes = bytes;
        file = spool.allocateFile(extension);
    }

    /** Starts a region, whose file operations go through {@code regionDisk} and whose bytes go to {@code hasher}. */
    public void startRegion(DiskAccess regionDisk, @Nullable Hasher hasher) throws IOException {
        abandonRegion();
        if (position() >= TARGET_FILE_BYTES) {
            regionDisk.runOperation(() -> {
                closeOutput();
                file.releaseWriter();
                file = spool.allocateFile(extension);
                flushedBytes = 0;
                regionOffset = 0;
            });
        }
        disk = regionDisk;
        regionHasher = hasher;
    }

    public SpoolRegion finishRegion() {
        hashBufferedBytes();
        SpoolRegion region = new SpoolRegion(file, regionOffset, position() - regionOffset);
        regionOffset = position();
        regionHasher = null;
        disk = DiskAccess.DIRECT;
        return region;
    }

    /** Returns the offset in the current file. */
    @Override
    public long position() {
        return flushedBytes + buffer.position();
    }

    /** Flushes if necessary, so that the next 128 KiB stay in the buffer. */
    public void reserveBuffer() throws IOException {
        if (buffer.position() > BUFFER_BYTES / 2) {
            flush();
        }
    }

    /** Returns whether every byte from {@code start} is still in the buffer. */
    public boolean isBuffered(long start) {
        return start >= flushedBytes;
    }

    /** Returns the XXH64 hash of the bytes from {@code start}, which must be buffered. */
    public long hashFrom(long start, long seed) {
        int index = (int) (start - flushedBytes);
        return XXH64.hash(bytes, index, buffer.position() - index, seed);
    }

    /** Removes the current region's bytes from {@code start}, which must be buffered. */
    public void discardFrom(long start) {
        buffer.position((int) (start - flushedBytes));
    }

    @Override
    protected void doFlush(int requiredBytes) throws IOException {
        disk.runOperation(this::writeBuffer);
    }

    private void abandonRegion() {
        finishRegion().release();
    }

    private void hashBufferedBytes() {
        if (regionHasher != null) {
            int index = (int) Math.max(0, regionOffset - flushedBytes);
            regionHasher.putBytes(bytes, index, buffer.position() - index);
        }
    }

    /** A failure is permanent, because the buffer can hold regions that were finished earlier. */
    private void writeBuffer() throws IOException {
        if (failure != null) {
            throw new IOException(failure.getMessage(), failure);
        }
        if (buffer.position() == 0) {
            return;
        }
        hashBufferedBytes();
        try {
            if (fileOutput == null) {
                MoreFiles.createParentDirectories(file.getPath());
                fileOutput = Files.newOutputStream(file.getPath());
            }
            fileOutput.write(bytes, 0, buffer.position());
        } catch (IOException e) {
            failure = new IOException("Cannot write " + file.getPath() + ": " + e.getMessage(), e);
            throw failure;
        }
        writeListener.accept(file.getPath(), buffer.position());
        flushedBytes += buffer.position();
        buffer.clear();
    }

    private void closeOutput() throws IOException {
        try {
            writeBuffer();
        } finally {
            if (fileOutput != null) {
                fileOutput.close();
                fileOutput = null;
            }
        }
    }

    /** Makes the finished regions readable. If it throws, none of them may be used. */
    @Override
    public void close() throws IOException {
        abandonRegion();
        try {
            closeOutput();
        } finally {
            file.releaseWriter();
        }
    }
}
