package io.schemafence.plugin.worker;

import com.google.common.io.Closer;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4BlockInputStream;
import net.jpountz.lz4.LZ4BlockOutputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.cassandra.io.util.BufferedDataOutputStreamPlus;
import org.apache.cassandra.io.util.NIODataInputStream;

/**
 * A compressed temporary file that is written once, then read once. Each segment is deleted when it has been read, so a merge
 * needs no space for both its inputs and its output.
 */
final class SegmentedFile implements Closeable {
    /** A merge holds up to one segment of each input that it has already read. */
    private static final int SEGMENT_BYTES = 256 << 10;

    private static final int BUFFER_SIZE = 16 << 10;
    private static final int BLOCK_BYTES = 64 << 10;

    private final Path directory;
    private final UUID id = UUID.randomUUID();
    private OutputStream segmentOutput = OutputStream.nullOutputStream();
    private InputStream segmentInput = InputStream.nullInputStream();
    private int createdCount;
    private int deletedCount;

    SegmentedFile(Path directory) throws IOException {
        this.directory = directory;
        startSegment();
    }

    /** The caller closes the result before {@link #openInput}. */
    BufferedDataOutputStreamPlus openOutput() {
        return new BufferedDataOutputStreamPlus(
                Channels.newChannel(new LZ4BlockOutputStream(
                        new SegmentWriter(),
                        BLOCK_BYTES,
                        LZ4Factory.fastestInstance().fastCompressor(),
                        new CRC32C(),
                        false)),
                BUFFER_SIZE);
    }

    NIODataInputStream openInput() throws IOException {
        segmentInput = Files.newInputStream(getSegmentPath(0));
        return new NIODataInputStream(
                Channels.newChannel(LZ4BlockInputStream.newBuilder()
                        .withChecksum(new CRC32C())
                        .build(new SegmentReader())),
                BUFFER_SIZE);
    }

    /** Deletes the remaining segments. */
    @Override
    public void close() throws IOException {
        try (Closer streams = Closer.create()) {
            streams.register(segmentOutput);
            streams.register(segmentInput);
            while (deletedCount < createdCount) {
                Files.deleteIfExists(getSegmentPath(deletedCount++));
            }
        }
    }

    private void startSegment() throws IOException {
        segmentOutput.close();
        RestoreSpaceGuard.requireSpace(directory, SEGMENT_BYTES);
        segmentOutput = Files.newOutputStream(getSegmentPath(createdCount++), StandardOpenOption.CREATE_NEW);
    }

    private Path getSegmentPath(int index) {
        return directory.resolve(id + "-" + index + ".tmp");
    }

    private final class SegmentWriter extends OutputStream {
        private long segmentBytes;

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (segmentBytes >= SEGMENT_BYTES) {
                startSegment();
                segmentBytes = 0;
            }
            segmentOutput.write(bytes, offset, length);
            segmentBytes += length;
        }

        @Override
        public void close() throws IOException {
            segmentOutput.close();
        }
    }

    private final class SegmentReader extends InputStream {
        @Override
        public int read() throws IOException {
            byte[] value = new byte[1];
            return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int byteCount = segmentInput.read(bytes, offset, length);
            while (byteCount < 0 && deletedCount + 1 < createdCount) {
                segmentInput.close();
                Files.delete(getSegmentPath(deletedCount++));
                segmentInput = Files.newInputStream(getSegmentPath(deletedCount));
                byteCount = segmentInput.read(bytes, offset, length);
            }
            return byteCount;
        }
    }
}
