package io.schemafence.plugin.ddl;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.schema.DistributedMetadataLogKeyspace.DistributedTableLogReader;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.listeners.LogListener;
import org.apache.cassandra.tcm.log.Entry;
import org.apache.cassandra.tcm.log.LocalLog;
import org.apache.cassandra.tcm.log.LogStorage;
import org.apache.cassandra.utils.FBUtilities;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each entry of a {@link BulkCommit} to a CMS member's local log, with the entries that it made the member
 * skip. Cassandra does that for every other kind of entry.
 *
 * <p>A CMS member answers a commit with the local entries that the requester lacks. With a gap among them, it commits
 * another client's concurrent statement, fails to answer, and executes the statement again.
 */
public final class BulkEntryRecorder implements LogListener, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkEntryRecorder.class);
    /** The upper half of the ID of a bulk entry. Cassandra's own IDs have a hash of the node's address there. */
    private static final long ID_PREFIX = 0x5343_4846L;

    private volatile Epoch lastEpoch = ClusterMetadataService.instance().metadata().epoch;

    private BulkEntryRecorder() {}

    public static BulkEntryRecorder start() {
        BulkEntryRecorder recorder = new BulkEntryRecorder();
        ClusterMetadataService.instance().log().addListener(recorder);
        return recorder;
    }

    static Entry.Id generateEntryId() {
        return new Entry.Id((ID_PREFIX << Integer.SIZE)
                | Integer.toUnsignedLong(ThreadLocalRandom.current().nextInt()));
    }

    @Override
    public void notify(Entry entry, Transformation.Result result) {
        Epoch previousEpoch = lastEpoch;
        lastEpoch = entry.epoch;
        boolean isBulkEntry = entry.transform.kind() == Transformation.Kind.FORCE_SNAPSHOT
                && (entry.id.entryId >>> Integer.SIZE) == ID_PREFIX;
        if (!isBulkEntry || !result.success().metadata.isCMSMember()) {
            return;
        }
        try {
            LogStorage localLog = ClusterMetadataService.instance().log().storage();
            if (!entry.epoch.isDirectlyAfter(previousEpoch)) {
                new DistributedTableLogReader(ConsistencyLevel.NODE_LOCAL)
                        .getEntries(previousEpoch, Epoch.create(entry.epoch.getEpoch() - 1))
                        .iterator()
                        .forEachRemaining(localLog::append);
            }
            localLog.append(entry.maybeUnwrapExecuted());
        } catch (IOException | RuntimeException e) {
            // An exception here would make the node skip the entry's post-commit listeners.
            LOGGER.warn("Could not write the entry at {} to the local log", entry.epoch, e);
        }
    }

    /** Removes the listener, which would keep the plugin's class loader alive. Cassandra has no method for that. */
    @Override
    public void close() throws IllegalAccessException {
        ((Set<?>) FBUtilities.getProtectedField(LocalLog.class, "listeners")
                        .get(ClusterMetadataService.instance().log()))
                .remove(this);
    }
}
