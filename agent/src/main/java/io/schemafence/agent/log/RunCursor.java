package io.schemafence.agent.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.BlockReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.EntryBlock;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.SegmentIndex;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreErrorKind;
import io.schemafence.repository.store.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Reads the entries of one run in their order, which is by table ID, with the records of the small ones. Not thread-safe. */
final class RunCursor {
    /** An entry of this uncompressed size is stored in about 200 times as many bytes as its metadata. */
    static final int MIN_LARGE_ENTRY_BYTES = 64 << 10;

    /** The uncompressed records of one request. A merge holds this much, and one block of entries, for each run. */
    private static final int READ_AHEAD_BYTES = 1 << 20;

    private final ObjectStore store;
    private final Throttle throttle;
    private final Iterator<BlockReference> blocks;
    private final Deque<DataEntry> unreadEntries = new ArrayDeque<>();
    private final Deque<SourceEntry> readEntries = new ArrayDeque<>();
    private int lastReadCount;

    /** {@code records} is absent for a large entry. */
    record SourceEntry(TableId tableId, DataEntry entry, Optional<ByteString> records) {}

    RunCursor(ObjectStore store, Throttle throttle, SegmentIndex index) {
        this.store = store;
        this.throttle = throttle;
        blocks = index.getBlocksList().iterator();
    }

    /** Returns whether {@link #readAhead} must be called before the other methods. */
    boolean needsRead() {
        return readEntries.isEmpty() && (!unreadEntries.isEmpty() || blocks.hasNext());
    }

    /** Returns empty at the end of the run. */
    Optional<TableId> findNextTable() {
        return Optional.ofNullable(readEntries.peekFirst()).map(SourceEntry::tableId);
    }

    /** Consumes the next entry if it is that of {@code tableId}. */
    Optional<SourceEntry> removeEntry(TableId tableId) {
        return findNextTable().filter(tableId::equals).map(unused -> readEntries.removeFirst());
    }

    /** Reads more entries if three quarters of the last read are consumed. */
    void readAhead() {
        if (readEntries.size() <= lastReadCount / 4) {
            try {
                readNextEntries();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new StoreException(StoreErrorKind.TRANSIENT, "Interrupted while merging runs of the log");
            }
        }
    }

    private void readNextEntries() throws InterruptedException {
        if (unreadEntries.isEmpty()) {
            if (!blocks.hasNext()) {
                return;
            }
            BlobReference block = blocks.next().getBlob();
            throttle.acquireRead(Math.toIntExact(block.getLength()));
            unreadEntries.addAll(
                    Blobs.readMessage(store, block, EntryBlock.parser()).getEntriesList());
        }
        List<DataEntry> entries = new ArrayList<>();
        List<Extent> extents = new ArrayList<>();
        for (long byteCount = 0; byteCount < READ_AHEAD_BYTES && !unreadEntries.isEmpty(); ) {
            DataEntry entry = unreadEntries.removeFirst();
            entries.add(entry);
            if (entry.getFiles(0).getSize() < MIN_LARGE_ENTRY_BYTES) {
                extents.add(getFirstExtent(entry));
                byteCount += entry.getFiles(0).getSize();
            }
        }
        throttle.acquireRead(Math.toIntExact(extents.stream()
                .mapToLong(extent -> extent.getBlob().getLength())
                .sum()));
        IdentityHashMap<Extent, ByteString> contents = new IdentityHashMap<>();
        new PackReader(store)
                .readExtents(extents, (extent, bytes) -> contents.put(extent, UnsafeByteOperations.unsafeWrap(bytes)));
        lastReadCount = entries.size();
        for (DataEntry entry : entries) {
            readEntries.add(new SourceEntry(
                    TableId.fromBytes(entry.getTableId()),
                    entry,
                    Optional.ofNullable(contents.get(getFirstExtent(entry)))));
        }
    }

    /** {@link RecordPacker} gives each entry one file, and a small file one extent. */
    private static Extent getFirstExtent(DataEntry entry) {
        return entry.getFiles(0).getExtents(0);
    }
}
