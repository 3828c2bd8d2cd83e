package io.schemafence.manager.restore;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.manager.restore.schema.TargetSchema;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocks writes to the tables that a restore replaces and backs them up, until one block has lasted for a whole backup. */
final class SafetyBackup {
    /** With more tables than this, the backup selects their keyspaces, since the number of globs is limited. */
    static final int MAX_TABLE_GLOB_COUNT = 500;

    private static final Logger LOGGER = LoggerFactory.getLogger(SafetyBackup.class);
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /**
     * The backup {@code id} holds the rows of each table that has not been altered after {@code blockEpoch}.
     *
     * @param blockIds those of the nodes that were blocked and saved
     */
    record Result(BackupId id, Epoch blockEpoch, Map<HostId, String> blockIds, Optional<String> warning) {}

    private final RestoreDependencies dependencies;
    private final EventLoop loop;
    private final RestoreId restoreId;
    private final TargetSchema schema;
    private final BlockedNodes blockedNodes;

    SafetyBackup(RestoreDependencies dependencies, TargetNodes nodes, TargetSchema schema, RestoreId restoreId) {
        this.dependencies = dependencies;
        this.schema = schema;
        this.restoreId = restoreId;
        loop = nodes.getLoop();
        blockedNodes = new BlockedNodes(nodes);
    }

    /**
     * Saves the tables that {@code replaced} replace.
     *
     * @param finalWait the caller's last wait before the drop, after which the block is confirmed again
     */
    Result backUpTables(List<TablePlan> replaced, OperationRunner.Task finalWait) throws InterruptedException {
        List<String> globs = replaced.stream()
                .map(table -> TableName.of(table.getTarget()))
                .map(table -> replaced.size() > MAX_TABLE_GLOB_COUNT ? table.keyspace() + ".*" : table.toString())
                .distinct()
                .toList();
        blockedNodes.awaitEnoughNodes();
        for (int attempt = 1; ; attempt++) {
            Epoch epoch = schema.blockWrites(replaced);
            LOGGER.info("{} has blocked writes at epoch {}", restoreId, epoch.value());
            // The next backup reuses the uploads of an earlier manager's.
            awaitBackups(backup -> backup.start().actor().equals(restoreId.value()));
            Map<HostId, String> blockIdsBefore = blockedNodes.confirmBlock(epoch, List.of());
            BackupEntry backup = runBackup(new TableSelection(globs, List.of()));
            Optional<String> problem = findMissingRows(backup);
            if (problem.isEmpty()) {
                finalWait.run();
                Map<HostId, String> blockIds = blockedNodes.confirmBlock(epoch, List.of());
                Set<HostId> saved = Sets.difference(
                        blockIds.keySet(), Set.copyOf(backup.requireResult().getMissingHostIds()));
                problem = schema.findDropRejection(replaced, epoch)
                        .or(() -> blockedNodes.findInterruption(blockIdsBefore, blockIds))
                        .or(() -> blockedNodes.findUnblockedQuorum(saved));
                if (problem.isEmpty()) {
                    return new Result(
                            backup.id(),
                            epoch,
                            Maps.filterKeys(blockIds, saved::contains),
                            blockedNodes.findWarning(saved));
                }
            }
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw new TargetChangedException(problem.get());
            }
            LOGGER.warn("{} repeats its safety backup: {}", restoreId, problem.get());
        }
    }

    private static Optional<String> findMissingRows(BackupEntry backup) {
        return backup.holdsAllRows()
                ? Optional.empty()
                : Optional.of("The backup " + backup.id() + " of the tables to replace is " + backup.getStatus() + " ("
                        + backup.findReason().map(Reason::message).orElse("see `schemafence show`")
                        + "); --skip-safety-backup replaces them without one");
    }

    /** Returns a backup that started after this call did. An earlier manager's backup may precede the current block. */
    private BackupEntry runBackup(TableSelection selection) throws InterruptedException {
        BackupId id = deriveId(dependencies.catalog().read().position());
        dependencies.backups().startBackup(new BackupRequest(restoreId.value(), selection, false, id, null));
        awaitBackups(backup -> backup.id().equals(id));
        return dependencies.catalog().getCachedState().getBackup(id);
    }

    private void awaitBackups(Predicate<BackupEntry> filter) throws InterruptedException {
        while (dependencies.catalog().read().backups().values().stream()
                .filter(filter)
                .anyMatch(BackupEntry::isRunning)) {
            LoopFutures.awaitDelay(loop, POLL_INTERVAL);
        }
    }

    private BackupId deriveId(long catalogPosition) {
        String timestamp = Splitter.on('-').splitToList(restoreId.value()).get(1);
        return BackupId.parse(timestamp + "-"
                + Hashing.sha256()
                        .hashUnencodedChars(restoreId + "@" + catalogPosition)
                        .toString()
                        .substring(0, 6));
    }
}
