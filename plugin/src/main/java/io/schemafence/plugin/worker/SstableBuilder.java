package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.UnreadableInput;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.compression.CompressionDictionary;

/** Builds the staged SSTables or the fragments of one task. It needs neither a node's schema nor its ring. */
final class SstableBuilder {
    private SstableBuilder() {}

    /** Returns the SSTables, or the input that cannot be read. After a failure, the caller empties the output directory. */
    static BuildResult buildSstables(BuildSstableRequest request) throws IOException {
        return buildSstables(request, LogSource.MEMORY_BYTES);
    }

    static BuildResult buildSstables(BuildSstableRequest request, long logMemoryBytes) throws IOException {
        return buildSstables(request, new TableLayout(request.getTable()), logMemoryBytes);
    }

    static BuildResult buildSstables(BuildSstableRequest request, TableLayout layout, long logMemoryBytes)
            throws IOException {
        if (request.hasSettings()) {
            DatabaseDescriptor.setColumnIndexSizeInKiB(request.getSettings().getColumnIndexKibibytes());
        }
        BuildResult.Builder result = BuildResult.newBuilder();
        try (InputFiles files = new InputFiles(request.getStreamSocket());
                LogSource logs = new LogSource(
                        Path.of(request.getOutputDirectory()),
                        layout,
                        logMemoryBytes,
                        request.getDisk().getSpareBytes(),
                        !request.getLimitMemory() && logMemoryBytes >= LogSource.MEMORY_BYTES)) {
            double[] readFractions = new double[request.getInputsCount()];
            for (int index = 0; index < readFractions.length; index++) {
                if (request.getInputs(index).hasLog()) {
                    readFractions[index] = logs.addInput(files, index, request.getInputs(index));
                }
            }
            List<MergeSource> inputs = MergeSource.openInputs(files, request.getInputsList(), layout);
            if (inputs.size() < request.getInputsCount()) {
                inputs.add(0, MergeSource.forLogs(logs));
            }
            Optional<CompressionDictionary> dictionary = Dictionaries.findNewest(inputs)
                    .filter(unused -> layout.getMetadata().params.compression.isDictionaryCompressionEnabled());
            if (request.getAdoptInput() && !request.hasFragmentOutput()) {
                SstableAdoption.tryAdoptSstable(
                                files, (SstableSource) inputs.get(0).source(), request, layout)
                        .ifPresent(result::addSstables);
            }
            if (result.getSstablesCount() == 0) {
                if (request.hasFragmentOutput()) {
                    FragmentMerge.writeFragments(request, layout, inputs, dictionary, result);
                } else {
                    try (SstableMerge merge = new SstableMerge(request, layout, inputs, dictionary)) {
                        result.addAllSstables(merge.writeSstables());
                    }
                }
                inputs.stream()
                        .filter(input -> input.inputIndex() != MergeSource.INTERMEDIATE)
                        .forEach(input -> readFractions[input.inputIndex()] =
                                input.source().getReadFraction());
                Arrays.stream(readFractions).forEach(result::addReadFractions);
            }
            if (dictionary.isPresent() && !request.hasFragmentOutput()) {
                Path file = Path.of(request.getOutputDirectory(), "dictionary");
                Dictionaries.appendDictionary(file, dictionary.get());
                result.getDictionaryBuilder().setPath(file.toString()).setSize(Files.size(file));
            }
        } catch (UnreadableInputException e) {
            if (e.getInputIndex() == MergeSource.INTERMEDIATE) {
                throw new IOException(
                        "Cannot merge the logs or read a temporary file in " + request.getOutputDirectory() + ": "
                                + e.getMessage(),
                        e);
            }
            return BuildResult.newBuilder()
                    .setUnreadableInput(UnreadableInput.newBuilder()
                            .setInputIndex(e.getInputIndex())
                            .setReason(String.valueOf(e.getMessage())))
                    .build();
        }
        if (request.getSync()) {
            for (Path file : SstableComponents.listFiles(result.build()).keySet()) {
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.force(false);
                }
            }
        }
        return result.build();
    }
}
