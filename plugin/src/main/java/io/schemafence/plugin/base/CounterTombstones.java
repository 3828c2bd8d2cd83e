package io.schemafence.plugin.base;

import com.google.common.collect.Iterables;
import java.lang.reflect.Method;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.memtable.AbstractMemtable;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/**
 * Finds what makes the value of a counter depend on the order of merges: a tombstone, or a shard from before Cassandra 2.1.
 * Without these, a base and the log merge to the node's values in any order. See journal/counter-tables.md.
 */
final class CounterTombstones {
    /** The public accessor belongs to a flush set, whose creation reads every partition. */
    private static final Method ENCODING_STATS = findEncodingStatsMethod();

    private CounterTombstones() {}

    static boolean mayBeInSstables(View view) {
        return mayBeInSstables(view.select(SSTableSet.CANONICAL));
    }

    static boolean mayBeInSstables(Iterable<SSTableReader> sstables) {
        return Iterables.any(
                sstables,
                sstable -> sstable.mayHaveTombstones() || sstable.getSSTableMetadata().hasLegacyCounterShards);
    }

    /** Covers every write that the node has acknowledged. Only Cassandra's own memtables are known to keep the statistics. */
    static boolean mayBeInMemtable(Memtable memtable) {
        if (!(memtable instanceof AbstractMemtable)
                || !memtable.getClass().getPackageName().equals(AbstractMemtable.class.getPackageName())) {
            return true;
        }
        try {
            return ((EncodingStats) ENCODING_STATS.invoke(memtable)).minLocalDeletionTime
                    != EncodingStats.NO_STATS.minLocalDeletionTime;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot call " + ENCODING_STATS, e);
        }
    }

    private static Method findEncodingStatsMethod() {
        try {
            Method method = AbstractMemtable.class.getDeclaredMethod("encodingStats");
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw new LinkageError("AbstractMemtable has no method encodingStats", e);
        }
    }
}
