package io.schemafence.plugin.memtable;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.memtable.Memtable;

/** Flushes a table through Cassandra's flush executors. */
public final class MemtableFlush {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private MemtableFlush() {}

    /** Returns when every write applied before the call is in an SSTable, also one that was already being flushed. */
    public static void flushTable(ColumnFamilyStore store)
            throws ExecutionException, InterruptedException, TimeoutException {
        List<Memtable> dirtyMemtables = findDirtyMemtables(store);
        if (dirtyMemtables.isEmpty()) {
            return;
        }
        store.forceFlush(ColumnFamilyStore.FlushReason.SNAPSHOT).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        // The future waits for earlier flushes, but does not report their failure.
        if (!Collections.disjoint(dirtyMemtables, findDirtyMemtables(store))) {
            throw new IllegalStateException("An earlier flush of the table failed: see Cassandra's log");
        }
    }

    private static List<Memtable> findDirtyMemtables(ColumnFamilyStore store) {
        return ImmutableList.copyOf(
                Iterables.filter(store.getTracker().getView().getAllMemtables(), memtable -> !memtable.isClean()));
    }
}
