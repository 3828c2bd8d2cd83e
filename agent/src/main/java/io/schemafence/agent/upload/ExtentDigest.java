package io.schemafence.agent.upload;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** Computes the checksums of one extent from its stored bytes. Not thread-safe. */
final class ExtentDigest {
    private final FileRange range;
    private final Hasher sha256 = Hashing.sha256().newHasher();
    private final CRC32 crc = new CRC32();
    private int storedLength;

    ExtentDigest(FileRange range) {
        this.range = range;
    }

    /** Leaves the position of {@code storedBytes} as it is. */
    void addBytes(ByteBuffer storedBytes) {
        storedLength += storedBytes.remaining();
        sha256.putBytes(storedBytes.duplicate());
        if (range.getFile().isDataComponent()) {
            crc.update(storedBytes.duplicate());
        }
    }

    /** Returns the extent without its key and offset. Fewer stored bytes than the range has are a zstd frame. */
    Extent buildExtent() {
        return Extent.newBuilder()
                .setBlob(BlobReference.newBuilder()
                        .setLength(storedLength)
                        .setSha256(ByteString.copyFrom(sha256.hash().asBytes())))
                .setUncompressedLength(storedLength < range.length() ? range.length() : 0)
                .setCrc32((int) crc.getValue())
                .build();
    }
}
