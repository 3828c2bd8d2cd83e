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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Reads, checksums and compresses file ranges. It owns the buffer of one batch. Not thread-safe. */
final class ExtentEncoder {
    static final int MAX_BATCH_BYTES = SourceReader.MAX_READ_BYTES;

    private static final int COMPRESSION_LEVEL = 1;
    private static final int MIN_COMPRESSED_BYTES = 128;

    private final Supplier<ByteBuffer> batchBuffer =
            Suppliers.memoize(() -> ByteBuffer.allocateDirect((int) Zstd.compressBound(MAX_BATCH_BYTES)));
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);

    /** {@code extent} has no key and offset yet. */
    record EncodedRange(FileRange range, Extent extent, ByteBuffer storedBytes) {}

    /** Encodes at most {@link #MAX_BATCH_BYTES}, and omits a file that changed. The result is valid until the next call. */
    List<EncodedRange> encodeBatch(List<FileRange> ranges, SourceReader reader, Throttle throttle)
            throws IOException, InterruptedException {
        ByteBuffer batch = batchBuffer.get().clear();
        List<EncodedRange> encoded = new ArrayList<>();
        for (FileRange range : ranges) {
            int start = batch.position();
            encodeRange(range, reader, throttle, content -> appendStoredBytes(range, content, batch))
                    .ifPresent(extent ->
                            encoded.add(new EncodedRange(range, extent, batch.slice(start, batch.position() - start))));
        }
        return encoded;
    }

    /**
     * Passes each block of {@code range} to {@code sink}, which copies it and returns its stored form.
     *
     * @return the extent without its key and offset; or empty if Cassandra rewrote or deleted the file, in which case the
     *     bytes must be discarded
     */
    static Optional<Extent> encodeRange(
            FileRange range, SourceReader reader, Throttle throttle, UnaryOperator<ByteBuffer> sink)
            throws IOException, InterruptedException {
        SourceFile file = range.getFile();
        ExtentDigest digest = new ExtentDigest(range);
        try {
            for (int position = 0; position < range.length(); position += SourceReader.MAX_READ_BYTES) {
                int length = Math.min(SourceReader.MAX_READ_BYTES, range.length() - position);
                throttle.acquireRead(length);
                ByteBuffer content = reader.readBlock(file, range.offset() + position, length, throttle.isSlow());
                digest.addBytes(content.duplicate(), sink.apply(content));
            }
            return file.isUnchanged() ? Optional.of(digest.buildExtent()) : Optional.empty();
        } catch (NoSuchFileException | EOFException e) {
            return Optional.empty();
        }
    }

    /** Appends {@code content} to {@code batch}, compressed if that pays, and returns the appended bytes. */
    private ByteBuffer appendStoredBytes(FileRange range, ByteBuffer content, ByteBuffer batch) {
        int start = batch.position();
        int length = content.remaining();
        // Cassandra has compressed Data.db already.
        if (range.getFile().isDataComponent()
                || length < MIN_COMPRESSED_BYTES
                || compressor.compress(batch, content.duplicate()) >= length - length / 16) {
            batch.position(start).put(content);
        }
        return batch.slice(start, batch.position() - start);
    }
}
