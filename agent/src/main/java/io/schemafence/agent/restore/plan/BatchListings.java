package io.schemafence.agent.restore.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.TableFragments;
import io.schemafence.protocol.agent.UnreadableRanges;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the readers have built of one batch. Which saved nodes hold a token follows from the root manifest alone, and a
 * token counts as empty only if its reader states that it has read it. Not thread-safe.
 */
public final class BatchListings {
    private final Map<HostId, Listing> listings = new HashMap<>();
    private final RangeCache cache;

    private record Listing(Map<ByteString, TableFragments> tables, List<ImmutableRangeSet<Long>> builtRanges) {}

    /** Takes each listing by its saved node. */
    public BatchListings(Map<HostId, FragmentListing> answers, RangeCache cache) {
        this.cache = cache;
        answers.forEach((source, answer) -> listings.put(
                source,
                new Listing(
                        Maps.uniqueIndex(answer.getTablesList(), TableFragments::getTableId),
                        answer.getBuiltRangesList().stream()
                                .map(ranges -> TokenRanges.toRangeSet(ranges.getRangesList()))
                                .toList())));
    }

    /** Returns the damage in the tokens that {@code part} would read. */
    public List<UnreadableReplicaException> findFailures(PlannedTable part) {
        List<UnreadableReplicaException> failures = new ArrayList<>();
        ByteString tableId = part.id().toBytes();
        for (HostId source : part.sourceRanges().keySet()) {
            for (UnreadableRanges unreadable : getTable(part, tableId, source).getUnreadableList()) {
                ImmutableRangeSet<Long> ranges =
                        TokenRanges.toRangeSet(unreadable.getRangesList()).intersection(computeShare(part, source));
                if (!ranges.isEmpty()) {
                    failures.add(new UnreadableReplicaException(source, ranges, unreadable));
                }
            }
        }
        return failures;
    }

    /**
     * Returns the fragments of {@code part}, which must skip the ranges of {@link #findFailures}, except in {@code lost}.
     *
     * @throws IllegalStateException if a reader has not built all tokens that the part needs from its saved node
     * @throws UnbuildableTableException if a reader has given up on the table
     */
    public List<FragmentInput> listInputs(PlannedTable part, ImmutableRangeSet<Long> lost) {
        List<FragmentInput> inputs = new ArrayList<>();
        ByteString tableId = part.id().toBytes();
        for (HostId source : part.sourceRanges().keySet()) {
            ImmutableRangeSet<Long> share = computeShare(part, source);
            if (share.isEmpty()) {
                continue;
            }
            TableFragments table = getTable(part, tableId, source);
            if (!table.getFailure().isEmpty()) {
                throw new UnbuildableTableException(table.getFailure());
            }
            ImmutableRangeSet<Long> built =
                    requireNonNull(listings.get(source)).builtRanges().get(table.getBuiltRangesIndex());
            for (UnreadableRanges unreadable : table.getUnreadableList()) {
                built = built.union(
                        TokenRanges.toRangeSet(unreadable.getRangesList()).intersection(lost));
            }
            if (!cache.encloses(built, share)) {
                throw new IllegalStateException("The reader of the saved node " + source + " has not built the tokens "
                        + Iterables.limit(share.difference(built).asRanges(), 3));
            }
            table.getSeriesList()
                    .forEach(served -> inputs.add(new FragmentInput(source, served, served.getSeries(), share)));
        }
        return inputs;
    }

    private ImmutableRangeSet<Long> computeShare(PlannedTable part, HostId source) {
        ImmutableRangeSet<Long> share =
                cache.intersect(requireNonNull(part.sourceRanges().get(source)), part.targetRanges());
        ImmutableRangeSet<Long> skipped = part.skippedRanges().get(source);
        return skipped == null ? share : share.difference(skipped);
    }

    private TableFragments getTable(PlannedTable part, ByteString tableId, HostId source) {
        Listing listing = listings.get(source);
        TableFragments table = listing == null ? null : listing.tables().get(tableId);
        if (table == null) {
            throw new IllegalStateException(
                    "The reader of the saved node " + source + " has not listed table " + part.id());
        }
        return table;
    }
}
