package io.schemafence.agent.restore;

import com.google.common.base.Throwables;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SkippedReplicas;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.DecodeGrantsRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Stages a backup's {@code system_auth.role_permissions} or {@code roles} in a temporary directory, and has the worker decode it. */
final class SavedGrantReader implements SstableDestination {
    private final List<StagedSstable> sstables = new CopyOnWriteArrayList<>();
    private final NodePlan plan;
    private final SkippedReplicas skippedReplicas;
    /** It has the name of no restore, so {@link NodeStaging} deletes it if the agent stops meanwhile. */
    private final Path directory;

    SavedGrantReader(NodePlan plan) {
        this.plan = plan;
        skippedReplicas = new SkippedReplicas(plan.sources());
        directory = plan.getDirectories().getDirectories(RestoreId.generate()).get(0);
    }

    /** Returns the grants on {@code keyspaces} and on what they contain. */
    Grants readGrants(StagingResources resources, List<String> keyspaces) throws IOException, InterruptedException {
        try {
            try (StagingPipeline pipeline = new StagingPipeline(
                    resources, BuildSstableRequest.getDefaultInstance(), Files.createDirectories(directory), this)) {
                pipeline.stageTables(plan.sources(), plan.tables());
            }
            return sstables.isEmpty()
                    ? Grants.getDefaultInstance()
                    : resources
                            .getWorker()
                            .decodeGrants(DecodeGrantsRequest.newBuilder()
                                    .setTable(plan.tables().get(0).parseDefinition())
                                    .addAllInputs(sstables.stream()
                                            .map(SavedGrantReader::describeInput)
                                            .toList())
                                    .addAllKeyspaces(keyspaces)
                                    .build());
        } finally {
            StagingDirectories.deleteFiles(directory, path -> false);
        }
    }

    /** The manager takes {@code REFUSED} for damage and restores without grants, so any other refusal by the store is {@code FAILED}. */
    static RuntimeException classifyFailure(RuntimeException failure) {
        boolean isStoreRefusal = Throwables.getCausalChain(failure).stream()
                .anyMatch(cause ->
                        cause instanceof StoreException e && !e.getKind().isRetryable());
        return isStoreRefusal && !DamagedObjects.isUnreadable(failure)
                ? new AgentException(
                        AgentException.Kind.FAILED,
                        "Cannot read the saved roles and grants: " + failure.getMessage(),
                        failure)
                : failure;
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
