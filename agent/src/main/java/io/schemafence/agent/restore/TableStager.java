package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReducePlanner;
import io.schemafence.agent.restore.plan.SkippedReplicas;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.SkippedReplica;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the SSTables that one job builds for its tables, and reports each table that is complete or has failed. Thread-safe. */
final class TableStager implements SstableDestination {
    private static final Logger LOG = LoggerFactory.getLogger(TableStager.class);

    private final RestoreId restoreId;
    private final NodePlan plan;
    private final StagingArea area;
    private final TableTracker tracker;
    private final FailureIsolation isolation;
    private final DiskReservations reservations;
    private final SkippedReplicas skippedReplicas;
    private final Map<TableId, ImmutableRangeSet<Long>> assignedRanges = new HashMap<>();

    TableStager(
            RestoreId restoreId,
            NodePlan plan,
            StagingArea area,
            TableTracker tracker,
            FailureIsolation isolation,
            DiskReservations reservations,
            SkippedReplicas skippedReplicas) {
        this.restoreId = restoreId;
        this.plan = plan;
        this.area = area;
        this.tracker = tracker;
        this.isolation = isolation;
        this.reservations = reservations;
        this.skippedReplicas = skippedReplicas;
        plan.tables().forEach(table -> assignedRanges.put(table.id(), table.targetRanges()));
        assignedRanges
                .keySet()
                .forEach(tableId ->
                        area.findImport(tableId).ifPresent(earlier -> skippedReplicas.addLosses(earlier.losses())));
    }

    /** Returns the plan's tables without the tokens that an earlier job has imported. */
    List<PlannedTable> listRemainingTables() {
        return plan.tables().stream()
                .map(table -> area.findImport(table.id())
                        .map(earlier -> table.selectRanges(table.targetRanges().difference(earlier.ranges())))
                        .orElse(table))
                .toList();
    }

    void addReports(NodeRestoreProgress.Builder progress) {
        skippedReplicas.addReports(progress);
    }

    Optional<BuildResult> findResult(PlannedTable table, String taskName) {
        return area.findResult(table.id(), taskName);
    }

    /** Builds and records the SSTables of a task, once a data directory has {@code requiredBytes} for it. */
    BuildResult buildResult(
            PlannedTable table, String taskName, int directoryIndex, long requiredBytes, SstableFactory factory)
            throws IOException, InterruptedException {
        Path dataDirectory = Path.of(plan.target().getDataDirectories(directoryIndex));
        try (Closeable reservation = reservations.reserveSpace(dataDirectory, requiredBytes)) {
            Path directory = area.createTaskDirectory(directoryIndex, requiredBytes);
            try {
                BuildResult result = factory.buildSstables(directory);
                area.recordResult(table.id(), taskName, result);
                tracker.addStagedBytes(table.id(), StagedTable.sumDataBytes(List.of(result)));
                return result;
            } catch (RuntimeException e) {
                StagingDirectories.deleteFiles(directory, path -> false);
                throw e;
            }
        }
    }

    /** Returns the results of all tasks of {@code part}, if an earlier job has staged the same tokens. */
    Optional<List<BuildResult>> findPart(PlannedTable part) {
        return area.findPart(part.id(), () -> ReducePlanner.computePartName(part));
    }

    void recordPart(PlannedTable part, List<String> taskNames) {
        try {
            area.recordPart(part.id(), ReducePlanner.computePartName(part), taskNames);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** See {@link SkippedReplicas#acceptLoss}. */
    ImmutableRangeSet<Long> acceptLoss(PlannedTable table, List<UnreadableReplicaException> failures) {
        return skippedReplicas.acceptLoss(table, failures);
    }

    List<SkippedReplica> listLosses(TableId tableId) {
        return skippedReplicas.listLosses(tableId);
    }

    void completeBatch(int batchIndex) {
        tracker.markBatchStaged(batchIndex);
    }

    @Override
    public BuildResult obtainSstables(PlannedTable table, BuildTask task, SstableFactory factory)
            throws IOException, InterruptedException {
        String taskName = task.computeName();
        Optional<BuildResult> earlier = findResult(table, taskName);
        return earlier.isPresent()
                ? earlier.get()
                : buildResult(table, taskName, task.directoryIndex(), task.computeRequiredBytes(), factory);
    }

    @Override
    public boolean tryOmitInput(PlannedTable table, UnreadableReplicaException failure) {
        return !acceptLoss(table, List.of(failure)).isEmpty();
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
        tracker.markStaged(new StagedTable(
                table.id(),
                table.getQualifiedName(),
                requireNonNull(assignedRanges.get(table.id())),
                results,
                area.findImport(table.id()).map(StagingArea.Import::dataBytes).orElse(0L)));
    }

    @Override
    public boolean tryFailTable(PlannedTable table, TableRestoreException failure) {
        boolean isIsolated = isolation.includesStaging() && isolation.isTableFailure(failure);
        if (isIsolated) {
            LOG.error("{} continues without {}", restoreId, table.getQualifiedName(), failure);
            tracker.markStagingFailed(table.id(), String.valueOf(failure.getMessage()));
        }
        return isIsolated;
    }
}
