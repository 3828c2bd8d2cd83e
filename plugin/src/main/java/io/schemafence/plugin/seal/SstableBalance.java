package io.schemafence.plugin.seal;

import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The difference between a table's sealed SSTables and its live ones. See journal/log-continuity.md.
 *
 * @param flushed the new SSTables that this node flushed after the seal, by their commit log positions
 * @param rewritten the other new SSTables, which compactions must explain
 */
record SstableBalance(List<SealedSstable> removed, List<SealedSstable> flushed, List<SealedSstable> rewritten) {
    private static final Comparator<SealedSstable> BY_COMMIT_LOG_POSITION = Comparator.comparingLong(
                    SealedSstable::getCommitLogSegment)
            .thenComparingInt(SealedSstable::getCommitLogOffset);

    static SstableBalance compareSstables(SealedTable table, List<SealedSstable> live) {
        List<SealedSstable> sealed = table.getSstablesList();
        SealedSstable newest = sealed.stream().max(BY_COMMIT_LOG_POSITION).orElse(SealedSstable.getDefaultInstance());
        List<SealedSstable> added = subtractSstables(live, sealed);
        List<SealedSstable> flushed = added.stream()
                .filter(sstable -> BY_COMMIT_LOG_POSITION.compare(sstable, newest) > 0)
                .filter(sstable -> sstable.getCommitLogSegment() >= table.getMinFlushSegment())
                .toList();
        return new SstableBalance(subtractSstables(sealed, live), flushed, subtractSstables(added, flushed));
    }

    /**
     * Returns whether {@code compactions} read exactly the removed SSTables and each other's outputs, and left exactly the
     * rewritten ones. Offline tools write their files before {@code processStartMillis}.
     */
    boolean isExplainedBy(List<CompactionHistory.Compaction> compactions, long processStartMillis) {
        long readAgainBytes = sumValues(compactions, CompactionHistory.Compaction::outputBytes)
                - sumValues(rewritten, SealedSstable::getContentBytes);
        long sealedInputBytes = sumValues(compactions, CompactionHistory.Compaction::inputBytes) - readAgainBytes;
        // Leveled compaction also counts an input's empty last chunk. A tolerance for that would admit a small import.
        return readAgainBytes >= 0
                && sealedInputBytes == sumValues(removed, SealedSstable::getContentBytes)
                && rewritten.stream().allMatch(sstable -> sstable.getModifiedMillis() >= processStartMillis);
    }

    private static List<SealedSstable> subtractSstables(List<SealedSstable> sstables, List<SealedSstable> excluded) {
        Set<SealedSstable> excludedSet = Set.copyOf(excluded);
        return sstables.stream()
                .filter(sstable -> !excludedSet.contains(sstable))
                .toList();
    }

    private static <T> long sumValues(List<T> items, ToLongFunction<T> getValue) {
        return items.stream().mapToLong(getValue).sum();
    }
}
