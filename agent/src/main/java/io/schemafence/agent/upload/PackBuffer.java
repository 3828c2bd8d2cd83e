package io.schemafence.agent.upload;

import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.ObjectContent;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One pack while it is filled in memory. Not thread-safe. */
final class PackBuffer {
    private final String key;
    private final PagePool pagePool;
    private final List<byte[]> pages = new ArrayList<>();
    private final List<PendingEntry.Pin> pins = new ArrayList<>();

    /** Much smaller than the parsed form. */
    private final ByteArrayOutputStream serializedIndex = new ByteArrayOutputStream();

    private int length;
    private int extentOffset;

    PackBuffer(String key, PagePool pagePool) {
        this.key = key;
        this.pagePool = pagePool;
    }

    /** Appends to the current extent. */
    void appendBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            int pageOffset = length % PagePool.PAGE_BYTES;
            if (pageOffset == 0) {
                pages.add(pagePool.acquirePage());
            }
            int step = Math.min(bytes.remaining(), PagePool.PAGE_BYTES - pageOffset);
            bytes.get(pages.get(pages.size() - 1), pageOffset, step);
            length += step;
        }
    }

    /** Ends the current extent, which holds {@code range}, and adds it to the range's entry. */
    void finishExtent(FileRange range, Extent extent) {
        Extent placed = extent.toBuilder()
                .setBlob(extent.getBlob().toBuilder().setOffset(extentOffset))
                .build();
        if (range.isResumable()) {
            serializedIndex.writeBytes(range.serializeIndexEntry(placed));
        }
        range.addToEntry(key, placed);
        PendingEntry entry = range.entry();
        entry.getPin().addReference();
        pins.add(entry.getPin());
        extentOffset = length;
    }

    String getKey() {
        return key;
    }

    int getLength() {
        return length;
    }

    /** Returns one pin for each extent. */
    List<PendingEntry.Pin> getPins() {
        return pins;
    }

    byte[] encodeIndex() {
        return Blobs.compress(serializedIndex.toByteArray());
    }

    /** Returns the whole object, which is valid until {@link #releasePages}. */
    ObjectContent createContent(byte[] indexFrame) {
        List<ByteBuffer> buffers = new ArrayList<>();
        for (int i = 0; i < pages.size(); i++) {
            buffers.add(
                    ByteBuffer.wrap(pages.get(i), 0, Math.min(PagePool.PAGE_BYTES, length - i * PagePool.PAGE_BYTES)));
        }
        buffers.add(PackIndexes.createTrailer(indexFrame));
        return ObjectContent.of(buffers);
    }

    void releasePages() {
        pagePool.releasePages(pages);
        pages.clear();
    }
}
