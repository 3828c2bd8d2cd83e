package io.schemafence.testkit.dataset;

import java.util.List;

/** The CQL statement of one write of a {@link RowStream} that is not a counter increment. */
public record RowWrite(int tableIndex, String query, List<Object> values) {
    static final String ROW_CONDITION = " WHERE key = ? AND stream = ? AND sequence = ?";

    public static RowWrite of(RowStream stream, long sequence) {
        WriteKind kind = stream.getKind(sequence);
        long timestamp = RowStream.toTimestamp(sequence);
        long rowNumber = stream.getRowNumber(sequence);
        int tableIndex = stream.getTableIndex(rowNumber);
        String table = Dataset.getQualifiedName(tableIndex);
        long key = stream.getKey(rowNumber);
        return kind == WriteKind.DELETE
                ? new RowWrite(
                        tableIndex,
                        "DELETE FROM " + table + " USING TIMESTAMP ?" + ROW_CONDITION,
                        List.of(timestamp, key, stream.getId(), rowNumber))
                : new RowWrite(
                        tableIndex,
                        "INSERT INTO " + table
                                + " (key, stream, sequence, payload) VALUES (?, ?, ?, ?) USING TIMESTAMP ? AND TTL ?",
                        List.of(
                                key,
                                stream.getId(),
                                rowNumber,
                                stream.getPayload(sequence),
                                timestamp,
                                kind.getTtlSeconds()));
    }
}
