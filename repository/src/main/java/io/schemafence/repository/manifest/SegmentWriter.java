package io.schemafence.repository.manifest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.BlockReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.EntryBlock;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.SegmentIndex;
import io.schemafence.protocol.format.TableRun;
import io.schemafence.repository.pack.Blobs;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds one segment in memory. Entries keep the order in which they are added; readers are fastest when a table's
 * entries are consecutive. Not thread-safe.
 */
public final class SegmentWriter {
    /** Reading one table reads at least one block of this many uncompressed bytes. */
    private static final int BLOCK_BYTES = 256 << 10;

    private final SegmentIndex.Builder index = SegmentIndex.newBuilder();
    private final EntryBlock.Builder block = EntryBlock.newBuilder();
    private final TableRun.Builder run = TableRun.newBuilder();
    private final List<ByteString> frames = new ArrayList<>();
    private int blockEntryCount;
    private int blockBytes;
    private long length;

    public SegmentWriter() {
        this(0);
    }

    /** Builds a segment that starts at {@code offset} of its object. */
    public SegmentWriter(long offset) {
        length = offset;
    }

    public void addEntry(DataEntry entry) {
        DataEntries.forEachTable(entry, this::indexEntry);
        block.addEntries(entry);
        blockBytes += entry.getSerializedSize();
        if (blockBytes >= BLOCK_BYTES) {
            finishBlock();
        }
    }

    public void addMarks(List<LogMark> marks) {
        index.addAllMarks(marks);
    }

    /** Returns the offset at which the complete blocks end. */
    public long getLength() {
        return length;
    }

    /** The object of a segment, and the reference to the index that ends it. */
    public record EncodedSegment(BlobReference index, ByteString bytes) {}

    /** Ends the segment, and returns its object for {@code key}, which the index contains. Several threads may call it. */
    public synchronized EncodedSegment encode(String key) {
        finishRun();
        finishBlock();
        SegmentIndex.Builder keyedIndex = index.clone();
        keyedIndex
                .getBlocksBuilderList()
                .forEach(reference -> reference.getBlobBuilder().setKey(key));
        byte[] indexFrame = Blobs.compress(keyedIndex.build().toByteArray());
        return new EncodedSegment(
                Blobs.createReference(key, length, indexFrame),
                ByteString.copyFrom(frames).concat(UnsafeByteOperations.unsafeWrap(indexFrame)));
    }

    private void indexEntry(ByteString tableId, long size) {
        if (!tableId.equals(run.getTableId())) {
            finishRun();
        }
        run.setTableId(tableId).setEntryCount(run.getEntryCount() + 1);
        index.addEntrySizes(size);
        blockEntryCount++;
    }

    private void finishRun() {
        if (run.getEntryCount() > 0) {
            index.addTableRuns(run.build());
            run.clear();
        }
    }

    private void finishBlock() {
        if (block.getEntriesCount() > 0) {
            index.addBlocks(
                    BlockReference.newBuilder().setEntryCount(blockEntryCount).setBlob(appendFrame(block.build())));
            block.clear();
            blockBytes = 0;
            blockEntryCount = 0;
        }
    }

    private BlobReference appendFrame(EntryBlock message) {
        byte[] frame = Blobs.compress(message.toByteArray());
        BlobReference reference = Blobs.createReference("", length, frame);
        frames.add(UnsafeByteOperations.unsafeWrap(frame));
        length += frame.length;
        return reference;
    }
}
