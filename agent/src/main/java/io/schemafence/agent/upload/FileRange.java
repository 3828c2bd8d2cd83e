package io.schemafence.agent.upload;

import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.PackIndex;
import io.schemafence.protocol.format.PackedExtent;
import io.schemafence.repository.pack.Extents;

/** The part of a source file that becomes one extent. */
record FileRange(PendingEntry entry, int fileIndex, long offset, int length) {
    private static final int MIN_RESUMABLE_IMAGE_BYTES = 4096;

    /**
     * Returns the range that starts at {@code offset}. An SSTable component is cut into ranges of 16 MiB, each of which
     * fills a pack, and its remainder into ranges of 1 MiB. A memtable image is cut into ranges of 1 MiB throughout,
     * because those are compressed. The boundaries depend only on the size, which lets a later attempt reuse extents.
     */
    static FileRange startAt(PendingEntry entry, int fileIndex, long offset) {
        long remaining = entry.getSource().files().get(fileIndex).size() - offset;
        boolean fillsPack = remaining >= Extents.MAX_LENGTH
                && entry.getSource().description().getKind() == DataEntry.Kind.SSTABLE;
        return new FileRange(
                entry,
                fileIndex,
                offset,
                fillsPack ? Extents.MAX_LENGTH : (int) Math.min(remaining, SourceReader.MAX_READ_BYTES));
    }

    SourceFile getFile() {
        return entry.getSource().files().get(fileIndex);
    }

    /** Returns a {@link PackIndex} with this range only. Several of them, concatenated, parse as one. */
    byte[] serializeIndexEntry(Extent extent) {
        return PackIndex.newBuilder()
                .addExtents(PackedExtent.newBuilder()
                        .setFingerprint(getFile().fingerprint().toBytes())
                        .setFileOffset(offset)
                        .setExtent(extent))
                .build()
                .toByteArray();
    }

    void addToEntry(String packKey, Extent extent) {
        entry.addExtent(fileIndex, offset, Extents.withKey(extent, packKey));
    }

    /** An index entry would add over 1% to a smaller image, so an interrupted upload sends such an image again. */
    boolean isResumable() {
        return length >= MIN_RESUMABLE_IMAGE_BYTES
                || entry.getSource().description().getKind() == DataEntry.Kind.SSTABLE;
    }

    boolean fillsPack() {
        return length == Extents.MAX_LENGTH;
    }
}
