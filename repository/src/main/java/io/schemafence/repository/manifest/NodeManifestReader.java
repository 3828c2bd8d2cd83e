package io.schemafence.repository.manifest;

import com.google.common.base.Suppliers;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads the entries of one node manifest. Memory does not depend on the number of files, and reading one table reads
 * only the blocks that hold it. Thread-safe. Every failure is a {@code StoreException} that names the object.
 */
public final class NodeManifestReader {
    private final NodeManifest manifest;
    private final Supplier<List<LiveSegment>> segments;

    public NodeManifestReader(ObjectStore store, NodeManifest manifest) {
        this.manifest = manifest;
        this.segments = Suppliers.memoize(() -> manifest.getSegmentsList().stream()
                .map(reference -> openSegment(store, reference))
                .toList());
    }

    /** Reads the manifest's top level with one request. */
    public static NodeManifestReader open(ObjectStore store, BlobReference reference) {
        return new NodeManifestReader(store, NodeManifests.read(store, reference));
    }

    /** Returns a reader of the live entries of one segment. */
    public static NodeManifestReader forSegment(ObjectStore store, SegmentReference segment) {
        return new NodeManifestReader(
                store, NodeManifest.newBuilder().addSegments(segment).build());
    }

    /** Returns a reader of the entries of one run, which the reader of its manifest neither returns nor retains. */
    public static NodeManifestReader forRun(ObjectStore store, LogRun run) {
        return run.hasIndex()
                ? forSegment(
                        store,
                        SegmentReference.newBuilder().setIndex(run.getIndex()).build())
                : new NodeManifestReader(store, NodeManifest.getDefaultInstance());
    }

    public NodeManifest getManifest() {
        return manifest;
    }

    /** Returns the bytes of each table that has an entry, legacy indexes included. Reads only the segments' indexes. */
    public Map<TableId, Long> getTableSizes() {
        return sumByTable(LongUnaryOperator.identity());
    }

    /** Like {@link #getTableSizes}, but adds up what {@code weigher} returns for the size of each entry. */
    public Map<TableId, Long> sumByTable(LongUnaryOperator weigher) {
        Map<TableId, Long> sums = new HashMap<>();
        for (LiveSegment segment : segments.get()) {
            segment.reader().forEachTableId((tableId, entryIndex) -> {
                if (segment.liveEntries().get(entryIndex)) {
                    sums.merge(tableId, weigher.applyAsLong(segment.reader().getEntrySize(entryIndex)), Long::sum);
                }
            });
        }
        return sums;
    }

    /** Passes every entry of the selected tables to {@code consumer}. A table's entries need not be consecutive. */
    public void forEachEntry(Predicate<TableId> tableFilter, Consumer<DataEntry> consumer) {
        for (LiveSegment segment : segments.get()) {
            BitSet selected = new BitSet();
            segment.reader()
                    .forEachTableId((tableId, entryIndex) -> selected.set(
                            entryIndex, segment.liveEntries().get(entryIndex) && tableFilter.test(tableId)));
            segment.reader().forEachEntry(selected, (entry, entryIndex) -> consumer.accept(entry));
        }
    }

    /** Returns every entry of the selected tables. */
    public List<DataEntry> listEntries(Predicate<TableId> tableFilter) {
        List<DataEntry> entries = new ArrayList<>();
        forEachEntry(tableFilter, entries::add);
        return entries;
    }

    /** Returns the base of each table that has one. Reads every segment. */
    public Map<TableId, TableBase> readBases() {
        Map<TableId, TableBase> bases = new HashMap<>();
        forEachEntry(tableId -> true, entry -> {
            if (entry.getKind() == DataEntry.Kind.TABLE_BASE) {
                bases.put(TableId.fromBytes(entry.getTableId()), entry.getBase());
            }
        });
        return bases;
    }

    private static LiveSegment openSegment(ObjectStore store, SegmentReference reference) {
        SegmentReader reader = SegmentReader.open(store, reference.getIndex());
        return new LiveSegment(reader, SegmentReader.getLiveEntries(reference, reader.getEntryCount()));
    }

    private record LiveSegment(SegmentReader reader, BitSet liveEntries) {}
}
