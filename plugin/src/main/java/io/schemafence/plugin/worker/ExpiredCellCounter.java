package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.ExpiredCells;
import io.schemafence.protocol.plugin.ExpiredCellsRequest;
import io.schemafence.protocol.plugin.MergeInput;
import java.io.IOError;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.SSTable;
import org.apache.cassandra.io.sstable.metadata.StatsMetadata;
import org.apache.cassandra.schema.TableMetadata;

/** Estimates how many saved cells reach the end of their TTL within an interval. A row's primary key counts as a cell. */
final class ExpiredCellCounter {
    private final ExpiredCellsRequest request;
    private double cellCount;
    private double expiredCount;

    private ExpiredCellCounter(ExpiredCellsRequest request) {
        this.request = request;
    }

    static ExpiredCells countCells(ExpiredCellsRequest request) throws IOException {
        ExpiredCellCounter counter = new ExpiredCellCounter(request);
        try (InputFiles files = new InputFiles("")) {
            for (MergeInput input : request.getInputsList()) {
                try {
                    if (input.getMemtableImage()) {
                        counter.countImage(
                                new MemtableImageSource(files, input, new TableLayout(request.getTable())),
                                1 / input.getSelectedFraction());
                    } else if (input.hasLog()) {
                        counter.countLog(files, input);
                    } else {
                        counter.countSstable(
                                SstableSource.readStatistics(files, input).statsMetadata());
                    }
                } catch (IOException | RuntimeException | IOError e) {
                    // The prefix of an image or a log ends within a partition. Staging reports a file that is corrupt.
                }
            }
        }
        return ExpiredCells.newBuilder()
                .setFraction(Math.min(1, counter.expiredCount / Math.max(1, counter.cellCount)))
                .build();
    }

    /**
     * The histogram holds expiration and deletion times, each rounded up to a minute. Deletions precede the interval, but can
     * share its first minute, which therefore counts only if a TTL that the file is known to have can end in it.
     */
    private void countSstable(StatsMetadata stats) {
        cellCount += (double) (stats.totalColumnsSet + stats.totalRows);
        if (stats.maxTTL > 0
                && stats.minLocalDeletionTime <= request.getEndSeconds()
                && stats.maxLocalDeletionTime > request.getStartSeconds()) {
            long firstExpiration = TimeUnit.MICROSECONDS.toSeconds(stats.minTimestamp)
                    + (stats.minTTL > 0 ? stats.minTTL : stats.maxTTL);
            stats.estimatedTombstoneDropTime.forEach((minuteEnd, count) -> {
                long minuteStart = minuteEnd - SSTable.TOMBSTONE_HISTOGRAM_TTL_ROUND_SECONDS;
                boolean expirations = minuteStart >= request.getStartSeconds()
                        || firstExpiration <= Math.min(minuteEnd, request.getEndSeconds());
                if (expirations && minuteEnd > request.getStartSeconds() && minuteStart < request.getEndSeconds()) {
                    expiredCount += count;
                }
            });
        }
    }

    private void countImage(MemtableImageSource image, double weight) throws IOException {
        for (DecoratedKey key = image.readKey(); key != null; key = image.readKey()) {
            countPartition(image.readPartition(key), weight);
        }
    }

    private void countLog(InputFiles files, MergeInput input) throws IOException {
        TableLayout layout = new TableLayout(request.getTable());
        TableMetadata metadata =
                layout.createLogMetadata(input.getLog().getHeader().getColumnsList());
        LogScanner scanner = new LogScanner(files, 0, input);
        for (Optional<LogUpdate> next = scanner.readUpdate(); next.isPresent(); next = scanner.readUpdate()) {
            countPartition(
                    next.get().decodeRows(layout, metadata, next.get().copyKey()), 1 / input.getSelectedFraction());
        }
    }

    private void countPartition(UnfilteredRowIterator partition, double weight) {
        countRow(partition.staticRow(), weight);
        while (partition.hasNext()) {
            if (partition.next() instanceof Row row) {
                countRow(row, weight);
            }
        }
    }

    private void countRow(Row row, double weight) {
        LivenessInfo liveness = row.primaryKeyLivenessInfo();
        if (!liveness.isEmpty()) {
            countCell(liveness.isExpiring(), liveness.localExpirationTime(), weight);
        }
        row.cells().forEach(cell -> countCell(cell.isExpiring(), cell.localDeletionTime(), weight));
    }

    private void countCell(boolean expiring, long expirationSeconds, double weight) {
        cellCount += weight;
        if (expiring && expirationSeconds > request.getStartSeconds() && expirationSeconds <= request.getEndSeconds()) {
            expiredCount += weight;
        }
    }
}
