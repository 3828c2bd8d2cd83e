package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import java.util.Collections;
import java.util.List;

/** Everything under {@code nodes/HOST_ID/BACKUP_ID/} for the nodes without which a backup ended. */
public record PartialUpload(BackupId backupId, List<HostId> hostIds) {
    public PartialUpload {
        hostIds = hostIds.stream().distinct().sorted().toList();
    }

    /** Returns whether the upload of {@code hostId} is included. */
    public boolean containsHost(HostId hostId) {
        return Collections.binarySearch(hostIds, hostId) >= 0;
    }
}
