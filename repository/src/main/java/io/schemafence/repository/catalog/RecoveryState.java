package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The held backups that may have rows which the cluster lacks. Releasing a backup removes it from here.
 *
 * @param adoption the newest adoption that preceded the restore of the former owner's data
 * @param lostKeyspaces by backup, the keyspaces of which a range later lost every replica
 */
public record RecoveryState(@Nullable Adoption adoption, Map<BackupId, List<String>> lostKeyspaces) {
    static final RecoveryState EMPTY = new RecoveryState(null, Map.of());

    /**
     * An adoption by a cluster that had not restored {@code backupId}.
     *
     * @param restoredPosition the record that ended the recovery, or null
     */
    public record Adoption(BackupId backupId, @Nullable Long restoredPosition) {}

    public RecoveryState {
        lostKeyspaces = CatalogState.copyInOrder(lostKeyspaces);
    }

    /** Returns the former owner's last backup, if the owner has not restored it. */
    public Optional<BackupId> findUnrestoredBackup() {
        return findUnrestoredBackupAt(Long.MAX_VALUE);
    }

    /** Returns the former owner's last backup, if the owner had not restored it at catalog {@code position}. */
    public Optional<BackupId> findUnrestoredBackupAt(long position) {
        return Optional.ofNullable(adoption)
                .filter(last -> last.restoredPosition() == null || position < last.restoredPosition())
                .map(Adoption::backupId);
    }

    RecoveryState withAdoption(@Nullable Adoption newAdoption) {
        return new RecoveryState(newAdoption, lostKeyspaces);
    }
}
