package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Sets;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Reduces the gaps of tables to those of keyspaces, so that a report's size does not depend on the number of tables. */
final class GapDescriptions {
    private GapDescriptions() {}

    /** Leaves out the ranges that the node no longer replicates. */
    static List<DataGap> describeGaps(Map<TableId, TableGap> gaps, ClusterMetadata metadata) {
        Map<String, Set<TableGap>> gapsByKeyspace = new TreeMap<>();
        gaps.forEach((id, gap) -> Optional.ofNullable(metadata.schema.getTableMetadata(id))
                .ifPresent(table -> gapsByKeyspace
                        .computeIfAbsent(table.keyspace, name -> Sets.newIdentityHashSet())
                        .add(gap)));
        Function<String, ImmutableRangeSet<Long>> ownedRanges = LocalReplica.indexSharedRanges(metadata);
        Map<DataGap, DataGap.Builder> groups = new LinkedHashMap<>();
        gapsByKeyspace.forEach((keyspace, tableGaps) -> mergeByCause(tableGaps).forEach((cause, ranges) -> {
            ImmutableRangeSet<Long> owned = ownedRanges.apply(keyspace).intersection(ranges);
            if (!owned.isEmpty()) {
                groups.computeIfAbsent(
                                cause.toBuilder()
                                        .addAllRanges(TokenRanges.toRanges(owned))
                                        .build(),
                                DataGap::toBuilder)
                        .addKeyspaces(keyspace);
            }
        }));
        return groups.values().stream().map(DataGap.Builder::build).toList();
    }

    /** A key has neither keyspaces nor ranges. */
    private static Map<DataGap, ImmutableRangeSet<Long>> mergeByCause(Set<TableGap> gaps) {
        Map<DataGap, ImmutableRangeSet<Long>> rangesByCause = new LinkedHashMap<>();
        for (TableGap gap : gaps) {
            DataGap.Builder key = DataGap.newBuilder().setRebuildSuffices(gap.rebuildSuffices());
            rangesByCause.merge(key.setCause(gap.cause()).build(), gap.ranges(), ImmutableRangeSet::union);
            rangesByCause.merge(
                    key.setCause(DataGap.Cause.REPAIRED_DATA_MISSING).build(),
                    gap.repairedDataRanges().difference(gap.ranges()),
                    ImmutableRangeSet::union);
        }
        return rangesByCause;
    }
}
