package io.schemafence.plugin.ddl;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.util.List;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.utils.SyncUtil;

/**
 * Keeps a crash from bringing back the deletions that have emptied a table. Cassandra replays each write that neither an
 * SSTable's commit log intervals nor a truncation record covers, and a purge removes those SSTables.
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
