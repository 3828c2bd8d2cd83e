package io.schemafence.manager.cluster;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.OwnershipEvents;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the catalog's owner current between backups, so that a cluster whose nodes all move or are replaced one at a
 * time stays the owner. Also records that a clone has taken the owner's identity.
 */
public final class OwnerRecorder {
    /** Shorter than the restart of a node. */
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);

    /** Applies where every poll would call every node. */
    private static final Duration NON_OWNER_POLL_INTERVAL = Duration.ofSeconds(15);

    private final Cluster cluster;
    private final ClusterOwnership ownership;
    private final Catalog catalog;
    private final String managerId;

    public OwnerRecorder(Cluster cluster, ClusterOwnership ownership, Catalog catalog, String managerId) {
        this.cluster = cluster;
        this.ownership = ownership;
        this.catalog = catalog;
        this.managerId = managerId;
    }

    /** Appends a record if the nodes have changed, and returns the delay after which to call this again. */
    public Duration recordChanges() throws InterruptedException {
        ClusterIdentity owner = catalog.getCachedState().owner();
        if (owner == null) {
            return POLL_INTERVAL;
        }
        try {
            NodeState contact = cluster.readMembers();
            ClusterMatch match = ownership.matchCluster(owner);
            if (match == ClusterMatch.FORKED) {
                appendUnlessOwnerChanged(owner, new OwnershipEvents.CloneDetected());
            } else if (match == ClusterMatch.SAME && owner.hasAddresses()) {
                recordNodes(owner, contact);
            }
            return match == ClusterMatch.SAME ? POLL_INTERVAL : NON_OWNER_POLL_INTERVAL;
        } catch (ClusterUnavailableException e) {
            // The status reports an unreachable cluster, and a backoff would miss the first node that returns.
            return POLL_INTERVAL;
        }
    }

    private void recordNodes(ClusterIdentity owner, NodeState contact) throws InterruptedException {
        NodeMatching matching = new NodeMatching(owner, Map.of());
        Set<ByteString> unchangedHostIds = cluster.getLastStates(contact).stream()
                .filter(matching::isSameNode)
                .map(NodeState::getHostId)
                .collect(Collectors.toSet());
        List<ClusterMember> otherMembers = contact.getMembersList().stream()
                .filter(member -> member.getAlive() && !unchangedHostIds.contains(member.getHostId()))
                .toList();
        List<NodeState> changedNodes = cluster.readStates(contact, otherMembers, POLL_INTERVAL).getStates().stream()
                .filter(state -> !matching.isSameNode(state))
                .toList();
        Set<String> addresses =
                contact.getMembersList().stream().map(ClusterMember::getAddress).collect(Collectors.toSet());
        ClusterIdentity current = new ClusterIdentity(
                        owner.name(),
                        owner.nodes().stream()
                                .filter(node -> addresses.contains(node.address()))
                                .toList())
                .addNodes(NodeMatching.createIdentity(owner.name(), changedNodes));
        // Only a change removes former members: two managers whose contacts differ in epoch would otherwise alternate.
        if (!changedNodes.isEmpty() && owner.isSameCluster(current)) {
            appendUnlessOwnerChanged(owner, new OwnershipEvents.OwnerNodesChanged(current));
        }
    }

    private void appendUnlessOwnerChanged(ClusterIdentity owner, CatalogEvent event) {
        catalog.appendIfPresent(
                managerId, state -> owner.equals(state.owner()) ? Optional.of(event) : Optional.empty());
    }
}
