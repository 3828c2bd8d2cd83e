package io.schemafence.plugin.memtable;

import com.google.common.collect.Iterables;
import io.schemafence.plugin.spool.DiskAccess;
import java.io.IOException;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.utils.concurrent.OpOrder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a memtable's memory from being freed while it is read, as a client's read does. Memory reclamation and DROP
 * TABLE wait for such readers, so the guard is released around every disk operation. Not thread-safe.
 */
final class MemtableGuard implements DiskAccess, AutoCloseable {
    private final ColumnFamilyStore store;
    private final long memtableId;
    private final Runnable yieldPoint;
    private OpOrder.@Nullable Group readGroup;

    /** The memtable was flushed or discarded, and none of its objects may be read any more. */
    static final class MemtableRemovedException extends RuntimeException {}

    MemtableGuard(ColumnFamilyStore store, Memtable memtable, Runnable yieldPoint) {
        this.store = store;
        this.memtableId = memtable.getMemtableId();
        this.yieldPoint = yieldPoint;
    }

    static boolean containsMemtable(View view, long memtableId) {
        return Iterables.any(view.getAllMemtables(), memtable -> memtable.getMemtableId() == memtableId);
    }

    /** A memtable is freed only after it has left the view and all read groups started before that have closed. */
    void acquire() {
        yieldPoint.run();
        readGroup = store.readOrdering.start();
        if (!containsMemtable(store.getTracker().getView(), memtableId)) {
            throw new MemtableRemovedException();
        }
    }

    @Override
    public void runOperation(DiskAccess.Operation operation) throws IOException {
        close();
        operation.run();
        acquire();
    }

    @Override
    public void close() {
        if (readGroup != null) {
            readGroup.close();
            readGroup = null;
        }
    }
}
