package io.schemafence.agent.restore;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.schemafence.agent.restore.TableTracker.Release;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.TableMapping;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.StagedSstable;
import io.schemafence.repository.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt at one restore on this node. After a failure, a new job resumes from the staging area. Thread-safe. */
final class RestoreJob implements SstableDestination, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreJob.class);
    private static final int IMPORT_THREAD_COUNT = 8;

    private final RestoreId restoreId;
    private final StagingClient plugin;
    private final StagingArea area;
    private final StagingPipeline pipeline;
    private final TableTracker state;
    /** Runs the imports, and the pipeline's planning on one more thread. */
    private final ExecutorService executor = StagingPipeline.createThreadPool("restore", IMPORT_THREAD_COUNT + 1);

    /** Starts staging. */
    RestoreJob(RestoreId restoreId, NodePlan plan, ObjectStore store, StagingClient plugin) throws IOException {
        this.restoreId = restoreId;
        this.plugin = plugin;
        this.area = new StagingArea(plan.dataDirectories(), restoreId);
        this.pipeline = new StagingPipeline(store, plugin, area.selectDirectory(0));
        this.state = new TableTracker(
                Maps.uniqueIndex(plan.tables(), PlannedTable::id).keySet(),
                (table, release) -> executeStep(() -> importTable(table, release)));
        executeStep(() -> stageTables(plan));
    }

    boolean hasFailed() {
        return state.hasFailed();
    }

    void releaseTables(ImportTablesRequest request) {
        for (TableMapping table : request.getTablesList()) {
            state.releaseTable(
                    TableId.fromBytes(table.getSourceTableId()),
                    new Release(TableId.fromBytes(table.getTargetTableId()), new Epoch(request.getEpoch())));
        }
    }

    NodeRestoreProgress awaitMilestone(AwaitRestoreRequest request) throws InterruptedException {
        if (state.getReleaseCount() < request.getReleasedTableCount()) {
            // Another manager has started this job after the caller's releases went to its predecessor.
            throw Status.NOT_FOUND
                    .withDescription(restoreId + " was restarted on this agent")
                    .asRuntimeException();
        }
        return state.awaitMilestone(request.getMilestone(), Duration.ofMillis(request.getTimeoutMillis()))
                .setDownloadedBytes(pipeline.getDownloadedBytes())
                .build();
    }

    @Override
    public StagedSstable obtainSstable(PlannedTable table, BuildTask task, SstableFactory factory) throws IOException {
        String taskName = table.id() + "-" + task.computeName();
        Optional<StagedSstable> earlier = area.findSstable(taskName);
        return earlier.isPresent() ? earlier.get() : area.buildSstable(taskName, task.expectedBytes(), factory);
    }

    @Override
    public void completeTable(PlannedTable table, List<StagedSstable> sstables) {
        state.markStaged(new StagedTable(table.id(), table.getQualifiedName(), table.targetRanges(), sstables));
    }

    /** Stops the job and keeps its staging area. */
    @Override
    public void close() throws IOException {
        state.markFailed("The agent has stopped " + restoreId, true);
        executor.shutdownNow();
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofMinutes(1));
        area.close();
    }

    private void stageTables(NodePlan plan) throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        List<PlannedTable> remaining = new ArrayList<>();
        for (PlannedTable table : plan.tables()) {
            area.findImport(table.id())
                    .ifPresentOrElse(targetId -> completeTable(table, List.of()), () -> remaining.add(table));
        }
        try (pipeline) {
            pipeline.stageTables(plan.sources(), remaining, restoreId.value(), this);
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
            Optional<TableId> earlierTarget = area.findImport(table.sourceId());
            if (earlierTarget.isEmpty()) {
                table.importSstables(plugin, release);
                area.recordImport(table.sourceId(), release.targetId());
            } else if (!earlierTarget.get().equals(release.targetId())) {
                throw new IOException(
                        "It was already imported into " + earlierTarget.get() + ", not " + release.targetId());
            }
            state.markImported(table.getDataBytes());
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
                state.markFailed(TableRestoreException.describeFailure(e), StagingClient.isRetryable(e));
            }
        });
    }

    private interface Step {
        void run() throws IOException, InterruptedException;
    }
}
