package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows of one restore.
 *
 * @param cluster the target; its fingerprints are dropped when the restore ends
 * @param end null while the restore runs
 * @param failure null unless the restore failed or was cancelled
 */
public record RestoreEntry(
        RestoreId id,
        BackupId backupId,
        ClusterIdentity cluster,
        RecordHeader start,
        @Nullable RecordHeader end,
        @Nullable Reason failure,
        Map<String, String> attributes) {
    public RestoreEntry {
        attributes = Collections.unmodifiableMap(new TreeMap<>(attributes));
    }

    public boolean isRunning() {
        return end == null;
    }
}
