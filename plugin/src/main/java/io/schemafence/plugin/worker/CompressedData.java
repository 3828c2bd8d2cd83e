package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.io.compress.ICompressor;
import org.apache.cassandra.io.compress.ZstdDictionaryCompressor;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.schema.CompressionParams;
import org.jspecify.annotations.Nullable;

/**
 * A compressed Data.db and its CompressionInfo.db. The latter has no checksum, so each of its numbers is bounded before
 * it is used, and each chunk's CRC-32 then proves its offsets.
 */
final class CompressedData {
    private static final int CHECKSUM_LENGTH = 4;
    private static final int MAX_CHUNK_LENGTH = 64 << 20;

    private final InputFiles files;
    private final InputFile dataFile;
    private final InputFile infoFile;
    private final ICompressor compressor;
    private final Optional<CompressionDictionary> dictionary;
    private final int chunkLength;
    private final int maxCompressedLength;
    private final long uncompressedLength;
    private final int chunkCount;
    private final long chunkTableOffset;

    CompressedData(InputFiles files, InputFile dataFile, InputFile infoFile, Version version) throws IOException {
        this.files = files;
        this.dataFile = dataFile;
        this.infoFile = infoFile;
        FileInput info = openInfo(0);
        String compressorName = info.readUTF();
        Map<String, String> options = new HashMap<>();
        for (int remaining = info.readInt(); remaining > 0; remaining--) {
            options.put(info.readUTF(), info.readUTF());
        }
        chunkLength = checkChunkLength(info.readInt());
        maxCompressedLength = version.hasMaxCompressedLength() ? info.readInt() : Integer.MAX_VALUE;
        uncompressedLength = info.readLong();
        chunkCount = info.readInt();
        chunkTableOffset = info.getOffset();
        long chunkTableEnd = chunkTableOffset + (long) Long.BYTES * chunkCount;
        if (uncompressedLength <= 0
                || uncompressedLength > (long) chunkLength * chunkCount
                || chunkTableEnd > infoFile.getSize()) {
            throw new IOException("CompressionInfo.db has " + infoFile.getSize() + " bytes, but lists " + chunkCount
                    + " chunks for " + uncompressedLength + " bytes of data");
        }
        dictionary = readDictionary(chunkTableEnd);
        ICompressor base =
                new CompressionParams(compressorName, chunkLength, maxCompressedLength, options).getSstableCompressor();
        compressor = dictionary
                .map(value -> Dictionaries.createCompressor((ZstdDictionaryCompressor) base, value))
                .orElse(base);
    }

    static int checkChunkLength(int length) throws IOException {
        if (length <= 0 || length > MAX_CHUNK_LENGTH || Integer.bitCount(length) != 1) {
            throw new IOException("The chunk length " + length + " is not a power of 2 up to " + MAX_CHUNK_LENGTH);
        }
        return length;
    }

    static int computeChecksum(byte[] bytes, int length) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    Optional<CompressionDictionary> getDictionary() {
        return dictionary;
    }

    /** A dictionary is a kind, an ID, a length, that many bytes and a checksum. */
    private Optional<CompressionDictionary> readDictionary(long offset) throws IOException {
        if (offset == infoFile.getSize()) {
            return Optional.empty();
        }
        FileInput info = openInfo(offset + Byte.BYTES + Long.BYTES);
        int length = info.readInt();
        if (info.getOffset() + length + CHECKSUM_LENGTH != infoFile.getSize()) {
            throw new IOException(
                    "A dictionary of " + length + " bytes at offset " + offset + " does not end CompressionInfo.db");
        }
        return Optional.ofNullable(CompressionDictionary.deserialize(openInfo(offset), null));
    }

    /** Returns the uncompressed bytes from {@code offset} on. */
    PositionedInput openData(long offset) {
        return new ChunkInput(offset);
    }

    private FileInput openInfo(long offset) {
        return new FileInput(files, infoFile, offset, FileInput.LOOKUP_BUFFER_SIZE);
    }

    private final class ChunkInput extends PositionedInput {
        private final FileInput chunkOffsets;
        private @Nullable FileInput data;
        private byte[] compressed = new byte[0];

        ChunkInput(long offset) {
            super(uncompressedLength, offset, chunkLength);
            chunkOffsets = openInfo(chunkTableOffset + Long.BYTES * (offset / chunkLength));
        }

        @Override
        long fillBuffer(long offset) throws IOException {
            long chunkIndex = offset / chunkLength;
            readChunk(chunkIndex);
            if ((chunkIndex + 1) * chunkLength >= uncompressedLength) {
                // Cassandra can append empty chunks. Any other means that uncompressedLength is wrong.
                for (long index = chunkIndex + 1; index < chunkCount; index++) {
                    readChunk(index);
                }
            }
            return chunkIndex * chunkLength;
        }

        @SuppressWarnings("ByteBufferBackingArray") // The superclass allocates the buffer.
        private void readChunk(long chunkIndex) throws IOException {
            if (data == null) {
                data = FileInput.openForScan(files, dataFile, chunkOffsets.readLong());
            }
            long chunkEnd = chunkIndex + 1 < chunkCount ? chunkOffsets.readLong() : dataFile.getSize();
            long storedLength = chunkEnd - data.getOffset() - CHECKSUM_LENGTH;
            if (storedLength < 0 || storedLength > 2L * compressor.initialCompressedBufferLength(chunkLength)) {
                throw new IOException("CompressionInfo.db gives chunk " + chunkIndex + " the offsets "
                        + data.getOffset() + " to " + chunkEnd);
            }
            int compressedLength = (int) storedLength;
            if (compressed.length < compressedLength) {
                compressed = new byte[compressedLength];
            }
            data.readFully(compressed, 0, compressedLength);
            if (data.readInt() != computeChecksum(compressed, compressedLength)) {
                throw new IOException("Chunk " + chunkIndex + " of Data.db fails its checksum");
            }
            int expectedLength =
                    (int) Math.max(0, Math.min(chunkLength, uncompressedLength - chunkIndex * chunkLength));
            if (compressedLength >= maxCompressedLength) {
                // The writer stores such a chunk as it is, padded to maxCompressedLength.
                checkLength(chunkIndex, compressedLength, Math.max(expectedLength, maxCompressedLength));
                buffer.put(compressed, 0, expectedLength);
            } else {
                checkLength(
                        chunkIndex,
                        compressor.uncompress(compressed, 0, compressedLength, buffer.array(), 0),
                        expectedLength);
                buffer.position(buffer.position() + expectedLength);
            }
        }

        private static void checkLength(long chunkIndex, int length, int expectedLength) throws IOException {
            if (length != expectedLength) {
                throw new IOException("Chunk " + chunkIndex + " has " + length + " bytes, expected " + expectedLength);
            }
        }
    }
}
