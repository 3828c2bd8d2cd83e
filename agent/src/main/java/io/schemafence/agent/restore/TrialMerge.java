package io.schemafence.agent.restore;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.schemafence.agent.restore.estimate.SourceDescriber;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TableWork;
import io.schemafence.agent.restore.plan.TokenSets;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.agent.SizeRatios;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Measures how much a merge shrinks the saved files, by merging a few megabytes of some tables. The manifests do not say
 * how many rows are overwritten, or how well a memtable image compresses.
 */
final class TrialMerge implements SstableDestination {
    private static final int TABLE_COUNT = 8;
    private static final long TRIAL_BYTES = 4 << 20;

    private final StagingResources resources;
    private final NodePlan plan;
    private final Path directory;
    private final Map<TableId, Double> expectedBytes = new ConcurrentHashMap<>();
    private final Map<TableId, Double> plannedBytes = new ConcurrentHashMap<>();
    private final Map<TableId, Double> writtenBytes = new ConcurrentHashMap<>();

    /** Prepares a trial that writes to {@code directory}, and deletes it afterwards. */
    TrialMerge(StagingResources resources, NodePlan plan, Path directory) {
        this.resources = resources;
        this.plan = plan;
        this.directory = directory;
    }

    /** Returns the ratios of the restored bytes to those that the tasks expect. */
    SizeRatios measureSizeRatios() throws IOException, InterruptedException {
        Map<TableId, Long> savedBytes = plan.sources().sumSavedBytes(plan.tables());
        Map<TableId, Double> weights = SourceDescriber.drawSample(savedBytes, TABLE_COUNT);
        List<PlannedTable> slices = plan.tables().stream()
                .filter(table -> weights.containsKey(table.id()))
                .flatMap(table -> selectSlice(table).stream())
                .toList();
        BuildSstableRequest options = BuildSstableRequest.newBuilder()
                .setSettings(plan.target().getSettings())
                .build();
        resources.enterPipeline();
        try (StagingPipeline pipeline =
                new StagingPipeline(resources, options, Files.createDirectories(directory), this)) {
            pipeline.stageTables(plan.sources(), slices);
        } finally {
            resources.exitPipeline();
            StagingDirectories.deleteFiles(directory, path -> false);
        }
        double totalBytes =
                (double) savedBytes.values().stream().mapToLong(Long::longValue).sum();
        double totalRatio = weights.entrySet().stream()
                .mapToDouble(table -> getSizeRatio(table.getKey())
                        * table.getValue()
                        * savedBytes.getOrDefault(table.getKey(), 0L).doubleValue()
                        / totalBytes)
                .sum();
        SizeRatios.Builder ratios = SizeRatios.newBuilder().setTotalRatio(weights.isEmpty() ? 1 : totalRatio);
        weights.keySet().forEach(tableId -> ratios.putTableRatios(tableId.toString(), getSizeRatio(tableId)));
        return ratios.build();
    }

    @Override
    public BuildResult obtainSstables(PlannedTable table, BuildTask task, SstableFactory factory)
            throws IOException, InterruptedException {
        BuildResult result = factory.buildSstables(Files.createTempDirectory(directory, "task-"));
        // A narrow slice can hold far more or fewer partitions than its share, so the expectation follows what was
        // read.
        double plannedInput = 0;
        double actualInput = 0;
        for (int index = 0; index < task.inputs().size(); index++) {
            ReplicaEntry source = task.inputs().get(index).source();
            plannedInput += (double) source.size()
                    * source.computeFraction(task.inputs().get(index).ranges());
            actualInput += (double) source.size() * (task.copy() ? 1 : result.getReadFractions(index));
        }
        plannedBytes.merge(table.id(), (double) task.expectedBytes(), Double::sum);
        expectedBytes.merge(table.id(), (double) task.expectedBytes() * actualInput / plannedInput, Double::sum);
        SstableComponents.listFiles(result.toBuilder().clearDictionary().build())
                .values()
                .forEach(size -> writtenBytes.merge(table.id(), size.doubleValue(), Double::sum));
        return result;
    }

    @Override
    public PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure) {
        return table.skipReplica(failure.getHostId(), failure.getRanges(), table.sourceRanges());
    }

    @Override
    public void completeTable(PlannedTable table, List<BuildResult> results) {}

    /** Returns the ratio for one table, or 1 if it has not been measured. */
    private double getSizeRatio(TableId tableId) {
        double expected = expectedBytes.getOrDefault(tableId, 0.0);
        double written = writtenBytes.getOrDefault(tableId, 0.0);
        if (expected > 0 && written > expected) {
            // In a nearly empty slice the growth is the fixed size of an SSTable, which does not scale with the input.
            return 1 + (written - expected) / Math.max(expected, plannedBytes.getOrDefault(tableId, 0.0));
        }
        return expected > 0 ? written / expected : 1;
    }

    /** Returns the table's first tokens, which a memtable image yields without a long scan; nothing if it is only copied. */
    private Optional<PlannedTable> selectSlice(PlannedTable table) {
        SourceNodes.TableEntries part = plan.sources()
                .readEntries(plan.sources().groupTables(List.of(table)).get(0))
                .get(0);
        Iterable<BuildTask> tasks = TableWork.planTable(part.table(), part.entries(), SourceDescriber.COUNTER_SALT)
                .tasks();
        if (Iterables.isEmpty(tasks) || Streams.stream(tasks).anyMatch(BuildTask::copy)) {
            return Optional.empty();
        }
        double fraction = TRIAL_BYTES
                / (double) Streams.stream(tasks)
                        .mapToLong(BuildTask::expectedBytes)
                        .sum();
        return Optional.of(table.selectRanges(TokenSets.selectFirst(part.table().targetRanges(), fraction)));
    }
}
