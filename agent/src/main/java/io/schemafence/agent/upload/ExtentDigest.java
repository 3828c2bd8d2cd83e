package io.schemafence.agent.upload;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.agent.validation.ChunkVerifier;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32;

/** Computes the checksums of one extent, and verifies the chunks of a compressed Data.db. Not thread-safe. */
final class ExtentDigest {
    private final FileRange range;
    private final Hasher sha256 = Hashing.sha256().newHasher();
    private final CRC32 crc = new CRC32();
    private final Optional<ChunkVerifier> chunks;
    private int storedLength;

    ExtentDigest(FileRange range) {
        this.range = range;
        chunks = range.getFile().isDataComponent()
                ? range.entry().getValidator().createChunkVerifier(range.offset(), range.length())
                : Optional.empty();
    }

    /** Adds bytes of the file that are stored as they are. Leaves the buffer's position as it is. */
    void addBytes(ByteBuffer content) {
        addBytes(content, content);
    }

    /** Adds bytes of the file and their stored form. Leaves the buffers' positions as they are. */
    void addBytes(ByteBuffer content, ByteBuffer storedBytes) {
        storedLength += storedBytes.remaining();
        sha256.putBytes(storedBytes.duplicate());
        if (range.getFile().isDataComponent()
                || range.entry().getSource().description().getKind() == DataEntry.Kind.MEMTABLE_IMAGE) {
            crc.update(content.duplicate());
        }
        chunks.ifPresent(verifier -> verifier.addBytes(content.duplicate()));
    }

    /** Returns the extent without its key and offset. Fewer stored bytes than the range has are a zstd frame. */
    Extent buildExtent() {
        Extent.Builder extent = Extent.newBuilder()
                .setBlob(BlobReference.newBuilder()
                        .setLength(storedLength)
                        .setSha256(ByteString.copyFrom(sha256.hash().asBytes())))
                .setUncompressedLength(storedLength < range.length() ? range.length() : 0)
                .setCrc32((int) crc.getValue());
        chunks.ifPresent(verifier -> verifier.markExtent(extent));
        return extent.build();
    }
}
