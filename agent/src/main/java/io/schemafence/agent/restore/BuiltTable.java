package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.agent.restore.plan.RangeCache;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ServedSeries;
import io.schemafence.protocol.agent.TableFragments;
import io.schemafence.protocol.agent.UnreadableRanges;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.Fragments;
import io.schemafence.protocol.plugin.TokenRangeList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a reader has built of one table.
 *
 * @param ranges the tokens of which {@code series} hold every saved row
 * @param failure not empty if the reader has given up on the table
 */
record BuiltTable(
        ImmutableRangeSet<Long> ranges, List<ServedSeries> series, List<UnreadableRanges> unreadable, String failure) {
    /** Returns the table that consists of the saved files of both. */
    BuiltTable combine(BuiltTable other) {
        return new BuiltTable(
                ranges.intersection(other.ranges),
                Stream.concat(series.stream(), other.series.stream()).toList(),
                Stream.concat(unreadable.stream(), other.unreadable.stream()).toList(),
                failure.isEmpty() ? other.failure : failure);
    }

    /** Lists the fragments of {@code tables} that overlap {@code selected}. */
    static FragmentListing createListing(Map<TableId, BuiltTable> tables, ImmutableRangeSet<Long> selected) {
        FragmentListing.Builder listing = FragmentListing.newBuilder().setReady(true);
        RangeCache cache = new RangeCache();
        IdentityHashMap<ImmutableRangeSet<Long>, Integer> rangeIndexes = new IdentityHashMap<>();
        tables.forEach((tableId, table) -> {
            int rangeIndex = rangeIndexes.computeIfAbsent(cache.intersect(table.ranges, selected), ranges -> {
                listing.addBuiltRanges(TokenRangeList.newBuilder().addAllRanges(TokenRanges.toRanges(ranges)));
                return listing.getBuiltRangesCount() - 1;
            });
            TableFragments.Builder entry = TableFragments.newBuilder()
                    .setTableId(tableId.toBytes())
                    .setBuiltRangesIndex(rangeIndex)
                    .addAllUnreadable(table.unreadable)
                    .setFailure(table.failure);
            for (ServedSeries served : table.series) {
                FragmentSeries fragments = Fragments.selectFragments(served.getSeries(), selected);
                if (fragments.getLengthsCount() > 0) {
                    entry.addSeries(served.toBuilder().setSeries(fragments));
                }
            }
            listing.addTables(entry);
        });
        return listing.build();
    }
}
