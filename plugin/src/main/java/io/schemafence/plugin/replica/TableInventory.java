package io.schemafence.plugin.replica;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.primitives.Longs;
import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.commitlog.IntervalSet;

/** The recorded files of one table, and the decision whether Cassandra itself can have deleted those that are gone. */
final class TableInventory {
    /** Some of Cassandra's lengths of a data file leave out its last, empty chunk. */
    private static final long MAX_EMPTY_CHUNK_BYTES = 20;
    /** Output bytes per input byte. The same rows compress differently in other chunks. */
    private static final double MIN_ANTICOMPACTION_RATIO = 0.9;

    /**
     * An SSTable that exists now.
     *
     * @param commitLogIntervals those of this node's commit log
     * @param headerMinTimestamp after a flush, the lowest timestamp that the memtable received, even if overwritten
     */
    record LiveSstable(
            SstableSummary summary,
            boolean writtenLocally,
            IntervalSet<CommitLogPosition> commitLogIntervals,
            long headerMinTimestamp) {}

    /**
     * The table's current state.
     *
     * @param purgeableSeconds data that was deleted or had expired before this time may be dropped
     * @param rewrittenFlushBytes the size of the files that this process has flushed and that no longer exist
     * @param deletionMillisById when this process last deleted an SSTable with that ID, or 0 if that is unknown
     */
    record LiveTable(
            List<LiveSstable> sstables,
            RangeSet<Long> ownedRanges,
            long processStartMillis,
            long truncatedAtMillis,
            long purgeableSeconds,
            long rewrittenFlushBytes,
            ToLongFunction<String> deletionMillisById) {}

    /** A row of system.compaction_history. */
    record Compaction(long timeMillis, long inputBytes, long outputBytes) {}

    private final Map<Long, SstableSummary> sstablesByFingerprint = new HashMap<>();
    private InventoryChange lastChange = InventoryChange.getDefaultInstance();

    void applyChange(InventoryChange change) {
        change.getRemovedFingerprintsList().forEach(sstablesByFingerprint::remove);
        change.getAddedList().forEach(sstable -> sstablesByFingerprint.put(sstable.getFingerprint(), sstable));
        lastChange = change;
    }

    /** Returns an epoch at which the table existed. */
    long getEpoch() {
        return lastChange.getEpoch();
    }

    /** Returns whether the process that started at {@code processStartMillis} wrote the last record. */
    boolean isRecordedByProcess(long processStartMillis) {
        return lastChange.getProcessStartMillis() == 0
                ? lastChange.getTimeMillis() > processStartMillis
                : lastChange.getProcessStartMillis() == processStartMillis;
    }

    /**
     * Describes the recorded data that is gone although no truncation, expiry or rewrite since the last record explains
     * it. Those go unrecorded from the node's start until the plugin is attached.
     *
     * @param history called only if the files leave a doubt
     */
    Optional<String> findLoss(LiveTable table, Supplier<List<Compaction>> history) {
        if (table.truncatedAtMillis() >= lastChange.getTimeMillis()) {
            return Optional.empty();
        }
        Supplier<List<Compaction>> compactions = () -> history.get().stream()
                .filter(compaction -> compaction.timeMillis() >= lastChange.getTimeMillis())
                .toList();
        List<LiveSstable> unrecorded = listUnrecordedFiles(table);
        List<SstableSummary> lostFiles = findUnexplainedFiles(table, unrecorded, compactions);
        if (!lostFiles.isEmpty()) {
            return Optional.of(lostFiles.stream()
                    .map(sstable -> "%s (%d bytes)".formatted(sstable.getId(), sstable.getSize()))
                    .sorted()
                    .collect(Collectors.joining(", ", "one or more of the SSTables with the IDs ", "")));
        }
        return lastChange.getUnflushed()
                        && !hasReplayedCommitLog(table, unrecorded, compactions)
                        && unrecorded.stream().noneMatch(live -> isRewrittenReplay(live, table))
                ? Optional.of("unflushed writes, which the commit log did not replay")
                : Optional.empty();
    }

    /** Describes a scrub at {@code scrubMillis} after which some recorded file has no whole copy. No other rewrite explains that file. */
    Optional<String> findScrubLoss(LiveTable table, long scrubMillis) {
        if (scrubMillis < lastChange.getTimeMillis() || table.truncatedAtMillis() >= lastChange.getTimeMillis()) {
            return Optional.empty();
        }
        Collection<SstableSummary> missing = indexMissingFiles(table).values();
        return findCopiedFiles(missing, listUnrecordedFiles(table), table, false)
                        .containsAll(missing)
                ? Optional.empty()
                : Optional.of("any rows that a scrub has discarded");
    }

