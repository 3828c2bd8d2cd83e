package io.schemafence.agent.restore.stream;

import com.google.common.io.ByteSink;
import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A part of an existing file. An aligned region is written with direct I/O: the disk then works during the download
 * instead of after it, and the node's page cache is not evicted. See journal/restore-speed.md.
 */
final class FileRegion extends ByteSink {
    private static final int ALIGNMENT = 4096;
    private static final int BUFFER_BYTES = 1 << 20;

    private static final ThreadLocal<ByteBuffer> BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(BUFFER_BYTES + ALIGNMENT)
                    .alignedSlice(ALIGNMENT)
                    .slice(0, BUFFER_BYTES));

    private final Path path;
    private final long offset;
    private final boolean direct;

    private FileRegion(Path path, long offset, boolean direct) {
        this.path = path;
        this.offset = offset;
        this.direct = direct;
    }

    /** Returns a region of a file that will be synced. */
    static FileRegion forDurableFile(Path path, long offset, int length) {
        return new FileRegion(path, offset, offset % ALIGNMENT == 0 && length % ALIGNMENT == 0);
    }

    /** Returns the start of a file that is read and deleted soon, and so need not reach the disk. */
    static FileRegion forTemporaryFile(Path path) {
        return new FileRegion(path, 0, false);
    }

    Path getPath() {
        return path;
    }

    @Override
    public OutputStream openStream() throws IOException {
        if (direct) {
            try {
                return new DirectOutput(FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)
                        .position(offset));
            } catch (FileSystemException | UnsupportedOperationException e) {
                // The file system has no direct I/O. Any other error recurs below.
            }
        }
        return Channels.newOutputStream(
                FileChannel.open(path, StandardOpenOption.WRITE).position(offset));
    }

    private static final class DirectOutput extends OutputStream {
        private final FileChannel channel;
        private final ByteBuffer buffer = BUFFER.get().clear();

        DirectOutput(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            int writtenLength = 0;
            while (writtenLength < length) {
                int count = Math.min(length - writtenLength, buffer.remaining());
                buffer.put(bytes, offset + writtenLength, count);
                writtenLength += count;
                if (!buffer.hasRemaining()) {
                    drainBuffer();
                }
            }
        }

        @Override
        public void close() throws IOException {
            try (channel) {
                drainBuffer();
            }
        }

        private void drainBuffer() throws IOException {
            buffer.flip();
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
            buffer.clear();
        }
    }
}
