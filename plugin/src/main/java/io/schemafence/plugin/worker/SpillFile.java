package io.schemafence.plugin.worker;

import static java.util.Objects.requireNonNull;

import io.schemafence.plugin.memtable.EncodingDefects;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.SerializationHelper;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.util.BufferedDataOutputStreamPlus;
import org.apache.cassandra.io.util.NIODataInputStream;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * A compressed temporary file of partitions in token order. It is written once, then read once. Unlike an SSTable writer
 * it takes one row at a time and little memory, so a merge can write hundreds at once.
 */
final class SpillFile implements PartitionSource, Closeable {
    private final Version version = BigFormat.getInstance().getLatestVersion();
    private final SegmentedFile file;
    private final SerializationHeader header;
    private final SerializationHelper helper;
    private final UnaryOperator<UnfilteredRowIterator> encodingAdapter;
    private final PartitionDecoder decoder;
    private final BufferedDataOutputStreamPlus output;
    private @Nullable NIODataInputStream input;
    private boolean outputClosed;
    private long partitionCount;
    private long maxRowBytes;

    SpillFile(Path directory, TableLayout layout, EncodingStats stats) throws IOException {
        file = new SegmentedFile(directory);
        header = layout.createHeader(stats);
        helper = new SerializationHelper(header);
        encodingAdapter = EncodingDefects.createAdapter(header.columns());
        decoder = new PartitionDecoder(layout, header.toComponent(), version);
        output = file.openOutput();
    }

    void appendPartition(UnfilteredRowIterator source) throws IOException {
        UnfilteredRowIterator partition = encodingAdapter.apply(source);
        startPartition(partition.partitionKey(), partition.partitionLevelDeletion(), partition.staticRow());
        while (partition.hasNext()) {
            appendRow(partition.next());
        }
        endPartition();
    }

    void startPartition(DecoratedKey key, DeletionTime deletion, Row staticRow) throws IOException {
        partitionCount++;
        output.writeBoolean(true);
        ByteBufferUtil.writeWithShortLength(key.getKey(), output);
        DeletionTime.getSerializer(version).serialize(deletion, output);
        if (header.hasStatic()) {
            maxRowBytes = Math.max(maxRowBytes, staticRow.dataSize());
            UnfilteredSerializer.serializer.serializeStaticRow(
                    staticRow, helper, output, version.correspondingMessagingVersion());
        }
    }

    void appendRow(Unfiltered unfiltered) throws IOException {
        if (unfiltered instanceof Row row) {
            maxRowBytes = Math.max(maxRowBytes, row.dataSize());
        }
        UnfilteredSerializer.serializer.serialize(
                unfiltered, helper, output, 0, version.correspondingMessagingVersion());
    }

    void endPartition() throws IOException {
        UnfilteredSerializer.serializer.writeEndOfPartition(output);
    }

    /** Ends the file, and returns it as an input of another merge. */
    MergeSource finishWriting() throws IOException {
        output.writeBoolean(false);
        closeOutput();
        return MergeSource.forIntermediateFile(this);
    }

    @Override
    public Version getVersion() {
        return version;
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
        return maxRowBytes;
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
