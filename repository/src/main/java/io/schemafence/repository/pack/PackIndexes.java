package io.schemafence.repository.pack;

import java.nio.ByteBuffer;

/**
 * The trailer of a pack: a zstd frame that holds a {@link PackIndex}, the frame's SHA-256, and the frame's length as a
 * big-endian 32-bit integer.
 */
public final class PackIndexes {
    /** The kind in the key of every pack. */
    public static final String PACK_KIND = "pack";

    private static final int SHA256_BYTES = 32;
    private static final int FOOTER_BYTES = SHA256_BYTES + Integer.BYTES;

    private PackIndexes() {}

    /** Returns the trailer for the compressed index {@code frame}. */
    public static ByteBuffer createTrailer(byte[] frame) {
        return ByteBuffer.allocate(frame.length + FOOTER_BYTES)
                .put(frame)
                .put(Blobs.computeSha256(frame, 0, frame.length).toByteArray())
                .putInt(frame.length)
                .flip();
    }
}
