package io.schemafence.plugin.fill;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.io.Closeable;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;

/**
 * Keeps the rows that are in transit to one table from outliving a deletion. Until it is closed, automatic compaction
 * is off, since it could purge the tombstone of such a row. Closing it after a {@code TRUNCATE} discards what arrived.
 */
final class StreamTarget implements INotificationConsumer, Closeable {
    private final Set<SSTableReader> receivedSstables = ConcurrentHashMap.newKeySet();
    private final ColumnFamilyStore store;
    private final long truncatedAtMillis;
    private final boolean wasDisabledByOperator;

    private StreamTarget(ColumnFamilyStore store) {
        this.store = store;
        truncatedAtMillis = SystemKeyspace.getTruncatedAt(store.metadata.id);
        wasDisabledByOperator = store.isAutoCompactionDisabled()
                && store.metadata().params.compaction.isEnabled();
    }

    /**
     * Starts to guard {@code store}.
     *
     * @throws PluginException if this node has applied a {@code TRUNCATE} that may not have reached the sources yet
     */
    static StreamTarget open(ColumnFamilyStore store) {
        StreamTarget target = new StreamTarget(store);
        long oldestRunningMillis = Math.max(
                ManagementFactory.getRuntimeMXBean().getStartTime(),
                System.currentTimeMillis() - DatabaseDescriptor.getTruncateRpcTimeout(TimeUnit.MILLISECONDS));
        if (target.truncatedAtMillis > oldestRunningMillis) {
            throw target.createTruncationError();
        }
        store.disableAutoCompaction();
        store.getTracker().subscribe(target);
        return target;
    }

    @Override
    public void handleNotification(INotification notification, Object sender) {
        if (notification instanceof SSTableAddedNotification added
                && added.memtable().isEmpty()) {
            added.added.forEach(receivedSstables::add);
        }
    }

    void requireNotTruncated() {
        if (isTruncated()) {
            throw createTruncationError();
        }
    }

    @Override
    public void close() {
        store.getTracker().unsubscribe(this);
        try {
            receivedSstables.retainAll(store.getLiveSSTables());
            if (isTruncated() && !receivedSstables.isEmpty()) {
                store.markObsolete(receivedSstables, OperationType.UNKNOWN);
            }
        } finally {
            if (!wasDisabledByOperator && store.metadata().params.compaction.isEnabled()) {
                store.enableAutoCompaction();
            }
        }
    }

    private boolean isTruncated() {
        return SystemKeyspace.getTruncatedAt(store.metadata.id) != truncatedAtMillis;
    }

    private PluginException createTruncationError() {
        return new PluginException(CallStatus.Code.UNAVAILABLE, "Table " + store.metadata + " has just been truncated");
    }
}
