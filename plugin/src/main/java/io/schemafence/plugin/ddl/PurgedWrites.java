package io.schemafence.plugin.ddl;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.CacheService;
import org.apache.cassandra.utils.SyncUtil;

/**
 * Keeps the former writes of an emptied table from changing its restored rows. After a crash, Cassandra replays each write
 * that neither an SSTable's commit log intervals nor a truncation record covers, and a purge removes those SSTables.
 */
final class PurgedWrites {
    private PurgedWrites() {}

    /** If a segment may hold writes of {@code emptyStores}, flushes the node and deletes its segments, as a drop does. */
    static synchronized void discardSegments(List<ColumnFamilyStore> emptyStores) {
        long segmentId = emptyStores.stream()
                .mapToLong(PurgedWrites::getLastFlushedSegmentId)
                .max()
                .orElse(-1);
        if (!hasSegmentUpTo(segmentId)) {
            return;
        }
        CommitLog.instance.forceRecycleAllSegments();
        SyncUtil.trySyncDir(new File(DatabaseDescriptor.getCommitLogLocation()));
        if (hasSegmentUpTo(segmentId)) {
            throw new PluginException(
                    CallStatus.Code.UNAVAILABLE,
                    "Cannot recycle the commit log up to segment " + segmentId
                            + ", which may hold deletions of the existing tables");
        }
    }

    /** A deletion leaves the node's shard in the counter cache, and the next increment would add it to the restored value. */
    static void discardCachedCounters(List<ColumnFamilyStore> emptyStores) {
        emptyStores.stream()
                .map(ColumnFamilyStore::metadata)
                .filter(TableMetadata::isCounter)
                .forEach(CacheService.instance::invalidateCounterCacheForCf);
    }

    /**
     * Returns the Accord tables that were truncated, or have flushed rows since the node's start. Accord replays its journal from the last
     * drain, whatever the truncation record says, and its segments cannot be discarded.
     */
    static Set<TableId> listReplayableAccordTables(List<ColumnFamilyStore> stores) {
        return stores.stream()
                .filter(store -> store.metadata().requiresAccordSupport())
                .filter(store -> store.metric.bytesFlushed.getCount() > 0
                        || SystemKeyspace.getTruncatedPosition(store.metadata.id) != null)
                .map(store -> store.metadata.id)
                .collect(Collectors.toSet());
    }

    /** Returns -1 unless {@code store} was flushed after both the node's start and its last truncation. */
    private static long getLastFlushedSegmentId(ColumnFamilyStore store) {
        CommitLogPosition flushed = store.getCurrentMemtable().getCommitLogLowerBound();
        CommitLogPosition truncated = SystemKeyspace.getTruncatedPosition(store.metadata.id);
        return store.metric.memtableSwitchCount.getCount() == 0
                        || (truncated != null && truncated.compareTo(flushed) >= 0)
                ? -1
                : flushed.segmentId;
    }

    private static boolean hasSegmentUpTo(long segmentId) {
        return CommitLog.instance.segmentManager.getActiveSegments().stream()
                .anyMatch(segment -> segment.id <= segmentId);
    }
}
