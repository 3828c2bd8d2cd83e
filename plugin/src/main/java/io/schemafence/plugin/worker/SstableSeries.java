package io.schemafence.plugin.worker;

import io.schemafence.plugin.memtable.EncodingDefects;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.compaction.ShardTracker;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.io.sstable.format.SSTableWriter;
import org.apache.cassandra.io.sstable.metadata.MetadataCollector;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.TableMetadataRef;
import org.jspecify.annotations.Nullable;

/** Writes partitions, in token order, as SSTables that do not overlap. They name no host and no commit log interval. */
final class SstableSeries implements PartitionMerge.PartitionConsumer, AutoCloseable {
    private static final long MIN_KEY_COUNT = 128;

    private final Supplier<Descriptor> descriptors;
    private final TableMetadata metadata;
    private final OutputLayout layout;
    private final Contents contents;
    private final UnaryOperator<UnfilteredRowIterator> encodingAdapter;
    private final Map<Descriptor, Set<Component>> sstables = new LinkedHashMap<>();
    private @Nullable SSTableWriter writer;
    private @Nullable FreeSpaceCheck spaceCheck;
    private long writtenKeyCount;
    private long writtenBytes;

    /**
     * What the whole series holds.
     *
     * @param keyCount the expected number of partitions
     * @param repairedAt the time of the oldest incremental repair that covers the rows, or 0
     */
    record Contents(SerializationHeader header, long keyCount, long expectedBytes, long diskBytes, long repairedAt) {}

    SstableSeries(Supplier<Descriptor> descriptors, TableMetadata metadata, OutputLayout layout, Contents contents) {
        this.descriptors = descriptors;
        this.metadata = metadata;
        this.layout = layout;
        this.contents = contents;
        encodingAdapter = EncodingDefects.createAdapter(contents.header().columns());
    }

    @Override
    public void appendPartition(UnfilteredRowIterator partition) {
        if (partition.isEmpty()) {
            return;
        }
        ShardTracker shards = layout.shards();
        if ((shards != null && shards.advanceTo(partition.partitionKey().getToken()))
                || (writer != null && writer.getEstimatedOnDiskBytesWritten() > layout.maxSstableBytes())) {
            finishSstable();
        }
        if (writer == null) {
            writer = createWriter();
            RowTranscoder.installIn(writer);
        }
        if (spaceCheck == null) {
            spaceCheck = new FreeSpaceCheck(writer.descriptor.directory.toPath());
        }
        UnfilteredRowIterator rows = spaceCheck.wrapPartition(partition);
        writer.append(encodingAdapter.apply(
                writer.descriptor.version.hasUIntDeletionTime()
                        ? rows
                        : Transformation.apply(rows, new ExpirationCheck())));
        writtenKeyCount++;
    }

    /** Completes the last SSTable, and returns all of them with their components. */
    Map<Descriptor, Set<Component>> finishSeries() {
        finishSstable();
        return sstables;
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }

    private void finishSstable() {
        if (writer != null) {
            ShardTracker shards = layout.shards();
            if (shards != null) {
                shards.applyTokenSpaceCoverage(writer);
            }
            writer.finish(false);
            sstables.put(writer.descriptor, writer.getComponents());
            writtenBytes +=
                    writer.descriptor.fileFor(SSTableFormat.Components.DATA).length();
            close();
        }
    }

    private SSTableWriter createWriter() {
        Descriptor descriptor = descriptors.get();
        return descriptor
                .getFormat()
                .getWriterFactory()
                .builder(descriptor)
                .setTableMetadataRef(TableMetadataRef.forOfflineTools(metadata))
                .setKeyCount(estimateKeyCount())
                .setRepairedAt(contents.repairedAt())
                .setSerializationHeader(contents.header())
                .setMetadataCollector(
                        new MetadataCollector(metadata.comparator, (UUID) null).sstableLevel(layout.level()))
                .addDefaultComponents(List.of())
                .build(new UntrackedTransaction(), null);
    }

    /** Sizes the next Bloom filter, from the finished SSTables if there are any. */
    private long estimateKeyCount() {
        double keysPerByte = writtenBytes > 0
                ? (double) writtenKeyCount / (double) writtenBytes
                : (double) contents.keyCount() / (double) Math.max(1, contents.expectedBytes());
        ShardTracker shards = layout.shards();
        long sstableBytes = shards == null ? layout.maxSstableBytes() : contents.diskBytes() / shards.count();
        return Math.max(MIN_KEY_COUNT, Math.min(contents.keyCount(), (long) (keysPerByte * (double) sstableBytes)));
    }
}
