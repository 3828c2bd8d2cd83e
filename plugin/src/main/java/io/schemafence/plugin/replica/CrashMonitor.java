package io.schemafence.plugin.replica;

import com.google.common.collect.Streams;
import io.schemafence.plugin.node.DrainHook;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.plugin.CrashLedgerFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.cassandra.config.Config;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Records the node's drain, and opens a gap in every table if an earlier process ended without such a record, or if Cassandra
 * has run without the plugin. That holds in each {@code commitlog_sync} mode, since nothing shows whether a replay was complete.
 * Thread-safe.
 */
public final class CrashMonitor implements AutoCloseable {
    private static final String FILE_NAME = "crashes";
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    /** A process's IDs start at its start time in milliseconds, so those of the next one are further ahead than this. */
    private static final int RESERVED_SEGMENT_COUNT = 1000;

    private final DrainHook drainHook = new DrainHook(this::recordDrain);
    private final Path file;
    private CrashLedgerFile record;

    private CrashMonitor(Path file, CrashLedgerFile record) {
        this.file = file;
        this.record = record;
    }

    static CrashMonitor open(Path directory, GapLedger ledger) throws IOException {
        CrashMonitor monitor = new CrashMonitor(directory.resolve(FILE_NAME), recordProcess(directory, ledger, false));
        monitor.drainHook.registerHook();
        return monitor;
    }

    /**
     * Checks the record of the previous process, and replaces it once its gaps are durable. A corrupt file counts as a crash.
     *
     * @param isStarting whether the node has neither replayed nor compacted yet
     */
    static CrashLedgerFile recordProcess(Path directory, GapLedger ledger, boolean isStarting) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        Optional<CrashLedgerFile> content = LedgerFiles.readMessage(file, CrashLedgerFile.parser());
        CrashLedgerFile saved = content.orElse(CrashLedgerFile.getDefaultInstance());
        long baseSegmentId = readBaseSegmentId();
        String bootId = readBootId();
        boolean isUnobserved = content.isEmpty()
                || hasUnobservedPeriod(
                        saved,
                        baseSegmentId,
                        isStarting && Files.exists(directory.resolve(SstableInventory.FILE_NAME)),
                        streamFlushedSegmentIds());
        if (isUnobserved || (saved.getRunning() && saved.getBaseSegmentId() != baseSegmentId)) {
            boolean lostUnsyncedWrites = mayHaveLostUnsyncedWrites(saved, bootId);
            if (lostUnsyncedWrites) {
                // A sole replica has no gap, so only its loss ID can show this.
                ledger.renewLossId();
            }
            // Cassandra flushes each metadata log entry, so the node knows every table that it has written to. No
            // inventory
            // lists the SSTables of an unobserved period, so repaired ones may be lost too.
            ledger.recordCrash(
                    ClusterMetadata.current(),
                    lostUnsyncedWrites ? DataGap.Cause.UNSYNCED_WRITES_LOST : DataGap.Cause.CRASHED,
                    isUnobserved);
        }
        boolean isMapped = DatabaseDescriptor.getCommitLogWriteDiskAccessMode() == Config.DiskAccessMode.mmap;
        CrashLedgerFile current = CrashLedgerFile.newBuilder()
                .setRunning(true)
                .setBaseSegmentId(baseSegmentId)
                .setMaxSegmentId(readSegmentId() + RESERVED_SEGMENT_COUNT)
                .setPeriodicSync(DatabaseDescriptor.getCommitLogSync() == Config.CommitLogSync.periodic)
                .setPageCacheBootId(isMapped ? bootId : "")
                .setObservationId(isUnobserved ? new SecureRandom().nextLong() : saved.getObservationId())
                .build();
        LedgerFiles.writeMessage(file, current);
        return current;
    }

    /** Makes the next plugin instance find an unobserved period. It needs no free space. */
    static void forgetProcess(Path directory) {
        PluginDirectory.deleteTemporaryFile(directory.resolve(FILE_NAME));
    }

    /**
     * Returns whether Cassandra has run without the plugin since the process of {@code saved}. Without a record, that excludes
     * the current process, at whose start schemafence was not installed.
     *
     * @param baseSegmentId the lower bound of the current process's commit log segment IDs
     * @param isObserved whether the plugin can compare its inventory with the files as the current process found them
     * @param flushedSegmentIds includes a segment ID of each process that has served writes
     */
    static boolean hasUnobservedPeriod(
            CrashLedgerFile saved, long baseSegmentId, boolean isObserved, LongStream flushedSegmentIds) {
        return saved.getBaseSegmentId() != baseSegmentId
                && ((!isObserved && (saved.getBaseSegmentId() != 0))
                        || saved.getMaxSegmentId() > baseSegmentId
                        || flushedSegmentIds.anyMatch(id -> id > saved.getMaxSegmentId() && id < baseSegmentId));
    }

    /** Returns whether the end of the process of {@code saved} discarded the acknowledged writes that it had not synced. */
    static boolean mayHaveLostUnsyncedWrites(CrashLedgerFile saved, String bootId) {
        return saved.getRunning()
                && saved.getPeriodicSync()
                && (bootId.isEmpty() || !saved.getPageCacheBootId().equals(bootId));
    }

    /** Returns an empty string if the kernel publishes none. */
    public static String readBootId() {
        try {
            return Files.readString(BOOT_ID_FILE).strip();
        } catch (IOException e) {
            return "";
        }
    }

    /** Each start flushes its gossip generation to system.local, and a compaction keeps its inputs' commit log intervals. */
    private static LongStream streamFlushedSegmentIds() {
        return Keyspace.open(SchemaConstants.SYSTEM_KEYSPACE_NAME).getColumnFamilyStores().stream()
                .flatMap(store -> Streams.stream(store.getSSTables(SSTableSet.CANONICAL)))
                .flatMap(sstable -> sstable.getSSTableMetadata().commitLogIntervals.ends().stream())
                .mapToLong(position -> position.segmentId);
    }

    /** Cassandra derives it from the clock and the existing segments at its start, and has no accessor for it. */
    private static long readBaseSegmentId() {
        try {
            return FBUtilities.getProtectedField(CommitLogSegment.class, "idBase")
                    .getLong(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static long readSegmentId() {
        return CommitLog.instance.getCurrentPosition().segmentId;
    }

    synchronized long getObservationId() {
        return record.getObservationId();
    }

    /** Keeps {@code max_segment_id} ahead of the commit log. Must be called about once a second. */
    synchronized void reserveSegmentIds() throws IOException {
        if (record.getRunning() && record.getMaxSegmentId() - readSegmentId() < RESERVED_SEGMENT_COUNT / 2) {
            writeRecord(record.toBuilder().setMaxSegmentId(readSegmentId() + RESERVED_SEGMENT_COUNT));
        }
    }

    private synchronized void recordDrain() {
        try {
            writeRecord(record.toBuilder().setRunning(false).setMaxSegmentId(readSegmentId()));
        } catch (IOException e) {
            PluginThreads.logFailure("Cannot write " + file + ", so the next start will assume a crash", e);
        }
    }

    private synchronized void writeRecord(CrashLedgerFile.Builder next) throws IOException {
        LedgerFiles.writeMessage(file, next.build());
        record = next.build();
    }

    @Override
    public void close() {
        drainHook.close();
    }
}
