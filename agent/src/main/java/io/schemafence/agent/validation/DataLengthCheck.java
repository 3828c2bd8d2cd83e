package io.schemafence.agent.validation;

import com.github.luben.zstd.Zstd;
import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.protocol.plugin.CompressionHeader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;

/**
 * Checks the uncompressed length in CompressionInfo.db against the last chunks of Data.db. Cassandra loads a wrong
 * length without an error, so its own copy of the header does not prove it.
 */
final class DataLengthCheck {
    /** The longest header of the formats below, which is that of a zstd frame. */
    private static final int MAX_HEADER_BYTES = 18;

    private DataLengthCheck() {}

    /** Cassandra can append empty chunks to the last one that has data. */
    static boolean matchesLastChunks(SourceFile data, ChunkTable table, CompressionHeader header) throws IOException {
        long chunkLength = header.getChunkLength();
        long dataLength = header.getDataLength();
        for (int index = (int) ((Math.max(1, dataLength) - 1) / chunkLength); index < table.getChunkCount(); index++) {
            long[] offsets = table.readOffsets(index, index + 1);
            ByteSource chunk =
                    MoreFiles.asByteSource(data.path()).slice(offsets[0], offsets[1] - offsets[0] - Integer.BYTES);
            long expectedLength = Math.max(0, dataLength - index * chunkLength);
            if (!hasLength(chunk, offsets[1] - offsets[0] - Integer.BYTES, header, expectedLength)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasLength(ByteSource chunk, long storedLength, CompressionHeader header, long expected)
            throws IOException {
        if (header.hasMaxCompressedLength() && storedLength >= header.getMaxCompressedLength()) {
            // Such a chunk is not compressed, and is padded to that length.
            return storedLength == Math.max(expected, header.getMaxCompressedLength());
        }
        if (storedLength == 0) {
            return expected == 0;
        }
        try (InputStream input = chunk.openStream()) {
            return switch (header.getCompressor()) {
                case "LZ4Compressor" -> openHeader(input).readRawLittleEndian32() == expected;
                case "SnappyCompressor" -> openHeader(input).readRawVarint32() == expected;
                case "ZstdCompressor", "ZstdDictionaryCompressor" ->
                    Zstd.getFrameContentSize(input.readNBytes(MAX_HEADER_BYTES)) == expected;
                case "DeflateCompressor" -> countInflatedBytes(input) == expected;
                case "NoopCompressor" -> storedLength == expected;
                // The format of a third party's compressor is unknown.
                default -> true;
            };
        } catch (InvalidProtocolBufferException | ZipException | EOFException e) {
            return false;
        }
    }

    private static CodedInputStream openHeader(InputStream input) {
        return CodedInputStream.newInstance(input, MAX_HEADER_BYTES);
    }

    private static long countInflatedBytes(InputStream input) throws IOException {
        try (InputStream inflated = new InflaterInputStream(input)) {
            return ByteStreams.exhaust(inflated);
        }
    }
}
