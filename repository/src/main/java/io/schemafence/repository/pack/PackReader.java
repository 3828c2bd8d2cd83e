package io.schemafence.repository.pack;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSink;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Reads file data from packs. Extents that lie close together in one pack share a request. Thread-safe; each call runs
 * on the calling thread.
 *
 * <p>Every extent is checked against its SHA-256 and read again after a failure. What still fails is thrown as an
 * {@link ObjectNotFoundException} or a {@link CorruptObjectException} that names the pack.
 */
public final class PackReader {
    /** Skipping this many bytes takes about as long as a new request. */
    private static final int MAX_GAP_BYTES = 256 << 10;

    private static final int COPY_BUFFER_BYTES = 256 << 10;

    private final ObjectStore store;

    public PackReader(ObjectStore store) {
        this.store = store;
    }

    /** Returns the verified, decompressed bytes of one extent. */
    public byte[] readExtent(Extent extent) {
        Blobs.checkRange(extent.getBlob(), Extents.MAX_LENGTH);
        return sliceContent(extent, decode(extent, Blobs.read(store, extent.getBlob())));
    }

    /** Passes the verified, decompressed bytes of each extent to {@code consumer} once, in pack order. */
    public void readExtents(Collection<Extent> extents, BiConsumer<Extent, byte[]> consumer) {
        execute(extents.stream().collect(Collectors.groupingBy(Extent::getBlob)).values().stream()
                .map(slices -> new ExtentRead(slices.get(0).getBlob(), input -> {
                    byte[] content = readContent(slices.get(0), input);
                    slices.forEach(extent -> consumer.accept(extent, sliceContent(extent, content)));
                }))
                .toList());
    }

    /** Checks the stored bytes of each extent without keeping them. */
    public void verifyExtents(Collection<Extent> extents) {
        execute(extents.stream()
                .map(Extent::getBlob)
                .distinct()
                .map(blob -> new ExtentRead(blob, input -> copyVerified(blob, input, OutputStream.nullOutputStream())))
                .toList());
    }

    /** Reads a whole file into memory. */
    public byte[] readFile(StoredFile file) {
        checkSize(file);
        Map<Extent, ByteString> contents = new HashMap<>();
        readExtents(
                file.getExtentsList(), (extent, bytes) -> contents.put(extent, UnsafeByteOperations.unsafeWrap(bytes)));
        return ByteString.copyFrom(
                        file.getExtentsList().stream().map(contents::get).toList())
                .toByteArray();
    }

    /** Writes the bytes of one extent, opening {@code sink} again for each retry. They are verified once this returns. */
    public void copyExtent(Extent extent, ByteSink sink) {
        execute(List.of(new ExtentRead(extent.getBlob(), input -> {
            try (OutputStream output = sink.openStream()) {
                writeExtent(extent, input, output);
            }
        })));
    }

    private void execute(List<ExtentRead> reads) {
        List<ExtentRead> sorted = new ArrayList<>(reads);
        sorted.sort(Comparator.comparing((ExtentRead read) -> read.blob().getKey())
                .thenComparingLong(read -> read.blob().getOffset()));
        Deque<ExtentRead> range = new ArrayDeque<>();
        for (ExtentRead read : sorted) {
            Blobs.checkRange(read.blob(), Extents.MAX_LENGTH);
            if (!range.isEmpty() && !canCoalesce(range.getLast().blob(), read.blob())) {
                drainWithRetries(range);
            }
            range.add(read);
        }
        drainWithRetries(range);
    }

    private static boolean canCoalesce(BlobReference previous, BlobReference next) {
        long gap = next.getOffset() - Extents.getEndOffset(previous);
        return previous.getKey().equals(next.getKey()) && gap >= 0 && gap <= MAX_GAP_BYTES;
    }

