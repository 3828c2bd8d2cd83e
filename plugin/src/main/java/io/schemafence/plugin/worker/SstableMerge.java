package io.schemafence.plugin.worker;

import io.schemafence.plugin.memtable.EncodingDefects;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.SstableSettings;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.schema.TableMetadata;

/** Reconciles the inputs of one request into SSTables that are laid out as the table's compaction strategy needs. */
final class SstableMerge implements Closeable {
    private final BuildSstableRequest request;
    private final TableLayout layout;
    private final List<MergeSource> inputs;
    private final Version version;
    private final Optional<CompressionDictionary> dictionary;
    private final MergePasses passes;
    private final List<StagedSstable> sstables = new ArrayList<>();
    private int sequence;

    SstableMerge(
            BuildSstableRequest request,
            TableLayout layout,
            List<MergeSource> inputs,
            Optional<CompressionDictionary> dictionary) {
        this.request = request;
        this.layout = layout;
        this.inputs = inputs;
        this.dictionary = dictionary;
        passes = new MergePasses(Path.of(request.getOutputDirectory()), layout);
        SstableSettings settings = request.getSettings();
        // Without a target node, the result gets a version that the source cluster could read.
        version = request.hasSettings()
                ? SstableName.parseVersion(settings.getFormat(), settings.getVersionsOrThrow(settings.getFormat()))
                : inputs.get(inputs.size() - 1).source().getVersion();
    }

    /** Writes the SSTables. Repaired and unrepaired rows stay apart, as Cassandra's own compactions keep them. */
    List<StagedSstable> writeSstables() throws IOException {
        for (List<MergeSource> sources : inputs.stream()
                .collect(Collectors.groupingBy(input -> getRepairedAt(input.source(), request) > 0))
                .values()) {
            long repairedAt = sources.stream()
                    .mapToLong(input -> getRepairedAt(input.source(), request))
                    .min()
                    .orElseThrow();
            Optional<TimeWindows.Plan> windows =
                    TimeWindows.planWindows(request.getTable().getOptions().getCompactionMap(), sources);
            PartitionMerge merge =
                    new PartitionMerge(request.getLimitMemory() ? passes.reduceSources(sources) : sources);
            long expectedBytes = (long) ((double) request.getExpectedBytes() * sumBytes(sources) / sumBytes(inputs));
            for (PartitionMerge window : windows.isPresent() ? splitWindows(merge, windows.get()) : List.of(merge)) {
                writeSeries(window, expectedBytes, repairedAt);
            }
        }
        return sstables;
    }

    /**
     * Returns the repair time that the source's rows keep. A restore gives them to every replica, so they are as repaired as
     * they were. Without a target node, nothing says where they will be loaded.
     */
    static long getRepairedAt(PartitionSource source, BuildSstableRequest request) {
        return request.hasSettings() ? source.getRepairedAt() : 0;
    }

    @Override
    public void close() throws IOException {
        passes.close();
    }

    private static double sumBytes(List<MergeSource> sources) {
        return sources.stream().mapToDouble(MergeSource::selectedBytes).sum();
    }

    private List<PartitionMerge> splitWindows(PartitionMerge merge, TimeWindows.Plan plan) throws IOException {
        TimeWindows splitter = new TimeWindows(plan, () -> passes.createSpillFile(merge));
        UnaryOperator<UnfilteredRowIterator> encodingAdapter = EncodingDefects.createAdapter(layout.getMergeColumns());
        merge.mergePartitions(partition -> splitter.appendPartition(encodingAdapter.apply(partition)));
        List<PartitionMerge> windows = new ArrayList<>();
        for (SpillFile file : splitter.getFiles()) {
            windows.add(new PartitionMerge(List.of(file.finishWriting())));
        }
        return windows;
    }

    private void writeSeries(PartitionMerge merge, long expectedBytes, long repairedAt) throws IOException {
        TableMetadata metadata = dictionary
                .map(value -> Dictionaries.applyDictionary(layout.getMetadata(), value))
                .orElse(layout.getMetadata());
        var contents = new SstableSeries.Contents(
                layout.createHeader(merge.getEncodingStats()),
                merge.estimateKeyCount(),
                expectedBytes,
                request.getDisk().getExpectedBytes(),
                repairedAt);
        CounterShardRenaming renaming = new CounterShardRenaming(request.getCounterSalt());
        try (SstableSeries series = new SstableSeries(
                () -> SstableName.createOutputDescriptor(request, version, ++sequence),
                metadata,
                OutputLayout.create(request),
                contents)) {
            merge.mergePartitions(
                    request.getCounterSalt().isEmpty()
                            ? series
                            : partition -> series.appendPartition(Transformation.apply(partition, renaming)));
            for (Map.Entry<Descriptor, Set<Component>> sstable :
                    series.finishSeries().entrySet()) {
                if (dictionary.isPresent()) {
                    Dictionaries.appendDictionary(
                            sstable.getKey()
                                    .fileFor(SSTableFormat.Components.COMPRESSION_INFO)
                                    .toPath(),
                            dictionary.get());
                }
                sstables.add(SstableName.describeFiles(sstable.getKey(), sstable.getValue()));
            }
        }
    }
}
