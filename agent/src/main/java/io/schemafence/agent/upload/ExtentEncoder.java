package io.schemafence.agent.upload;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.base.Suppliers;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.Extent;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads, checksums and compresses file ranges. It owns the buffers of one upload worker. Not thread-safe. */
final class ExtentEncoder {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MIN_COMPRESSED_BYTES = 128;

    private final SourceReader reader = new SourceReader();
    private final Supplier<ByteBuffer> compressedBuffer =
            Suppliers.memoize(() -> ByteBuffer.allocateDirect((int) Zstd.compressBound(SourceReader.MAX_READ_BYTES)));
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);

    /**
     * Passes the stored form of {@code range} to {@code sink}, in one call unless the range fills a pack. Each buffer is
     * valid until the encoder reads again.
     *
     * @return the extent without its key and offset; or empty if Cassandra rewrote or deleted the file, in which case the
     *     bytes must be discarded
     */
    Optional<Extent> encodeRange(FileRange range, Throttle throttle, Consumer<ByteBuffer> sink)
            throws IOException, InterruptedException {
        SourceFile file = range.getFile();
        ExtentDigest digest = new ExtentDigest(range);
        try {
            for (int position = 0; position < range.length(); position += SourceReader.MAX_READ_BYTES) {
                int length = Math.min(SourceReader.MAX_READ_BYTES, range.length() - position);
                throttle.acquireRead(length);
                ByteBuffer content = reader.readBlock(file, range.offset() + position, length, throttle.isSlow());
                // Cassandra has compressed Data.db already.
                ByteBuffer stored = file.isDataComponent() || range.fillsPack() ? content : compressIfSmaller(content);
                digest.addBytes(stored);
                sink.accept(stored);
            }
            return file.isUnchanged() ? Optional.of(digest.buildExtent()) : Optional.empty();
        } catch (NoSuchFileException | EOFException e) {
            return Optional.empty();
        }
    }

    SourceReader getReader() {
        return reader;
    }

    private ByteBuffer compressIfSmaller(ByteBuffer content) {
        int length = content.remaining();
        if (length < MIN_COMPRESSED_BYTES) {
            return content;
        }
        ByteBuffer compressed = compressedBuffer.get().clear();
        return compressor.compress(compressed, content.duplicate()) < length - length / 16
                ? compressed.flip()
                : content;
    }
}
