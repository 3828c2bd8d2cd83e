package io.schemafence.agent.restore.stream;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.repository.pack.Extents;
import java.io.EOFException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A file of a backup. A long list of extents stays on disk, so the memory for a file of any size is small. Thread-safe. */
public final class SavedFile {
    private static final int MAX_INLINE_EXTENT_COUNT = 4;
    private static final int PAGE_EXTENT_COUNT = 256;

    private final String name;
    private final long size;
    private final long storedBytes;
    private final int extentCount;
    private final List<Extent> inlineExtents;
    private final List<Long> pages = new ArrayList<>(0);
    private final long[] pageOffsets;
    private final ExtentSpool spool;

    /** An extent, and the offset of its first byte in the file. */
    public record Piece(long offset, Extent extent) {
        public long getEndOffset() {
            return offset + Extents.getContentLength(extent);
        }
    }

    public SavedFile(StoredFile file, ExtentSpool spool) {
        this.spool = spool;
        name = file.getName();
        size = file.getSize();
        storedBytes = file.getExtentsList().stream()
                .mapToLong(Extents::computeStoredShare)
                .sum();
        extentCount = file.getExtentsCount();
        inlineExtents = extentCount <= MAX_INLINE_EXTENT_COUNT ? List.copyOf(file.getExtentsList()) : List.of();
        List<List<Extent>> lists =
                inlineExtents.isEmpty() ? Lists.partition(file.getExtentsList(), PAGE_EXTENT_COUNT) : List.of();
        pageOffsets = new long[lists.size()];
        long offset = 0;
        for (List<Extent> list : lists) {
            pageOffsets[pages.size()] = offset;
            pages.add(spool.writeMessage(
                    StoredFile.newBuilder().addAllExtents(list).build()));
            offset += list.stream().mapToLong(Extents::getContentLength).sum();
        }
    }

    public long getSize() {
        return size;
    }

    /** Returns the file's share of its packs. */
    public long getStoredBytes() {
        return storedBytes;
    }

    public int getExtentCount() {
        return extentCount;
    }

    /** Returns the extents in order, reading them as they are consumed. */
    public Iterable<Extent> getExtents() {
        return pages.isEmpty() ? inlineExtents : Iterables.concat(Lists.transform(pages, this::readPage));
    }

    /** Returns the concatenation of {@code extents}, which are some of this file's. */
    public SavedFile selectExtents(List<Extent> extents) {
        return new SavedFile(
                StoredFile.newBuilder()
                        .setName(name)
                        .setSize(extents.stream()
                                .mapToLong(Extents::getContentLength)
                                .sum())
                        .addAllExtents(extents)
                        .build(),
                spool);
    }

    /** Returns the extent that holds the byte at {@code offset}, and then up to {@code maxCount - 1} of those that follow it. */
    public List<Piece> findPieces(long offset, int maxCount) throws EOFException {
        long start = 0;
        List<Extent> extents = inlineExtents;
        if (!pages.isEmpty()) {
            int searchResult = Arrays.binarySearch(pageOffsets, offset);
            int pageIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
            start = pageOffsets[pageIndex];
            extents = readPage(pages.get(pageIndex));
        }
        List<Piece> pieces = new ArrayList<>();
        for (Extent extent : extents) {
            Piece piece = new Piece(start, extent);
            if (offset < piece.getEndOffset() && pieces.size() < maxCount) {
                pieces.add(piece);
            }
            start = piece.getEndOffset();
        }
        if (pieces.isEmpty()) {
            throw new EOFException("Offset " + offset + " is past the end of " + name);
        }
        return pieces;
    }

    private List<Extent> readPage(long spoolOffset) {
        return spool.readMessage(spoolOffset, StoredFile.parser()).getExtentsList();
    }
}
