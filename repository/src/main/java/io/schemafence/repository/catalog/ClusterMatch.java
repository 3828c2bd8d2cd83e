package io.schemafence.repository.catalog;

/** How a running cluster relates to a recorded {@link ClusterIdentity}. The first value that any node has applies. */
public enum ClusterMatch {
    /** A node is at its recorded location, and its disk continues the recorded history. */
    SAME,
    /** A node still runs the plugin instance that the record says has ended, so the record came from a copy of it. */
    FORKED,
    /** A node is at its recorded location, but its disk lacks the recorded history. */
    ROLLED_BACK,
    /** A node has a recorded fingerprint, at another address or on another machine. */
    RELOCATED,
    /** No reachable node has a recorded fingerprint, but some nodes are unreachable. */
    UNCONFIRMED,
    /** No node has a recorded fingerprint. */
    UNRELATED
}
