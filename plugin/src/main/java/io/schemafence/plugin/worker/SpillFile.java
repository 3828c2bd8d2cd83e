package io.schemafence.plugin.worker;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.util.BufferedDataOutputStreamPlus;
import org.apache.cassandra.io.util.NIODataInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A compressed temporary file of partitions in token order. It is written once, then read once. Unlike an SSTable writer
 * it takes one row at a time and little memory, so a merge can write hundreds at once.
 */
final class SpillFile implements PartitionSource, Closeable {
    private final SegmentedFile file;
    private final SerializationHeader header;
    private final PartitionEncoder encoder;
    private final PartitionDecoder decoder;
    private final BufferedDataOutputStreamPlus output;
    private @Nullable NIODataInputStream input;
    private boolean outputClosed;
    private long partitionCount;

    SpillFile(Path directory, TableLayout layout, EncodingStats stats) throws IOException {
        file = new SegmentedFile(directory);
        header = layout.createHeader(stats);
        output = file.openOutput();
        encoder = new PartitionEncoder(header, output);
        decoder = new PartitionDecoder(layout, header.toComponent(), encoder.getVersion());
    }

    void appendPartition(UnfilteredRowIterator partition) throws IOException {
        markPartition();
        encoder.appendPartition(partition);
    }

    void startPartition(DecoratedKey key, DeletionTime deletion, Row staticRow) throws IOException {
        markPartition();
        encoder.startPartition(key, deletion, staticRow);
    }

    void appendRow(Unfiltered unfiltered) throws IOException {
        encoder.appendRow(unfiltered);
    }

    void endPartition() throws IOException {
        encoder.endPartition();
    }

    private void markPartition() throws IOException {
        partitionCount++;
        output.writeBoolean(true);
    }

    /** Ends the file, and returns it as an input of another merge. */
    MergeSource finishWriting() throws IOException {
        output.writeBoolean(false);
        closeOutput();
        return MergeSource.forIntermediateFile(this);
    }

    @Override
    public Version getVersion() {
        return encoder.getVersion();
    }

    @Override
    public EncodingStats getEncodingStats() {
        return header.stats();
    }

    @Override
    public long getPartitionCount() {
        return partitionCount;
    }

    @Override
    public long getMaxRowBytes() {
        return encoder.getMaxRowBytes();
    }

    @Override
    public void seekAfter(long token) throws IOException {
        input = file.openInput();
    }

    @Override
    public @Nullable DecoratedKey readKey() throws IOException {
        return requireNonNull(input).readBoolean() ? PartitionDecoder.readKey(input) : null;
    }

    @Override
    public void skipPartition() throws IOException {
        decoder.skipPartition(requireNonNull(input));
    }

    @Override
    public UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException {
        return decoder.readPartition(key, requireNonNull(input));
    }

    @Override
    public void finishReading() throws IOException {
        close();
    }

    /** Deletes the file. */
    @Override
    public void close() throws IOException {
        try (file) {
            if (input != null) {
                input.close();
                input = null;
            }
            closeOutput();
        }
    }

    private void closeOutput() throws IOException {
        if (!outputClosed) {
            outputClosed = true;
            output.close();
        }
    }
}
