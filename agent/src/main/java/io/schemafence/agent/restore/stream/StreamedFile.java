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

/** One task's view of a saved file. It loads only the extents that are read, and the next one ahead of a scan. */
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
    private final long[] extentOffsets;
    private final NavigableMap<Integer, CompletableFuture<ExtentContent>> held = new TreeMap<>();
    private volatile @Nullable Throwable failure;

    public StreamedFile(TableExtents extents, StoredFile file, Retention retention) {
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
        if (offsetInExtent >= remainingLength
                && index + 1 < file.getExtentsCount()
                && !extents.isConsumed(file.getExtents(index + 1))) {
            var unused = holdExtent(index + 1);
        }
        try {
            return content.get().readBytes(offsetInExtent, Math.min(maxLength, remainingLength));
        } catch (ExecutionException e) {
            failure = e.getCause();
            throw new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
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
