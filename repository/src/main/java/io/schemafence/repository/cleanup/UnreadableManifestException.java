package io.schemafence.repository.cleanup;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.store.StoreException;

/** Cleanup cannot tell what a retained backup references. */
final class UnreadableManifestException extends StoreException {
    private final transient BackupId backupId;

    UnreadableManifestException(BackupId backupId, StoreException cause) {
        super(
                "Cleanup stopped at a manifest of backup " + backupId
                        + "; recover the object or expire that backup, which recovery points can pin until continuous.window has passed",
                cause);
        this.backupId = backupId;
    }

    BackupId getBackupId() {
        return backupId;
    }
}
