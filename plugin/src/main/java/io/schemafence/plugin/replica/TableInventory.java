package io.schemafence.plugin.replica;

import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.commitlog.IntervalSet;

/** The recorded files of one table, and the decision whether Cassandra itself can have deleted those that are gone. */
final class TableInventory {
    /** An SSTable that exists now. */
    record LiveSstable(SstableSummary summary, IntervalSet<CommitLogPosition> commitLogIntervals) {}

    /** A row of system.compaction_history. */
    record Compaction(long timeMillis, long inputBytes, long outputBytes) {}

    private final Map<Long, SstableSummary> sstablesByFingerprint = new HashMap<>();
    private long lastChangeMillis;
    private boolean unflushed;

    void applyChange(InventoryChange change) {
        change.getRemovedFingerprintsList().forEach(sstablesByFingerprint::remove);
        change.getAddedList().forEach(sstable -> sstablesByFingerprint.put(sstable.getFingerprint(), sstable));
        lastChangeMillis = change.getTimeMillis();
        unflushed = change.getUnflushed();
    }

    /**
     * Returns whether recorded data is gone although no truncation, expiry or compaction since the last record explains
     * it. Those go unrecorded from the node's start until the plugin is attached.
     *
     * @param purgeableSeconds data that was deleted or had expired before this time may be dropped
     * @param compactions called only if the files leave a doubt
     */
    boolean hasLostData(
            List<LiveSstable> liveSstables,
            long truncatedAtMillis,
            long purgeableSeconds,
            Supplier<List<Compaction>> compactions) {
        if (truncatedAtMillis >= lastChangeMillis) {
            return false;
        }
        Map<Long, SstableSummary> missing = new HashMap<>(sstablesByFingerprint);
        liveSstables.forEach(live -> missing.remove(live.summary().getFingerprint()));
        List<LiveSstable> unrecorded = liveSstables.stream()
                .filter(live ->
                        !sstablesByFingerprint.containsKey(live.summary().getFingerprint()))
                .toList();
        // Replaying the commit log ends with a flush.
        return (unflushed && unrecorded.isEmpty())
                || missing.values().stream()
                        .filter(sstable -> sstable.getMaxLocalDeletionSeconds() >= purgeableSeconds)
                        .filter(sstable -> unrecorded.stream().noneMatch(live -> isSuccessor(live, sstable)))
                        .anyMatch(sstable -> compactions.get().stream()
                                .noneMatch(compaction -> mayHaveConsumed(compaction, sstable)));
    }

    /** Returns whether an incremental repair had marked any recorded SSTable. */
    boolean hasRepairedData() {
        return sstablesByFingerprint.values().stream().anyMatch(SstableSummary::getRepaired);
    }

    /** A compaction's outputs keep the commit log intervals of all its inputs. */
    private static boolean isSuccessor(LiveSstable live, SstableSummary missing) {
        return missing.getCommitLogSegment() != 0
                && live.commitLogIntervals()
                        .contains(new CommitLogPosition(missing.getCommitLogSegment(), missing.getCommitLogOffset()))
                && live.summary().getFirstToken() <= missing.getLastToken()
                && missing.getFirstToken() <= live.summary().getLastToken();
    }

    /** Only a streamed input, or a compaction without output, leaves no successor that can be recognized. */
    private boolean mayHaveConsumed(Compaction compaction, SstableSummary missing) {
        return compaction.timeMillis() >= lastChangeMillis
                && compaction.inputBytes() >= missing.getSize()
                && (missing.getCommitLogSegment() == 0 || compaction.outputBytes() == 0);
    }
}
