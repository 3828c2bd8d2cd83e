package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The events of restores. {@link RestoreRules} gives their meaning, and {@link RestoreFormat} their stored form. */
public final class RestoreEvents {
    private RestoreEvents() {}

    /**
     * Starts a restore, pins its backup and gives its lease to {@code managerId}. Refused unless the backup is listed
     * and committed.
     *
     * @param cluster the target; only its managers may take the restore over
     * @param attributes whatever another manager needs to resume; opaque to the catalog
     */
    public record RestoreStarted(
            RestoreId id, BackupId backupId, ClusterIdentity cluster, String managerId, Map<String, String> attributes)
            implements CatalogEvent {}

    /** Adds or replaces attributes of a running restore. Refused unless {@code managerId} holds its lease. */
    public record RestoreUpdated(RestoreId id, String managerId, Map<String, String> attributes)
            implements CatalogEvent {}

    /**
     * Ends a running restore and releases its pin.
     *
     * @param managerId must hold the lease; null for a cancellation, which anyone may record
     * @param failure null if the restore succeeded
     * @param attributes replace all earlier ones; they stay in every checkpoint, so they must be small
     */
    public record RestoreEnded(
            RestoreId id,
            @Nullable String managerId,
            @Nullable Reason failure,
            Map<String, String> attributes) implements CatalogEvent {}
}
