package io.schemafence.repository.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.BlockReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.EntryBlock;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.SegmentIndex;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** Reads chosen entries of one segment. An entry is addressed by its index in the segment. Thread-safe. */
public final class SegmentReader {
    /** Consecutive blocks share a request up to this size. */
    private static final int MAX_REQUEST_BYTES = 4 << 20;

    /** Parallel uploads store entries only roughly in order, so neighboring tables span several blocks. */
    private static final int RETAINED_FRAME_COUNT = 3;

    private final ObjectStore store;
    private final SegmentIndex index;

    /** The verified frames that were used last. A caller that selects tables in order needs them in its next call. */
    private final Map<BlobReference, byte[]> recentFrames = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(RETAINED_FRAME_COUNT)
            .softValues()
            .<BlobReference, byte[]>build()
            .asMap();

    private SegmentReader(ObjectStore store, SegmentIndex index) {
        this.store = store;
        this.index = index;
    }

    /** Reads the segment's index with one request. */
    public static SegmentReader open(ObjectStore repository, BlobReference indexReference) {
        ObjectStore store = isInline(indexReference)
                ? MemoryObjectStore.withObject(
                        indexReference.getKey(),
                        indexReference.getInlineObject().toByteArray())
                : repository;
        SegmentIndex index = Blobs.readMessage(store, indexReference, SegmentIndex.parser());
        long blockEntryCount = index.getBlocksList().stream()
                .mapToLong(BlockReference::getEntryCount)
                .sum();
        long runEntryCount = index.getTableRunsList().stream()
                .mapToLong(TableRun::getEntryCount)
                .sum();
        if (blockEntryCount != index.getEntrySizesCount() || runEntryCount != index.getEntrySizesCount()) {
            throw new CorruptObjectException(indexReference.getKey(), "the entry counts in its index differ");
        }
        return new SegmentReader(store, index);
    }

    /** Returns the indexes of the entries that belong to the manifest that holds {@code reference}. */
    public static BitSet getLiveEntries(SegmentReference reference, int entryCount) {
        BitSet live = BitSet.valueOf(reference.getDeadEntries().toByteArray()).get(0, entryCount);
        live.flip(0, entryCount);
        return live;
    }

    /** Returns whether {@code indexReference} holds its whole segment, which is then no object of the repository. */
    public static boolean isInline(BlobReference indexReference) {
        return !indexReference.getInlineObject().isEmpty();
    }

    public SegmentIndex getIndex() {
        return index;
    }

    public int getEntryCount() {
        return index.getEntrySizesCount();
    }

    /** Checks the SHA-256 of every block. */
    public void verifyBlocks() {
        new PackReader(store)
                .verifyExtents(index.getBlocksList().stream()
                        .map(block ->
                                Extent.newBuilder().setBlob(block.getBlob()).build())
                        .toList());
    }

    long getEntrySize(int entryIndex) {
        return index.getEntrySizes(entryIndex);
    }

    /** Passes each entry's table ID and index to {@code consumer}, without any request. */
    void forEachTableId(ObjIntConsumer<TableId> consumer) {
        int entryIndex = 0;
        for (TableRun run : index.getTableRunsList()) {
            TableId tableId = TableId.fromBytes(run.getTableId());
            for (int i = 0; i < run.getEntryCount(); i++) {
                consumer.accept(tableId, entryIndex++);
            }
        }
    }

    /** Passes each selected entry and its index to {@code consumer}, in order. Reads only the blocks that hold one. */
    public void forEachEntry(BitSet selected, ObjIntConsumer<DataEntry> consumer) {
        List<Block> request = new ArrayList<>();
        long requestBytes = 0;
        int firstEntry = 0;
        for (BlockReference block : index.getBlocksList()) {
            int nextSelected = selected.nextSetBit(firstEntry);
            boolean needed = nextSelected >= 0 && nextSelected < firstEntry + block.getEntryCount();
            if (needed) {
                request.add(new Block(block.getBlob(), firstEntry, block.getEntryCount()));
                requestBytes += block.getBlob().getLength();
            }
            if (!needed || requestBytes >= MAX_REQUEST_BYTES) {
                readBlocks(request, selected, consumer);
                request.clear();
                requestBytes = 0;
            }
            firstEntry += block.getEntryCount();
        }
        readBlocks(request, selected, consumer);
    }

    /** Completes the request first, so that a slow {@code consumer} holds no connection open. */
    private void readBlocks(List<Block> blocks, BitSet selected, ObjIntConsumer<DataEntry> consumer) {
        if (blocks.isEmpty()) {
            return;
        }
        Map<BlobReference, byte[]> frames = new HashMap<>(recentFrames);
        List<BlobReference> blobs = blocks.stream()
                .map(Block::blob)
                .filter(blob -> !frames.containsKey(blob))
                .toList();
        try {
            new PackReader(store)
                    .readExtents(
                            blobs.stream()
                                    .map(blob ->
                                            Extent.newBuilder().setBlob(blob).build())
                                    .toList(),
                            (extent, frame) -> frames.put(extent.getBlob(), frame));
        } catch (StoreException e) {
            if (!MetadataCopies.isDamage(e)) {
                throw e;
            }
            // Single reads fall back to the segment's copy.
            blobs.forEach(blob -> frames.computeIfAbsent(blob, unused -> Blobs.read(store, blob)));
        }
        for (Block block : blocks) {
            byte[] frame = requireNonNull(frames.get(block.blob()));
            recentFrames.put(block.blob(), frame);
            String key = block.blob().getKey();
            List<DataEntry> entries = new ArrayList<>();
            for (DataEntry stored :
                    Blobs.parseMessage(key, frame, EntryBlock.parser()).getEntriesList()) {
                entries.addAll(SharedEntries.expandEntry(key, checkKind(key, stored)));
            }
            if (entries.size() != block.entryCount()) {
                throw new CorruptObjectException(
                        key, "a block has " + entries.size() + " entries, expected " + block.entryCount());
            }
            for (int i = 0; i < block.entryCount(); i++) {
                if (selected.get(block.firstEntry() + i)) {
                    consumer.accept(entries.get(i), block.firstEntry() + i);
                }
            }
        }
    }

    private static DataEntry checkKind(String key, DataEntry entry) {
        if (entry.getKind() == DataEntry.Kind.UNRECOGNIZED) {
            throw new StoreException("Segment " + key + " has an entry of kind " + entry.getKindValue()
                    + ", which this release does not know");
        }
        return entry;
    }

    private record Block(BlobReference blob, int firstEntry, int entryCount) {}
}
