package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.restore.TableTracker.Release;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SkippedReplicas;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.TableMapping;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.PluginException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt at one restore on this node. After a failure, a new job resumes from the staging area. Thread-safe. */
final class RestoreJob implements SstableDestination, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreJob.class);
    private static final int IMPORT_THREAD_COUNT = 8;

    private final RestoreId restoreId;
    private final String assignmentId;
    private final NodePlan plan;
    private final FailureIsolation isolation;
    private final Services services;
    private final SkippedReplicas skippedReplicas;
    private final Map<TableId, ImmutableRangeSet<Long>> assignedRanges = new HashMap<>();
    private final StagingArea area;
    private final StagingPipeline pipeline;
    private final TableTracker state;
    /** Runs the imports, and the pipeline's planning on one more thread. */
    private final ExecutorService executor = StagingPipeline.createThreadPool("restore", IMPORT_THREAD_COUNT + 1);

    /** What the jobs of a node share. */
    record Services(
            StagingClient plugin, StagingResources resources, RateGovernor governor, DiskReservations reservations) {}

    /** Starts staging. */
    RestoreJob(RestoreId restoreId, String assignmentId, NodePlan plan, FailureIsolation isolation, Services services)
            throws IOException {
        this.isolation = isolation;
        this.restoreId = restoreId;
        this.assignmentId = assignmentId;
        this.plan = plan;
        this.services = services;
        this.skippedReplicas = new SkippedReplicas(plan.sources());
        this.area = new StagingArea(plan.getDirectories(), restoreId);
        BuildSstableRequest options = BuildSstableRequest.newBuilder()
                .setSettings(plan.target().getSettings())
                .setSync(true)
                .setCounterSalt(restoreId.value())
                .build();
        this.pipeline = new StagingPipeline(services.resources(), options, area.selectSpillDirectory(), this);
        plan.tables().forEach(table -> assignedRanges.put(table.id(), table.targetRanges()));
        this.state = new TableTracker(
                assignedRanges.keySet(), (table, release) -> executeStep(() -> importTable(table, release)));
        executeStep(this::stageTables);
    }

    boolean hasAssignment(String id) {
        return assignmentId.equals(id);
    }

    boolean hasFailed() {
        return state.hasFailed();
    }

    int getFailedAttemptCount() {
        return isolation.failedAttemptCount() + (hasFailed() ? 1 : 0);
    }

    void releaseTables(ImportTablesRequest request) {
        for (TableMapping table : request.getTablesList()) {
            state.releaseTable(
                    TableId.fromBytes(table.getSourceTableId()),
                    new Release(
                            TableId.fromBytes(table.getTargetTableId()),
                            new Epoch(request.getEpoch()),
                            Optional.of(restoreId).filter(id -> table.getRequiresFillMark())));
        }
    }

    NodeRestoreProgress awaitMilestone(AwaitRestoreRequest request) throws InterruptedException {
        if (state.getReleaseCount() < request.getReleasedTableCount() || !hasAssignment(request.getAssignmentId())) {
            // Another manager has started this job after the caller's releases went to its predecessor.
            throw Status.NOT_FOUND
                    .withDescription(restoreId + " was restarted on this agent")
                    .asRuntimeException();
        }
        services.governor().setCap(request.getMaxBytesPerSecond());
        return skippedReplicas
                .addReports(state.awaitMilestone(request.getMilestone(), Duration.ofMillis(request.getTimeoutMillis())))
                .setDownloadedBytes(pipeline.getDownloadedBytes())
                .build();
    }

    @Override
    public BuildResult obtainSstables(PlannedTable table, BuildTask task, SstableFactory factory)
            throws IOException, InterruptedException {
        String taskName = task.computeName();
        Optional<BuildResult> earlier = area.findResult(table.id(), taskName);
        if (earlier.isPresent()) {
            return earlier.get();
        }
        Path dataDirectory = Path.of(plan.target().getDataDirectories(task.directoryIndex()));
        long requiredBytes = task.computeRequiredBytes();
        try (Closeable reservation = services.reservations().reserveSpace(dataDirectory, requiredBytes)) {
            Path directory = area.createTaskDirectory(task.directoryIndex(), requiredBytes);
            try {
                BuildResult result = factory.buildSstables(directory);
                area.recordResult(table.id(), taskName, result);
                return result;
            } catch (UnreadableReplicaException e) {
                StagingDirectories.deleteFiles(directory, path -> false);
                throw e;
            }
        }
    }

    @Override
    public PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure) {
        return skippedReplicas.skipReplica(table, failure);
    }

    @Override
    public void completeTable(PlannedTable table, List<BuildResult> results) {
        try {
            area.discardOtherResults(table.id(), results);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        state.markStaged(new StagedTable(
                table.id(), table.getQualifiedName(), requireNonNull(assignedRanges.get(table.id())), results));
    }

    @Override
    public boolean tryFailTable(PlannedTable table, TableRestoreException failure) {
        boolean isIsolated = isolation.includesStaging() && isolation.isTableFailure(failure);
        if (isIsolated) {
            LOG.error("{} continues without {}", restoreId, table.getQualifiedName(), failure);
            state.markStagingFailed(table.id(), String.valueOf(failure.getMessage()));
        }
        return isIsolated;
    }

    /** Stops the job and keeps its staging area. */
    @Override
    public void close() throws IOException {
        state.markFailed("The agent has stopped " + restoreId, true);
        executor.shutdownNow();
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofMinutes(1));
        pipeline.close();
        area.close();
        plan.close();
    }

    private void stageTables() throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        List<PlannedTable> remaining = new ArrayList<>();
        for (PlannedTable table : plan.tables()) {
            Optional<StagingArea.Import> earlier = area.findImport(table.id());
            remaining.add(
                    earlier.isPresent()
                            ? table.selectRanges(table.targetRanges()
                                    .difference(earlier.get().ranges()))
                            : table);
        }

        services.resources().enterPipeline();
        try (pipeline;
                Closeable pacing = services.governor().addDownload()) {
            pipeline.stageTables(plan.sources(), remaining);
        } finally {

            services.resources().exitPipeline();
        }
        LOG.info(
                "{}: staged {} tables from {} downloaded bytes in {}",
                restoreId,
                remaining.size(),
                pipeline.getDownloadedBytes(),
                stopwatch);
    }

    private void importTable(StagedTable table, Release release) {
        try {
            StagingArea.Import imported = new StagingArea.Import(release.targetId(), table.ranges());
            Optional<StagingArea.Import> earlier = area.findImport(table.sourceId());
            if (earlier.isPresent() && !earlier.get().targetId().equals(release.targetId())) {
                throw new IOException(
                        "It was already imported into " + earlier.get().targetId() + ", not " + release.targetId());
            }
            if (!earlier.equals(Optional.of(imported))) {
                table.importSstables(services.plugin(), release);
                area.recordImport(table.sourceId(), imported);
            }
            state.markImported(table.getDataBytes());
        } catch (PluginException e) {
            if (!isolation.isTableFailure(e) || release.fillingRestoreId().isEmpty()) {
                throw new TableRestoreException(table.name(), e);
            }
            state.markRejected(release.targetId(), String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            throw new TableRestoreException(table.name(), e);
        }
    }

    private void executeStep(Step step) {
        if (state.hasFailed()) {
            return;
        }
        executor.execute(() -> {
            try {
                if (!state.hasFailed()) {
                    step.run();
                }
            } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
                if (!state.hasFailed()) {
                    LOG.error("{} has failed on this node", restoreId, e);
                }
                state.markFailed(
                        CallErrors.describeFailure(e),
                        CallErrors.classifyFailure(e).isOutage());
            }
        });
    }

    private interface Step {
        void run() throws IOException, InterruptedException;
    }
}
