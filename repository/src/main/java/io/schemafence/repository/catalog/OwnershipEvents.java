package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import org.jspecify.annotations.Nullable;

/** The events that decide which cluster owns the repository. {@link OwnershipRules} gives their meaning, and {@link OwnershipFormat} their stored form. */
public final class OwnershipEvents {
    private OwnershipEvents() {}

    /**
     * Gives the repository to {@code cluster}, fails the running backups and holds the newest restorable one and the recovery points.
     *
     * @param unrestoredBackupId the former owner's last backup, if {@code cluster} has not restored it
     */
    public record RepositoryAdopted(
            ClusterIdentity cluster, @Nullable BackupId unrestoredBackupId) implements CatalogEvent {
        public RepositoryAdopted(ClusterIdentity cluster) {
            this(cluster, null);
        }
    }

    /** Replaces the owner's nodes. Refused unless {@code cluster} keeps one of them at its location. */
    public record OwnerNodesChanged(ClusterIdentity cluster) implements CatalogEvent {}

    /** Has the effects of an adoption by a cluster without nodes, so every cluster is refused until one adopts. */
    public record CloneDetected() implements CatalogEvent {}
}
