package io.schemafence.manager.coverage;

import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PlacementHistory;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node whose data a backup holds.
 *
 * @param snapshotEpoch the node's epoch after its snapshot
 * @param gaps where the node may have lacked acknowledged writes when its snapshot began
 */
public record SavedReplica(Epoch snapshotEpoch, List<DataGap> gaps) {
    /** The gap of a node of which nothing is known. */
    public static final DataGap UNCHECKED =
            DataGap.newBuilder().setCause(DataGap.Cause.UNCHECKED).build();

    public SavedReplica {
        gaps = List.copyOf(gaps);
    }

    /**
     * Returns the gaps of a node, given its state before its snapshot. A node that has not examined the entry that made
     * the history's first placement cannot know which gaps that entry left.
     */
    public static List<DataGap> findGaps(NodeState state, PlacementHistory history) {
        DataGapReport report = state.getDataGaps();
        return isChecked(report, history) && reportsEveryCrash(state)
                ? report.getGapsList()
                : Stream.concat(report.getGapsList().stream(), Stream.of(UNCHECKED))
                        .distinct()
                        .toList();
    }

    /** A plugin without a protocol version, up to 0.2.0, closes the gap of a crash without a repair. */
    static boolean reportsEveryCrash(NodeState state) {
        return state.getPluginProtocolVersion() > 0;
    }

    /** Returns whether the node may soon report fewer gaps, without an operator's help. */
    public static boolean isProvisional(NodeState state, PlacementHistory history) {
        return state.hasDataGaps() && (state.getDataGaps().getChecking() || !isChecked(state.getDataGaps(), history));
    }

    private static boolean isChecked(DataGapReport report, PlacementHistory history) {
        return report.getEpoch() > 0 && report.getEpoch() >= history.getUnchangedSinceEpoch();
    }
}
