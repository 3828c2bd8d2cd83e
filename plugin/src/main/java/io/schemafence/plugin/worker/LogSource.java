package io.schemafence.plugin.worker;

import static java.util.Objects.requireNonNull;

import com.clearspring.analytics.stream.cardinality.HyperLogLogPlus;
import com.clearspring.analytics.stream.cardinality.ICardinality;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.RangeSet;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.MurmurHash;
import org.jspecify.annotations.Nullable;

/**
 * The updates of all log inputs of a request, as partitions in token order. Its memory depends neither on the length of the
 * logs nor on the number of updates of one partition. See journal/log-replay.md.
 */
final class LogSource implements PartitionSource, Closeable {
    /** Eight concurrent requests then take a fifth of the worker's heap. */
    static final long MEMORY_BYTES = 32L << 20;

    /** The heap that the iterator of an update takes beyond its values. */
    private static final int DECODER_BYTES = 1 << 10;

    /** The heap that a row of small cells takes for each of its serialized bytes. */
    private static final int DECODED_SIZE_FACTOR = 8;

    /** Cassandra's merge takes time in proportion to the number of its inputs for each row. */
    private static final int MERGE_FAN_IN = 8;

    private final Path directory;
    private final TableLayout layout;
    private final long memoryBytes;
    private final LogSorter sorter;
    private final Map<Integer, LogRowReader> readersByInput = new HashMap<>();

    /** With the precision and the hash of the sketch in Statistics.db. */
    private final ICardinality keySketch = new HyperLogLogPlus(13, 25);

    /** Each holds some updates of the current partition. */
    private final Deque<SpillFile> partitionFiles = new ArrayDeque<>();

    private long selectedBytes;

    private PeekingIterator<LogUpdate> updates = Iterators.peekingIterator(Collections.emptyIterator());

    /** Creates an empty source whose temporary files are in {@code directory}. Duplicates may take {@code spareDiskBytes} there. */
    LogSource(Path directory, TableLayout layout, long memoryBytes, long spareDiskBytes, boolean usesSharedMemory) {
        this.directory = directory;
        this.layout = layout;
        this.memoryBytes = memoryBytes;
        sorter = new LogSorter(directory, memoryBytes, spareDiskBytes, usesSharedMemory);
    }

    /**
     * Reads all of a log, and returns the fraction of its bytes that is selected.
     *
     * @throws UnreadableInputException if the log cannot be read
     * @throws IOException if a temporary file cannot be written
     */
    double addInput(InputFiles files, int inputIndex, MergeInput input) throws IOException {
        TableMetadata logMetadata = UnreadableInputException.readInput(
                inputIndex,
                () -> layout.createLogMetadata(input.getLog().getHeader().getColumnsList()));
        readersByInput.put(inputIndex, new LogRowReader(layout, logMetadata));
        RangeSet<Long> ranges = TokenRanges.toRangeSet(input.getRangesList());
        LogScanner scanner = new LogScanner(files, inputIndex, input);
        long previousBytes = selectedBytes;
        while (true) {
            LogUpdate update = UnreadableInputException.readInput(inputIndex, scanner::readUpdate)
                    .orElse(null);
            if (update == null) {
                break;
            }
            if (ranges.contains(update.getToken())) {

                ByteBuffer key = update.getKeyBytes();
                keySketch.offerHashed(MurmurHash.hash2_64(key, key.position(), key.remaining(), 0));
                selectedBytes += update.getSize();
                sorter.addUpdate(update);
            }
        }
        InputFile file = input.getFilesOrThrow(SstableComponents.DATA);
        files.releaseFile(file);
        return (double) (selectedBytes - previousBytes) / (double) file.getSize();
    }

    long getSelectedBytes() {
        return selectedBytes;
    }

    @Override
    public Version getVersion() {
        return BigFormat.getInstance().getLatestVersion();
    }

    /** No update is decoded before the merge, so the minima are unknown. */
    @Override
    public EncodingStats getEncodingStats() {
        return EncodingStats.NO_STATS;
    }

    @Override
    public boolean hasLoggedRows() {
        return true;
    }

