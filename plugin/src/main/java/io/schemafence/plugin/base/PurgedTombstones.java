package io.schemafence.plugin.base;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.TablePurge;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.MemtableSwitchedNotification;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Finds out whether a tombstone that the node has purged, and that a base or the log still has, may hide a write to one table.
 * An expired cell counts as a tombstone. It also remembers a cleanup, whose rows a base keeps likewise.
 * It reads only statistics. Not thread-safe. See journal/purged-tombstone-hides-write.md.
 */
final class PurgedTombstones {
    private static final long NO_PURGE = Long.MIN_VALUE;

    /** Covers clock skew and the time from a coordinator to a memtable. */
    private static final long CLOCK_MARGIN_SECONDS = 60;

    private final TombstoneHistory history = new TombstoneHistory();

    /** By the time of expiry instead of the time of the write. With a TTL above gc_grace_seconds, this is the closer bound. */
    private final TombstoneHistory expirations = new TombstoneHistory();

    /** For each input of a running compaction, the lowest write timestamp in the SSTables that the compaction may not have seen. */
    private final Map<Descriptor, Long> minConcurrentTimestamps = new HashMap<>(0);

    /** A memtable stays here until the notification of its flush, which follows its removal from the view. */
    private final Map<Memtable, Long> memtableStartSeconds = new WeakHashMap<>(2);

    private WriteHistory writes = new WriteHistory();
    private long lastPurgeNanos;
    private long maxPurgedTimestamp = NO_PURGE;
    private boolean mayHideSstable;
    private OptionalLong cleanupMillis = OptionalLong.empty();
    private long cleanupNanos;

    /** The caller must have subscribed to {@code tracker}. */
    PurgedTombstones(Tracker tracker) {
        View view = tracker.getView();
        view.getAllMemtables().forEach(this::observeMemtable);
        view.select(SSTableSet.CANONICAL).forEach(sstable -> recordTombstones(sstable, Long.MIN_VALUE));
        recordConcurrentWrite(tracker, Long.MIN_VALUE);
        recordUnknownWrites(tracker);
    }

    /** Assumes that each row of the table has just arrived. */
    private void recordUnknownWrites(Tracker tracker) {
        long nowMillis = System.currentTimeMillis();
        tracker.getView()
                .select(SSTableSet.CANONICAL)
                .forEach(sstable -> writes.addWrites(nowMillis, sstable.getMinTimestamp()));
    }

    /** Must precede the first notification. */
    void resumeState(SealedTable sealed) {
        writes = new WriteHistory();
        sealed.getMinWriteTimestampsMap().forEach(writes::addWrites);
        if (sealed.hasGeneration()) {
            recordPurge(sealed.getMaxPurgedTimestamp(), Long.MAX_VALUE);
            if (sealed.hasCleanupMillis()) {
                long ageMillis = Math.max(0, System.currentTimeMillis() - sealed.getCleanupMillis());
                cleanupNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
                cleanupMillis = OptionalLong.of(sealed.getCleanupMillis());
            }
        }
    }

    SealedTable.Builder sealState(SealedTable.Builder sealed) {
        cleanupMillis.ifPresent(sealed::setCleanupMillis);
        return sealed.setMaxPurgedTimestamp(maxPurgedTimestamp).putAllMinWriteTimestamps(writes.listEntries());
    }

    /** {@code isFromReplica} tells whether another replica has streamed the SSTables that {@code notification} adds. */
    void handleNotification(INotification notification, Tracker tracker, boolean isFromReplica) {
        if (notification instanceof MemtableSwitchedNotification switched) {
            memtableStartSeconds.putIfAbsent(switched.previous, 0L);
            observeMemtable(switched.next);
        } else if (notification instanceof SSTableAddedNotification added && isFromReplica) {
            // Their rows are no new writes: that replica's history has them, and a restore merges its state anyway.
            added.added.forEach(sstable -> recordAddedTombstones(tracker, sstable, 0));
        } else if (notification instanceof SSTableAddedNotification added) {
            long startSeconds =
                    added.memtable().map(memtableStartSeconds::remove).orElse(0L);
            added.added.forEach(sstable -> recordAddition(tracker, sstable, startSeconds));
        } else if (notification instanceof SSTableListChangedNotification changed) {
            changed.removed.stream()
                    .filter(SSTableReader::isMarkedCompacted)
                    .forEach(input -> recordCompaction(tracker, input));
        }
    }

