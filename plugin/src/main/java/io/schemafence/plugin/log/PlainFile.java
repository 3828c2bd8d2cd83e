package io.schemafence.plugin.log;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The bytes of a segment's file, which are its content unless it is compressed or encrypted. */
final class PlainFile implements SegmentContent {
    private final Path path;
    private final FileChannel channel;

    PlainFile(Path path) throws IOException {
        this.path = path;
        this.channel = FileChannel.open(path);
    }

    @Override
    public void readBytes(int offset, ByteBuffer destination) throws IOException {
        long end = (long) offset + destination.remaining();
        while (destination.hasRemaining()) {
            if (channel.read(destination, end - destination.remaining()) < 0) {
                throw createTruncationError(end);
            }
        }
    }

    /** The caller unmaps the result. */
    MappedByteBuffer mapBytes(int start, int end) throws IOException {
        if (end > channel.size()) {
            throw createTruncationError(end);
        }
        return channel.map(FileChannel.MapMode.READ_ONLY, start, end - start);
    }

    private EOFException createTruncationError(long expectedBytes) throws IOException {
        return new EOFException("%s is truncated: it has %d bytes, but at least %d were written"
                .formatted(path, channel.size(), expectedBytes));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
