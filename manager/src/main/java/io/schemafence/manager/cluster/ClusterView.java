package io.schemafence.manager.cluster;

import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.ClusterIdentity;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cluster's members according to one node, and what each member's agent says. */
public record ClusterView(String clusterName, String partitioner, List<Node> nodes) {
    public ClusterView {
        nodes = List.copyOf(nodes);
    }

    /** One member. Exactly one of {@code state} and {@code error} is null. */
    public record Node(
            ClusterMember member,
            String endpoint,
            @Nullable NodeState state,
            @Nullable String error) {
        public HostId getHostId() {
            return HostId.fromBytes(member.getHostId());
        }
    }

    /** Returns false for a member that has only registered, and so has never owned a token. */
    public static boolean mayHoldData(ClusterMember member) {
        return !member.getState().equals("REGISTERED");
    }

    /** Returns the states of the reachable nodes. */
    public List<NodeState> getStates() {
        return nodes.stream().map(Node::state).filter(Objects::nonNull).toList();
    }

    public ClusterIdentity getIdentity() {
        return NodeMatching.createIdentity(clusterName, getStates());
    }
}
