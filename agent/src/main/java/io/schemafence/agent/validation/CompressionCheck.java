package io.schemafence.agent.validation;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.plugin.CompressionHeader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that a CompressionInfo.db describes its Data.db. Thread-safe. */
final class CompressionCheck {
    private final SourceFile info;
    private final SourceFile data;
    private final CompressionHeader header;
    private @Nullable ChunkTable loadedTable;

    CompressionCheck(SourceFile info, SourceFile data, CompressionHeader header) {
        this.info = info;
        this.data = data;
        this.header = header;
    }

    /** Returns a verifier of the chunks that start in an extent, except a last one that another extent may continue. */
    ChunkVerifier createVerifier(long offset, long length) throws IOException, CorruptFileException {
        ChunkTable table = getTable();
        int firstIndex = table.findFirstChunk(offset);
        int endIndex = table.findFirstChunk(offset + length) - (offset + length < data.size() ? 1 : 0);
        return new ChunkVerifier(
                table.readOffsets(firstIndex, Math.max(firstIndex, endIndex)), table.getChecksum(), offset);
    }

    /**
     * Checks what the upload has not verified, and marks those {@code extents} of Data.db. Returns false if some remain,
     * because it has read {@link EntryValidator#MAX_REREAD_BYTES}.
     */
    boolean checkExtents(List<Extent.Builder> extents, SourceReader reader, Throttle throttle)
            throws IOException, CorruptFileException, InterruptedException {
        ChunkTable table = getTable();
        if (!DataLengthCheck.matchesLastChunks(data, table, header)) {
            throw new CorruptFileException(
                    info, "has the data length " + header.getDataLength() + ", which does not match " + data.path());
        }
        long offset = 0;
        long rereadBytes = 0;
        for (Extent.Builder extent : extents) {
            long endOffset = offset + extent.getBlob().getLength();
            if (!extent.hasCompressionInfoCrc32() || extent.getCompressionInfoCrc32() != table.getChecksum()) {
                if (rereadBytes >= EntryValidator.MAX_REREAD_BYTES) {
                    return false;
                }
                rereadBytes += endOffset - offset;
                ChunkVerifier verifier = createVerifier(offset, endOffset - offset);
                checkChunks(verifier, offset, endOffset, reader, throttle);
                verifier.markExtent(extent);
            }
            int chunkIndex = table.findFirstChunk(offset);
            if (endOffset < data.size() && table.findFirstChunk(endOffset) == chunkIndex + 1) {
                // No chunk within the extent confirms the only offset in it.
                long[] offsets = table.readOffsets(chunkIndex, chunkIndex + 1);
                ChunkVerifier verifier = new ChunkVerifier(offsets, table.getChecksum(), offsets[0]);
                checkChunks(verifier, offsets[0], offsets[1], reader, throttle);
            }
            offset = endOffset;
        }
        return true;
    }

    private void checkChunks(
            ChunkVerifier verifier, long startOffset, long endOffset, SourceReader reader, Throttle throttle)
            throws IOException, CorruptFileException, InterruptedException {
        for (long offset = startOffset; offset < endOffset; offset += SourceReader.MAX_READ_BYTES) {
            int length = (int) Math.min(SourceReader.MAX_READ_BYTES, endOffset - offset);
            throttle.acquireRead(length);
            verifier.addBytes(reader.readBlock(data, offset, length, /* paced= */ true));
        }
        if (!verifier.isVerified()) {
            throw new CorruptFileException(
                    info,
                    "has a chunk at offset " + verifier.getChunkOffset() + " that does not match its CRC-32 in "
                            + data.path());
        }
    }

    private synchronized ChunkTable getTable() throws IOException, CorruptFileException {
        if (loadedTable == null) {
            loadedTable = ChunkTable.read(info, header, data.size());
        }
        return loadedTable;
    }
}
