package io.schemafence.manager.coverage;

import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.UnfinishedFill;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the nodes that a restore has completed without. Such a node does not know it, but a quorum of each range does. */
public final class PendingFills {
    private final Set<UnfinishedFill> fills = new LinkedHashSet<>();

    /**
     * Collects what the saved nodes have reported.
     *
     * @param states from before and after the snapshots: a record can appear, and a node can be filled, in between
     */
    public PendingFills(Stream<NodeState> states) {
        states.forEach(state -> fills.addAll(state.getUnfinishedFillsList()));
    }

    public List<DataGap> findGaps(HostId hostId) {
        return fills.stream()
                .filter(fill -> fill.getKeyspacesCount() > 0
                        && !fill.getFilledHostIdsList().contains(hostId.toBytes()))
                .map(fill -> DataGap.newBuilder()
                        .setCause(DataGap.Cause.RESTORE_PENDING)
                        .addAllKeyspaces(fill.getKeyspacesList())
                        .build())
                .distinct()
                .toList();
    }
}