    private List<LiveSstable> listUnrecordedFiles(LiveTable table) {
        return table.sstables().stream()
                .filter(live ->
                        !sstablesByFingerprint.containsKey(live.summary().getFingerprint()))
                .toList();
    }

    private Map<Long, SstableSummary> indexMissingFiles(LiveTable table) {
        Map<Long, SstableSummary> missing = new HashMap<>(sstablesByFingerprint);
        table.sstables().forEach(live -> missing.remove(live.summary().getFingerprint()));
        return missing;
    }

    /** Returns whether an incremental repair had marked any recorded SSTable. */
    boolean hasRepairedData() {
        return sstablesByFingerprint.values().stream().anyMatch(SstableSummary::getRepaired);
    }

    /**
     * A replay ends with a flush, whose header tells it from a flush of later writes. A compaction's header lacks the
     * overwritten timestamps, but still has one from before the process. That proves nothing if a recorded file was an input.
     */
    private boolean hasReplayedCommitLog(
            LiveTable table, List<LiveSstable> unrecorded, Supplier<List<Compaction>> compactions) {
        Collection<SstableSummary> missing = indexMissingFiles(table).values();
        List<LiveSstable> flushed = unrecorded.stream()
                .filter(this::holdsUnrecordedFlush)
                .filter(live -> hasOnlyEarlierWrites(live, unrecorded, table)
                        || missing.stream()
                                .noneMatch(input -> input.getCommitLogSegment() == 0 || hasIntervalOf(live, input)))
                .toList();
        return !flushed.isEmpty()
                && (!lastChange.hasUnflushedMinTimestamp()
                        || flushed.stream()
                                .anyMatch(live -> live.headerMinTimestamp() <= lastChange.getUnflushedMinTimestamp())
                        || (flushed.stream()
                                        .anyMatch(live -> live.headerMinTimestamp()
                                                < TimeUnit.MILLISECONDS.toMicros(table.processStartMillis()))
                                && !compactions.get().isEmpty()));
    }

    /** Returns whether the outputs of the flush or compaction that wrote {@code live} end before the process, or where an input did. */
    private boolean hasOnlyEarlierWrites(LiveSstable live, List<LiveSstable> unrecorded, LiveTable table) {
        return unrecorded.stream()
                .map(LiveSstable::summary)
                .filter(output -> getCommitLogPosition(output).equals(getCommitLogPosition(live.summary())))
                .allMatch(
                        output -> output.getMaxTimestamp() < TimeUnit.MILLISECONDS.toMicros(table.processStartMillis())
                                || sstablesByFingerprint.values().stream()
                                        .anyMatch(recorded -> recorded.getMaxTimestamp() == output.getMaxTimestamp()));
    }

    /** Cleanup and scrub remove a file's commit log intervals, but keep its header. */
    private boolean isRewrittenReplay(LiveSstable live, LiveTable table) {
        long timestamp = lastChange.getUnflushedMinTimestamp();
        return table.rewrittenFlushBytes() > 0
                && lastChange.hasUnflushedMinTimestamp()
                && mayBeRewrite(live)
                && live.headerMinTimestamp() <= timestamp
                && timestamp <= live.summary().getMaxTimestamp()
                && sstablesByFingerprint.values().stream()
                        .noneMatch(recorded -> isCopy(live, recorded, table.ownedRanges()));
    }

    private boolean holdsUnrecordedFlush(LiveSstable live) {
        CommitLogPosition position = getCommitLogPosition(live.summary());
        return position.segmentId != 0
                && sstablesByFingerprint.values().stream()
                        .map(TableInventory::getCommitLogPosition)
                        .noneMatch(position::equals);
    }

