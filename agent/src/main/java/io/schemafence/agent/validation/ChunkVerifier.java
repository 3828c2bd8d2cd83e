package io.schemafence.agent.validation;

import io.schemafence.protocol.format.Extent;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * Checks consecutive chunks of a compressed Data.db against their trailing CRC-32 as the bytes pass. A chunk that
 * matches confirms its own offset and the next one in CompressionInfo.db. Not thread-safe.
 */
public final class ChunkVerifier {
    private final long[] chunkOffsets;
    private final int tableChecksum;
    private final CRC32 crc = new CRC32();
    private long offset;
    private int verifiedCount;
    private int storedChecksum;
    private boolean mismatched;

    /** The bytes will start at {@code offset}. Those before the first and after the last chunk offset are ignored. */
    ChunkVerifier(long[] chunkOffsets, int tableChecksum, long offset) {
        this.chunkOffsets = chunkOffsets;
        this.tableChecksum = tableChecksum;
        this.offset = offset;
    }

    /** Consumes the next bytes of Data.db. */
    public void addBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining() && !mismatched && !isVerified()) {
            long chunkEnd = chunkOffsets[verifiedCount + 1];
            if (offset < chunkOffsets[0]) {
                sliceUpTo(chunkOffsets[0], bytes);
            } else if (offset < chunkEnd - Integer.BYTES) {
                crc.update(sliceUpTo(chunkEnd - Integer.BYTES, bytes));
            } else {
                storedChecksum = (storedChecksum << Byte.SIZE) | Byte.toUnsignedInt(bytes.get());
                if (++offset >= chunkEnd) {
                    finishChunk();
                }
            }
        }
    }

    /** Records in {@code extent} that its chunks are verified, if they are. */
    public void markExtent(Extent.Builder extent) {
        if (isVerified()) {
            extent.setCompressionInfoCrc32(tableChecksum);
        }
    }

    boolean isVerified() {
        return verifiedCount == chunkOffsets.length - 1;
    }

    /** Returns the offset of the first chunk that is not verified. */
    long getChunkOffset() {
        return chunkOffsets[verifiedCount];
    }

    private void finishChunk() {
        mismatched = storedChecksum != (int) crc.getValue();
        if (!mismatched) {
            verifiedCount++;
            crc.reset();
        }
    }

    private ByteBuffer sliceUpTo(long endOffset, ByteBuffer bytes) {
        int length = (int) Math.min(bytes.remaining(), endOffset - offset);
        ByteBuffer slice = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        offset += length;
        return slice;
    }
}
