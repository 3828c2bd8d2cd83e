package io.schemafence.plugin.snapshot;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.MapMaker;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.index.SecondaryIndexManager;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.metadata.StatsMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.utils.concurrent.Ref;

/** Pins SSTables, and gives each the same handle for as long as none of its files changes. Thread-safe. */
final class SstablePinner {
    private static final Duration REFERENCE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(1);
    private static final String SAI_COMPONENT_PREFIX = "SAI";

    /** By identity. Cassandra replaces the reader when it rewrites Summary.db. */
    private final Map<SSTableReader, Revision> revisions =
            new MapMaker().weakKeys().makeMap();

    private final Interner<Set<Component>> componentSets = Interners.newWeakInterner();
    private final LongSupplier handles;
    private final OrphanedIndexFiles indexFiles;

    /** Cassandra replaces {@code statistics} when it rewrites Statistics.db. */
    private record Revision(long handle, StatsMetadata statistics, Set<Component> components) {}

    SstablePinner(LongSupplier handles, OrphanedIndexFiles indexFiles) {
        this.handles = handles;
        this.indexFiles = indexFiles;
    }

    /** Adds the complete SSTables of a table and its legacy indexes to {@code pins}. Returns the table's pinned view. */
    View pinTable(ColumnFamilyStore table, List<Pin> pins) throws TimeoutException {
        indexFiles.watchTable(table.getTracker());
        for (ColumnFamilyStore index : table.indexManager.getAllIndexColumnFamilyStores()) {
            pinStore(table.metadata.id, index, pins);
        }
        return pinStore(table.metadata.id, table, pins);
    }

    private View pinStore(TableId tableId, ColumnFamilyStore store, List<Pin> pins) throws TimeoutException {
        String indexName = store.isIndex() ? SecondaryIndexManager.getIndexName(store) : "";
        long startNanos = System.nanoTime();
        do {
            View view = store.getTracker().getView();
            if (tryPinSstables(tableId, indexName, view.select(SSTableSet.CANONICAL), pins)) {
                return view;
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        } while (System.nanoTime() - startNanos < REFERENCE_TIMEOUT.toNanos());
        throw new TimeoutException("A live SSTable stayed unavailable for " + REFERENCE_TIMEOUT.toSeconds() + " s");
    }

    /** Adds all of {@code sstables} to {@code pins}, or none if the last reference to one has been released. */
    boolean tryPinSstables(TableId tableId, String indexName, Iterable<SSTableReader> sstables, List<Pin> pins) {
        List<Pin> storePins = pins.subList(pins.size(), pins.size());
        for (SSTableReader sstable : sstables) {
            long handle = getHandle(sstable);
            Ref<SSTableReader> reference = sstable.tryRef();
            if (reference == null) {
                storePins.forEach(Pin::release);
                storePins.clear();
                return false;
            }
            storePins.add(new SstablePin(handle, tableId, indexName, reference));
        }
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    private long getHandle(SSTableReader sstable) {
        StatsMetadata statistics = sstable.getSSTableMetadata();
        Set<Component> components = sstable.getComponents();
        Revision known = revisions.get(sstable);
        if (known != null
                && known.statistics() == statistics
                && known.components().equals(components)) {
            return known.handle();
        }
        long handle = handles.getAsLong();
        // Rebuilding an SAI index writes new files under the same names and leaves no trace in the reader.
        if (components.stream().anyMatch(component -> component.name().startsWith(SAI_COMPONENT_PREFIX))) {
            revisions.remove(sstable);
        } else {
            revisions.put(sstable, new Revision(handle, statistics, componentSets.intern(components)));
        }
        return handle;
    }
}
