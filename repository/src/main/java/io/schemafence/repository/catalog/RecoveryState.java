package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The held backups that may have rows which the cluster lacks.
 *
 * @param adoptions one for each of a former owner's last backups that had not been restored at an adoption, oldest first
 * @param losses the unreleased losses of data
 * @param clonedFingerprints those of the former owner, from the detection of its clone until the next adoption
 */
public record RecoveryState(List<Adoption> adoptions, List<RecordedLoss> losses, List<String> clonedFingerprints) {
    static final RecoveryState EMPTY = new RecoveryState(List.of(), List.of(), List.of());

    /**
     * An adoption by a cluster that had not restored {@code backupId}.
     *
     * @param pointId the former owner's newest recovery point, if it follows the backup
     * @param adoptedPosition the adoption's record; null in a checkpoint of version 0.2.0
     * @param restoredPosition the record that ended the recovery, or null
     */
    public record Adoption(
            BackupId backupId,
            @Nullable BackupId pointId,
            @Nullable Long adoptedPosition,
            @Nullable Long restoredPosition) {
        public boolean isPending() {
            return restoredPosition == null;
        }

        /** Names the former owner's newest data, for a message. */
        public String describeSources() {
            return "The former cluster's last backup is " + backupId
                    + (pointId == null ? "" : ", and its recovery point " + pointId + " is newer");
        }

        /** Returns whether {@code earlier} is of the former owner, and {@code later} of the adopting cluster. */
        public boolean separatesSources(CatalogState state, BackupEntry earlier, BackupEntry later) {
            long position = getFirstPosition(state);
            return earlier.start().position() < position && later.start().position() >= position;
        }

        /** Returns the lowest start position of a backup or point of the adopting cluster. */
        long getFirstPosition(CatalogState state) {
            return adoptedPosition != null
                    ? adoptedPosition
                    : state.findBackup(backupId)
                            .map(backup -> backup.start().position() + 1)
                            .orElse(Long.MAX_VALUE);
        }
    }

    public RecoveryState {
        adoptions = List.copyOf(adoptions);
        clonedFingerprints = List.copyOf(clonedFingerprints);
        losses = List.copyOf(losses);
    }

    /** Returns the adoptions whose backups the owner has not restored. */
    public List<Adoption> listPendingAdoptions() {
        return adoptions.stream().filter(Adoption::isPending).toList();
    }

    /** Returns the newest of the former owner's last backups that the owner has not restored. */
    public Optional<BackupId> findUnrestoredBackup() {
        return listPendingAdoptions().stream().map(Adoption::backupId).reduce((older, newer) -> newer);
    }

    RecoveryState withAdoptions(List<Adoption> newAdoptions) {
        return new RecoveryState(newAdoptions, losses, clonedFingerprints);
    }

    RecoveryState withLosses(List<RecordedLoss> newLosses) {
        return new RecoveryState(adoptions, newLosses, clonedFingerprints);
    }
}
