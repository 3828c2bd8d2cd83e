package io.schemafence.repository.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A change to a repository's state. Each type states when {@link Catalog#append} refuses it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface CatalogEvent {
    /** Returns the stored name of the event's type, such as {@code backup_started}. */
    default String getTypeName() {
        return Objects.requireNonNull(getClass().getAnnotation(JsonTypeName.class))
                .value();
    }

    /**
     * Starts a backup and gives its lease to {@code managerId}. Refused if another cluster owns the repository, a pin
     * is not retained, or the schedule slot cannot run now.
     *
     * @param pins from {@link CatalogState#selectPins}
     */
    @JsonTypeName("backup_started")
    record BackupStarted(BackupId id, BackupParameters parameters, ClusterIdentity cluster, String managerId, Pins pins)
            implements CatalogEvent {}

    /**
     * Publishes a backup. Refused unless it is running, {@code managerId} holds its lease and the root manifest is its
     * own. Whatever the result's missing nodes stored for it is retained as a partial upload.
     *
     * @param reason null exactly when the status is restorable
     * @param savedNodes the nodes whose manifests the root manifest names
     */
    @JsonTypeName("backup_committed")
    record BackupCommitted(
            BackupId id,
            String managerId,
            BackupResult result,
            @Nullable Reason reason,
            List<HostId> savedNodes) implements CatalogEvent {
        public BackupCommitted {
            savedNodes = savedNodes.stream().sorted().toList();
            if ((reason == null) != (result.status() == BackupStatus.RESTORABLE)) {
                throw new IllegalArgumentException("reason " + reason + " does not fit status " + result.status());
            }
        }
    }

    /**
     * Fails a running backup.
     *
     * @param managerId must hold the lease; null for a cancellation, which anyone may record
     * @param partialNodes the nodes whose uploads for this backup are retained for their next backup
     */
    @JsonTypeName("backup_aborted")
    record BackupAborted(BackupId id, @Nullable String managerId, Reason reason, List<HostId> partialNodes)
            implements CatalogEvent {
        public BackupAborted {
            partialNodes = List.copyOf(partialNodes);
        }
    }

    /** Removes backups from the list. Refused if one of them is unknown, running or held. */
    @JsonTypeName("backups_expired")
    record BackupsExpired(List<BackupId> ids) implements CatalogEvent {
        public BackupsExpired {
            ids = ids.stream().distinct().toList();
        }
    }

    /** Protects a listed backup from expiry, or releases it. */
    @JsonTypeName("hold_changed")
    record HoldChanged(BackupId id, boolean held) implements CatalogEvent {}

    /** Adds to the known damage of a backup. Refused unless it is listed and committed. */
    @JsonTypeName("damage_found")
    record DamageFound(BackupId id, Damage damage) implements CatalogEvent {}

    /** Records that every byte of a backup was verified again, as after its objects were recovered. */
    @JsonTypeName("damage_cleared")
    record DamageCleared(BackupId id) implements CatalogEvent {}

    /** Takes over a running operation. Refused unless its lease still has {@code expectedGeneration}. */
    @JsonTypeName("lease_acquired")
    record LeaseAcquired(OperationId id, String managerId, long expectedGeneration) implements CatalogEvent {}

    /**
     * Starts a restore, pins its backup and gives its lease to {@code managerId}. Refused unless the backup is listed
     * and committed.
     *
     * @param cluster the target; only its managers may take the restore over
     * @param attributes whatever another manager needs to resume; opaque to the catalog
     */
    @JsonTypeName("restore_started")
    record RestoreStarted(
            RestoreId id, BackupId backupId, ClusterIdentity cluster, String managerId, Map<String, String> attributes)
            implements CatalogEvent {}

    /** Adds or replaces attributes of a running restore. Refused unless {@code managerId} holds its lease. */
    @JsonTypeName("restore_updated")
    record RestoreUpdated(RestoreId id, String managerId, Map<String, String> attributes) implements CatalogEvent {}

    /**
     * Ends a running restore and releases its pin.
     *
     * @param managerId must hold the lease; null for a cancellation, which anyone may record
     * @param failure null if the restore succeeded
     * @param attributes replace all earlier ones; they stay in every checkpoint, so they must be small
     */
    @JsonTypeName("restore_ended")
    record RestoreEnded(
            RestoreId id,
            @Nullable String managerId,
            @Nullable Reason failure,
            Map<String, String> attributes) implements CatalogEvent {}

    /** Pauses or resumes all schedules. */
    @JsonTypeName("schedule_pause_changed")
    record SchedulePauseChanged(boolean paused) implements CatalogEvent {}

    /** Sets the operator's cap on each node's upload rate: 0 for no cap, null to return to the configured one. */
    @JsonTypeName("rate_limit_changed")
    record RateLimitChanged(@Nullable Long bytesPerSecond) implements CatalogEvent {
        public RateLimitChanged {
            if (bytesPerSecond != null && bytesPerSecond < 0) {
                throw new IllegalArgumentException("bytesPerSecond must not be negative, but is " + bytesPerSecond);
            }
        }
    }

    /** Gives the repository to {@code cluster}, fails the running backups and holds the newest restorable one. */
    @JsonTypeName("repository_adopted")
    record RepositoryAdopted(ClusterIdentity cluster) implements CatalogEvent {}

    /**
     * Records that a cleanup deleted everything that was deletable at {@code position}.
     *
     * @param full whether it examined every object, not only those of the backups that had changed
     */
    @JsonTypeName("cleanup_finished")
    record CleanupFinished(long position, boolean full, long deletedObjectCount) implements CatalogEvent {}
}
