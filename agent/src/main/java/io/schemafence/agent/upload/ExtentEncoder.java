package io.schemafence.agent.upload;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.Extent;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.zip.CRC32;

/** Reads, checksums and compresses file ranges. It owns the buffers of one upload worker. Not thread-safe. */
final class ExtentEncoder {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MIN_COMPRESSED_BYTES = 128;

    private final SourceReader reader = new SourceReader();
    private final byte[] content = new byte[SourceReader.MAX_READ_BYTES];
    private final byte[] compressed = new byte[(int) Zstd.compressBound(SourceReader.MAX_READ_BYTES)];
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);

    /** Receives the stored bytes of an extent. The array is valid until the encoder reads again. */
    interface Sink {
        void appendBytes(byte[] bytes, int count);
    }

    /** An extent without its blob, and the SHA-256 of its stored bytes. */
    record EncodedExtent(Extent.Builder extent, ByteString sha256) {}

    /**
     * Passes the stored form of {@code range} to {@code sink}, in one call unless the range fills a pack.
     *
     * @return empty if Cassandra rewrote or deleted the file, in which case the bytes must be discarded
     */
    Optional<EncodedExtent> encodeRange(FileRange range, Throttle throttle, Sink sink)
            throws IOException, InterruptedException {
        SourceFile file = range.getFile();
        Extent.Builder extent = Extent.newBuilder();
        Hasher sha256 = Hashing.sha256().newHasher();
        CRC32 crc = new CRC32();
        try {
            for (int position = 0; position < range.length(); position += content.length) {
                int length = Math.min(content.length, range.length() - position);
                throttle.acquireRead(length);
                reader.readFully(file, range.offset() + position, content, length);
                byte[] stored = content;
                if (file.isDataComponent()) {
                    // Cassandra has compressed Data.db already.
                    crc.update(content, 0, length);
                } else if (!range.fillsPack() && length >= MIN_COMPRESSED_BYTES) {
                    int compressedLength =
                            compressor.compressByteArray(compressed, 0, compressed.length, content, 0, length);
                    if (compressedLength < length - length / 16) {
                        extent.setUncompressedLength(length);
                        stored = compressed;
                        length = compressedLength;
                    }
                }
                sha256.putBytes(stored, 0, length);
                sink.appendBytes(stored, length);
            }
            return file.isUnchanged()
                    ? Optional.of(new EncodedExtent(
                            extent.setCrc32((int) crc.getValue()),
                            ByteString.copyFrom(sha256.hash().asBytes())))
                    : Optional.empty();
        } catch (NoSuchFileException | EOFException e) {
            return Optional.empty();
        }
    }
}
