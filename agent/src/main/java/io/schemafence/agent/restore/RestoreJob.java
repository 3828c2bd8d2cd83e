package io.schemafence.agent.restore;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.agent.restore.TableTracker.Release;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SkippedReplicas;
import io.schemafence.agent.restore.plan.TableBatch;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.agent.TableMapping;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.PluginException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt at one restore on this node. After a failure, a new job resumes from the staging area. Thread-safe. */
final class RestoreJob implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreJob.class);

    private static final int IMPORT_THREAD_COUNT = 8;

    private final RestoreId restoreId;
    private final String assignmentId;
    private final NodePlan plan;
    private final FailureIsolation isolation;
    private final RestoreServices services;
    private final StagingArea area;
    private final TableTracker state;
    private final TableStager stager;
    private final Optional<Shuffle> shuffle;
    private final ExecutorService imports = StagingPipeline.createThreadPool("restore-import", IMPORT_THREAD_COUNT);
    private final ExecutorService staging = StagingPipeline.createThreadPool("restore", ReduceStage.BATCH_THREAD_COUNT);

    /** The node's two roles. The reader belongs to the restore, and outlives this job. */
    private record Shuffle(SourceReader reader, ReduceStage target) {}

    /** Starts staging: from the fragments of the readers if the node has a {@code reader}, and otherwise from the store. */
    RestoreJob(
            StagingPlan request,
            NodePlan plan,
            FailureIsolation isolation,
            RestoreServices services,
            Optional<SourceReader> reader)
            throws IOException {
        this.isolation = isolation;
        this.restoreId = new RestoreId(request.getRestoreId());
        this.assignmentId = request.getAssignmentId();
        this.plan = plan;
        this.services = services;
        area = new StagingArea(
                plan.getDirectories(),
                restoreId,
                request.getResumedTableIdsList().stream()
                        .map(TableId::fromBytes)
                        .collect(Collectors.toSet()));
        state = new TableTracker(
                plan.tables().stream().map(PlannedTable::id).collect(Collectors.toSet()),
                (table, release) -> executeStep(imports, () -> importTable(table, release)));
        stager = new TableStager(
                restoreId,
                plan,
                area,
                state,
                isolation,
                services.reservations(),
                new SkippedReplicas(plan.sources(), request.getAllowIncomplete()));
        BuildSstableRequest options = BuildSstableRequest.newBuilder()
                .setSettings(plan.target().getSettings())
                .setSync(true)
                .setCounterSalt(request.getCounterSalt().isEmpty() ? restoreId.value() : request.getCounterSalt())
                .build();
        LOG.info(
                "{}: staging {} tables from {}",
                restoreId,
                plan.tables().size(),
                reader.isEmpty() ? "the repository" : request.getBatchesCount() + " batches of the readers");
        if (reader.isEmpty()) {
            shuffle = Optional.empty();
            executeStep(staging, () -> stageFromStore(options));
            return;
        }
        ReduceStage target = new ReduceStage(
                restoreId, services, options, stager, TableBatch.groupTables(request, stager.listRemainingTables()));
        shuffle = Optional.of(new Shuffle(reader.get(), target));
        reader.get().setOwner(new SourceReader.Owner(isolation, this::recordFailure));
        target.applySchedule(reader.get().getSchedule());
        for (int index = 0; index < ReduceStage.BATCH_THREAD_COUNT; index++) {
            executeStep(staging, target::stageBatches);
        }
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
        if (request.hasSchedule()) {
            applySchedule(ReaderSchedule.fromMessage(request.getSchedule()));
        }
        NodeRestoreProgress.Builder progress = state.awaitMilestone(
                        request.getMilestone(), Duration.ofMillis(request.getTimeoutMillis()))
                .setDownloadedBytes(services.downloads().getReadBytes())
                .setStoreBytes(services.meter().getReadBytes())
                .setStoreRequestCount(services.meter().getRequestCount());
        stager.addReports(progress);
        shuffle.ifPresent(roles -> {
            roles.reader().addProgress(progress);
            roles.target().addProgress(progress);
        });
        return progress.build();
    }

    /** Stops the job and keeps its staging area. */
    @Override
    public void close() throws IOException {
        state.markFailed("The agent has stopped " + restoreId, AgentException.Kind.NODE_UNAVAILABLE);
        for (ExecutorService executor : List.of(staging, imports)) {
            executor.shutdownNow();
        }
        shuffle.ifPresent(roles -> roles.target().cancelAttempts());
        for (ExecutorService executor : List.of(staging, imports)) {
            var unused = Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofMinutes(1));
        }
        if (shuffle.isPresent()) {
            shuffle.get().target().close();
        }
        area.close();
        plan.close();
    }

    /** Synchronized, so that both roles end with the same schedule if two managers send theirs. */
    private synchronized void applySchedule(ReaderSchedule schedule) {
        shuffle.ifPresent(roles -> {
            roles.reader().applySchedule(schedule);
            roles.target().applySchedule(schedule);
        });
    }

    private void stageFromStore(BuildSstableRequest options) throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        StagingResources resources = services.resources();
        resources.enterPipeline();
        try (Closeable pacing = services.governor().addDownload();
                StagingPipeline pipeline = new StagingPipeline(
                        resources, services.downloads(), options, area.selectSpillDirectory(), stager)) {
            pipeline.stageTables(plan.sources(), stager.listRemainingTables());
        } finally {
            resources.exitPipeline();
        }
        LOG.info(
                "{}: staged {} tables from {} downloaded bytes in {}",
                restoreId,
                plan.tables().size(),
                services.downloads().getReadBytes(),
                stopwatch);
    }

    private void importTable(StagedTable table, Release release) {
        try {
            StagingArea.Import imported = new StagingArea.Import(
                    release.targetId(), table.ranges(), table.getTotalBytes(), stager.listLosses(table.sourceId()));
            Optional<StagingArea.Import> earlier = area.findImport(table.sourceId());
            if (earlier.isPresent() && !earlier.get().targetId().equals(release.targetId())) {
                throw new IOException(
                        "It was already imported into " + earlier.get().targetId() + ", not " + release.targetId());
            }
            if (earlier.isEmpty() || !earlier.get().ranges().equals(imported.ranges())) {
                table.importSstables(services.plugin(), release);
                area.recordImport(table.sourceId(), imported);
            }
            state.markImported(table.getTotalBytes());
        } catch (PluginException e) {
            if (!isolation.isTableFailure(e) || release.fillingRestoreId().isEmpty()) {
                throw new TableRestoreException(table.name(), e);
            }
            state.markRejected(release.targetId(), String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            throw new TableRestoreException(table.name(), e);
        }
    }

    private void executeStep(Executor executor, Step step) {
        if (state.hasFailed()) {
            return;
        }
        executor.execute(() -> {
            try {
                if (!state.hasFailed()) {
                    step.run();
                }
            } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
                recordFailure(e);
            }
        });
    }

    private void recordFailure(Throwable failure) {
        if (!state.hasFailed()) {
            LOG.error("{} has failed on this node", restoreId, failure);
        }
        state.markFailed(CallErrors.describeFailure(failure), CallErrors.classifyFailure(failure));
    }

    private interface Step {
        void run() throws IOException, InterruptedException;
    }
}
