package io.schemafence.repository.store;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Writes and reads small objects that are named by hash. */
public final class Blobs {
    private Blobs() {}

    /** Writes {@code content} as the whole object {@code key} and returns a reference to it. */
    public static BlobReference writeBlob(ObjectStore store, String key, byte[] content) {
        store.put(key, content);
        return BlobReference.newBuilder()
                .setKey(key)
                .setLength(content.length)
                .setSha256(computeSha256(content))
                .build();
    }

    /**
     * Reads a blob and checks its SHA-256.
     *
     * @throws ObjectNotFoundException if the object is missing
     * @throws CorruptObjectException if two consecutive reads return other bytes than the reference describes
     */
    public static byte[] readBlob(ObjectStore store, BlobReference reference) {
        if (reference.getOffset() < 0
                || reference.getLength() < 0
                || reference.getLength() > ObjectStore.MAX_OBJECT_SIZE) {
            throw new CorruptObjectException(
                    reference.getKey(),
                    "a reference to it has offset " + reference.getOffset() + " and length " + reference.getLength());
        }
        try {
            return readOnce(store, reference);
        } catch (CorruptObjectException e) {
            return readOnce(store, reference);
        }
    }

    /** Returns the SHA-256 of {@code content}. */
    public static ByteString computeSha256(byte[] content) {
        try {
            return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(content));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every Java platform provides SHA-256", e);
        }
    }

    private static byte[] readOnce(ObjectStore store, BlobReference reference) {
        byte[] content = store.readRange(reference.getKey(), reference.getOffset(), (int) reference.getLength());
        if (!computeSha256(content).equals(reference.getSha256())) {
            throw new CorruptObjectException(reference.getKey(), "SHA-256 mismatch at offset " + reference.getOffset());
        }
        return content;
    }
}
