package io.schemafence.agent.restore.stream;

import io.schemafence.protocol.format.StoredFile;
import io.schemafence.repository.pack.Extents;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** One task's view of a saved file. It loads only the extents that are read, and those just ahead of a scan. */
public final class StreamedFile {
    /** Which extents stay loaded until the table is staged, so that none is downloaded twice. */
    public enum Retention {
        /** For a file that is read once, from front to back. */
        NONE,
        /** For a file whose adjacent parts other tasks read: the first and the last extent that this task reads. */
        BOUNDARIES,
        /** For a small file with random access. */
        ALL
    }

    private final TableExtents extents;
    private final StoredFile file;
    private final Retention retention;
    private final int maxReadAheadBytes;
    private final long[] extentOffsets;
    private final NavigableMap<Integer, CompletableFuture<ExtentContent>> held = new TreeMap<>();
    private long scanEnd;
    private long scanLength;
    private volatile @Nullable Throwable failure;

    public StreamedFile(TableExtents extents, StoredFile file, Retention retention, int maxReadAheadBytes) {
        this.maxReadAheadBytes = maxReadAheadBytes;
        this.extents = extents;
        this.file = file;
        this.retention = retention;
        extentOffsets = new long[file.getExtentsCount() + 1];
        for (int index = 0; index < file.getExtentsCount(); index++) {
            extentOffsets[index + 1] = extentOffsets[index] + Extents.getContentLength(file.getExtents(index));
        }
    }

    /** Returns why a read has failed. The plugin sees only a closed connection. */
    public Optional<Throwable> getFailure() {
        return Optional.ofNullable(failure);
    }

    /** Returns up to {@code maxLength} bytes, which end no later than their extent. */
    ByteBuffer readBytes(long offset, int maxLength) throws IOException {
        int searchResult = Arrays.binarySearch(extentOffsets, offset);
        int index = searchResult >= 0 ? searchResult : -searchResult - 2;
        if (index >= file.getExtentsCount()) {
            throw new EOFException("Offset " + offset + " is past the end of " + file.getName());
        }
        int offsetInExtent = (int) (offset - extentOffsets[index]);
        int remainingLength = (int) (extentOffsets[index + 1] - offset);
        releaseExtentsBefore(index);
        CompletableFuture<ExtentContent> content = holdExtent(index);
        int length = Math.min(maxLength, remainingLength);
        readAhead(index, offset, length);
        try {
            return content.get().readBytes(offsetInExtent, length);
        } catch (ExecutionException e) {
            failure = e.getCause();
            throw new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
    }

    void finishReading() {
        if (retention == Retention.NONE) {
            releaseExtentsBefore(file.getExtentsCount());
        }
    }

    /** The distance grows with the length of the current scan, so that a lookup loads nothing more. */
    private void readAhead(int currentIndex, long offset, int length) {
        scanLength = offset == scanEnd ? scanLength + length : length;
        scanEnd = offset + length;
        long readAheadEnd = scanEnd + Math.min(maxReadAheadBytes, 2 * scanLength);
        for (int index = currentIndex + 1;
                index < file.getExtentsCount() && extentOffsets[index] < readAheadEnd;
                index++) {
            var unused = held.computeIfAbsent(
                    index,
                    key -> extents.acquireExtentEarly(file.getExtents(key)).orElse(null));
        }
    }

    private CompletableFuture<ExtentContent> holdExtent(int index) {
        return held.computeIfAbsent(index, unused -> extents.acquireExtent(file.getExtents(index)));
    }

    private void releaseExtentsBefore(int index) {
        if (retention == Retention.ALL || held.isEmpty() || held.firstKey() >= index) {
            return;
        }
        Set<Integer> passed = held.subMap(held.firstKey(), retention == Retention.NONE, index, false)
                .keySet();
        passed.forEach(passedIndex -> extents.releaseExtent(file.getExtents(passedIndex)));
        passed.clear();
    }
}
