package io.schemafence.plugin.restore;

import com.clearspring.analytics.stream.cardinality.ICardinality;
import io.schemafence.plugin.memtable.MemtableImageHeader;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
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

    MemtableImageSource(InputFiles files, MergeInput input, TableLayout layout) throws IOException {
        this.files = files;
        file = input.getFilesOrThrow(SstableComponents.DATA);
        data = FileInput.openForScan(files, file, 0);
        header = MemtableImageHeader.read(data);
        decoder = new PartitionDecoder(layout, header.header(), header.version());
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
    public Optional<ICardinality> getKeySketch() {
        return Optional.empty();
    }

    @Override
    public boolean isSeekable() {
        return false;
    }

    @Override
    public void seekAfter(long token) {}

    @Override
    public void finishReading() throws IOException {
        files.releaseFile(file);
    }

    @Override
    public void suspendReading() {}

    @Override
    public @Nullable DecoratedKey readKey() throws IOException {
        return data.readBoolean() ? PartitionDecoder.readKey(data) : null;
    }

    @Override
    public void skipPartition() throws IOException {
        decoder.skipPartition(data);
    }

    @Override
    public UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException {
        return decoder.readPartition(key, data);
    }
}
