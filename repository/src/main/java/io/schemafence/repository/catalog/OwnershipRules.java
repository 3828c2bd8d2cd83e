package io.schemafence.repository.catalog;

/** Validates and applies what records say about the cluster that owns the repository. */
final class OwnershipRules {
    private static final Reason ADOPTED =
            new Reason(ReasonCode.REPOSITORY_ADOPTED, "The repository was adopted while the backup ran");

    private OwnershipRules() {}

    static void validateAdoption(CatalogState state, OwnershipEvents.RepositoryAdopted event) {
        checkIdentity(event.cluster());
    }

    static void applyAdoption(Transition next, OwnershipEvents.RepositoryAdopted event) {
        BackupRules.endAllWriters(next, ADOPTED);
        next.backups.values().stream()
                .map(backup -> backup.parameters().selection())
                .distinct()
                .flatMap(selection -> next.before.findNewestRestorable(selection).stream())
                .forEach(backup -> next.holds.add(backup.id()));
        new BackupHistory(next.before).listNewestOfEachTable().forEach(backup -> next.holds.add(backup.id()));
        next.owner = event.cluster();
        next.managerPolicies.clear();
        // Host IDs repeat across clusters, so nothing that the old cluster stored is offered for reuse.
        next.memberSince.clear();
    }

    /** Refuses unless {@code cluster} may start a backup. */
    static void validateClaim(CatalogState state, ClusterIdentity cluster) {
        checkIdentity(cluster);
        ClusterIdentity owner = state.owner();
        if (owner != null && !owner.isSameCluster(cluster)) {
            throw new CatalogRefusalException(
                    Refusal.FOREIGN_CLUSTER,
                    "The repository belongs to another cluster (named '" + owner.name()
                            + "'). Use a different prefix, or,"
                            + " if this cluster replaces that one, run `schemafence repository adopt`");
        }
    }

    static void applyClaim(Transition next, ClusterIdentity cluster) {
        ClusterIdentity owner = next.owner;
        next.owner = owner == null ? cluster : cluster.addNodes(owner);
    }

    private static void checkIdentity(ClusterIdentity cluster) {
        if (cluster.nodeFingerprints().isEmpty()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE,
                    "Cluster '" + cluster.name() + "' cannot be identified, because none of its nodes is reachable");
        }
    }
}