    private void observeMemtable(Memtable memtable) {
        memtableStartSeconds.put(memtable, FBUtilities.nowInSeconds());
    }

    /** Takes an SSTable of a memtable that was created at {@code startSeconds}, or with 0 any other. */
    void recordAddition(Tracker tracker, SSTableReader sstable, long startSeconds) {
        mayHideSstable |= mayHide(maxPurgedTimestamp, sstable.getMinTimestamp());
        writes.addWrites(System.currentTimeMillis(), sstable.getMinTimestamp());
        recordConcurrentWrite(tracker, sstable.getMinTimestamp());
        recordAddedTombstones(tracker, sstable, startSeconds);
    }

    private void recordAddedTombstones(Tracker tracker, SSTableReader sstable, long startSeconds) {
        // Cassandra notifies the compaction strategy first, which can select this SSTable at once.
        minConcurrentTimestamps.remove(sstable.descriptor);
        recordGcGrace(tracker.cfstore.metadata().params.gcGraceSeconds);
        recordTombstones(
                sstable, computeMinWriteSeconds(sstable.getMinTimestamp(), sstable.getMaxTimestamp(), startSeconds));
        if (sstable.isMarkedCompacted()) {
            recordCompaction(tracker, sstable);
        }
    }

    /** A cell was written during its memtable's life. For one of a hint or a read repair, only its timestamp shows when. */
    static long computeMinWriteSeconds(long minTimestamp, long maxTimestamp, long startSeconds) {
        return TimeUnit.MICROSECONDS.toSeconds(maxTimestamp) > FBUtilities.nowInSeconds() + CLOCK_MARGIN_SECONDS
                ? Long.MIN_VALUE
                : Math.min(startSeconds, TimeUnit.MICROSECONDS.toSeconds(minTimestamp)) - CLOCK_MARGIN_SECONDS;
    }

    /** An expired cell becomes a tombstone with the time at which it was written. */
    private void recordTombstones(SSTableReader sstable, long minWriteSeconds) {
        if (sstable.mayHaveTombstones()) {
            history.addTombstones(
                    Math.max(
                            computeMinDeletionSeconds(sstable),
                            Math.min(sstable.getMinLocalDeletionTime(), minWriteSeconds)),
                    sstable.getMaxTimestamp());
            expirations.addTombstones(sstable.getMinLocalDeletionTime(), sstable.getMaxTimestamp());
        }
    }

    private static long computeMinDeletionSeconds(SSTableReader sstable) {
        return sstable.getMinLocalDeletionTime() - sstable.getMaxTTL();
    }

    private void recordConcurrentWrite(Tracker tracker, long timestamp) {
        Set<Descriptor> inputs =
                tracker.getCompacting().stream().map(input -> input.descriptor).collect(Collectors.toSet());
        minConcurrentTimestamps.keySet().retainAll(inputs);
        inputs.forEach(input -> minConcurrentTimestamps.merge(input, timestamp, Math::min));
    }

    /** Takes a value that the table has, or has had until now. */
    void recordGcGrace(int gcGraceSeconds) {
        history.advanceGcBefore(FBUtilities.nowInSeconds() - gcGraceSeconds);
        expirations.advanceGcBefore(FBUtilities.nowInSeconds());
    }

    private void recordCompaction(Tracker tracker, SSTableReader input) {
        recordPurge(
                computeMaxPurgedTimestamp(tracker, input),
                minConcurrentTimestamps.getOrDefault(input.descriptor, Long.MAX_VALUE));
    }

    private void recordPurge(long maxTimestamp, long minConcurrentTimestamp) {
        if (maxTimestamp != NO_PURGE) {
            lastPurgeNanos = System.nanoTime();
            maxPurgedTimestamp = Math.max(maxPurgedTimestamp, maxTimestamp);
            mayHideSstable |= mayHide(maxTimestamp, minConcurrentTimestamp);
        }
    }

