package io.schemafence.plugin.restore;

import com.clearspring.analytics.stream.cardinality.CardinalityMergeException;
import com.clearspring.analytics.stream.cardinality.ICardinality;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.UUID;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableWriter;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.metadata.MetadataCollector;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.TableMetadataRef;
import org.jspecify.annotations.Nullable;

/** Reconciles the inputs into one SSTable. It purges nothing: every tombstone and expired cell that wins is kept. */
final class SstableMerge {
    private static final int MIN_KEY_COUNT = 128;

    private final BuildSstableRequest request;
    private final TableMetadata metadata;
    private final List<PartitionSource> sources;
    private final @Nullable CounterShardRenaming counterRenaming;

    /** Creates a merge of {@code sources}, which is parallel to the request's inputs. */
    SstableMerge(BuildSstableRequest request, TableMetadata metadata, List<PartitionSource> sources) {
        this.request = request;
        this.metadata = metadata;
        this.sources = sources;
        this.counterRenaming =
                request.getCounterSalt().isEmpty() ? null : new CounterShardRenaming(request.getCounterSalt());
    }

    /** Writes and syncs the SSTable. Its statistics name no host and no commit log interval. */
    StagedSstable writeSstable(Version version) throws IOException {
        Descriptor descriptor = SstableName.createOutputDescriptor(request, version);
        Set<Component> components;
        try (SSTableWriter writer = createWriter(descriptor)) {
            components = writer.getComponents();
            mergePartitions(writer);
            if (writer.getFirst() != null) {
                writer.finish(false);
                return SstableName.describeFiles(descriptor, components);
            }
        }
        components.forEach(component -> descriptor.fileFor(component).deleteIfExists());
        return StagedSstable.getDefaultInstance();
    }

    private void mergePartitions(SSTableWriter writer) throws IOException {
        PriorityQueue<PartitionCursor> queue = new PriorityQueue<>(PartitionCursor.ORDER);
        for (int index = 0; index < sources.size(); index++) {
            queue.add(new PartitionCursor(
                    sources.get(index), request.getInputs(index).getRangesList()));
        }
        List<PartitionCursor> versions = new ArrayList<>();
        while (!queue.isEmpty()) {
            versions.clear();
            versions.add(queue.remove());
            DecoratedKey key = versions.get(0).getKey();
            if (key != null) {
                while (!queue.isEmpty() && PartitionCursor.ORDER.compare(queue.element(), versions.get(0)) == 0) {
                    versions.add(queue.remove());
                }
                appendPartition(writer, versions);
            }
            for (PartitionCursor cursor : versions) {
                if (cursor.moveToNext()) {
                    queue.add(cursor);
                } else {
                    cursor.finishReading();
                }
            }
        }
    }

    private void appendPartition(SSTableWriter writer, List<PartitionCursor> versions) throws IOException {
        List<UnfilteredRowIterator> partitions = new ArrayList<>(versions.size());
        for (PartitionCursor cursor : versions) {
            partitions.add(cursor.readPartition());
        }
        try (UnfilteredRowIterator merged = UnfilteredRowIterators.merge(partitions)) {
            UnfilteredRowIterator checked = writer.descriptor.version.hasUIntDeletionTime()
                    ? merged
                    : Transformation.apply(merged, new ExpirationCheck());
            writer.append(counterRenaming == null ? checked : Transformation.apply(checked, counterRenaming));
        }
    }

    private SSTableWriter createWriter(Descriptor descriptor) throws IOException {
        EncodingStats stats = EncodingStats.merge(sources, PartitionSource::getEncodingStats);
        return descriptor
                .getFormat()
                .getWriterFactory()
                .builder(descriptor)
                .setTableMetadataRef(TableMetadataRef.forOfflineTools(metadata))
                .setKeyCount(estimateKeyCount())
                .setSerializationHeader(
                        new SerializationHeader(true, metadata, metadata.regularAndStaticColumns(), stats))
                .setMetadataCollector(new MetadataCollector(metadata.comparator, (UUID) null))
                .addDefaultComponents(List.of())
                .build(new UntrackedTransaction(), null);
    }

    /** Sizes the Bloom filter: the selected partitions of all inputs, times the fraction of keys that are distinct. */
    private long estimateKeyCount() throws IOException {
        double selectedCount = 0;
        long totalCount = 0;
        long distinctCount = 0;
        List<ICardinality> sketches = new ArrayList<>();
        for (int index = 0; index < sources.size(); index++) {
            PartitionSource source = sources.get(index);
            selectedCount +=
                    source.getPartitionCount() * request.getInputs(index).getSelectedFraction();
            totalCount += source.getPartitionCount();
            source.getKeySketch().ifPresent(sketches::add);
            distinctCount += source.getKeySketch().isEmpty() ? source.getPartitionCount() : 0;
        }
        if (selectedCount <= MIN_KEY_COUNT) {
            return MIN_KEY_COUNT;
        }
        try {
            distinctCount += sketches.isEmpty()
                    ? 0
                    : sketches.remove(0)
                            .merge(sketches.toArray(ICardinality[]::new))
                            .cardinality();
        } catch (CardinalityMergeException e) {
            throw new IOException("The key sketches in Statistics.db have different precisions", e);
        }
        return Math.max(MIN_KEY_COUNT, (long) (selectedCount * distinctCount / totalCount));
    }
}
