package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.base.NewBase;
import io.schemafence.plugin.memtable.CaptureOutput;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Adds one table's memtables, SSTables and definition to a snapshot. */
final class TablePinner {
    /** A renewal captures more changed rows than this, so that they do not exceed what a recovery point uploads. */
    private static final long MAX_UNCAPTURED_BYTES = 64 << 20;

    private final MemtableCapture memtables;
    private final SstablePinner sstables;

    record Task(TableMetadata table, boolean includesMemtables, Optional<NewBase> newBase) {}

    TablePinner(MemtableCapture memtables, SstablePinner sstables) {
        this.memtables = memtables;
        this.sstables = sstables;
    }

    /** Returns false if the table is being dropped, in which case a part of its data may already be gone. */
    boolean pinTable(Snapshot snapshot, Task task, CaptureOutput output, Runnable yieldPoint) {
        TableMetadata table = task.table();
        List<Pin> pins = new ArrayList<>();
        try {
            ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
            if (store == null) {
                return false;
            }
            boolean pinsRows = !snapshot.omitsRows(table);
            if (pinsRows
                    && (task.includesMemtables()
                            || memtables.estimateCapture(store).changedBytes() > MAX_UNCAPTURED_BYTES)) {
                pinData(snapshot, task, store, output, yieldPoint, pins);
            } else if (pinsRows) {
                // The agent replaces the table's entries with these, and the next cut needs the images again.
                memtables.retainImages(store, image -> pins.add(new ImagePin(table.id, image)));
                sstables.pinTable(store, pins);
            }
            // Read after the pins, the definition describes every column that they hold.
            DistributedSchema schema = ClusterMetadata.current().schema;
            TableMetadata definition = schema.getTableMetadata(table.id);
            if (definition == null) {
                return false;
            }
            KeyspaceMetadata keyspace = schema.getKeyspaceMetadata(table.keyspace);
            if (!existsAfterRunningTruncation(keyspace, definition)) {
                return false;
            }
            snapshot.addTable(new Snapshot.PinnedDefinition(keyspace, definition), pins);
            return true;
        } catch (Exception | AssertionError e) {
            snapshot.checkActive();
            if (TableStores.findStore(table.keyspace, table.id) == null) {
                return false;
            }
            throw new PluginException(CallStatus.Code.INTERNAL, "Cannot snapshot table " + table + ": " + e, e);
        } finally {
            pins.forEach(Pin::release);
        }
    }

    /**
     * TRUNCATE discards SSTables and then saves its record, both under the base table's monitor. Waiting for that
     * monitor ensures that a snapshot which saw the discard ends only once the record can be read.
     */
    private static boolean existsAfterRunningTruncation(KeyspaceMetadata keyspace, TableMetadata table) {
        TableId baseTableId =
                keyspace.views.get(table.name).map(view -> view.baseTableId).orElse(table.id);
        ColumnFamilyStore baseStore = TableStores.findStore(table.keyspace, baseTableId);
        if (baseStore == null) {
            return false;
        }
        synchronized (baseStore) {
            return TableStores.findStore(table.keyspace, table.id) != null;
        }
    }

    /** Memtables come first, because rows move from them to SSTables and never back. */
    private void pinData(
            Snapshot snapshot,
            Task task,
            ColumnFamilyStore store,
            CaptureOutput output,
            Runnable yieldPoint,
            List<Pin> pins)
            throws IOException, TimeoutException {
        memtables.captureTable(store, output, yieldPoint, image -> pins.add(new ImagePin(store.metadata.id, image)));
        View view = task.newBase().isPresent()
                ? pinBase(snapshot, task.newBase().get(), store, pins)
                : sstables.pinTable(store, pins);
        // After a flush, a compaction can purge a tombstone that shadows rows of the image.
        for (Iterator<Pin> iterator = pins.iterator(); iterator.hasNext(); ) {
            if (iterator.next() instanceof ImagePin pin && !pin.image().belongsTo(view)) {
                iterator.remove();
                pin.release();
            }
        }
        memtables.captureDictionary(store, output, image -> pins.add(new ImagePin(store.metadata.id, image)));
    }

    private View pinBase(Snapshot snapshot, NewBase base, ColumnFamilyStore store, List<Pin> pins)
            throws TimeoutException {
        List<Pin> viewPins = pins.subList(pins.size(), pins.size());
        while (true) {
            base.countAdditions();
            View view = sstables.pinTable(store, viewPins);
            if (base.tryStartUpload(view)) {
                snapshot.runAtEnd(base::endUpload);
                return view;
            }
            viewPins.forEach(Pin::release);
            viewPins.clear();
            snapshot.checkActive();
        }
    }
}
