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
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Reads the entries of one run in their order, which is by table ID, with the records of the small ones. Not thread-safe. */
final class RunCursor {
    /** The uncompressed records of one request. A merge holds this much, and one block of entries, for each run. */
    private static final int READ_AHEAD_BYTES = 1 << 20;

    private final ObjectStore store;
    private final Throttle throttle;
    private final MergeLevel level;
    private final Iterator<BlockReference> blocks;
    private final Deque<DataEntry> unreadEntries = new ArrayDeque<>();
    private final Deque<SourceEntry> readEntries = new ArrayDeque<>();
    private int lastReadCount;

    /** A file of {@code tableId} in {@code entry}. Its {@code records} are present if the merge copies them. */
    record SourceEntry(TableId tableId, DataEntry entry, Optional<ByteString> records) {}

    RunCursor(ObjectStore store, Throttle throttle, MergeLevel level, SegmentIndex index) {
        this.level = level;
        this.store = store;
        this.throttle = throttle;
        blocks = index.getBlocksList().iterator();
    }

    /** Returns whether {@link #readAhead} is due. It must precede the first call of another method. */
    boolean needsRead() {
        return readEntries.size() <= 1 && (!unreadEntries.isEmpty() || blocks.hasNext());
    }

    /** Returns empty at the end of the run. */
    Optional<TableId> findNextTable() {
        return Optional.ofNullable(readEntries.peekFirst()).map(SourceEntry::tableId);
    }

    /** Consumes the next entry if it is one of {@code tableId}, and reads it if necessary. */
    Optional<SourceEntry> removeEntry(TableId tableId) {
        if (readEntries.isEmpty()) {
            readAhead();
        }
        return findNextTable().filter(tableId::equals).map(unused -> readEntries.removeFirst());
    }

    /** Reads more entries if three quarters of the last read are consumed. */
    void readAhead() {
        if (readEntries.size() <= Math.max(1, lastReadCount / 4)) {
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
            if (level.isCopied(entry.getFiles(0).getSize())) {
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
        int initialCount = readEntries.size();
        entries.forEach(entry -> addEntry(entry, Optional.ofNullable(contents.get(getFirstExtent(entry)))));
        lastReadCount = readEntries.size() - initialCount;
    }

    private void addEntry(DataEntry entry, Optional<ByteString> content) {
        if (entry.getSharedTableIdsCount() == 0) {
            readEntries.add(new SourceEntry(TableId.fromBytes(entry.getTableId()), entry, content));
        }
        int offset = 0;
        for (int i = 0; i < entry.getSharedTableIdsCount(); i++) {
            ByteString records = content.orElseThrow().substring(offset, offset + entry.getSharedSizes(i));
            readEntries.add(
                    new SourceEntry(TableId.fromBytes(entry.getSharedTableIds(i)), entry, Optional.of(records)));
            offset += records.size();
        }
    }

    /** {@link RecordPacker} gives each entry one file, and a small file one extent. */
    private static Extent getFirstExtent(DataEntry entry) {
        return entry.getFiles(0).getExtents(0);
    }
}
