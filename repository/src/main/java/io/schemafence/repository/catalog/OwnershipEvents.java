package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events that decide which cluster owns the repository. {@link OwnershipRules} gives their meaning, and {@link OwnershipFormat} their stored form. */
public final class OwnershipEvents {
    private OwnershipEvents() {}

    /**
     * Gives the repository to {@code cluster}, fails the running backups and holds the newest restorable one and the recovery points.
     *
     * @param unrestoredBackupIds the former owner's newest backup of each table that {@code cluster} has not restored, oldest first
     * @param pointId the former owner's newest recovery point
     */
    public record RepositoryAdopted(
            ClusterIdentity cluster,
            List<BackupId> unrestoredBackupIds,
            @Nullable BackupId pointId) implements CatalogEvent {
        public RepositoryAdopted {
            unrestoredBackupIds = List.copyOf(unrestoredBackupIds);
        }

        public RepositoryAdopted(ClusterIdentity cluster, BackupId... unrestoredBackupIds) {
            this(cluster, List.of(unrestoredBackupIds), null);
        }
    }

    /** Replaces the owner's nodes. Refused unless {@code cluster} keeps one of them at its location. */
    public record OwnerNodesChanged(ClusterIdentity cluster) implements CatalogEvent {}

    /** Has the effects of an adoption by a cluster without nodes, so every cluster is refused until one adopts. */
    public record CloneDetected() implements CatalogEvent {}
}
