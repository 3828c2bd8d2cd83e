package io.schemafence.plugin.worker;

import io.schemafence.plugin.memtable.MemtableImageHeader;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.format.Version;
import org.jspecify.annotations.Nullable;

/** Reads a memtable image sequentially. */
final class MemtableImageSource implements PartitionSource {
    private final InputFiles files;
    private final InputFile file;
    private final FileInput data;
    private final MemtableImageHeader header;
    private final PartitionDecoder decoder;
    private final Optional<CompressionDictionary> dictionary;
    private boolean markerRead = true;
    private boolean hasPartition;
    private long partitionOffset;
    private boolean partitionRead;
    private double readFraction;

    MemtableImageSource(InputFiles files, MergeInput input, TableLayout layout) throws IOException {
        this.files = files;
        file = input.getFilesOrThrow(SstableComponents.DATA);
        data = FileInput.openForScan(files, file, 0);
        header = MemtableImageHeader.read(data);
        decoder = new PartitionDecoder(layout, header.header(), header.version());
        hasPartition = data.readBoolean();
        dictionary =
                hasPartition ? Optional.empty() : Optional.ofNullable(CompressionDictionary.deserialize(data, null));
    }

    @Override
    public Optional<CompressionDictionary> getDictionary() {
        return dictionary;
    }

    @Override
    public Version getVersion() {
        return header.version();
    }

    @Override
    public EncodingStats getEncodingStats() {
        return header.header().getEncodingStats();
    }

    @Override
    public long getPartitionCount() {
        return header.partitionCountEstimate();
    }

    @Override
    public double getReadFraction() {
        return readFraction;
    }

    @Override
    public long getMaxRowBytes() {
        return file.getSize();
    }

    @Override
    public void seekAfter(long token) {}

    @Override
    public void finishReading() throws IOException {
        files.releaseFile(file);
    }

    @Override
    public @Nullable DecoratedKey readKey() throws IOException {
        readFraction += partitionRead ? data.getFractionSince(partitionOffset) : 0;
        partitionRead = false;
        partitionOffset = data.getOffset();
        hasPartition = markerRead ? hasPartition : data.readBoolean();
        markerRead = false;
        return hasPartition ? PartitionDecoder.readKey(data) : null;
    }

    @Override
    public void skipPartition() throws IOException {
        decoder.skipPartition(data);
    }

    @Override
    public UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException {
        partitionRead = true;
        return decoder.readPartition(key, data);
    }
}
