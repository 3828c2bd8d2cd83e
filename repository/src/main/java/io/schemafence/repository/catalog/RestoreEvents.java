package io.schemafence.repository.catalog;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of restores. {@link RestoreRules} gives their meaning, and {@link RestoreFormat} their stored form. */
public final class RestoreEvents {
    private RestoreEvents() {}

    /** An event of one restore. */
    public sealed interface RestoreEvent extends CatalogEvent {
        RestoreId id();
    }

    /**
     * Starts a restore, pins its backup and gives its lease to {@code managerId}. Refused unless the backup is listed
     * and committed.
     *
     * @param cluster the target; only its managers may take the restore over
     * @param plan a compressed {@code RestorePlan}
     */
    public record RestoreStarted(
            RestoreId id,
            BackupId backupId,
            ClusterIdentity cluster,
            String managerId,
            ByteString plan,
            RestoreScope scope,
            RestoreProgress progress)
            implements RestoreEvent {}

    /**
     * Records the progress of a running restore. Refused unless {@code managerId} holds its lease.
     *
     * @param grants the compressed grants of the replaced tables, or empty to keep the recorded ones
     */
    public record RestoreUpdated(RestoreId id, String managerId, RestoreProgress progress, ByteString grants)
            implements RestoreEvent {}

    /**
     * Ends a running restore and releases its pin.
     *
     * @param managerId must hold the lease; null for a cancellation
     * @param failure null if the restore succeeded
     * @param released if false, the lease stays until {@link RestoreReleased}
     */
    public record RestoreEnded(
            RestoreId id,
            @Nullable String managerId,
            @Nullable Reason failure,
            RestoreProgress progress,
            boolean released)
            implements RestoreEvent {}

    /** Ends the lease of a restore that has ended. Refused unless {@code managerId} holds it. */
    public record RestoreReleased(RestoreId id, String managerId) implements RestoreEvent {}

    /** Replaces the pending nodes of a completed restore. Refused unless it has any. */
    public record PendingNodesChanged(RestoreId id, List<RestoreNode> nodes, List<String> datacentersWithoutQuorum)
            implements RestoreEvent {}
}
