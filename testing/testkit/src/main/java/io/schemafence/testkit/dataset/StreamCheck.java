package io.schemafence.testkit.dataset;

import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * Compares the restored rows of one stream with its writes. Each row must be as its last acknowledged write left it, or
 * as a later write did. Thread-safe.
 */
final class StreamCheck {
    private final Differences differences;
    private final RowStream stream;
    private final RequestCounts writes;
    private final int[] lastAcknowledgedSequences;
    private final BitSet missingRowNumbers = new BitSet();

    StreamCheck(StreamPrefix prefix, Differences differences) {
        this.differences = differences;
        stream = prefix.stream();
        writes = prefix.writes();
        lastAcknowledgedSequences = new int[Math.toIntExact(writes.acknowledgedCount())];
        for (int sequence = 0; writes.isSent(sequence); sequence++) {
            WriteKind kind = stream.getKind(sequence);
            int rowNumber = (int) stream.getRowNumber(sequence);
            if (writes.isAcknowledged(sequence)) {
                lastAcknowledgedSequences[rowNumber] = sequence;
                missingRowNumbers.set(rowNumber, kind.leavesLiveRow());
            } else if (kind == WriteKind.DELETE) {
                missingRowNumbers.clear(rowNumber);
            }
        }
    }

    /** Checks that a permitted write produced {@code row}. Returns whether the row's first write was acknowledged. */
    boolean checkRow(int tableIndex, StoredRow row) {
        long sequence = stream.isMixed() ? RowStream.toSequence(row.timestamp()) : row.rowNumber();
        String table = Dataset.getQualifiedName(tableIndex);
        if (!isWrittenBy(sequence, tableIndex, row)) {
            differences.addDifference("%s holds a row that was never written: %s", table, row);
            return false;
        }
        if (!stream.getKind(sequence).leavesLiveRow()) {
            differences.addDifference("%s holds an expired row: %s", table, row);
        }
        if (!writes.isAcknowledged(row.rowNumber())) {
            return false;
        }
        int lastSequence = lastAcknowledgedSequences[(int) row.rowNumber()];
        if (sequence < lastSequence) {
            differences.addDifference("%s lacks the acknowledged write %s of %s", table, lastSequence, row);
        }
        synchronized (this) {
            missingRowNumbers.clear((int) row.rowNumber());
        }
        return true;
    }

    /** Finds the required rows that {@link #checkRow} has not seen, in the tables whose index passes {@code filter}. */
    synchronized void checkCompleteness(LongPredicate filter) {
        missingRowNumbers.stream()
                .filter(rowNumber -> filter.test(stream.getTableIndex(rowNumber)))
                .forEach(rowNumber -> differences.addDifference(
                        "%s lacks the acknowledged row %d of stream %d",
                        Dataset.getQualifiedName(stream.getTableIndex(rowNumber)), rowNumber, stream.getId()));
    }

    /** Without deletions and counters a check needs no count of sent writes, so any later insertion is valid. */
    private boolean isWrittenBy(long sequence, int tableIndex, StoredRow row) {
        return sequence >= 0
                && (!stream.isMixed() || writes.isSent(sequence))
                && stream.getRowNumber(sequence) == row.rowNumber()
                && stream.getTableIndex(row.rowNumber()) == tableIndex
                && stream.getKey(row.rowNumber()) == row.key()
                && (stream.getKind(sequence).getTtlSeconds() > 0) == row.hasTtl()
                && stream.getPayload(sequence).equals(row.payload());
    }
}
