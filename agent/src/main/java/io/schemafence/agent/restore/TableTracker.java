package io.schemafence.agent.restore;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.AwaitRestoreRequest.Milestone;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Tracks each table through staging, release and import, which is due once the first two have happened. Thread-safe. */
final class TableTracker {
    /** The table into which staged SSTables go, an epoch at which it exists, and the restore whose mark it must have. */
    record Release(TableId targetId, Epoch epoch, Optional<RestoreId> fillingRestoreId) {}

    private final Set<TableId> tableIds;
    private final BiConsumer<StagedTable, Release> importScheduler;
    private final Map<TableId, StagedTable> unreleasedTables = new HashMap<>();
    private final Map<TableId, String> stagingFailures = new HashMap<>();
    private final Map<TableId, Release> releases = new HashMap<>();
    private final NodeRestoreProgress.Builder progress = NodeRestoreProgress.newBuilder();

    /** The staged bytes of the tables that are not complete. */
    private final Map<TableId, Long> partialBytes = new HashMap<>();

    private final BitSet stagedBatches = new BitSet();
    private boolean hasUnreportedBatch;

    /** Creates the state. {@code importScheduler} is called once for each table, and must not block. */
    TableTracker(Set<TableId> tableIds, BiConsumer<StagedTable, Release> importScheduler) {
        this.tableIds = tableIds;
        this.importScheduler = importScheduler;
        progress.setTableCount(tableIds.size());
    }

    synchronized void addStagedBytes(TableId sourceId, long byteCount) {
        partialBytes.merge(sourceId, byteCount, Long::sum);
        progress.setStagedBytes(progress.getStagedBytes() + byteCount);
    }

    /** Ends the current wait for a milestone, so that the manager can retire the batch and activate another. */
    synchronized void markBatchStaged(int batchIndex) {
        stagedBatches.set(batchIndex);
        hasUnreportedBatch = true;
        notifyAll();
    }

    synchronized void markStaged(StagedTable table) {
        long countedBytes = Objects.requireNonNullElse(partialBytes.remove(table.sourceId()), 0L);
        progress.setStagedBytes(progress.getStagedBytes() + table.getTotalBytes() - countedBytes);
        progress.setStagedTableCount(progress.getStagedTableCount() + 1);
        Release release = releases.get(table.sourceId());
        if (release == null) {
            unreleasedTables.put(table.sourceId(), table);
        } else {
            importScheduler.accept(table, release);
        }
        notifyAll();
    }

    /** Counts the table as staged, and as rejected once it is released. */
    synchronized void markStagingFailed(TableId sourceId, String reason) {
        if (stagingFailures.putIfAbsent(sourceId, reason) == null) {
            progress.setStagedTableCount(progress.getStagedTableCount() + 1);
            reportStagingFailure(sourceId);
            notifyAll();
        }
    }

    /** Nothing would show that a table without a mark, such as one of roles, is incomplete. So it fails the restore. */
    private void reportStagingFailure(TableId sourceId) {
        String reason = stagingFailures.get(sourceId);
        Release release = releases.get(sourceId);
        if (reason == null || release == null) {
            return;
        }
        if (release.fillingRestoreId().isPresent()) {
            markRejected(release.targetId(), reason);
        } else {
            markFailed(reason, AgentException.Kind.REFUSED);
        }
    }

    synchronized void releaseTable(TableId sourceId, Release release) {
        if (!tableIds.contains(sourceId)) {
            throw new IllegalArgumentException("Table " + sourceId + " is not in the staging plan");
        }
        Release earlier = releases.putIfAbsent(sourceId, release);
        if (earlier != null && !earlier.targetId().equals(release.targetId())) {
            throw new IllegalArgumentException(
                    "Table " + sourceId + " was released for " + earlier.targetId() + ", not " + release.targetId());
        }
        reportStagingFailure(sourceId);
        StagedTable table = unreleasedTables.remove(sourceId);
        if (table != null) {
            importScheduler.accept(table, release);
        }
    }

    synchronized void markImported(long byteCount) {
        progress.setImportedTableCount(progress.getImportedTableCount() + 1)
                .setImportedBytes(progress.getImportedBytes() + byteCount);
        notifyAll();
    }

    synchronized void markRejected(TableId targetId, String reason) {
        progress.putImportRejections(targetId.toString(), reason);
        notifyAll();
    }

    /** Keeps the first failure. */
    synchronized void markFailed(String message, AgentException.Kind kind) {
        if (!hasFailed()) {
            progress.setFailure(message)
                    .setRetryable(kind.isOutage())
                    .setStoreDenied(kind == AgentException.Kind.STORE_DENIED);
            notifyAll();
        }
    }

    synchronized int getReleaseCount() {
        return releases.size();
    }

    synchronized boolean hasFailed() {
        return !progress.getFailure().isEmpty();
    }

    synchronized NodeRestoreProgress.Builder awaitMilestone(Milestone milestone, Duration timeout)
            throws InterruptedException {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!hasReached(milestone) && !hasFailed() && !hasUnreportedBatch && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        hasUnreportedBatch = false;
        NodeRestoreProgress.Builder result = progress.clone()
                .setStagedBatches(ByteString.copyFrom(stagedBatches.toByteArray()))
                .setMilestoneReached(hasReached(milestone));
        if (milestone == Milestone.IMPORTED && result.getMilestoneReached() && !hasFailed()) {
            progress.getImportRejectionsMap().values().stream().findFirst().ifPresent(result::setFailure);
        }
        return result;
    }

    private boolean hasReached(Milestone milestone) {
        return switch (milestone) {
            case STAGED -> progress.getStagedTableCount() == tableIds.size();
            case IMPORTED -> progress.getImportedTableCount() + progress.getImportRejectionsCount() == releases.size();
            default -> throw new IllegalArgumentException("milestone is " + milestone);
        };
    }
}
