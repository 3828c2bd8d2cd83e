package io.schemafence.plugin.worker;

import static java.util.Objects.requireNonNull;

import com.clearspring.analytics.stream.cardinality.ICardinality;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.compression.CompressionDictionary;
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

/** Reads an SSTable sequentially. Unlike Cassandra's reader it needs no local file, and does not trust the index. */
final class SstableSource implements PartitionSource {
    private final InputFiles files;
    private final Collection<InputFile> components;
    private final Version version;
    private final StatsComponent statistics;
    private final PartitionDecoder decoder;
    private final InputFile dataFile;
    private final @Nullable CompressedData compressedData;
    private @Nullable PartitionLocator locator;
    private @Nullable PositionedInput data;
    private long partitionOffset;
    private boolean partitionRead;
    private double readFraction;

    SstableSource(InputFiles files, MergeInput input, TableLayout layout) throws IOException {
        this.files = files;
        this.components = input.getFilesMap().values();
        version = SstableName.parseVersion(input.getName());
        statistics = readStatistics(files, input);
        decoder = new PartitionDecoder(layout, statistics.serializationHeader(), version);
        dataFile = requireFile(input, SstableComponents.DATA);
        InputFile compressionInfo = input.getFilesMap().get(SstableComponents.COMPRESSION_INFO);
        compressedData = compressionInfo == null ? null : new CompressedData(files, dataFile, compressionInfo, version);
        locator = createLocator(files, input.getFilesMap());
    }

    private static @Nullable PartitionLocator createLocator(InputFiles files, Map<String, InputFile> components) {
        InputFile summary = components.get(SstableComponents.SUMMARY);
        InputFile index = components.get(SstableComponents.INDEX);
        if (summary != null && index != null) {
            return new BigPartitionLocator(files, summary, index);
        }
        InputFile partitions = components.get(SstableComponents.PARTITIONS);
        InputFile rows = components.get(SstableComponents.ROWS);
        return partitions == null || rows == null ? null : new BtiPartitionLocator(files, partitions, rows);
    }

    PartitionDecoder getDecoder() {
        return decoder;
    }

    @Override
    public double getReadFraction() {
        return readFraction;
    }

    @Override
    public long getMaxRowBytes() {
        return statistics.statsMetadata().estimatedPartitionSize.max();
    }

    @Override
    public List<Long> getMaxTimestamps() {
        return List.of(statistics.statsMetadata().maxTimestamp);
    }

    @Override
    public long getRepairedAt() {
        return statistics.statsMetadata().repairedAt;
    }

    @Override
    public Optional<CompressionDictionary> getDictionary() {
        return compressedData == null ? Optional.empty() : compressedData.getDictionary();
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
            try {
                Optional<PartitionLocator.Position> position = locator.findPartitionUpTo(token);
                if (position.isPresent() && position.get().offset() > partitionOffset) {
                    checkPosition(position.get(), token);
                    partitionOffset = position.get().offset();
                }
            } catch (IOException | RuntimeException | AssertionError e) {
                // A scan needs no index, and fails again if Data.db is at fault.
                locator = null;
            }
        }
        data = openData(partitionOffset);
    }

    private void checkPosition(PartitionLocator.Position position, long token) throws IOException {
        DecoratedKey key = PartitionDecoder.readKey(openData(position.offset()));
        if (key.getToken().getLongValue() > token || !position.keyCheck().test(key)) {
            throw new IOException("The primary index does not match Data.db at offset " + position.offset());
        }
    }

    /** Returns the uncompressed bytes of Data.db from {@code offset} on. */
    PositionedInput openData(long offset) {
        return compressedData != null
                ? compressedData.openData(offset)
                : FileInput.openForScan(files, dataFile, offset);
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
        readFraction += partitionRead ? input.getFractionSince(partitionOffset) : 0;
        partitionRead = false;
        partitionOffset = input.getOffset();
        return input.isAtEnd() ? null : PartitionDecoder.readKey(input);
    }

    @Override
    public UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException {
        partitionRead = true;
        return decoder.readPartition(key, requireNonNull(data));
    }

    @Override
    public void skipPartition() throws IOException {
        decoder.skipPartition(requireNonNull(data));
    }

    static StatsComponent readStatistics(InputFiles files, MergeInput input) throws IOException {
        Version version = SstableName.parseVersion(input.getName());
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
