package io.schemafence.agent.restore.stream;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** One task's view of a saved file. It loads only the extents that are read, and those just ahead of a scan. */
public final class StreamedFile implements ServedFile, AutoCloseable {
    /** Which extents stay loaded until this is closed, so that none is downloaded twice. */
    public enum Retention {
        /** For a file that is read once, from front to back. */
        NONE,
        /** For a file whose adjacent parts other tasks read: the first and the last extent that this task reads. */
        BOUNDARIES,
        /** For a small file with random access. */
        ALL
    }

    private static final int MAX_FOUND_PIECE_COUNT = 32;

    private final TableExtents extents;
    private final SavedFile file;
    private final Retention retention;
    private final int maxReadAheadBytes;

    /** By their offsets in the file. */
    private final NavigableMap<Long, HeldExtent> held = new TreeMap<>();

    /** The result of the last lookup, by offset. Each lookup parses hundreds of extents, and a log has thousands of small ones. */
    private final NavigableMap<Long, SavedFile.Piece> foundPieces = new TreeMap<>();

    private long scanEnd;
    private long scanLength;
    private boolean closed;
    private volatile @Nullable Throwable failure;

    private record HeldExtent(SavedFile.Piece piece, CompletableFuture<ExtentContent> content) {}

    public StreamedFile(TableExtents extents, SavedFile file, Retention retention, int maxReadAheadBytes) {
        this.maxReadAheadBytes = maxReadAheadBytes;
        this.extents = extents;
        this.file = file;
        this.retention = retention;
    }

    /** Returns why a read has failed. The worker sees only a closed connection. */
    public Optional<Throwable> getFailure() {
        return Optional.ofNullable(failure);
    }

    /** Releases every extent. */
    @Override
    public synchronized void close() {
        closed = true;
        releaseExtents(held);
    }

    /** Returns up to {@code maxLength} bytes, which end no later than their extent. */
    @Override
    public ByteBuffer readBytes(long offset, int maxLength) throws IOException {
        try {
            HeldExtent current = holdExtent(offset);
            int length = (int) Math.min(maxLength, current.piece().getEndOffset() - offset);
            readAhead(current.piece(), offset, length);
            return current.content()
                    .get()
                    .readBytes((int) (offset - current.piece().offset()), length);
        } catch (ExecutionException e) {
            failure = e.getCause();
            throw new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            failure = e;
            throw new IOException(e);
        } catch (IOException | RuntimeException e) {
            failure = e;
            throw new IOException(e);
        }
    }

    @Override
    public synchronized void finishReading() {
        if (retention == Retention.NONE) {
            releaseExtents(held);
        }
    }

    /** The distance grows with the length of the current scan, so that a lookup loads nothing more. */
    private synchronized void readAhead(SavedFile.Piece current, long offset, int length) throws EOFException {
        scanLength = offset == scanEnd ? scanLength + length : length;
        scanEnd = offset + length;
        long readAheadEnd = Math.min(file.getSize(), scanEnd + Math.min(maxReadAheadBytes, 2 * scanLength));
        for (long next = current.getEndOffset(); !closed && next < readAheadEnd; ) {
            SavedFile.Piece piece = findPiece(next);
            if (!held.containsKey(next)) {
                extents.acquireExtentEarly(piece.extent())
                        .ifPresent(content -> held.put(piece.offset(), new HeldExtent(piece, content)));
            }
            next = piece.getEndOffset();
        }
    }

    private synchronized HeldExtent holdExtent(long offset) throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        SavedFile.Piece piece = findPiece(offset);
        if (retention != Retention.ALL && !held.isEmpty() && held.firstKey() < piece.offset()) {
            releaseExtents(held.subMap(held.firstKey(), retention == Retention.NONE, piece.offset(), false));
        }
        return held.computeIfAbsent(
                piece.offset(), unused -> new HeldExtent(piece, extents.acquireExtent(piece.extent())));
    }

    private SavedFile.Piece findPiece(long offset) throws EOFException {
        Map.Entry<Long, HeldExtent> candidate = held.floorEntry(offset);
        if (candidate != null && offset < candidate.getValue().piece().getEndOffset()) {
            return candidate.getValue().piece();
        }
        Map.Entry<Long, SavedFile.Piece> found = foundPieces.floorEntry(offset);
        if (found != null && offset < found.getValue().getEndOffset()) {
            return found.getValue();
        }
        List<SavedFile.Piece> pieces = file.findPieces(offset, MAX_FOUND_PIECE_COUNT);
        foundPieces.clear();
        pieces.forEach(piece -> foundPieces.put(piece.offset(), piece));
        return pieces.get(0);
    }

    private void releaseExtents(Map<Long, HeldExtent> released) {
        released.values().forEach(extent -> extents.releaseExtent(extent.piece().extent()));
        released.clear();
    }
}
