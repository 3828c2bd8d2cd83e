package io.schemafence.testkit.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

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
        checkInput(rowBytes > 0, "rowBytes must be positive, but is %s", rowBytes);
        checkInput(
                totalBytes >= rowBytes,
                "totalBytes must be at least one row of %s bytes, but is %s",
                rowBytes,
                totalBytes);
        checkInput(changedBytes >= 0, "changedBytes must not be negative, but is %s", changedBytes);
    }
}
