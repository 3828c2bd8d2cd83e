package io.schemafence.plugin.replica;

import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What the inventory has recorded of one table. */
final class TableInventory {
    private final Map<Long, SstableSummary> sstablesByFingerprint = new HashMap<>();
    private InventoryChange lastChange = InventoryChange.getDefaultInstance();

    void applyChange(InventoryChange change) {
        change.getRemovedFingerprintsList().forEach(sstablesByFingerprint::remove);
        change.getAddedList().forEach(sstable -> sstablesByFingerprint.put(sstable.getFingerprint(), sstable));
        lastChange = change;
    }

    /** Returns whether the table has data, and is newer than the node's {@code epoch}. */
    boolean hasDataAfter(long epoch) {
        return lastChange.getEpoch() > epoch && (lastChange.getUnflushed() || !sstablesByFingerprint.isEmpty());
    }

    /** Returns whether a truncation at {@code truncatedAtMillis} has discarded what is recorded. */
    boolean isTruncated(long truncatedAtMillis) {
        return truncatedAtMillis >= lastChange.getTimeMillis();
    }

    /** Describes the recorded SSTables whose fingerprints are not in {@code liveFingerprints}. */
    Optional<String> findLostSstables(Set<Long> liveFingerprints) {
        return liveFingerprints.containsAll(sstablesByFingerprint.keySet())
                ? Optional.empty()
                : Optional.of(sstablesByFingerprint.values().stream()
                        .filter(sstable -> !liveFingerprints.contains(sstable.getFingerprint()))
                        .map(sstable -> "%s (%d bytes)".formatted(sstable.getId(), sstable.getSize()))
                        .sorted()
                        .collect(Collectors.joining(", ", "the SSTables with the IDs ", "")));
    }

    /** Returns whether the table had writes that only the commit log held. */
    boolean needsReplay() {
        return lastChange.getUnflushed();
    }

    /**
     * Returns whether a flushed SSTable holds those writes.
     *
     * @param headerMinTimestamp the lowest timestamp that the flushed memtable received, even if it was overwritten
     */
    boolean isReplayedBy(long fingerprint, long headerMinTimestamp) {
        return !sstablesByFingerprint.containsKey(fingerprint)
                && (!lastChange.hasUnflushedMinTimestamp()
                        || headerMinTimestamp <= lastChange.getUnflushedMinTimestamp());
    }

    /** Returns whether an incremental repair had marked any recorded SSTable. */
    boolean hasRepairedData() {
        return sstablesByFingerprint.values().stream().anyMatch(SstableSummary::getRepaired);
    }
}
