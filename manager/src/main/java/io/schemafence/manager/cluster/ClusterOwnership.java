package io.schemafence.manager.cluster;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.ClusterMatcher;
import io.schemafence.repository.catalog.NodeIdentity;
import io.schemafence.repository.catalog.WriterAuthorization;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Establishes whether this manager's cluster is the one that a catalog names. The manager's cluster is that of its
 * contact: the node that last listed the members. Thread-safe.
 */
public final class ClusterOwnership implements ClusterMatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterOwnership.class);

    /** {@code member} has listed {@code contact}, so the two are in one cluster. */
    private record Confirmation(NodeIdentity contact, NodeState member) {}

    private final Cluster cluster;
    private final Catalog catalog;
    private final ObjectStore store;
    private final Map<ClusterIdentity, Map<HostId, String>> backupAddressesByOwner = new ConcurrentHashMap<>();
    private volatile Optional<Confirmation> lastConfirmation = Optional.empty();

    public ClusterOwnership(Cluster cluster, Catalog catalog, ObjectStore store) {
        this.cluster = cluster;
        this.catalog = catalog;
        this.store = store;
    }

    /**
     * Calls no node if their last answers match {@code recorded}, and every node only if the contact does not.
     *
     * @throws ClusterUnavailableException if no agent answers, or the thread is interrupted
     */
    @Override
    public ClusterMatch matchCluster(ClusterIdentity recorded) {
        try {
            if (isConfirmed(recorded)) {
                return ClusterMatch.SAME;
            }
            NodeState contact = cluster.readMembers();
            return isConfirmed(recorded) ? ClusterMatch.SAME : matchView(recorded, cluster.readStates(contact));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterUnavailableException("Interrupted while identifying the cluster");
        }
    }

    /** Compares {@code view}, which must have been read after {@code recorded}. */
    public ClusterMatch matchView(ClusterIdentity recorded, ClusterView view) throws InterruptedException {
        NodeMatching matching = createMatching(recorded);
        NodeState contact = cluster.findLastContact().orElseThrow();
        Set<ClusterMatch> matches = EnumSet.of(isConfirmed(recorded) ? ClusterMatch.SAME : ClusterMatch.UNRELATED);
        for (ClusterView.Node node : view.nodes()) {
            ClusterMatch match = node.state() == null ? ClusterMatch.UNCONFIRMED : matching.matchNode(node.state());
            boolean isUnconfirmed = match == ClusterMatch.SAME
                    && !matches.contains(ClusterMatch.SAME)
                    && !confirmContact(node.member(), contact);
            matches.add(isUnconfirmed ? ClusterMatch.UNCONFIRMED : match);
        }
        return Collections.min(matches);
    }

    /** Returns, without calling a node, whether the repository is new or is known to belong to this cluster. */
    public boolean ownsRepository(CatalogState state) {
        return state.owner() == null || isConfirmed(state.owner());
    }

    /**
     * Returns the nodes that a backup's start record adds to {@code owner} or updates in it. Other nodes than {@code
     * contact} are called only if {@code owner} does not have its address.
     */
    public ClusterIdentity identifyCluster(NodeState contact, @Nullable ClusterIdentity owner)
            throws InterruptedException {
        Stream<NodeState> states;
        if (owner != null && !isConfirmed(owner)) {
            ClusterView view = cluster.readStates(contact);
            ClusterMatch match = matchView(owner, view);
            if (match == ClusterMatch.UNCONFIRMED) {
                throw new ClusterUnavailableException(WriterAuthorization.findDenial(owner, match)
                        .orElseThrow()
                        .toMessage());
            }
            states = view.getStates().stream();
        } else if (owner == null || !owner.hasAddresses()) {
            states = cluster.readStatesOfResponsiveNodes(contact).stream();
        } else {
            // Any other cached state may be older than the recorded one.
            NodeMatching matching = createMatching(owner);
            states = cluster.getLastStates(contact).stream()
                    .filter(state -> matching.isSameNode(state) || matching.matchNode(state) == ClusterMatch.UNRELATED);
        }
        return NodeMatching.createIdentity(
                contact.getClusterName(),
                Stream.concat(
                                states.filter(state -> !state.getHostId().equals(contact.getHostId())),
                                Stream.of(contact))
                        .toList());
    }

    private boolean isConfirmed(ClusterIdentity recorded) {
        return cluster.findLastContact().stream()
                .flatMap(contact -> Stream.concat(
                        Stream.of(contact),
                        lastConfirmation.stream()
                                .filter(last -> last.contact().hasSameLocation(NodeMatching.identifyNode(contact)))
                                .map(Confirmation::member)))
                .anyMatch(createMatching(recorded)::isSameNode);
    }

    /** A clone's metadata can still list the original's nodes, which answer but do not list the clone's. */
    private boolean confirmContact(ClusterMember member, NodeState contact) throws InterruptedException {
        Optional<Confirmation> confirmation = cluster.readStateWithMembers(member)
                .filter(state -> state.getMembersList().stream()
                        .anyMatch(listed -> listed.getHostId().equals(contact.getHostId())
                                && listed.getAddress().equals(contact.getAddress())))
                .map(state -> new Confirmation(NodeMatching.identifyNode(contact), state));
        if (confirmation.isPresent()) {
            lastConfirmation = confirmation;
        }
        return confirmation.isPresent();
    }

    private NodeMatching createMatching(ClusterIdentity recorded) {
        CatalogState state = catalog.getCachedState();
        if (recorded.hasAddresses() || recorded.nodes().isEmpty() || !recorded.equals(state.owner())) {
            return new NodeMatching(recorded, Map.of());
        }
        return new NodeMatching(
                recorded, backupAddressesByOwner.computeIfAbsent(recorded, owner -> readBackupAddresses(state)));
    }

    /** Format 1 has the owner's addresses only in its root manifests. */
    private Map<HostId, String> readBackupAddresses(CatalogState state) {
        for (BackupEntry backup : Lists.reverse(
                state.listBackups().stream().filter(BackupEntry::isCommitted).toList())) {
            try {
                Map<HostId, String> addresses = new HashMap<>();
                RootManifests.read(store, backup.requireResult().rootManifest())
                        .getNodesList()
                        .forEach(node -> addresses.put(
                                HostId.fromBytes(node.getNode().getHostId()),
                                node.getNode().getAddress()));
                backup.requireResult().missingNodes().forEach(node -> addresses.put(node.hostId(), node.address()));
                return addresses;
            } catch (ObjectNotFoundException | CorruptObjectException e) {
                LOGGER.warn("Cannot read the nodes' addresses from backup {}: {}", backup.id(), e.getMessage());
            }
        }
        return Map.of();
    }
}
