package io.schemafence.agent.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.store.ObjectContent;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compresses files of log records into packs in memory. Extents name their packs by provisional keys. Not thread-safe. */
final class RecordPacker implements AutoCloseable {
    /** The window of zstd at this level, so larger extents would compress little better. */
    private static final int MAX_EXTENT_BYTES = 512 << 10;

    /** Smaller files share an extent, because a frame, a hash and an entry for each would cost more than their bytes. */
    static final int MIN_UNSHARED_FILE_BYTES = 8 << 10;

    /** A shared extent ends at this size. A restore of one of its tables reads all of it. */
    private static final int SHARED_EXTENT_BYTES = 16 << 10;

    private static final int COMPRESSION_LEVEL = 1;
    private static final String FILE_NAME = "log";

    /** No upload resumes from a pack of the log. */
    private static final byte[] EMPTY_INDEX_FRAME = Blobs.compress(new byte[0]);

    private final int maxPackBytes;
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    private final ExtentStream extents = new ExtentStream();
    private final StoredFile.Builder file = StoredFile.newBuilder();
    private final Map<String, ObjectContent> packs = new HashMap<>();
    private final List<DataEntry> entries = new ArrayList<>();
    private final DataEntry.Builder sharedEntry = DataEntry.newBuilder();

    /** The files that the next merge copies have their own packs, which are then unused as a whole. */
    private final OpenPack copiedPack = new OpenPack();

    private final OpenPack retainedPack = new OpenPack();
    private final MergeLevel level;
    private OpenPack currentPack = copiedPack;
    private int packCount;
    private long storedByteCount;

    /** Packs a run of {@code level}. {@code maxPackBytes} limits the extents of one pack, and must be at least 512 KiB. */
    RecordPacker(MergeLevel level, int maxPackBytes) {
        this.level = level;
        this.maxPackBytes = maxPackBytes;
    }

    /** Adds one file that joins {@code parts}, which are consecutive files of one table's records. */
    void packRecords(TableId tableId, List<ByteString> parts) throws IOException {
        long maxSize = 0;
        for (ByteString part : parts) {
            maxSize += part.size();
        }
        if (maxSize == 0) {
            return;
        }
        if (level == MergeLevel.UNMERGED && maxSize < MIN_UNSHARED_FILE_BYTES) {
            packSharedFile(tableId, parts);
            return;
        }
        finishSharedEntry();
        currentPack = level.isCopied(maxSize) ? copiedPack : retainedPack;
        LogRecords.joinFiles(parts, extents);
        finishEntry(DataEntry.newBuilder().setTableId(tableId.toBytes()));
    }

    /** Adds an entry whose extents are stored already. */
    void addStoredEntry(DataEntry entry) {
        finishSharedEntry();
        entries.add(entry);
    }

    int getEntryCount() {
        return entries.size();
    }

    long getStoredBytes() {
        return storedByteCount;
    }

    /** The entries in the order in which they were added, and every pack by its provisional key. */
    record PackedRecords(List<DataEntry> entries, Map<String, ObjectContent> packs) {}

    PackedRecords finishPacks() {
        finishSharedEntry();
        copiedPack.finishPack();
        retainedPack.finishPack();
        return new PackedRecords(entries, packs);
    }

    @Override
    public void close() {
        compressor.close();
    }

    private void packSharedFile(TableId tableId, List<ByteString> parts) throws IOException {
        currentPack = copiedPack;
        int offset = extents.content.position();
        LogRecords.joinFiles(parts, extents);
        sharedEntry.addSharedTableIds(tableId.toBytes()).addSharedSizes(extents.content.position() - offset);
        if (extents.content.position() >= SHARED_EXTENT_BYTES) {
            finishSharedEntry();
        }
    }

    private void finishSharedEntry() {
        if (sharedEntry.getSharedTableIdsCount() > 0) {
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

    private void addExtent(byte[] storedBytes, int contentLength) {
        file.setSize(file.getSize() + contentLength)
                .addExtents(Extent.newBuilder()
                        .setBlob(currentPack.appendBlob(storedBytes))
                        .setUncompressedLength(storedBytes.length < contentLength ? contentLength : 0));
        storedByteCount += storedBytes.length;
    }

    private final class OpenPack {
        private final List<ByteBuffer> buffers = new ArrayList<>();
        private String provisionalKey = "";
        private int length;

        BlobReference appendBlob(byte[] storedBytes) {
            if (length + storedBytes.length > maxPackBytes) {
                finishPack();
            }
            if (length == 0) {
                provisionalKey = Integer.toString(packCount++);
            }
            BlobReference blob = Blobs.createReference(provisionalKey, length, storedBytes);
            buffers.add(ByteBuffer.wrap(storedBytes));
            length += storedBytes.length;
            return blob;
        }

        void finishPack() {
            if (length > 0) {
                buffers.add(PackIndexes.createTrailer(EMPTY_INDEX_FRAME));
                // One buffer, because a stream returns at most one for each socket write.
                ByteBuffer pack = ByteBuffer.allocate(
                        buffers.stream().mapToInt(ByteBuffer::remaining).sum());
                buffers.forEach(pack::put);
                packs.put(provisionalKey, ObjectContent.of(pack.flip()));
                buffers.clear();
                length = 0;
            }
        }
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
                addExtent(
                        frameLength < length
                                ? Arrays.copyOf(frame, frameLength)
                                : Arrays.copyOf(content.array(), length),
                        length);
                content.clear();
            }
        }
    }
}
