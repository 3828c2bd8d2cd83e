package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkState;

import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * Compares the restored rows of one stream with its writes. Each row must be as its last acknowledged write left it, or
 * as a later write did. Thread-safe.
 */
final class StreamCheck {
    private final RowStream stream;
    private final RequestCounts writes;
    private final int[] lastAcknowledgedSequences;
    private final BitSet missingRowNumbers = new BitSet();

    StreamCheck(StreamPrefix prefix) {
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

    /** Throws unless a permitted write produced {@code row}. Returns whether the row's first write was acknowledged. */
    boolean checkRow(int tableIndex, StoredRow row) {
        long sequence = stream.isMixed() ? RowStream.toSequence(row.timestamp()) : row.rowNumber();
        String table = Dataset.getQualifiedName(tableIndex);
        checkState(isWrittenBy(sequence, tableIndex, row), "%s holds a row that was never written: %s", table, row);
        checkState(stream.getKind(sequence).leavesLiveRow(), "%s holds an expired row: %s", table, row);
        if (!writes.isAcknowledged(row.rowNumber())) {
            return false;
        }
        int lastSequence = lastAcknowledgedSequences[(int) row.rowNumber()];
        checkState(sequence >= lastSequence, "%s lacks the acknowledged write %s of %s", table, lastSequence, row);
        synchronized (this) {
            missingRowNumbers.clear((int) row.rowNumber());
        }
        return true;
    }

    /** Throws if {@link #checkRow} has not seen a required row of a table whose index passes {@code filter}. */
    synchronized void checkCompleteness(LongPredicate filter) {
        int[] rowNumbers = missingRowNumbers.stream()
                .filter(rowNumber -> filter.test(stream.getTableIndex(rowNumber)))
                .toArray();
        if (rowNumbers.length > 0) {
            throw new IllegalStateException("%d acknowledged rows of stream %d are missing, such as row %d of %s"
                    .formatted(
                            rowNumbers.length,
                            stream.getId(),
                            rowNumbers[0],
                            Dataset.getQualifiedName(stream.getTableIndex(rowNumbers[0]))));
        }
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