    @Override
    public long getPartitionCount() {
        return keySketch.cardinality();
    }

    @Override
    public Optional<ICardinality> getKeySketch() {
        return Optional.of(keySketch);
    }

    /** Any number of updates can add to the collections of one row. */
    @Override
    public long getMaxRowBytes() {
        return selectedBytes;
    }

    @Override
    public void seekAfter(long token) throws IOException {
        updates = sorter.sortUpdates();
    }

    @Override
    public @Nullable DecoratedKey readKey() throws IOException {
        deletePartitionFiles(partitionFiles.size());
        return updates.hasNext() ? updates.peek().copyKey() : null;
    }

    @Override
    public void skipPartition() {
        LogUpdate first = updates.peek();
        while (hasUpdateOf(first)) {
            updates.next();
        }
    }

    @Override
    public UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException {
        LogUpdate first = updates.peek();
        for (long batchCount = 1; ; batchCount++) {
            List<UnfilteredRowIterator> batch = new ArrayList<>();
            List<Row> rows = new ArrayList<>();
            long batchBytes = 0;
            while (batchBytes < memoryBytes && hasUpdateOf(first)) {
                LogUpdate update = updates.next();
                LogRowReader reader = requireNonNull(readersByInput.get(update.getInputIndex()));
                if (!reader.tryReadRows(update.openBody(), rows)) {
                    batch.add(update.decodeRows(layout, reader.getLogMetadata(), key));
                }
                batchBytes += DECODER_BYTES + (long) DECODED_SIZE_FACTOR * update.getSize();
            }
            if (!rows.isEmpty() || batch.isEmpty()) {
                batch.add(new RowListIterator(layout, key, rows));
            }
            if (!hasUpdateOf(first)) {
                if (!partitionFiles.isEmpty()) {
                    batch.addAll(openPartitionFiles(partitionFiles.size()));
                }
                return mergeVersions(batch);
            }
            spillVersions(batch, 0);
            batch.clear();
            // The files are the digits of batchCount in base MERGE_FAN_IN, and each carry merges the newest ones.
            for (long count = batchCount; count % MERGE_FAN_IN == 0; count /= MERGE_FAN_IN) {
                spillVersions(openPartitionFiles(MERGE_FAN_IN), MERGE_FAN_IN);
            }
        }
    }

    @Override
    public void finishReading() throws IOException {
        close();
    }

    /** Deletes the temporary files. */
    @Override
    public void close() throws IOException {
        updates = Iterators.peekingIterator(Collections.emptyIterator());
        try (sorter) {
            deletePartitionFiles(partitionFiles.size());
        }
    }

    private boolean hasUpdateOf(LogUpdate partition) {
        return updates.hasNext() && updates.peek().comparePartitions(partition) == 0;
    }

    private static UnfilteredRowIterator mergeVersions(List<UnfilteredRowIterator> versions) {
        return versions.size() <= MERGE_FAN_IN
                ? UnfilteredRowIterators.merge(versions)
                : mergeVersions(Lists.partition(versions, MERGE_FAN_IN).stream()
                        .map(LogSource::mergeVersions)
                        .toList());
    }

    /** Writes {@code versions} to a file that replaces the newest {@code replacedCount} files. */
    private void spillVersions(List<UnfilteredRowIterator> versions, int replacedCount) throws IOException {
        SpillFile file = new SpillFile(directory, layout, getEncodingStats());
        try (UnfilteredRowIterator merged = mergeVersions(versions)) {
            file.appendPartition(merged);
            file.finishWriting();
            deletePartitionFiles(replacedCount);
        } finally {
            partitionFiles.push(file);
        }
    }

    private List<UnfilteredRowIterator> openPartitionFiles(int count) throws IOException {
        List<UnfilteredRowIterator> versions = new ArrayList<>();
        for (SpillFile file : Iterables.limit(partitionFiles, count)) {
            file.seekAfter(Long.MIN_VALUE);
            versions.add(file.readPartition(requireNonNull(file.readKey())));
        }
        return versions;
    }

    private void deletePartitionFiles(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            partitionFiles.pop().close();
        }
    }
}
