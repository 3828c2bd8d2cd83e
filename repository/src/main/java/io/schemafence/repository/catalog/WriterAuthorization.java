package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.RestoreId;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides which cluster may append an event. A type that this class does not name is reserved for the owner. */
public final class WriterAuthorization {
    private static final String REMEDY =
            "If this cluster is the one to back up here, run `schemafence repository adopt`; otherwise give it another prefix";

    private static final String UNRELATED_REMEDY =
            "If this cluster replaces that one and lacks its data, first run `schemafence restore latest-point --roles`, or `schemafence restore latest --roles` if there is no recovery point. Then run `schemafence repository adopt`. Give any other cluster another prefix";

    private WriterAuthorization() {}

    /** Why a cluster is not the owner, and what its operator can do. */
    public record Denial(String reason, String remedy) {
        public String toMessage() {
            return reason + ". " + remedy;
        }
    }

    /** Returns why a cluster that has {@code match} with {@code owner} may not act as the owner, or empty if it may. */
    public static Optional<Denial> findDenial(ClusterIdentity owner, ClusterMatch match) {
        String reason = switch (match != ClusterMatch.SAME && owner.nodes().isEmpty() ? ClusterMatch.FORKED : match) {
            case SAME -> null;
            case FORKED ->
                "Two running clusters have the same disks and addresses, so neither owns the repository, and its newest backup may be the clone's";
            case ROLLED_BACK ->
                "This cluster's disks are older copies of those of the repository's owner: it is a clone, or was rolled back";
            case RELOCATED ->
                "This cluster has the node fingerprints of the repository's owner, but no reachable node has its recorded address, machine and files: it is a clone, or all of its nodes have moved";
            case UNCONFIRMED ->
                "Some nodes are unreachable, and the repository knows none of the others, so this cluster is refused until a known node returns";
            case UNRELATED ->
                "The repository belongs to another cluster (named '" + owner.name()
                        + "'), so this one can only restore from it";
        };
        return Optional.ofNullable(reason)
                .map(text -> new Denial(
                        text, match == ClusterMatch.UNRELATED && !owner.nodes().isEmpty() ? UNRELATED_REMEDY : REMEDY));
    }

    static void checkWriter(CatalogState state, CatalogEvent event, ClusterMatcher writer) {
        if (isOpenToEveryCluster(event)) {
            return;
        }
        if (event instanceof OwnershipEvents.CloneDetected) {
            if (state.owner() == null || writer.matchCluster(state.owner()) != ClusterMatch.FORKED) {
                throw new CatalogRefusalException(
                        Refusal.FOREIGN_CLUSTER, "The repository's owner is no clone of this cluster");
            }
            return;
        }
        Optional<RestoreId> restoreId = findRestoreId(event);
        if (restoreId.isEmpty()) {
            checkOwner(state, writer);
        } else {
            // The event's own rule refuses a restore that is unknown, or has finished and dropped its nodes.
            state.findRestore(restoreId.get()).ifPresent(restore -> checkRestoreWriter(state, event, restore, writer));
        }
    }

    static void checkOwner(CatalogState state, ClusterMatcher writer) {
        Optional.ofNullable(state.owner())
                .flatMap(owner -> findDenial(owner, writer.matchCluster(owner)))
                .ifPresent(denial -> {
                    throw new CatalogRefusalException(Refusal.FOREIGN_CLUSTER, denial.toMessage());
                });
    }

    /** The owner may cancel any restore, because the pin of a deleted target would otherwise stay for ever. */
    private static void checkRestoreWriter(
            CatalogState state, CatalogEvent event, RestoreEntry restore, ClusterMatcher writer) {
        Stream<ClusterIdentity> authorized = Stream.concat(
                Stream.ofNullable(event instanceof RestoreEvents.RestoreEnded ? state.owner() : null),
                Stream.of(restore.cluster()));
        if (!restore.cluster().nodes().isEmpty()
                && authorized.noneMatch(cluster -> writer.matchCluster(cluster) == ClusterMatch.SAME)) {
            throw new CatalogRefusalException(
                    Refusal.FOREIGN_CLUSTER,
                    "Restore " + restore.id() + " runs in another cluster (named '"
                            + restore.cluster().name() + "')");
        }
    }

    /** {@code verify} and {@code repository repair} run without a cluster, and record only what the store shows. */
    private static boolean isOpenToEveryCluster(CatalogEvent event) {
        return event instanceof OwnershipEvents.RepositoryAdopted
                || event instanceof RestoreEvents.RestoreStarted
                || event instanceof DamageEvents.DamageFound
                || event instanceof DamageEvents.DamageCleared
                || event instanceof RepairEvents.CatalogRepaired
                || event instanceof RepairEvents.RecordLost;
    }

    private static Optional<RestoreId> findRestoreId(CatalogEvent event) {
        if (event instanceof RestoreEvents.RestoreEvent restoreEvent) {
            return Optional.of(restoreEvent.id());
        } else if (event instanceof ControlEvents.LeaseAcquired lease && lease.id() instanceof RestoreId id) {
            return Optional.of(id);
        }
        return Optional.empty();
    }
}
