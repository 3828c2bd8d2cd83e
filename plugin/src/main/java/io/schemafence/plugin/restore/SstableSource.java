package io.schemafence.plugin.restore;

import static java.util.Objects.requireNonNull;

import com.clearspring.analytics.stream.cardinality.ICardinality;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.SequenceBasedSSTableId;
import org.apache.cassandra.io.sstable.format.StatsComponent;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.metadata.MetadataSerializer;
import org.apache.cassandra.io.sstable.metadata.MetadataType;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.io.util.FileSegmentInputStream;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads an SSTable sequentially. Unlike Cassandra's reader it needs no local file, and a bad file cannot trigger the
 * node's disk failure policy.
 */
final class SstableSource implements PartitionSource {
    private final InputFiles files;
    private final Collection<InputFile> components;
    private final Version version;
    private final StatsComponent statistics;
    private final PartitionDecoder decoder;
    private final InputFile dataFile;
    private final @Nullable CompressedData compressedData;
    private final @Nullable PartitionLocator locator;
    private @Nullable PositionedInput data;
    private long partitionOffset;

    SstableSource(InputFiles files, MergeInput input, TableLayout layout) throws IOException {
        this.files = files;
        this.components = input.getFilesMap().values();
        version = SstableName.parseVersion(input.getName());
        statistics = readStatistics(files, input, version);
        decoder = new PartitionDecoder(layout, statistics.serializationHeader(), version);
        dataFile = requireFile(input, SstableComponents.DATA);
        InputFile compressionInfo = input.getFilesMap().get(SstableComponents.COMPRESSION_INFO);
        compressedData = compressionInfo == null ? null : new CompressedData(files, dataFile, compressionInfo, version);
        InputFile summary = input.getFilesMap().get(SstableComponents.SUMMARY);
        InputFile index = input.getFilesMap().get(SstableComponents.INDEX);
        locator = summary == null || index == null ? null : new PartitionLocator(files, summary, index);
    }

    @Override
    public Version getVersion() {
        return version;
    }

    StatsComponent getStatistics() {
        return statistics;
    }

    @Override
    public EncodingStats getEncodingStats() {
        return statistics.serializationHeader().getEncodingStats();
    }

    @Override
    public long getPartitionCount() {
        return statistics.statsMetadata().estimatedPartitionSize.count();
    }

    @Override
    public Optional<ICardinality> getKeySketch() {
        return Optional.of(statistics.compactionMetadata().cardinalityEstimator);
    }

    @Override
    public boolean isSeekable() {
        return locator != null;
    }

    @Override
    public void seekAfter(long token) throws IOException {
        if (locator != null) {
            partitionOffset = Math.max(partitionOffset, locator.findOffsetAfter(token));
        }
        data = compressedData != null
                ? compressedData.openData(partitionOffset)
                : FileInput.openForScan(files, dataFile, partitionOffset);
    }

    @Override
    public void finishReading() throws IOException {
        suspendReading();
        for (InputFile component : components) {
            files.releaseFile(component);
        }
    }

    @Override
    public void suspendReading() {
        data = null;
    }

    @Override
    public @Nullable DecoratedKey readKey() throws IOException {
        PositionedInput input = requireNonNull(data);
        partitionOffset = input.getOffset();
        return input.isAtEnd() ? null : PartitionDecoder.readKey(input);
    }

    @Override
    public UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException {
        return decoder.readPartition(key, requireNonNull(data));
    }

    @Override
    public void skipPartition() throws IOException {
        decoder.skipPartition(requireNonNull(data));
    }

    private static StatsComponent readStatistics(InputFiles files, MergeInput input, Version version)
            throws IOException {
        InputFile file = requireFile(input, SstableComponents.STATISTICS);
        ByteBuffer content =
                ByteBufferUtil.read(FileInput.openForScan(files, file, 0), Math.toIntExact(file.getSize()));
        // The serializer takes only the version from the descriptor.
        Descriptor descriptor = new Descriptor(version, new File("/"), "", "", new SequenceBasedSSTableId(1));
        return new StatsComponent(new MetadataSerializer()
                .deserialize(
                        descriptor,
                        new FileSegmentInputStream(content, input.getName(), 0),
                        EnumSet.allOf(MetadataType.class)));
    }

    private static InputFile requireFile(MergeInput input, String component) throws IOException {
        if (!input.containsFiles(component)) {
            throw new IOException("The saved SSTable " + input.getName() + " has no " + component);
        }
        return input.getFilesOrThrow(component);
    }
}
