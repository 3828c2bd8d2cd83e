package io.schemafence.plugin.replica;

import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.format.DataGap;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.slf4j.LoggerFactory;

/** Opens a gap in a table from which {@code nodetool scrub} has discarded data. A scrub purges no tombstone. Thread-safe. */
final class ScrubMonitor {
    private final AtomicInteger lossCount = new AtomicInteger();
    private final GapLedger ledger;

    ScrubMonitor(GapLedger ledger) {
        this.ledger = ledger;
    }

    int getLossCount() {
        return lossCount.get();
    }

    /** Runs on Cassandra's compaction thread, and never throws. The ledger keeps a gap that it cannot save yet. */
    void checkChange(ColumnFamilyStore store, SSTableListChangedNotification change) {
        try {
            if (hasDiscardedRows(change)) {
                lossCount.incrementAndGet();
                LoggerFactory.getLogger(ScrubMonitor.class)
                        .warn("schemafence reports files_lost: a scrub has discarded rows of {}", change.removed);
                ledger.recordTableLosses(
                        ClusterMetadata.current(),
                        table -> table.id.equals(store.metadata.id),
                        DataGap.Cause.FILES_LOST,
                        System.currentTimeMillis());
            }
        } catch (IOException | RuntimeException | LinkageError e) {
            PluginThreads.logFailure("Cannot record the scrub of table " + store.name, e);
        }
    }

    /** The histogram's sizes are estimates, but its count is exact. */
    static boolean hasDiscardedRows(SSTableListChangedNotification change) {
        return change.compactionType == OperationType.SCRUB
                && (hasDecreased(
                                change,
                                sstable -> sstable.getEstimatedPartitionSize().count())
                        || hasDecreased(change, SSTableReader::getTotalRows));
    }

    private static boolean hasDecreased(SSTableListChangedNotification change, ToLongFunction<SSTableReader> count) {
        return change.added.stream().mapToLong(count).sum()
                < change.removed.stream().mapToLong(count).sum();
    }
}
