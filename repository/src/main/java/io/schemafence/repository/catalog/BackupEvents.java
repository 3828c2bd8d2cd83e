package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events that start and end backups. {@link BackupRules} gives their meaning, and {@link BackupFormat} their stored form. */
public final class BackupEvents {
    private BackupEvents() {}

    /**
     * Starts a backup and gives its lease to {@code managerId}. Refused if another cluster owns the repository, a pin
     * is not retained, or the schedule slot cannot run now.
     *
     * @param pins from {@link CatalogState#selectPins}
     */
    public record BackupStarted(
            BackupId id, BackupParameters parameters, ClusterIdentity cluster, String managerId, Pins pins)
            implements CatalogEvent {}

    /**
     * Publishes a backup. Refused unless it is running, {@code managerId} holds its lease and the root manifest is its
     * own. Whatever the result's missing nodes stored for it is retained as a partial upload.
     *
     * @param reason null exactly when the status is restorable
     * @param savedNodes the nodes whose manifests the root manifest names
     * @param sessions the upload sessions whose objects it references other than through a pinned backup; each must be
     *     open or pinned
     * @param damage null unless the backup has reused an object that was found damaged while it ran
     */
    public record BackupCommitted(
            BackupId id,
            String managerId,
            BackupResult result,
            @Nullable Reason reason,
            List<HostId> savedNodes,
            List<SessionId> sessions,
            @Nullable Damage damage)
            implements CatalogEvent {
        public BackupCommitted {
            savedNodes = savedNodes.stream().sorted().toList();
            sessions = sessions.stream().distinct().sorted().toList();
        }

        /** Creates the commit of a backup that references no upload session. */
        public BackupCommitted(
                BackupId id, String managerId, BackupResult result, @Nullable Reason reason, List<HostId> savedNodes) {
            this(id, managerId, result, reason, savedNodes, List.of());
        }

        /** Creates the commit of an undamaged backup. */
        public BackupCommitted(
                BackupId id,
                String managerId,
                BackupResult result,
                @Nullable Reason reason,
                List<HostId> savedNodes,
                List<SessionId> sessions) {
            this(id, managerId, result, reason, savedNodes, sessions, null);
        }

        public BackupCommitted withDamage(@Nullable Damage newDamage) {
            return new BackupCommitted(id, managerId, result, reason, savedNodes, sessions, newDamage);
        }
    }

    /**
     * Fails a running backup.
     *
     * @param managerId must hold the lease; null for a cancellation
     * @param partialNodes the nodes whose uploads for this backup are retained for their next backup
     */
    public record BackupAborted(BackupId id, @Nullable String managerId, Reason reason, List<HostId> partialNodes)
            implements CatalogEvent {
        public BackupAborted {
            partialNodes = List.copyOf(partialNodes);
        }
    }
}
