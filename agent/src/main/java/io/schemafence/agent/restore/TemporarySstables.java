package io.schemafence.agent.restore;

import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SkippedReplicas;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Stages saved tables in a directory that {@link #close} deletes, so that the worker can decode their rows. */
final class TemporarySstables implements SstableDestination, Closeable {
    private final List<StagedSstable> sstables = new CopyOnWriteArrayList<>();
    private final SourceNodes sources;
    private final SkippedReplicas skippedReplicas;
    private final Path directory;

    TemporarySstables(SourceNodes sources, Path directory) {
        this.sources = sources;
        this.directory = directory;
        skippedReplicas = new SkippedReplicas(sources);
    }

    List<MergeInput> stageTable(StagingResources resources, PlannedTable table)
            throws IOException, InterruptedException {
        try (StagingPipeline pipeline = new StagingPipeline(
                resources, BuildSstableRequest.getDefaultInstance(), Files.createDirectories(directory), this)) {
            pipeline.stageTables(sources, List.of(table));
        }
        return sstables.stream().map(TemporarySstables::describeInput).toList();
    }

    @Override
    public void close() throws IOException {
        StagingDirectories.deleteFiles(directory, path -> false);
    }

    @Override
    public BuildResult obtainSstables(PlannedTable table, BuildTask task, SstableFactory factory)
            throws IOException, InterruptedException {
        return factory.buildSstables(Files.createTempDirectory(directory, "task-"));
    }

    @Override
    public PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure) {
        return skippedReplicas.skipReplica(table, failure);
    }

    @Override
    public void completeTable(PlannedTable table, List<BuildResult> results) {
        results.forEach(result -> sstables.addAll(result.getSstablesList()));
    }

    private static MergeInput describeInput(StagedSstable sstable) {
        MergeInput.Builder input = MergeInput.newBuilder()
                .setName(sstable.getName())
                .addAllRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING))
                .setSelectedFraction(1);
        sstable.getComponentSizesMap()
                .forEach((component, size) -> input.putFiles(
                        component,
                        InputFile.newBuilder()
                                .setSize(size)
                                .setPath(SstableComponents.getStagedPath(sstable, component)
                                        .toString())
                                .build()));
        return input.build();
    }
}
