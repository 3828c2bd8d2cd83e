package io.schemafence.repository.catalog;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Identifies a cluster by its nodes' disks and their locations, because cluster names and host IDs repeat across clusters.
 *
 * @param name for messages only
 * @param nodes one for each fingerprint, sorted by it
 */
public record ClusterIdentity(String name, List<NodeIdentity> nodes) {
    public ClusterIdentity {
        nodes = List.copyOf(nodes.stream()
                .collect(Collectors.toMap(
                        NodeIdentity::fingerprint, node -> node, NodeIdentity::updateFrom, TreeMap::new))
                .values());
    }

    /** Returns an identity as format 1 stores it. */
    public static ClusterIdentity ofFingerprints(String name, List<String> fingerprints) {
        return new ClusterIdentity(
                name, fingerprints.stream().map(NodeIdentity::ofFingerprint).toList());
    }

    /** Returns whether a node of this identity is at the same location in {@code other}. */
    public boolean isSameCluster(ClusterIdentity other) {
        Map<String, NodeIdentity> nodesByFingerprint = indexNodes();
        return other.nodes.stream().anyMatch(node -> {
            NodeIdentity known = nodesByFingerprint.get(node.fingerprint());
            return known != null && known.hasSameLocation(node);
        });
    }

    /** Returns the nodes by fingerprint. */
    public Map<String, NodeIdentity> indexNodes() {
        return Maps.uniqueIndex(nodes, NodeIdentity::fingerprint);
    }

    /** Returns false for an identity that format 1 stored, and for one without nodes. */
    public boolean hasAddresses() {
        return nodes.stream().anyMatch(node -> node.address() != null);
    }

    /** Adds or updates the nodes of {@code newer}. Nodes without an address are dropped, because any clone matches them. */
    public ClusterIdentity addNodes(ClusterIdentity newer) {
        return newer.hasAddresses() && !hasAddresses()
                ? newer
                : new ClusterIdentity(
                        newer.name,
                        Stream.concat(nodes.stream(), newer.nodes.stream()).toList());
    }
}
