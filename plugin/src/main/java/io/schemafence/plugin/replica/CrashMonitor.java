package io.schemafence.plugin.replica;

import com.google.common.collect.Streams;
import io.schemafence.plugin.node.DrainHook;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.plugin.CrashLedgerFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
 * Records the node's drain, and opens a gap in every table if an earlier process ended without such a record. That holds
 * in each {@code commitlog_sync} mode, since nothing shows whether a replay was complete. Thread-safe.
 */
final class CrashMonitor implements AutoCloseable {
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private final DrainHook drainHook = new DrainHook(this::recordDrain);
    private final long baseSegmentId = readBaseSegmentId();
    private final String bootId = readBootId();
    private final Path file;

    private CrashMonitor(Path file) {
        this.file = file;
    }

    /** A corrupt file counts as a crash. The gaps are durable before the file that shows the crash is replaced. */
    static CrashMonitor open(Path directory, GapLedger ledger) throws IOException {
        CrashMonitor monitor = new CrashMonitor(directory.resolve("crashes"));
        Optional<CrashLedgerFile> record = LedgerFiles.readMessage(monitor.file, CrashLedgerFile.parser());
        if (record.isEmpty() || hasUnrecordedStop(record.get(), monitor.baseSegmentId, streamFlushedSegmentIds())) {
            // No inventory lists the SSTables of a process without the plugin, so repaired ones may be lost too.
            boolean lacksRepairedData = record.isEmpty() || !record.get().getRunning();
            boolean lostUnsyncedWrites = record.isPresent() && mayHaveLostUnsyncedWrites(record.get(), monitor.bootId);
            if (lostUnsyncedWrites) {
                // A sole replica has no gap, so only its loss ID can show this.
                ledger.renewLossId();
            }
            // Cassandra flushes each metadata log entry, so the node knows every table that it has written to.
            ledger.recordCrash(
                    ClusterMetadata.current(),
                    lostUnsyncedWrites ? DataGap.Cause.UNSYNCED_WRITES_LOST : DataGap.Cause.CRASHED,
                    lacksRepairedData);
        }
        monitor.writeRecord(CrashLedgerFile.newBuilder().setRunning(true));
        monitor.drainHook.registerHook();
        return monitor;
    }

    /**
     * Returns whether the process of {@code saved} ended without a drain, or a process without the plugin ran after it.
     *
     * @param baseSegmentId the lower bound of the current process's commit log segment IDs
     * @param flushedSegmentIds includes a segment ID of each process that has served writes
     */
    static boolean hasUnrecordedStop(CrashLedgerFile saved, long baseSegmentId, LongStream flushedSegmentIds) {
        return saved.getBaseSegmentId() != baseSegmentId
                && (saved.getRunning()
                        || saved.getDrainedSegmentId() > baseSegmentId
                        || flushedSegmentIds.anyMatch(id -> id > saved.getDrainedSegmentId() && id < baseSegmentId));
    }

    /** Returns whether the end of the process of {@code saved} discarded the acknowledged writes that it had not synced. */
    static boolean mayHaveLostUnsyncedWrites(CrashLedgerFile saved, String bootId) {
        return saved.getRunning()
                && saved.getPeriodicSync()
                && (bootId.isEmpty() || !saved.getPageCacheBootId().equals(bootId));
    }

    /** Returns an empty string if the kernel publishes none. */
    private static String readBootId() {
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

    private void recordDrain() {
        try {
            writeRecord(CrashLedgerFile.newBuilder()
                    .setDrainedSegmentId(CommitLog.instance.getCurrentPosition().segmentId));
        } catch (IOException e) {
            PluginThreads.logFailure("Cannot write " + file + ", so the next start will assume a crash", e);
        }
    }

    private synchronized void writeRecord(CrashLedgerFile.Builder record) throws IOException {
        boolean isMapped = DatabaseDescriptor.getCommitLogWriteDiskAccessMode() == Config.DiskAccessMode.mmap;
        LedgerFiles.writeMessage(
                file,
                record.setBaseSegmentId(baseSegmentId)
                        .setPeriodicSync(DatabaseDescriptor.getCommitLogSync() == Config.CommitLogSync.periodic)
                        .setPageCacheBootId(isMapped ? bootId : "")
                        .build());
    }

    @Override
    public void close() {
        drainHook.close();
    }
}
