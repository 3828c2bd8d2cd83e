package io.schemafence.plugin.restore;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.io.compress.ICompressor;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.schema.CompressionParams;
import org.jspecify.annotations.Nullable;

/**
 * A compressed Data.db and its CompressionInfo.db. Chunk checksums are skipped: the backup has checked the file's
 * digest, and the agent verifies SHA-256 before it serves a byte.
 */
final class CompressedData {
    private static final int CHECKSUM_LENGTH = 4;

    private final InputFiles files;
    private final InputFile dataFile;
    private final InputFile infoFile;
    private final ICompressor compressor;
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
        chunkLength = info.readInt();
        maxCompressedLength = version.hasMaxCompressedLength() ? info.readInt() : Integer.MAX_VALUE;
        uncompressedLength = info.readLong();
        chunkCount = info.readInt();
        chunkTableOffset = info.getOffset();
        CompressionDictionary dictionary =
                CompressionDictionary.deserialize(openInfo(chunkTableOffset + (long) Long.BYTES * chunkCount), null);
        compressor = dictionary != null
                ? dictionary.kind().createCompressor(dictionary)
                : new CompressionParams(compressorName, chunkLength, maxCompressedLength, options)
                        .getSstableCompressor();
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
        @SuppressWarnings("ByteBufferBackingArray") // The superclass allocates the buffer.
        long fillBuffer(long offset) throws IOException {
            if (data == null) {
                data = FileInput.openForScan(files, dataFile, chunkOffsets.readLong());
            }
            long chunkIndex = offset / chunkLength;
            long chunkEnd = chunkIndex + 1 < chunkCount ? chunkOffsets.readLong() : dataFile.getSize();
            int storedLength = Math.toIntExact(chunkEnd - data.getOffset());
            if (compressed.length < storedLength) {
                compressed = new byte[storedLength];
            }
            data.readFully(compressed, 0, storedLength);

            long chunkStart = chunkIndex * chunkLength;
            int expectedLength = (int) Math.min(chunkLength, uncompressedLength - chunkStart);
            int compressedLength = storedLength - CHECKSUM_LENGTH;
            if (compressedLength >= maxCompressedLength) {
                buffer.put(compressed, 0, expectedLength);
            } else {
                buffer.position(compressor.uncompress(compressed, 0, compressedLength, buffer.array(), 0));
            }
            if (buffer.position() != expectedLength) {
                throw new IOException(
                        "Chunk " + chunkIndex + " has " + buffer.position() + " bytes, expected " + expectedLength);
            }
            return chunkStart;
        }
    }
}
