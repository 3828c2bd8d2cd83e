package io.schemafence.repository.cleanup;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.store.StoreException;

/** Cleanup cannot tell what a retained backup references. */
final class UnreadableManifestException extends StoreException {
    private final transient BackupId backupId;

    UnreadableManifestException(BackupId backupId, StoreException cause) {
        super(
                "Cleanup stopped at a manifest of backup " + backupId + "; recover the object or expire that backup",
                cause);
        this.backupId = backupId;
    }

    /** For a manifest of a recovery point that is read in place of the expired backup {@code backupId}. */
    UnreadableManifestException(BackupId backupId, SessionId seriesId, StoreException cause) {
        super(
                "Cleanup stopped at a manifest of the recovery points of series " + seriesId
                        + ", which build on the unreadable backup " + backupId
                        + "; recover the object or wait until those points have expired",
                cause);
        this.backupId = backupId;
    }

    BackupId getBackupId() {
        return backupId;
    }
}