    private void drainWithRetries(Deque<ExtentRead> range) {
        if (range.isEmpty()) {
            return;
        }
        try {
            Blobs.readWithRetries(store, range.getFirst().blob().getKey(), () -> {
                drainRange(range);
                return range;
            });
        } catch (UncheckedIOException e) {
            throw new StoreException(String.valueOf(e.getMessage()), requireNonNull(e.getCause()));
        }
    }

    /** Removes each read from {@code range} as it completes, so that a retry starts at the one that failed. */
    private void drainRange(Deque<ExtentRead> range) {
        if (range.isEmpty()) {
            return;
        }
        String key = range.getFirst().blob().getKey();
        long position = range.getFirst().blob().getOffset();
        try (InputStream input = store.openRange(
                key, position, Extents.getEndOffset(range.getLast().blob()) - position)) {
            while (!range.isEmpty()) {
                ExtentRead read = range.getFirst();
                ByteStreams.skipFully(input, read.blob().getOffset() - position);
                read.consumer().consume(input);
                position = Extents.getEndOffset(range.removeFirst().blob());
            }
        } catch (EOFException e) {
            throw new CorruptObjectException(key, "it ends within the extent that follows offset " + position);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot copy from object " + key, e);
        }
    }

    private static void writeExtent(Extent extent, InputStream input, OutputStream output) throws IOException {
        if (extent.getUncompressedLength() == 0 && extent.getSliceLength() == 0) {
            copyVerified(extent.getBlob(), input, output);
        } else {
            output.write(sliceContent(extent, readContent(extent, input)));
        }
    }

    private static void copyVerified(BlobReference blob, InputStream input, OutputStream output) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_BYTES, blob.getLength())];
        for (long remaining = blob.getLength(); remaining > 0; remaining -= buffer.length) {
            int length = (int) Math.min(buffer.length, remaining);
            ByteStreams.readFully(input, buffer, 0, length);
            hasher.putBytes(buffer, 0, length);
            output.write(buffer, 0, length);
        }
        Blobs.verifySha256(blob, ByteString.copyFrom(hasher.hash().asBytes()));
    }

    private static byte[] readContent(Extent extent, InputStream input) throws IOException {
        byte[] storedBytes = new byte[(int) extent.getBlob().getLength()];
        ByteStreams.readFully(input, storedBytes);
        Blobs.verify(extent.getBlob(), storedBytes);
        return decode(extent, storedBytes);
    }

    private static byte[] decode(Extent extent, byte[] storedBytes) {
        if (extent.getUncompressedLength() == 0) {
            return storedBytes;
        }
        String key = extent.getBlob().getKey();
        byte[] content = Blobs.decompress(key, storedBytes);
        if (content.length != extent.getUncompressedLength()) {
            throw new CorruptObjectException(
                    key, "an extent has " + content.length + " bytes, expected " + extent.getUncompressedLength());
        }
        return content;
    }

    private static byte[] sliceContent(Extent extent, byte[] content) {
        if (extent.getSliceLength() == 0) {
            return content;
        }
        long end = (long) extent.getSliceOffset() + extent.getSliceLength();
        if (extent.getSliceOffset() < 0 || end > content.length) {
            throw new CorruptObjectException(
                    extent.getBlob().getKey(),
                    "a shared extent has " + content.length + " bytes, expected at least " + end);
        }
        return Arrays.copyOfRange(content, extent.getSliceOffset(), (int) end);
    }

    private static void checkSize(StoredFile file) {
        long extentBytes = file.getExtentsList().stream()
                .mapToLong(Extents::getContentLength)
                .sum();
        if (extentBytes != file.getSize()) {
            throw new StoreException("File " + file.getName() + " has size " + file.getSize()
                    + ", but its extents hold " + extentBytes + " bytes");
        }
    }

    /** Consumes exactly the bytes of one blob from a stream. */
    private interface BlobConsumer {
        void consume(InputStream input) throws IOException;
    }

    private record ExtentRead(BlobReference blob, BlobConsumer consumer) {}
}
