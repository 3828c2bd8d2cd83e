package io.schemafence.repository.catalog;

import java.util.List;
import java.util.Map;

/** Validates and applies what records say about the cluster that owns the repository. */
final class OwnershipRules {
    private static final Reason ADOPTED =
            new Reason(ReasonCode.REPOSITORY_ADOPTED, "The repository was adopted while the backup ran");

    private static final Reason CLONE_DETECTED = new Reason(
            ReasonCode.REPOSITORY_ADOPTED,
            "Two running clusters had the same disks and addresses while the backup ran");

    private OwnershipRules() {}

    static void validateAdoption(CatalogState state, OwnershipEvents.RepositoryAdopted event) {
        checkIdentity(event.cluster());
        event.unrestoredBackupIds().forEach(state::checkRetained);
    }

    static void applyAdoption(Transition next, OwnershipEvents.RepositoryAdopted event) {
        replaceOwner(next, event.cluster(), ADOPTED);
        RecoveryRules.applyAdoption(next, event);
    }

    static void applyNodeChange(Transition next, OwnershipEvents.OwnerNodesChanged event) {
        next.owner = event.cluster();
    }

    static void applyCloneDetection(Transition next, OwnershipEvents.CloneDetected event) {
        replaceOwner(next, new ClusterIdentity("", List.of()), CLONE_DETECTED);
        next.recovery = new RecoveryState(
                next.recovery.adoptions(), next.recovery.losses(), next.before.listOwnerFingerprints());
    }

    private static void replaceOwner(Transition next, ClusterIdentity owner, Reason reason) {
        BackupRules.endAllWriters(next, reason);
        next.backups.values().stream()
                .map(backup -> backup.parameters().selection())
                .distinct()
                .flatMap(selection -> next.before.findNewestRestorable(selection).stream())
                .forEach(backup -> next.holds.add(backup.id()));
        new BackupHistory(next.before).listNewestOfEachTable().forEach(backup -> next.holds.add(backup.id()));
        PointRules.applyHold(next, true);
        next.owner = owner;
        Map<String, ManagerPolicy> policies = Map.copyOf(next.managerPolicies);
        next.managerPolicies.clear();
        policies.forEach((name, policy) ->
                next.managerPolicies.put(ManagerPolicy.toInheritedName(name, next.header.position()), policy));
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
        next.owner = owner == null ? cluster : owner.addNodes(cluster);
    }

    private static void checkIdentity(ClusterIdentity cluster) {
        if (cluster.nodes().isEmpty()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE,
                    "Cluster '" + cluster.name() + "' cannot be identified, because none of its nodes is reachable");
        }
    }
}
