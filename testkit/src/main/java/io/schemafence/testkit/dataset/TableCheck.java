package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows of one restored table with the generated ones. Every row of an acknowledged prefix must be present. A later row of a stream may be present, but only with its generated content.
 */
final class TableCheck {
    private final int tableIndex;
    private final Map<Integer, StreamPrefix> prefixesById;
    private long acknowledgedRowCount;

    TableCheck(int tableIndex, Map<Integer, StreamPrefix> prefixesById) {
        this.tableIndex = tableIndex;
        this.prefixesById = prefixesById;
    }

    /** Rows are distinct by primary key, so counting the valid ones proves that none is missing. */
    void checkRow(long key, int streamId, long sequence, @Nullable ByteBuffer payload) {
        StreamPrefix prefix = prefixesById.get(streamId);
        if (prefix == null
                || prefix.stream().getTableIndex(sequence) != tableIndex
                || prefix.stream().getKey(sequence) != key
                || !prefix.stream().getPayload(sequence).equals(payload)) {
            throw new IllegalStateException("%s holds a row that was never written: key %d, stream %d, sequence %d"
                    .formatted(Dataset.getQualifiedName(tableIndex), key, streamId, sequence));
        }
        if (sequence < prefix.rowCount()) {
            acknowledgedRowCount++;
        }
    }

    void checkRowCount(long expectedRowCount) {
        checkState(
                acknowledgedRowCount == expectedRowCount,
                "%s holds %s of %s acknowledged rows",
                Dataset.getQualifiedName(tableIndex),
                acknowledgedRowCount,
                expectedRowCount);
    }
}
