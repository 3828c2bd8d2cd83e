package io.schemafence.repository.pack;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;

/** Limits and arithmetic of {@link Extent}. */
public final class Extents {
    /** The limit on an extent's length, stored and uncompressed. */
    public static final int MAX_LENGTH = 16 << 20;

    private Extents() {}

    /** Returns the number of bytes that {@code extent} contributes to its file. */
    public static int getContentLength(Extent extent) {
        if (extent.getSliceLength() != 0) {
            return extent.getSliceLength();
        }
        return extent.getUncompressedLength() != 0
                ? extent.getUncompressedLength()
                : Math.toIntExact(extent.getBlob().getLength());
    }

    /** Returns the stored length of {@code extent}, or its proportional part of a blob that several files share. */
    public static long computeStoredShare(Extent extent) {
        return extent.getUncompressedLength() == 0
                ? getContentLength(extent)
                : extent.getBlob().getLength() * getContentLength(extent) / extent.getUncompressedLength();
    }

    /** Completes an extent of a pack's own index, which has no key. */
    public static Extent withKey(Extent extent, String packKey) {
        return extent.toBuilder()
                .setBlob(extent.getBlob().toBuilder().setKey(packKey))
                .build();
    }

    /** Returns the offset in the object of the first byte after {@code blob}. */
    public static long getEndOffset(BlobReference blob) {
        return blob.getOffset() + blob.getLength();
    }
}
