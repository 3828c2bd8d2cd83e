package io.schemafence.agent.validation;

import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.plugin.CompressionHeader;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UTFDataFormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * A well-formed CompressionInfo.db: a header, the offset of each chunk of Data.db, and an optional dictionary. The file
 * has no checksum, so only Data.db can confirm the offsets. It keeps 4 bytes for each MiB of Data.db. Thread-safe.
 */
final class ChunkTable {
    /** Every extent starts at a multiple of this. */
    private static final int BLOCK_BYTES = SourceReader.MAX_READ_BYTES;

    private final SourceFile file;
    private final long dataSize;
    private final int chunkCount;
    private final long tableOffset;
    private final int[] firstChunkByBlock;
    private final int checksum;

    private ChunkTable(SourceFile file, ComponentInput input, CompressionHeader expected, long dataSize)
            throws IOException, CorruptFileException {
        this.file = file;
        this.dataSize = dataSize;
        if (!matchesHeader(input, expected)) {
            throw new CorruptFileException(file, "has another header than the one that Cassandra has loaded");
        }
        chunkCount = input.readInt();
        if (chunkCount < 1 || (long) chunkCount * expected.getChunkLength() < expected.getDataLength()) {
            throw new CorruptFileException(
                    file, "has " + chunkCount + " chunks for " + expected.getDataLength() + " bytes of data");
        }
        tableOffset = input.getOffset();
        firstChunkByBlock = new int[Math.toIntExact(dataSize / BLOCK_BYTES + 1)];
        indexOffsets(input);
        if (input.getOffset() < file.size() && !(matchesDictionaryChecksum(input) && input.read() < 0)) {
            throw new CorruptFileException(file, "has an invalid dictionary after its " + chunkCount + " offsets");
        }
        checksum = input.getChecksum();
    }

    /** Reads all of {@code file}, which belongs to a Data.db of {@code dataSize} bytes. */
    static ChunkTable read(SourceFile file, CompressionHeader expected, long dataSize)
            throws IOException, CorruptFileException {
        try (ComponentInput input = ComponentInput.open(file)) {
            return new ChunkTable(file, input, expected, dataSize);
        } catch (EOFException | UTFDataFormatException e) {
            throw new CorruptFileException(file, "cannot be parsed: " + e);
        }
    }

    int getChunkCount() {
        return chunkCount;
    }

    /** Returns the CRC-32 of the whole file. */
    int getChecksum() {
        return checksum;
    }

    /** Returns the index of the first chunk that starts at or after {@code offset}, the start or end of an extent. */
    int findFirstChunk(long offset) {
        return offset >= dataSize ? chunkCount : firstChunkByBlock[(int) (offset / BLOCK_BYTES)];
    }

    /** Returns the offsets of the chunks from {@code firstIndex} to {@code lastIndex}. The chunk count maps to the end. */
    long[] readOffsets(int firstIndex, int lastIndex) throws IOException {
        long[] offsets = new long[lastIndex - firstIndex + 1];
        offsets[offsets.length - 1] = dataSize;
        int storedCount = Math.min(offsets.length, chunkCount - firstIndex);
        byte[] bytes = new byte[Long.BYTES * storedCount];
        try (RandomAccessFile input = new RandomAccessFile(file.path().toFile(), "r")) {
            input.seek(tableOffset + (long) Long.BYTES * firstIndex);
            input.readFully(bytes);
        }
        ByteBuffer.wrap(bytes).asLongBuffer().get(offsets, 0, storedCount);
        return offsets;
    }

    private static boolean matchesHeader(ComponentInput input, CompressionHeader expected) throws IOException {
        CompressionHeader.Builder header = CompressionHeader.newBuilder().setCompressor(input.readUTF());
        if (input.readInt() != expected.getOptionsCount()) {
            return false;
        }
        for (int index = 0; index < expected.getOptionsCount(); index++) {
            header.putOptions(input.readUTF(), input.readUTF());
        }
        header.setChunkLength(input.readInt());
        if (expected.hasMaxCompressedLength()) {
            header.setMaxCompressedLength(input.readInt());
        }
        return header.setDataLength(input.readLong()).build().equals(expected);
    }

    private void indexOffsets(ComponentInput input) throws IOException, CorruptFileException {
        long minOffset = 0;
        int blockIndex = 0;
        for (int index = 0; index < chunkCount; index++) {
            long offset = input.readLong();
            if (offset < minOffset || offset > (index == 0 ? 0 : dataSize - Integer.BYTES)) {
                throw new CorruptFileException(file, "has the invalid offset " + offset + " for chunk " + index);
            }
            while ((long) blockIndex * BLOCK_BYTES <= offset) {
                firstChunkByBlock[blockIndex++] = index;
            }
            minOffset = offset + Integer.BYTES;
        }
        Arrays.fill(firstChunkByBlock, blockIndex, firstChunkByBlock.length, chunkCount);
    }

    /** A dictionary is its kind, ID, length and content, and a CRC-32C of the kind, the little-endian ID and the content. */
    private static boolean matchesDictionaryChecksum(DataInputStream input) throws IOException {
        CRC32C crc = new CRC32C();
        crc.update(input.readByte());
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, Long.reverseBytes(input.readLong())));
        new CheckedInputStream(input, crc).skipNBytes(input.readInt());
        return input.readInt() == (int) crc.getValue();
    }
}