    /** Returns an empty list if Cassandra's rewrites explain all missing files, and otherwise those that may be lost. */
    private List<SstableSummary> findUnexplainedFiles(
            LiveTable table, List<LiveSstable> unrecorded, Supplier<List<Compaction>> history) {
        Map<Long, SstableSummary> missing = indexMissingFiles(table);
        Predicate<SstableSummary> hasCopy = findCopiedFiles(missing.values(), unrecorded, table, true)::contains;
        Predicate<SstableSummary> hasSuccessor = sstable ->
                unrecorded.stream().anyMatch(live -> hasIntervalOf(live, sstable) && overlaps(live.summary(), sstable))
                        && (missing.values().stream().noneMatch(other -> mayShareInterval(other, sstable))
                                || !lacksDeletionRecord(sstable, table));
        List<SstableSummary> inputs = missing.values().stream()
                .filter(sstable ->
                        !isPurgeable(sstable, table) && table.ownedRanges().intersects(getTokens(sstable)))
                .filter(hasCopy.negate())
                .toList();
        List<SstableSummary> withoutSuccessor =
                inputs.stream().filter(hasSuccessor.negate()).toList();
        // A file that was rewritten also existed when the node started.
        long maxLoadedNumber = sstablesByFingerprint.values().stream()
                .filter(sstable -> !missing.containsKey(sstable.getFingerprint())
                        || hasCopy.test(sstable)
                        || hasSuccessor.test(sstable))
                .mapToLong(TableInventory::getSequenceNumber)
                .max()
                .orElse(0);
        List<SstableSummary> unexplained = withoutSuccessor.stream()
                .filter(sstable -> !isDeletedByCassandra(sstable, table, maxLoadedNumber)
                        || (isScrubbed(sstable, table, unrecorded)
                                && history.get().isEmpty()))
                .toList();
        if (unexplained.isEmpty()) {
            return unexplained;
        }
        List<Compaction> compactions = history.get();
        long inputBytes = inputs.stream()
                .mapToLong(sstable -> Math.max(1, sstable.getSize() - MAX_EMPTY_CHUNK_BYTES))
                .sum();
        long compactedBytes = countRecordedInputBytes(compactions, table, unrecorded);
        // The estimate has room for a small lost file, which Cassandra would not have deleted.
        long anticompactedBytes = unexplained.stream().anyMatch(sstable -> lacksDeletionRecord(sstable, table))
                ? 0
                : estimateAnticompactedBytes(unrecorded);
        boolean isCompacted = inputBytes <= compactedBytes + anticompactedBytes
                && (compactions.stream().anyMatch(compaction -> compaction.outputBytes() == 0)
                        || withoutSuccessor.stream()
                                .allMatch(sstable -> mayLackSuccessor(sstable, missing.values(), unrecorded, table)));
        return isCompacted ? List.of() : unexplained;
    }

    /** Subtracts the inputs that are newer than the inventory: flushes, and the outputs of earlier compactions. */
    private static long countRecordedInputBytes(
            List<Compaction> compactions, LiveTable table, List<LiveSstable> unrecorded) {
        long outputBytes =
                compactions.stream().mapToLong(Compaction::outputBytes).sum();
        long liveBytes = unrecorded.stream()
                .filter(LiveSstable::writtenLocally)
                .mapToLong(live -> live.summary().getSize() + MAX_EMPTY_CHUNK_BYTES)
                .sum();
        long rewrittenOutputBytes = compactions.size() > 1 ? Math.max(0, outputBytes - liveBytes) : 0;
        return Math.max(
                0,
                compactions.stream().mapToLong(Compaction::inputBytes).sum()
                        - rewrittenOutputBytes
                        - table.rewrittenFlushBytes());
    }

    /** Each live file is the copy of one file at most, and goes to the largest one that it matches. */
    private static Set<SstableSummary> findCopiedFiles(
            Collection<SstableSummary> missing, List<LiveSstable> unrecorded, LiveTable table, boolean allowsCleanup) {
        Comparator<SstableSummary> largestFirst =
                Comparator.comparingLong(SstableSummary::getSize).reversed();
        List<LiveSstable> candidates = new ArrayList<>(unrecorded);
        candidates.sort(Comparator.comparing(LiveSstable::summary, largestFirst));
        Set<SstableSummary> copied = new HashSet<>();
        for (SstableSummary original : missing.stream().sorted(largestFirst).toList()) {
            candidates.stream()
                    .filter(live -> isCopy(live, original, table.ownedRanges())
                            && (live.summary().getPartitionCount() >= original.getPartitionCount()
                                    || (allowsCleanup && mayBeCleanedUp(original, table))))
                    .findFirst()
                    .ifPresent(live -> {
                        candidates.remove(live);
                        copied.add(original);
                    });
        }
        return copied;
    }

    /** A cleanup drops only partitions that the node does not own, and unlike sstablescrub it runs inside Cassandra. */
    private static boolean mayBeCleanedUp(SstableSummary sstable, LiveTable table) {
        return !table.ownedRanges().encloses(getTokens(sstable)) && !lacksDeletionRecord(sstable, table);
    }

    /** Without a compaction, only a scrub removes the commit log intervals of a file whose tokens the node all owns. */
    private static boolean isScrubbed(SstableSummary sstable, LiveTable table, List<LiveSstable> unrecorded) {
        return sstable.getPartitionCount() > 0
                && sstable.getCommitLogSegment() != 0
                && table.ownedRanges().encloses(getTokens(sstable))
                && unrecorded.stream().noneMatch(live -> hasIntervalOf(live, sstable));
    }

    private static boolean lacksDeletionRecord(SstableSummary sstable, LiveTable table) {
        return !sstable.getId().isEmpty() && table.deletionMillisById().applyAsLong(sstable.getId()) == 0;
    }

