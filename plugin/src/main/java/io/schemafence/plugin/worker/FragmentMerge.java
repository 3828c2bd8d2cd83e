package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.FragmentHeader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.rows.EncodingStats;

/**
 * The map stage of a restore: reconciles the inputs of one saved node into fragments. It leaves counter shards and time windows
 * to the {@link SstableMerge} that reads them.
 */
final class FragmentMerge {
    private FragmentMerge() {}

    /** Adds the series and their file to {@code result}. Repaired and unrepaired rows get separate series. */
    static void writeFragments(
            BuildSstableRequest request,
            TableLayout layout,
            List<MergeSource> inputs,
            Optional<CompressionDictionary> dictionary,
            BuildResult.Builder result)
            throws IOException {
        Path directory = Path.of(request.getOutputDirectory());
        List<Long> cutTokens = request.getFragmentOutput().getCutTokensList();
        try (FragmentFile file = new FragmentFile(directory);
                MergePasses passes = new MergePasses(directory, layout)) {
            for (List<MergeSource> sources : inputs.stream()
                    .collect(Collectors.groupingBy(input -> input.source().getRepairedAt() > 0))
                    .values()) {
                FragmentWriter writer = new FragmentWriter(file, layout, cutTokens, createHeader(request, sources));
                new PartitionMerge(request.getLimitMemory() ? passes.reduceSources(sources) : sources)
                        .mergePartitions(writer);
                writer.finishSeries().ifPresent(result::addSeries);
            }
            if (dictionary.isPresent()) {
                FragmentWriter writer = new FragmentWriter(file, layout, List.of(), FragmentHeader.newBuilder());
                writer.appendDictionary(dictionary.get());
                writer.finishSeries().ifPresent(result::addSeries);
            }
            file.describeFile().ifPresent(result::setFragmentFile);
        }
    }

    private static FragmentHeader.Builder createHeader(BuildSstableRequest request, List<MergeSource> sources) {
        EncodingStats stats = new PartitionMerge(sources).getEncodingStats();
        return FragmentHeader.newBuilder()
                .setRepairedAt(sources.stream()
                        .mapToLong(input -> input.source().getRepairedAt())
                        .min()
                        .orElseThrow())
                .setMinTimestamp(stats.minTimestamp)
                .setMinDeletionTime(stats.minLocalDeletionTime)
                .setMinTtl(stats.minTTL)
                .addAllWindowEnds(TimeWindows.listWindowEnds(
                        request.getTable().getOptions().getCompactionMap(), sources))
                .setHasLoggedRows(
                        sources.stream().anyMatch(input -> input.source().hasLoggedRows()));
    }
}
