package io.schemafence.manager.restore.plan;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RingNode;
import java.util.List;
import java.util.Set;

/**
 * The cluster into which a restore is planned.
 *
 * @param schema holds at least the keyspaces that the restore concerns
 */
public record RestoreTarget(
        ClusterSchema schema,
        List<RingNode> nodes,
        Set<String> cassandraVersions,
        Set<String> runningRestoreIds,
        Set<String> endedRestoreIds,
        Repetition repetition) {
    public RestoreTarget {
        nodes = List.copyOf(nodes);
        cassandraVersions = Set.copyOf(cassandraVersions);
        runningRestoreIds = Set.copyOf(runningRestoreIds);
        endedRestoreIds = Set.copyOf(endedRestoreIds);
    }
}
