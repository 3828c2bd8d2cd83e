package io.schemafence.testkit.dataset;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads every row of a restored cluster and compares it with the acknowledged writes. Uses no product code. */
public final class RowChecker {
    private static final int SCAN_CONCURRENCY = 16;

    private final Dataset dataset;
    private final List<StreamPrefix> prefixes;
    private final Differences differences;

    public RowChecker(Dataset dataset, List<StreamPrefix> prefixes) {
        this(dataset, prefixes, new Differences());
    }

    /** Each check adds all of its findings to {@code differences} before it throws. */
    public RowChecker(Dataset dataset, List<StreamPrefix> prefixes, Differences differences) {
        this.differences = differences;
        this.dataset = dataset;
        this.prefixes = List.copyOf(prefixes);
    }

    /**
     * Checks the tables whose index passes {@code filter} and returns their count of acknowledged rows. The counter
     * table and the temporary tables are checked with table 0. Throws on any difference.
     */
    public long checkTables(RowClient client, LongPredicate filter) {
        if (dataset.mixed() && filter.test(0)) {
            Counters.checkCounters(Counters.readCounters(client), prefixes, differences);
        }
        return checkTablesExceptCounters(client, filter);
    }

    /** Returns the differences that name an absent increment. The cluster may have later writes than the prefixes. */
    public Set<String> listLostIncrements(RowClient client) {
        Differences found = new Differences();
        Counters.checkCounters(Counters.readCounters(client), prefixes, found);
        return found.listDifferences().stream()
                .filter(difference -> difference.contains("lacks the acknowledged increment"))
                .collect(Collectors.toSet());
    }

    /** Like {@link #checkTables}, for the restore of a recovery point. */
    public long checkTablesExceptCounters(RowClient client, LongPredicate filter) {
        if (dataset.mixed() && filter.test(0)) {
            prefixes.forEach(prefix -> SchemaChanges.checkTemporaryTables(client, prefix, differences));
        }
        return checkRows(client, filter, Dataset::getQualifiedName);
    }

    /** Checks one table, which was restored under {@code qualifiedName}. */
    public void checkTable(RowClient client, int tableIndex, String qualifiedName) {
        checkRows(client, index -> index == tableIndex, index -> qualifiedName);
    }

    private long checkRows(RowClient client, LongPredicate filter, IntFunction<String> qualifiedNames) {
        if (dataset.mixed()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(WriteKind.INSERT_WITH_SHORT_TTL.getTtlSeconds()));
        }
        Map<Integer, StreamCheck> checksByStreamId = prefixes.stream()
                .collect(Collectors.toMap(
                        prefix -> prefix.stream().getId(), prefix -> new StreamCheck(prefix, differences)));
        ExecutorService executor = Executors.newFixedThreadPool(SCAN_CONCURRENCY);
        try {
            List<CompletableFuture<Long>> scans = IntStream.range(0, dataset.tableCount())
                    .filter(filter::test)
                    .boxed()
                    .flatMap(index -> listTokenConditions(index)
                            .map(condition -> CompletableFuture.supplyAsync(
                                    () -> scanRange(
                                            client, index, qualifiedNames.apply(index), condition, checksByStreamId),
                                    executor)))
                    .toList();
            long rowCount = scans.stream().mapToLong(CompletableFuture::join).sum();
            checksByStreamId.values().forEach(check -> check.checkCompleteness(filter));
            differences.requireNone();
            return rowCount;
        } finally {
            executor.shutdownNow();
        }
    }

    /** Table sizes follow a Zipf distribution, so the first tables are scanned in several token ranges at once. */
    private static Stream<String> listTokenConditions(int tableIndex) {
        int rangeCount = Math.max(1, SCAN_CONCURRENCY / (tableIndex + 1));
        long rangeLength = Long.divideUnsigned(-1, rangeCount);
        return IntStream.range(0, rangeCount)
                .mapToObj(index -> "token(key) > " + (Long.MIN_VALUE + index * rangeLength) + " AND token(key) <= "
                        + (index == rangeCount - 1 ? Long.MAX_VALUE : Long.MIN_VALUE + (index + 1) * rangeLength));
    }

    private long scanRange(
            RowClient client,
            int tableIndex,
            String qualifiedName,
            String condition,
            Map<Integer, StreamCheck> checksByStreamId) {
        LongAdder rowCount = new LongAdder();
        client.scanRows("SELECT " + StoredRow.SELECTORS + " FROM " + qualifiedName + " WHERE " + condition, result -> {
            StoredRow row = StoredRow.fromRow(result);
            StreamCheck check = checksByStreamId.get(row.streamId());
            if (check == null) {
                differences.addDifference("%s holds a row of an unknown stream: %s", qualifiedName, row);
            } else if (check.checkRow(tableIndex, row)) {
                rowCount.increment();
            }
        });
        return rowCount.sum();
    }
}
