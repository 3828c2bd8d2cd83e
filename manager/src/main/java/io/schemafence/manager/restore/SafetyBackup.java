package io.schemafence.manager.restore;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Reason;
import java.time.Duration;
import java.util.List;

/** Backs up the tables that a restore replaces. Its IDs derive from the restore's, so a successor awaits the same backup. */
final class SafetyBackup {
    /** With more tables than this, the backup selects their keyspaces, since the number of globs is limited. */
    static final int MAX_TABLE_GLOB_COUNT = 500;

    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final RestoreDependencies dependencies;
    private final EventLoop loop;
    private final RestoreId restoreId;

    SafetyBackup(RestoreDependencies dependencies, EventLoop loop, RestoreId restoreId) {
        this.dependencies = dependencies;
        this.loop = loop;
        this.restoreId = restoreId;
    }

    /** Returns a backup that holds all rows of the tables that {@code replaced} replace. */
    BackupId backUpTables(List<TablePlan> replaced) throws InterruptedException {
        List<String> globs = replaced.stream()
                .map(table -> TableName.of(table.getTarget()))
                .map(table -> replaced.size() > MAX_TABLE_GLOB_COUNT ? table.keyspace() + ".*" : table.toString())
                .distinct()
                .toList();
        for (int attempt = 1; ; attempt++) {
            BackupEntry backup = runBackup(deriveId(attempt), new TableSelection(globs, List.of()));
            if (backup.holdsAllRows()) {
                return backup.id();
            }
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw new TargetChangedException(
                        "The backup " + backup.id() + " of the tables to replace is " + backup.getStatus() + " ("
                                + backup.findReason().map(Reason::message).orElse("see `schemafence show`")
                                + "); --skip-safety-backup replaces them without one");
            }
        }
    }

    private BackupEntry runBackup(BackupId id, TableSelection selection) throws InterruptedException {
        dependencies.backups().startBackup(new BackupRequest(restoreId.value(), selection, false, id, null));
        while (dependencies.catalog().read().getBackup(id).isRunning()) {
            LoopFutures.awaitDelay(loop, POLL_INTERVAL);
        }
        return dependencies.catalog().getCachedState().getBackup(id);
    }

    private BackupId deriveId(int attempt) {
        String timestamp = Splitter.on('-').splitToList(restoreId.value()).get(1);
        return BackupId.parse(timestamp + "-"
                + Hashing.sha256()
                        .hashUnencodedChars(restoreId + "/" + attempt)
                        .toString()
                        .substring(0, 6));
    }
}
