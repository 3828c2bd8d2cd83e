package io.schemafence.manager.coverage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.coverage.UncountedReplica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Selects the data gaps that need an operator before a node goes down. */
public final class GapAlerts {
    private GapAlerts() {}

    /**
     * Returns the gaps that make a backup incomplete when one other replica is missing. A replica that lacks only
     * repaired data does so if it is the second such replica of a range.
     */
    public static List<UncountedReplica> findReplicas(List<NodeState> states) {
        Map<String, RangeSet<Long>> rangesWithoutRepairedData = new HashMap<>();
        List<UncountedReplica> replicas = new ArrayList<>();
        for (NodeState state : states) {
            for (DataGap gap : state.hasDataGaps() && SavedReplica.reportsEveryCrash(state)
                    ? state.getDataGaps().getGapsList()
                    : List.of(SavedReplica.UNCHECKED)) {
                if (gap.getCause() != DataGap.Cause.REPAIRED_DATA_MISSING
                        || addRanges(rangesWithoutRepairedData, gap)) {
                    replicas.add(
                            UncountedReplica.describeGap(HostId.fromBytes(state.getHostId()), state.getAddress(), gap));
                }
            }
        }
        return replicas;
    }

    /** Returns whether the gap overlaps a range that was added before. */
    private static boolean addRanges(Map<String, RangeSet<Long>> rangesByKeyspace, DataGap gap) {
        ImmutableRangeSet<Long> ranges = TokenRanges.toRangeSet(gap.getRangesList());
        boolean overlaps = false;
        for (String keyspace : gap.getKeyspacesList()) {
            RangeSet<Long> known = rangesByKeyspace.computeIfAbsent(keyspace, name -> TreeRangeSet.create());
            overlaps |= ranges.asRanges().stream().anyMatch(known::intersects);
            known.addAll(ranges);
        }
        return overlaps;
    }
}
