package io.schemafence.repository.catalog;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Identifies a cluster by its nodes' disks, because cluster names and host IDs repeat across clusters.
 *
 * @param name for messages only
 * @param nodeFingerprints a random value from each reachable node's data directory
 */
public record ClusterIdentity(String name, List<String> nodeFingerprints) {
    public ClusterIdentity {
        nodeFingerprints = nodeFingerprints.stream().distinct().sorted().toList();
    }

    /** Returns whether the two identities have a node in common. */
    public boolean isSameCluster(ClusterIdentity other) {
        return !Collections.disjoint(new HashSet<>(nodeFingerprints), other.nodeFingerprints);
    }

    ClusterIdentity addNodes(ClusterIdentity other) {
        return new ClusterIdentity(
                name,
                Stream.concat(nodeFingerprints.stream(), other.nodeFingerprints.stream())
                        .toList());
    }
}
