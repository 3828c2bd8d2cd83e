package io.schemafence.testkit.dataset;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Reads every row of a restored cluster and compares it with the acknowledged rows. Uses no product code. */
public final class RowChecker {
    private static final int SCAN_CONCURRENCY = 16;

    private final Map<Integer, StreamPrefix> prefixesById;
    private final long[] expectedRowCounts;

    public RowChecker(Dataset dataset, List<StreamPrefix> acknowledged) {
        prefixesById = Maps.uniqueIndex(acknowledged, prefix -> prefix.stream().getId());
        expectedRowCounts = new long[dataset.tableCount()];
        for (StreamPrefix prefix : acknowledged) {
            for (long sequence = 0; sequence < prefix.rowCount(); sequence++) {
                expectedRowCounts[prefix.stream().getTableIndex(sequence)]++;
            }
        }
    }

    /** Checks the tables whose index passes {@code filter} and returns their row count. Throws on any difference. */
    public long checkTables(RowClient client, LongPredicate filter) {
        int[] tableIndexes = IntStream.range(0, expectedRowCounts.length)
                .filter(filter::test)
                .toArray();
        ExecutorService executor = Executors.newFixedThreadPool(SCAN_CONCURRENCY);
        try {
            Arrays.stream(tableIndexes)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> checkTable(client, index, Dataset.getQualifiedName(index)), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            executor.shutdownNow();
        }
        return Arrays.stream(tableIndexes)
                .mapToLong(index -> expectedRowCounts[index])
                .sum();
    }

    /** Checks one table, which was restored under {@code qualifiedName}. */
    public void checkTable(RowClient client, int tableIndex, String qualifiedName) {
        TableCheck check = new TableCheck(tableIndex, prefixesById);
        client.scanTable(
                qualifiedName,
                row -> check.checkRow(row.getLong(0), row.getInt(1), row.getLong(2), row.getByteBuffer(3)));
        check.checkRowCount(expectedRowCounts[tableIndex]);
    }
}
