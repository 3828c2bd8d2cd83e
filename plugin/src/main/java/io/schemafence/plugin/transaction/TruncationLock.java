package io.schemafence.plugin.transaction;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.TruncateRequest;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;

/**
 * Orders a local write of an old update with this node's truncations. A truncation keeps what is written after its flush,
 * and saves its record only at its end. Each one starts with a message, also on its coordinator. Thread-safe.
 */
final class TruncationLock implements AutoCloseable {
    private final Map<ColumnFamilyStore, Long> requestMillisByStore = new WeakHashMap<>();
    private final Predicate<Message<?>> filter = this::observeMessage;
    private final LongSupplier clockMillis;

    TruncationLock(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        MessagingService.instance().inboundSink.add(filter);
    }

    /**
     * Runs {@code write} unless a truncation has followed {@code updateMillis}. No truncation starts meanwhile. Returns false,
     * without running it, while a truncation may be running.
     */
    synchronized boolean tryWrite(ColumnFamilyStore store, long updateMillis, Runnable write) {
        // For a truncation that began before the filter was added. Read before the record, so that one which ends in
        // between is seen.
        boolean mayBeTruncating = store.metric.pendingFlushes.getCount() > 0
                || !store.getCompactionStrategyManager().isActive();
        long truncatedAtMillis = SystemKeyspace.getTruncatedAt(store.metadata.id);
        if (updateMillis < truncatedAtMillis) {
            return true;
        }
        long requestMillis = requestMillisByStore.getOrDefault(store, Long.MIN_VALUE);
        if (mayBeTruncating || (truncatedAtMillis < requestMillis && updateMillis <= requestMillis)) {
            return false;
        }
        write.run();
        return true;
    }

    private boolean observeMessage(Message<?> message) {
        if (message.verb() == Verb.TRUNCATE_REQ && message.payload instanceof TruncateRequest request) {
            ColumnFamilyStore store = ColumnFamilyStore.getIfExists(request.keyspace, request.table);
            if (store != null) {
                synchronized (this) {
                    requestMillisByStore.put(store, clockMillis.getAsLong());
                }
            }
        }
        return true;
    }

    @Override
    public void close() {
        MessagingService.instance().inboundSink.remove(filter);
    }
}
