package io.schemafence.plugin.ddl;

import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import java.time.Duration;
import org.apache.cassandra.metrics.TCMMetrics;
import org.apache.cassandra.schema.DistributedMetadataLogKeyspace;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Retry;
import org.apache.cassandra.tcm.log.Entry;
import org.apache.cassandra.tcm.log.LocalLog;
import org.apache.cassandra.tcm.log.LogState;
import org.apache.cassandra.tcm.transformations.ForceSnapshot;

/**
 * Appends one entry of a {@link BulkCommit} to the metadata log, with the same Paxos statement as Cassandra's own commit. That
 * commit tells the other nodes only after this node has applied the entry, which takes as long as it then takes them.
 */
final class BulkEntryCommit {
    private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(2);

    private BulkEntryCommit() {}

    /**
     * Returns true once {@code successor} is committed directly after {@code base}, and this node has applied it or has
     * put it in {@code response} for the manager to pass on. Returns false if another entry has taken its epoch, or the outcome is unknown.
     */
    static boolean commitSuccessor(
            ClusterMetadata base, ClusterMetadata successor, ApplySchemaChangesResponse.Builder response)
            throws InterruptedException {
        ClusterMetadataService service = ClusterMetadataService.instance();
        Entry entry = new Entry(BulkEntryRecorder.generateEntryId(), successor.epoch, new ForceSnapshot(successor));
        Retry retry = Retry.untilElapsed(COMMIT_TIMEOUT.toNanos(), TCMMetrics.instance.commitRetries);
        // An insert of megabytes can time out although it takes effect.
        while (!DistributedMetadataLogKeyspace.tryCommit(entry.id, entry.transform, base.epoch, entry.epoch)
                && !StoredEntries.isCommitted(entry)) {
            if (service.processor().fetchLogAndWait(null, retry).epoch.isAfter(base.epoch) || !retry.maybeSleep()) {
                return false;
            }
        }
        LocalLog log = service.log();
        log.append(LogState.of(entry));
        BulkEntryBroadcast.sendEntry(base, entry)
                .ifPresentOrElse(response::setUnsentEntry, log::waitForHighestConsecutive);
        return true;
    }
}
