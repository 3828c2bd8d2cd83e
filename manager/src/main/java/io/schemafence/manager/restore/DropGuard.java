package io.schemafence.manager.restore;

import com.google.common.collect.Maps;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.manager.restore.schema.TargetSchema;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ensures that a safety backup holds all rows of each replaced table at the time of its drop. */
final class DropGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(DropGuard.class);
    private static final int MAX_REPEAT_COUNT = 3;

    private final RestoreId id;
    private final SafetyBackup backups;
    private final BlockedNodes blockedNodes;
    private final TargetSchema schema;
    private final ProgressTracker progress;
    private final Runnable ownershipCheck;

    /** Null until this manager has taken one. Nobody has watched the write block since a former manager stopped. */
    private SafetyBackup.@Nullable Result lastBackup;

    /** Creates the guard of restore {@code id}. {@code ownershipCheck} throws if this manager must not continue it. */
    DropGuard(
            RestoreDependencies dependencies,
            RestoreId id,
            TargetNodes nodes,
            TargetSchema schema,
            ProgressTracker progress,
            Runnable ownershipCheck) {
        this.id = id;
        this.schema = schema;
        this.progress = progress;
        this.ownershipCheck = ownershipCheck;
        backups = new SafetyBackup(dependencies, nodes, schema, id);
        blockedNodes = new BlockedNodes(nodes);
    }

    /** Takes and records a safety backup. See {@link SafetyBackup#backUpTables} for the parameters. */
    void takeSafetyBackup(List<TablePlan> replaced, OperationRunner.Task finalWait) throws InterruptedException {
        progress.startSafetyBackup();
        try {
            SafetyBackup.Result backup = backups.backUpTables(replaced, finalWait);
            if (replaced.size() == schema.getReplacedTables().size()) {
                progress.recordSafetyBackup(backup);
            } else {
                backup.warning().ifPresent(progress::addWarning);
                progress.recordWarning("The write block was interrupted after the first drop, so the " + replaced.size()
                        + " remaining tables were saved again in backup " + backup.id()
                        + ". To undo the restore, run `schemafence restore " + backup.id()
                        + " --replace` after the undo command");
            }
            schema.guardDrops(backup.blockEpoch());
            lastBackup = backup;
        } finally {
            progress.finishSafetyBackup();
        }
    }

    /**
     * Returns once {@code dropping} may be dropped. If rows may have arrived since the last safety backup, it first saves all
     * undropped tables again.
     *
     * @throws TargetChangedException if no further table may be dropped
     */
    void confirmDrops(List<TablePlan> dropping) throws InterruptedException {
        for (int repeatCount = 0; ; repeatCount++) {
            Optional<String> problem = findInterruption(dropping);
            if (problem.isEmpty()) {
                return;
            }
            List<TablePlan> remaining = schema.listPendingDrops();
            if (remaining.isEmpty()) {
                return;
            }
            if (repeatCount == MAX_REPEAT_COUNT) {
                throw new TargetChangedException(problem.get());
            }
            LOGGER.warn("{} repeats its safety backup before a drop: {}", id, problem.get());
            ownershipCheck.run();
            try {
                takeSafetyBackup(remaining, ownershipCheck::run);
            } catch (TargetChangedException e) {
                // A delayed drop of a former manager may have arrived meanwhile.
                if (schema.listPendingDrops().equals(remaining)) {
                    throw e;
                }
            }
        }
    }

    /** A node that the backup lacks is ignored, because the backup's warning names it. */
    private Optional<String> findInterruption(List<TablePlan> dropping) throws InterruptedException {
        SafetyBackup.Result backup = lastBackup;
        if (backup == null) {
            return Optional.of("No manager has watched the write block since the safety backup");
        }
        Map<HostId, String> blockIds = Maps.filterKeys(
                blockedNodes.confirmBlock(backup.blockEpoch(), dropping), backup.blockIds()::containsKey);
        Optional<String> problem = blockedNodes
                .findInterruption(backup.blockIds(), blockIds)
                .or(() -> blockedNodes.findUnblockedQuorum(blockIds.keySet()));
        if (problem.isEmpty()) {
            blockedNodes.findWarning(blockIds.keySet()).ifPresent(progress::addWarning);
        }
        return problem;
    }
}
