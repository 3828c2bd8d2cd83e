package io.schemafence.agent.log;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.pack.Blobs;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Compresses files of log records into the extents of one pack. Their references have no key. Not thread-safe. */
final class RecordPacker implements AutoCloseable {
    /** The window of zstd at this level, so larger extents would compress little better. */
    private static final int MAX_EXTENT_BYTES = 512 << 10;

    /** Smaller files share an extent, because a frame, a hash and an entry for each would cost more than their bytes. */
    private static final int MIN_UNSHARED_FILE_BYTES = 8 << 10;

    /** A shared extent ends at this size. A restore of one of its tables reads all of it. */
    private static final int SHARED_EXTENT_BYTES = 16 << 10;

    private static final int COMPRESSION_LEVEL = 1;
    private static final String FILE_NAME = "log";

    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    private final ExtentStream extents = new ExtentStream();
    private final StoredFile.Builder file = StoredFile.newBuilder();
    private final List<DataEntry> entries = new ArrayList<>();
    private final DataEntry.Builder sharedEntry = DataEntry.newBuilder();
    private final PagedBuffer pack;

    @FunctionalInterface
    interface FileWriter {
        void writeFile(OutputStream output) throws IOException;
    }

    RecordPacker(PagedBuffer pack) {
        this.pack = pack;
    }

    /** Adds one table's file, which has at least one record, and updates of {@code updateBytes} in total. */
    void packFile(TableId tableId, long updateBytes, FileWriter writer) throws IOException {
        if (updateBytes >= MIN_UNSHARED_FILE_BYTES) {
            finishSharedEntry();
            writer.writeFile(extents);
            finishEntry(DataEntry.newBuilder().setTableId(tableId.toBytes()));
            return;
        }
        int offset = extents.content.position();
        writer.writeFile(extents);
        sharedEntry.addSharedTableIds(tableId.toBytes()).addSharedSizes(extents.content.position() - offset);
        if (extents.content.position() >= SHARED_EXTENT_BYTES) {
            finishSharedEntry();
        }
    }

    /** Returns the entries in the order of their files. */
    List<DataEntry> finishEntries() {
        finishSharedEntry();
        return entries;
    }

    @Override
    public void close() {
        compressor.close();
    }

    private void finishSharedEntry() {
        if (sharedEntry.getSharedTableIdsCount() > 0) {
            checkState(file.getExtentsCount() == 0, "the files of a shared entry exceed %s bytes", MAX_EXTENT_BYTES);
            finishEntry(sharedEntry);
            sharedEntry.clear();
        }
    }

    private void finishEntry(DataEntry.Builder entry) {
        extents.finishExtent();
        entries.add(entry.setKind(DataEntry.Kind.MUTATION_LOG)
                .addFiles(file.setName(FILE_NAME))
                .build());
        file.clear();
    }

    private void addExtent(byte[] storedBytes, int storedLength, int contentLength) {
        file.setSize(file.getSize() + contentLength)
                .addExtents(Extent.newBuilder()
                        .setBlob(BlobReference.newBuilder()
                                .setOffset(pack.appendBytes(ByteBuffer.wrap(storedBytes, 0, storedLength)))
                                .setLength(storedLength)
                                .setSha256(Blobs.computeSha256(storedBytes, 0, storedLength)))
                        .setUncompressedLength(storedLength < contentLength ? contentLength : 0));
    }

    private final class ExtentStream extends OutputStream {
        private final ByteBuffer content = ByteBuffer.allocate(MAX_EXTENT_BYTES);
        private final byte[] frame = new byte[(int) Zstd.compressBound(MAX_EXTENT_BYTES)];

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            int copiedCount = 0;
            while (copiedCount < length) {
                int count = Math.min(length - copiedCount, content.remaining());
                content.put(bytes, offset + copiedCount, count);
                copiedCount += count;
                if (!content.hasRemaining()) {
                    finishExtent();
                }
            }
        }

        void finishExtent() {
            int length = content.position();
            if (length > 0) {
                int frameLength = compressor.compressByteArray(frame, 0, frame.length, content.array(), 0, length);
                addExtent(frameLength < length ? frame : content.array(), Math.min(frameLength, length), length);
                content.clear();
            }
        }
    }
}
