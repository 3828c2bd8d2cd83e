package io.schemafence.manager.restore.data;

/**
 * How far the awaited nodes have come, summed over them.
 *
 * @param stagedBytes includes the imported bytes
 * @param importedTables counts a table once for each node
 */
public record LoadCounters(Counter downloadedBytes, Counter stagedBytes, Counter importedTables) {
    /** {@code remaining} is an estimate, which is 0 once the work is done. */
    public record Counter(long value, long remaining) {
        public long getTotal() {
            return value + remaining;
        }
    }
}
