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
                addToGroup(groups, cause.toBuilder(), owned, keyspace);
            }
        }));
        return groups.values().stream().map(DataGap.Builder::build).toList();
    }

    /** Returns the canonical form of {@code gaps}: each keyspace is in one gap for each of its causes. */
    static List<DataGap> mergeGaps(Iterable<DataGap> gaps) {
        Map<String, Map<DataGap.Cause, ImmutableRangeSet<Long>>> rangesByKeyspace = new TreeMap<>();
        for (DataGap gap : gaps) {
            ImmutableRangeSet<Long> ranges = TokenRanges.toRangeSet(gap.getRangesList());
            gap.getKeyspacesList()
                    .forEach(keyspace -> rangesByKeyspace
                            .computeIfAbsent(keyspace, name -> new TreeMap<>())
                            .merge(gap.getCause(), ranges, ImmutableRangeSet::union));
        }
        Map<DataGap, DataGap.Builder> groups = new LinkedHashMap<>();
        rangesByKeyspace.forEach((keyspace, rangesByCause) -> rangesByCause.forEach(
                (cause, ranges) -> addToGroup(groups, DataGap.newBuilder().setCause(cause), ranges, keyspace)));
        return groups.values().stream().map(DataGap.Builder::build).toList();
    }

    private static void addToGroup(
            Map<DataGap, DataGap.Builder> groups,
            DataGap.Builder cause,
            ImmutableRangeSet<Long> ranges,
            String keyspace) {
        groups.computeIfAbsent(cause.addAllRanges(TokenRanges.toRanges(ranges)).build(), DataGap::toBuilder)
                .addKeyspaces(keyspace);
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
