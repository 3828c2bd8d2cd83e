package io.schemafence.manager.restore;

import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.repository.catalog.ClusterIdentity;

/** A planned restore into {@code cluster}. It may start only if its preview lists no problem. */
record PreparedRestore(RestorePlan plan, ClusterIdentity cluster, RestorePreview preview) {
    RestoreState createInitialState() {
        return RestoreState.createInitial(
                plan,
                preview.nodes().stream()
                        .mapToLong(RestorePreview.Node::downloadBytes)
                        .sum(),
                preview.warnings());
    }
}