    /** {@code nodetool forcecompact} ignores gc_grace_seconds. */
    private long computeMaxPurgedTimestamp(Tracker tracker, SSTableReader input) {
        if (input.mayHaveTombstones() && tracker.cfstore.shouldIgnoreGcGraceForAnyKey()) {
            return input.getMaxTimestamp();
        }
        recordGcGrace(tracker.cfstore.metadata().params.gcGraceSeconds);
        return input.getMinLocalDeletionTime() <= FBUtilities.nowInSeconds()
                        && history.isPurgeable(computeMinDeletionSeconds(input))
                ? Longs.min(
                        input.getMaxTimestamp(),
                        history.getMaxPurgeableTimestamp(),
                        expirations.getMaxPurgeableTimestamp())
                : NO_PURGE;
    }

    void recordCleanup() {
        cleanupNanos = System.nanoTime();
        cleanupMillis = OptionalLong.of(System.currentTimeMillis());
    }

    boolean hasCleanup() {
        return cleanupMillis.isPresent();
    }

    /**
     * Returns empty if the node has removed nothing since {@code startNanos}, a value of {@link System#nanoTime}.
     *
     * @param epoch one whose range gains the generation reflects
     */
    Optional<TablePurge.Builder> findPurge(long startNanos, Epoch epoch) {
        boolean hasPurge = maxPurgedTimestamp != NO_PURGE && lastPurgeNanos - startNanos >= 0;
        boolean hasForeignRows = hasCleanup() && cleanupNanos - startNanos >= 0;
        if (!hasPurge && !hasForeignRows) {
            return Optional.empty();
        }
        TablePurge.Builder purge = TablePurge.newBuilder().setMaxTimestamp(hasPurge ? maxPurgedTimestamp : NO_PURGE);
        return Optional.of(hasForeignRows ? purge.setForeignRowsEpoch(epoch.getEpoch()) : purge);
    }

    /** Covers every write that the node has acknowledged before the call. */
    boolean mayHideWrite(Tracker tracker) {
        recordReplacedInputs(tracker);
        return mayHideSstable || (maxPurgedTimestamp != NO_PURGE && mayHideMemtable(tracker, maxPurgedTimestamp));
    }

    /** Like {@link #mayHideWrite}, for the tombstones of another node. */
    boolean isAffectedBy(Tracker tracker, TablePurge purge) {
        return mayHideMemtable(tracker, purge.getMaxTimestamp())
                || mayHide(
                        purge.getMaxTimestamp(),
                        writes.findMinTimestampSince(System.currentTimeMillis() - purge.getMaxAgeMillis()));
    }

    /** Memtable.NO_MIN_TIMESTAMP is -1, which counts as old. */
    private boolean mayHideMemtable(Tracker tracker, long purgedTimestamp) {
        return Iterables.any(listMemtables(tracker), memtable -> mayHide(purgedTimestamp, memtable.getMinTimestamp()));
    }

    /** Returns the memtables whose flush has not been notified. */
    Iterable<Memtable> listMemtables(Tracker tracker) {
        return Iterables.concat(tracker.getView().getAllMemtables(), memtableStartSeconds.keySet());
    }

    /** Reads use the finished part of a compaction's output before its notification, while a base pins its inputs. */
    private void recordReplacedInputs(Tracker tracker) {
        Set<SSTableReader> inputs = tracker.getCompacting();
        if (!inputs.isEmpty()) {
            Set<SSTableReader> intact = tracker.getView().liveSSTables().stream()
                    .filter(sstable ->
                            inputs.contains(sstable) && sstable.openReason != SSTableReader.OpenReason.MOVED_START)
                    .collect(Collectors.toSet());
            inputs.stream().filter(input -> !intact.contains(input)).forEach(input -> recordCompaction(tracker, input));
        }
    }

    /** Starts a generation, whose bases and log lack the tombstones of the finished compactions. */
    void clearPurges(Tracker tracker) {
        maxPurgedTimestamp = NO_PURGE;
        mayHideSstable = false;
        cleanupMillis = OptionalLong.empty();
        recordReplacedInputs(tracker);
    }

    private static boolean mayHide(long purgedTimestamp, long writeTimestamp) {
        return purgedTimestamp != NO_PURGE && writeTimestamp <= purgedTimestamp;
    }
}
