package io.schemafence.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The size of a benchmark. Byte counts are payload bytes before replication.
 *
 * @param heap the maximum heap of each node, such as {@code 2g}
 */
public record Shape(
        int nodeCount,
        int tableCount,
        long totalBytes,
        int changedTableCount,
        long changedBytes,
        int rowBytes,
        String heap) {
    public Shape {
        checkArgument(rowBytes > 0, "rowBytes must be positive, but is %s", rowBytes);
        checkArgument(
                totalBytes >= rowBytes,
                "totalBytes must be at least one row of %s bytes, but is %s",
                rowBytes,
                totalBytes);
        checkArgument(changedBytes >= 0, "changedBytes must not be negative, but is %s", changedBytes);
    }
}