    /** All outputs of a flush or compaction have the same intervals, so the successor of one also seems to follow the others. */
    private static boolean mayShareInterval(SstableSummary other, SstableSummary sstable) {
        CommitLogPosition position = getCommitLogPosition(sstable);
        return other.getFingerprint() != sstable.getFingerprint()
                && getCommitLogPosition(other).compareTo(position) >= 0
                && new CommitLogPosition(other.getCommitLogStartSegment(), other.getCommitLogStartOffset())
                                .compareTo(position)
                        <= 0;
    }

    /** A restarted node numbers new files from its highest existing one, so the deletion of a higher number can be another file's. */
    private boolean isDeletedByCassandra(SstableSummary sstable, LiveTable table, long maxLoadedNumber) {
        return !sstable.getId().isEmpty()
                && getSequenceNumber(sstable) <= maxLoadedNumber
                && table.deletionMillisById().applyAsLong(sstable.getId()) >= lastChange.getTimeMillis();
    }

    /** Returns 0 for a UUID, which is never used again. */
    private static long getSequenceNumber(SstableSummary sstable) {
        return Objects.requireNonNullElse(Longs.tryParse(sstable.getId()), 0L);
    }

    /**
     * A compaction's outputs keep the commit log intervals of all its inputs. But a streamed input has none, a later
     * cleanup or scrub removes them, and another input's tombstones can remove all rows in the input's tokens.
     */
    private static boolean mayLackSuccessor(
            SstableSummary input, Collection<SstableSummary> missing, List<LiveSstable> unrecorded, LiveTable table) {
        return input.getCommitLogSegment() == 0
                || unrecorded.stream()
                        .anyMatch(live ->
                                (mayBeRewrite(live) || hasIntervalOf(live, input)) && overlaps(live.summary(), input))
                || (unrecorded.stream().anyMatch(live -> hasIntervalOf(live, input))
                        && missing.stream().anyMatch(other -> isPurgeable(other, table) && overlaps(other, input)));
    }

    /** An incremental repair splits files without a row in the compaction history. */
    private long estimateAnticompactedBytes(List<LiveSstable> unrecorded) {
        List<SstableSummary> outputs = unrecorded.stream()
                .filter(live -> live.writtenLocally() && !holdsUnrecordedFlush(live))
                .map(LiveSstable::summary)
                .toList();
        return outputs.stream().anyMatch(SstableSummary::getRepaired)
                ? (long) (outputs.stream().mapToLong(SstableSummary::getSize).sum() / MIN_ANTICOMPACTION_RATIO)
                : 0;
    }

    /** Cleanup, scrub and sstableupgrade copy the owned rows of one file, and leave no compaction history. */
    private static boolean isCopy(LiveSstable live, SstableSummary original, RangeSet<Long> ownedRanges) {
        SstableSummary copy = live.summary();
        if (!original.hasMinTimestamp()) {
            // The previous release recorded no timestamps, and another fingerprint.
            return getTokens(copy).equals(getTokens(original))
                    && Math.abs(copy.getSize() - original.getSize()) <= MAX_EMPTY_CHUNK_BYTES;
        }
        return mayBeRewrite(live)
                && getTokens(original).encloses(getTokens(copy))
                && (copy.getFirstToken() == original.getFirstToken() || !ownedRanges.contains(original.getFirstToken()))
                && (copy.getLastToken() == original.getLastToken() || !ownedRanges.contains(original.getLastToken()))
                && copy.getMinTimestamp() >= original.getMinTimestamp()
                && copy.getMaxTimestamp() <= original.getMaxTimestamp();
    }

    private static boolean mayBeRewrite(LiveSstable live) {
        return live.writtenLocally() && live.commitLogIntervals().isEmpty();
    }

    private static boolean hasIntervalOf(LiveSstable live, SstableSummary input) {
        return input.getCommitLogSegment() != 0 && live.commitLogIntervals().contains(getCommitLogPosition(input));
    }

    private static boolean isPurgeable(SstableSummary sstable, LiveTable table) {
        return sstable.getMaxLocalDeletionSeconds() < table.purgeableSeconds();
    }

    private static boolean overlaps(SstableSummary left, SstableSummary right) {
        return getTokens(left).isConnected(getTokens(right));
    }

    private static Range<Long> getTokens(SstableSummary sstable) {
        return Range.closed(sstable.getFirstToken(), sstable.getLastToken());
    }

    private static CommitLogPosition getCommitLogPosition(SstableSummary sstable) {
        return new CommitLogPosition(sstable.getCommitLogSegment(), sstable.getCommitLogOffset());
    }
}
