package io.schemafence.manager.restore;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore as users see it.
 *
 * @param status {@code running}, {@code completed} or {@code failed}
 * @param phase the step that is running, or in which the restore ended
 * @param totalBytes the estimated size of the restored data, summed over the target nodes
 * @param restoredBytes the size of the data that the nodes have imported
 * @param safetyBackupId the backup of the tables that were replaced
 * @param reason null unless the restore failed
 */
public record RestoreView(
        RestoreId id,
        BackupId backupId,
        String status,
        RestorePhase phase,
        Instant startedAt,
        @Nullable Instant finishedAt,
        int tableCount,
        long totalBytes,
        long downloadedBytes,
        long restoredBytes,
        @Nullable BackupId safetyBackupId,
        @Nullable String reason,
        @Nullable String reasonCode,
        List<String> warnings) {
    public static final String RUNNING = "running";
    public static final String COMPLETED = "completed";
    public static final String FAILED = "failed";

    public RestoreView {
        warnings = List.copyOf(warnings);
    }
}
