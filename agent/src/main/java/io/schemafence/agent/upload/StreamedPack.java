package io.schemafence.agent.upload;

import static java.util.Objects.requireNonNull;

import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.BlockInputStream;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A pack of one extent that is read from its file while the store sends it, so it needs no pack buffer.
 *
 * <p>A retried or hedged request reads the file again. A stream fails before its trailer unless its bytes equal those of
 * the first stream that got that far, so {@link #getExtent} describes whichever request is acknowledged.
 */
final class StreamedPack implements ObjectContent, AutoCloseable {
    /** The request needs the length before the index is known, so the trailer is preceded by zeros up to this size. */
    private static final int PADDED_TRAILER_BYTES = 192;

    private final FileRange range;
    private final Deque<SourceReader> idleReaders = new ArrayDeque<>();
    private @Nullable Extent extent;
    private boolean closed;

    /** {@code reader} is in use until {@link #close}. */
    StreamedPack(FileRange range, SourceReader reader) {
        this.range = range;
        idleReaders.add(reader);
    }

    @Override
    public long getLength() {
        return (long) range.length() + PADDED_TRAILER_BYTES;
    }

    @Override
    public InputStream openStream() {
        return new PackStream();
    }

    /** Returns the extent, without its key, once the pack is stored. */
    synchronized Extent getExtent() {
        return requireNonNull(extent, "the store did not read the whole pack");
    }

    /** Waits for a read in progress, and makes later reads by an abandoned request fail. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    private ByteBuffer createTrailer(Extent streamedExtent) throws IOException {
        if (!range.getFile().isUnchanged() || (extent != null && !extent.equals(streamedExtent))) {
            throw new IOException("its content changed during the upload");
        }
        extent = streamedExtent;
        ByteBuffer trailer = PackIndexes.createTrailer(Blobs.compress(range.serializeIndexEntry(streamedExtent)));
        return ByteBuffer.allocate(PADDED_TRAILER_BYTES)
                .position(PADDED_TRAILER_BYTES - trailer.remaining())
                .put(trailer)
                .flip();
    }

    private final class PackStream extends BlockInputStream {
        private final ExtentDigest digest = new ExtentDigest(range);
        private ByteBuffer block = ByteBuffer.allocate(0);
        private @Nullable SourceReader reader;
        private int position;

        @Override
        protected int readBlock(byte[] target, int offset, int maxCount) {
            synchronized (StreamedPack.this) {
                if (closed) {
                    throw new StoreException(
                            StoreErrorKind.TRANSIENT,
                            "The upload of " + range.getFile().path() + " was abandoned");
                }
                if (position == getLength()) {
                    return -1;
                }
                if (!block.hasRemaining()) {
                    block = loadNextBlock();
                }
                int count = Math.min(maxCount, block.remaining());
                block.get(target, offset, count);
                if (position < range.length()) {
                    digest.addBytes(ByteBuffer.wrap(target, offset, count));
                }
                position += count;
                return count;
            }
        }

        @Override
        public void close() {
            synchronized (StreamedPack.this) {
                if (reader != null) {
                    idleReaders.add(reader);
                }
                reader = null;
                position = (int) getLength();
            }
        }

        private ByteBuffer loadNextBlock() {
            try {
                if (position == range.length()) {
                    return createTrailer(digest.buildExtent());
                }
                if (reader == null) {
                    reader = Objects.requireNonNullElseGet(idleReaders.poll(), SourceReader::new);
                }
                return reader.readBlock(
                        range.getFile(), range.offset() + position, SourceReader.MAX_READ_BYTES, /* paced= */ false);
            } catch (IOException e) {
                throw new StoreException(
                        StoreErrorKind.LOCAL_IO,
                        "Cannot read " + range.getFile().path(),
                        e);
            }
        }
    }
}
