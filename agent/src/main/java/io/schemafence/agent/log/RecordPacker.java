package io.schemafence.agent.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.store.ObjectContent;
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

    private static final int COMPRESSION_LEVEL = 1;
    private static final String FILE_NAME = "log";

    /** No upload resumes from a pack of the log. */
    private static final byte[] EMPTY_INDEX_FRAME = Blobs.compress(new byte[0]);

    private final int maxPackBytes;
    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    private final ExtentStream extents = new ExtentStream();
    private final StoredFile.Builder file = StoredFile.newBuilder();
    private final Map<String, ObjectContent> packs = new HashMap<>();
    private final List<ByteBuffer> packBuffers = new ArrayList<>();
    private int packLength;
    private long storedByteCount;

    /** {@code maxPackBytes} limits the extents of one pack, and must be at least 512 KiB. */
    RecordPacker(int maxPackBytes) {
        this.maxPackBytes = maxPackBytes;
    }

    /** Returns an entry with one file that joins {@code parts}, which are consecutive files of one table's records. */
    DataEntry packRecords(TableId tableId, List<ByteString> parts) throws IOException {
        file.clear().setName(FILE_NAME);
        LogRecords.joinFiles(parts, extents);
        extents.finishExtent();
        return DataEntry.newBuilder()
                .setTableId(tableId.toBytes())
                .setKind(DataEntry.Kind.MUTATION_LOG)
                .addFiles(file)
                .build();
    }

    long getStoredBytes() {
        return storedByteCount;
    }

    /** Returns every pack by its provisional key. */
    Map<String, ObjectContent> finishPacks() {
        finishPack();
        return packs;
    }

    @Override
    public void close() {
        compressor.close();
    }

    private void addExtent(byte[] storedBytes, int contentLength) {
        if (packLength + storedBytes.length > maxPackBytes) {
            finishPack();
        }
        file.setSize(file.getSize() + contentLength)
                .addExtents(Extent.newBuilder()
                        .setBlob(Blobs.createReference(getProvisionalKey(), packLength, storedBytes))
                        .setUncompressedLength(storedBytes.length < contentLength ? contentLength : 0));
        packBuffers.add(ByteBuffer.wrap(storedBytes));
        packLength += storedBytes.length;
        storedByteCount += storedBytes.length;
    }

    private void finishPack() {
        if (packLength > 0) {
            packBuffers.add(PackIndexes.createTrailer(EMPTY_INDEX_FRAME));
            // One buffer, because a stream returns at most one for each socket write.
            ByteBuffer pack = ByteBuffer.allocate(
                    packBuffers.stream().mapToInt(ByteBuffer::remaining).sum());
            packBuffers.forEach(pack::put);
            packs.put(getProvisionalKey(), ObjectContent.of(pack.flip()));
            packBuffers.clear();
            packLength = 0;
        }
    }

    private String getProvisionalKey() {
        return Integer.toString(packs.size());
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
