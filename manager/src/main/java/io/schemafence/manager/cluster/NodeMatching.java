package io.schemafence.manager.cluster;

import com.google.common.collect.Streams;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.DiskMark;
import io.schemafence.protocol.plugin.DiskMarks;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.NodeIdentity;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Compares what nodes report with a recorded identity. Pure. */
final class NodeMatching {
    private final Map<String, NodeIdentity> recordedNodes;
    private final Map<HostId, String> backupAddresses;

    /**
     * Creates a comparison with {@code recorded}.
     *
     * @param backupAddresses for an identity without addresses, those in the newest backup; empty if there is none
     */
    NodeMatching(ClusterIdentity recorded, Map<HostId, String> backupAddresses) {
        recordedNodes = recorded.indexNodes();
        this.backupAddresses = backupAddresses;
    }

    static ClusterIdentity createIdentity(String clusterName, List<NodeState> states) {
        return new ClusterIdentity(
                clusterName, states.stream().map(NodeMatching::identifyNode).toList());
    }

    /** Only {@link ClusterMatch#SAME} is conclusive for a {@code state} that was read before the identity was recorded. */
    ClusterMatch matchNode(NodeState state) {
        NodeIdentity observed = identifyNode(state);
        NodeIdentity recorded = recordedNodes.get(observed.fingerprint());
        if (recorded == null) {
            return ClusterMatch.UNRELATED;
        }
        boolean hasBackupAddress = backupAddresses.isEmpty()
                || state.getAddress().equals(backupAddresses.get(HostId.fromBytes(state.getHostId())));
        if (!recorded.hasSameLocation(observed) || !hasBackupAddress) {
            return ClusterMatch.RELOCATED;
        }
        NodeIdentity.Mark mark = recorded.diskMark();
        Optional<Long> currentRunId =
                Streams.findLast(state.getDiskMarksList().stream()).map(DiskMark::getRunId);
        if (mark == null
                || currentRunId.equals(Optional.of(mark.runId()))
                || DiskMarks.contains(
                        state.getDiskMarksList(),
                        DiskMark.newBuilder()
                                .setRunId(mark.runId())
                                .setCounter(mark.counter())
                                .build())) {
            return ClusterMatch.SAME;
        }
        return currentRunId.filter(runId -> runId.equals(recorded.endedRunId())).isPresent()
                ? ClusterMatch.FORKED
                : ClusterMatch.ROLLED_BACK;
    }

    boolean isSameNode(NodeState state) {
        return matchNode(state) == ClusterMatch.SAME;
    }

    static NodeIdentity identifyNode(NodeState state) {
        return new NodeIdentity(
                HexFormat.of().formatHex(state.getNodeFingerprint().toByteArray()),
                state.getAddress(),
                state.getMachineId().isEmpty() ? null : state.getMachineId(),
                Streams.findLast(state.getDiskMarksList().stream().filter(mark -> mark.getCounter() > 0))
                        .map(mark -> new NodeIdentity.Mark(mark.getRunId(), mark.getCounter()))
                        .orElse(null),
                null);
    }
}
