package io.schemafence.plugin.ddl;

import com.google.common.collect.ImmutableList;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.exceptions.UnavailableException;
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
    /** Cassandra's default interval between snapshots. A member that is further behind skips entries in any case. */
    private static final int MAX_SKIPPED_ENTRY_COUNT = 100;

    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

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
        if (entry.transform.kind() != Transformation.Kind.FORCE_SNAPSHOT
                || !result.success().metadata.isCMSMember()) {
            return;
        }
        try {
            LogStorage localLog = ClusterMetadataService.instance().log().storage();
            if (isBulkEntry(entry)) {
                localLog.append(entry.maybeUnwrapExecuted());
                readEntries(previousEpoch, Epoch.create(entry.epoch.getEpoch() - 1))
                        .forEach(localLog::append);
            } else if (entry.epoch.getEpoch() <= previousEpoch.getEpoch() + MAX_SKIPPED_ENTRY_COUNT) {
                // A peer sends its snapshot of a bulk entry, which has no entry ID, in place of the entries up to it.
                List<Entry> skippedEntries = readEntries(previousEpoch, entry.epoch);
                if (skippedEntries.stream().anyMatch(BulkEntryRecorder::isBulkEntry)) {
                    skippedEntries.forEach(localLog::append);
                }
            }
        } catch (IOException | RuntimeException e) {
            // An exception here would make the node skip the entry's post-commit listeners.
            LOGGER.warn("Could not write the entries up to {} to the local log", entry.epoch, e);
        }
    }

    private static boolean isBulkEntry(Entry entry) {
        return entry.transform.kind() == Transformation.Kind.FORCE_SNAPSHOT
                && (entry.id.entryId >>> Integer.SIZE) == ID_PREFIX;
    }

    /**
     * Returns the entries after {@code previousEpoch} up to {@code lastEpoch}. It asks a quorum of the CMS only if this
     * member's replica lacks one, because the node applies no entry meanwhile.
     */
    private static List<Entry> readEntries(Epoch previousEpoch, Epoch lastEpoch) throws IOException {
        long entryCount = lastEpoch.getEpoch() - previousEpoch.getEpoch();
        if (entryCount <= 0) {
            return List.of();
        }
        try {
            List<Entry> entries = readEntries(ConsistencyLevel.NODE_LOCAL, previousEpoch, lastEpoch);
            if (entries.size() == entryCount) {
                return entries;
            }
        } catch (RuntimeException e) {
            // Cassandra's reader fails on a row that lacks columns, as after the read repair of a narrower query.
            LOGGER.debug("The local replica has an incomplete entry after {}", previousEpoch, e);
        }
        return readEntriesFromQuorum(previousEpoch, lastEpoch);
    }

    /** After a partition, a member receives the log before its failure detector counts the other members as live. */
    private static List<Entry> readEntriesFromQuorum(Epoch previousEpoch, Epoch lastEpoch) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return readEntries(ConsistencyLevel.QUORUM, previousEpoch, lastEpoch);
            } catch (UnavailableException e) {
                if (System.nanoTime() - startNanos > QUORUM_TIMEOUT.toNanos()) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
    }

    private static List<Entry> readEntries(ConsistencyLevel consistency, Epoch previousEpoch, Epoch lastEpoch)
            throws IOException {
        return ImmutableList.copyOf(new DistributedTableLogReader(consistency)
                .getEntries(previousEpoch, lastEpoch)
                .iterator());
    }

    /** Removes the listener, which would keep the plugin's class loader alive. Cassandra has no method for that. */
    @Override
    public void close() throws IllegalAccessException {
        ((Set<?>) FBUtilities.getProtectedField(LocalLog.class, "listeners")
                        .get(ClusterMetadataService.instance().log()))
                .remove(this);
    }
}
