package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A range of each of {@code keyspaces} has had no intact replica. It lasts until {@code heldId} is released.
 *
 * @param heldId a last backup from before the loss, or the last recovery point if no backup has those keyspaces
 * @param pointId the last recovery point between that backup and the loss
 * @param position the start position of the last source before the loss; null if a commit of format 4 or earlier reported it
 */
public record RecordedLoss(
        BackupId heldId,
        @Nullable BackupId pointId,
        @Nullable Long position,
        List<String> keyspaces) {
    public RecordedLoss {
        keyspaces = List.copyOf(keyspaces);
    }

    /** Returns the newest source with the lost rows. */
    public BackupId getSourceId() {
        return pointId == null ? heldId : pointId;
    }

    /** Returns whether {@code source} may lack the lost rows. */
    public boolean precedesSource(CatalogState state, BackupEntry source) {
        long lastPosition = position != null
                ? position
                : state.findBackup(heldId)
                        .map(backup -> backup.start().position())
                        .orElse(0L);
        if (source.start().position() != lastPosition) {
            return source.start().position() > lastPosition;
        }
        // Recovery points have the position of the last record before them.
        return state.findSeriesOfPoint(source.id()).isPresent()
                && (pointId == null || source.id().compareTo(pointId) > 0);
    }

    RecordedLoss withKeyspaces(List<String> newKeyspaces) {
        return new RecordedLoss(heldId, pointId, position, newKeyspaces);
    }
}
