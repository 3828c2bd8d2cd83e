package io.schemafence.repository.pack;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The trailer of a pack: a zstd frame that holds a {@link PackIndex}, the frame's SHA-256, and the frame's length as a
 * big-endian 32-bit integer.
 */
public final class PackIndexes {
    /** The kind in the key of every pack. */
    public static final String PACK_KIND = "pack";

    private static final int SHA256_BYTES = 32;
    private static final int FOOTER_BYTES = SHA256_BYTES + Integer.BYTES;
    private static final int FIRST_READ_BYTES = 64 << 10;

    private PackIndexes() {}

    /** Returns the trailer for the compressed index {@code frame}. */
    public static ByteBuffer createTrailer(byte[] frame) {
        return ByteBuffer.allocate(frame.length + FOOTER_BYTES)
                .put(frame)
                .put(Blobs.computeSha256(frame, 0, frame.length).toByteArray())
                .putInt(frame.length)
                .flip();
    }

    /**
     * Reads the verified index frame of a pack, with one request unless the frame is large.
     *
     * @throws CorruptObjectException if the pack has no valid trailer
     */
    public static byte[] readFrame(ObjectStore store, String key, long packSize) {
        if (packSize < FOOTER_BYTES) {
            throw new CorruptObjectException(key, "its " + packSize + " bytes cannot hold a trailer");
        }
        int tailLength = (int) Math.min(packSize, FIRST_READ_BYTES);
        byte[] tail = store.readRange(key, packSize - tailLength, tailLength);
        int frameEnd = tailLength - FOOTER_BYTES;
        int frameLength = ByteBuffer.wrap(tail).getInt(frameEnd + SHA256_BYTES);
        if (frameLength < 0 || frameLength > packSize - FOOTER_BYTES) {
            throw new CorruptObjectException(key, "its trailer has the index length " + frameLength);
        }
        BlobReference blob = BlobReference.newBuilder()
                .setKey(key)
                .setOffset(packSize - FOOTER_BYTES - frameLength)
                .setLength(frameLength)
                .setSha256(ByteString.copyFrom(tail, frameEnd, SHA256_BYTES))
                .build();
        if (frameLength > frameEnd) {
            return Blobs.read(store, blob);
        }
        byte[] frame = Arrays.copyOfRange(tail, frameEnd - frameLength, frameEnd);
        Blobs.verify(blob, frame);
        return frame;
    }
}
