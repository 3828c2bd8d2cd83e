package io.schemafence.plugin.snapshot;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Divides the bytes and the processor time of one node's part of a recovery point among tables. */
final class PinBudget {
    private static final long MAX_WORK_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long TABLE_NANOS = 1_000_000;
    private static final long SSTABLE_NANOS = 100_000;
    private static final long SCANNED_BYTE_NANOS = 5;

    private PinBudget() {}

    /** {@code workNanos} is derived from sizes and never measured, so a busy node omits no more than an idle one. */
    record Cost(long uploadBytes, long workNanos) {
        static final Cost NONE = new Cost(0, 0);

        /** {@code scannedBytes} is the size of the table's changed memtables. */
        static Cost ofTable(long uploadBytes, int sstableCount, long scannedBytes) {
            return new Cost(
                    uploadBytes, TABLE_NANOS + sstableCount * SSTABLE_NANOS + scannedBytes * SCANNED_BYTE_NANOS);
        }
    }

    /**
     * Returns the cheapest tables that fit. A table's replicas have similar sizes, so the nodes omit the same tables, and the
     * others keep their quorum.
     *
     * @param maxUploadBytes 0 means no limit
     */
    static <K extends Comparable<K>> Set<K> selectTables(Map<K, Cost> costs, long maxUploadBytes) {
        long maxBytes = maxUploadBytes == 0 ? Long.MAX_VALUE : maxUploadBytes;
        Comparator<Cost> byShare = Comparator.comparingDouble(cost ->
                Math.max((double) cost.uploadBytes() / (double) maxBytes, (double) cost.workNanos() / MAX_WORK_NANOS));
        List<Map.Entry<K, Cost>> candidates = costs.entrySet().stream()
                .sorted(Map.Entry.<K, Cost>comparingByValue(byShare).thenComparing(Map.Entry.comparingByKey()))
                .toList();
        Set<K> selected = new HashSet<>();
        long remainingBytes = maxBytes;
        long remainingNanos = MAX_WORK_NANOS;
        for (Map.Entry<K, Cost> candidate : candidates) {
            Cost cost = candidate.getValue();
            if (cost.uploadBytes() <= remainingBytes && cost.workNanos() <= remainingNanos) {
                selected.add(candidate.getKey());
                remainingBytes -= cost.uploadBytes();
                remainingNanos -= cost.workNanos();
            }
        }
        return selected;
    }
}
