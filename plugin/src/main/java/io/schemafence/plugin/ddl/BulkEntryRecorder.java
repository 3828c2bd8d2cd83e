package io.schemafence.plugin.ddl;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.listeners.LogListener;
import org.apache.cassandra.tcm.log.Entry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes each entry of a {@link BulkCommit} to this node's local log, as Cassandra does for every other kind of entry.
 *
 * <p>A CMS member answers a commit with the local entries that the requester lacks. With a gap among them, it commits
 * another client's concurrent statement, fails to answer, and executes the statement again.
 */
public final class BulkEntryRecorder implements LogListener, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkEntryRecorder.class);
    /** The upper half of the ID of a bulk entry. Cassandra's own IDs have a hash of the node's address there. */
    private static final long ID_PREFIX = 0x5343_4846L;

    private volatile boolean closed;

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
        if (closed
                || entry.transform.kind() != Transformation.Kind.FORCE_SNAPSHOT
                || (entry.id.entryId >>> Integer.SIZE) != ID_PREFIX) {
            return;
        }
        try {
            ClusterMetadataService.instance().log().storage().append(entry.maybeUnwrapExecuted());
        } catch (RuntimeException e) {
            // An exception here would make the node skip the entry's post-commit listeners.
            LOGGER.warn("Could not write the entry at {} to the local log", entry.epoch, e);
        }
    }

    /** Cassandra has no way to remove a log listener. */
    @Override
    public void close() {
        closed = true;
    }
}
