package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.RingEvent;
import io.schemafence.protocol.plugin.StoredTableGap;

/**
 * What this node may lack of one table.
 *
 * @param cause that of the newest event. A crash or the removal of another replica does not replace the cause of open ranges
 * @param ranges where any write may be missing
 * @param repairedDataRanges where SSTables that other replicas have marked as repaired may be missing
 * @param eventMillis by this node's clock, when it applied the newest event or lost files while it ran, or 0
 * @param dataLost whether files or unflushed writes were lost, which the metadata log does not show
 */
record TableGap(
        DataGap.Cause cause,
        ImmutableRangeSet<Long> ranges,
        ImmutableRangeSet<Long> repairedDataRanges,
        boolean rebuildSuffices,
        long eventMillis,
        boolean dataLost) {
    static TableGap forLoss(DataGap.Cause cause, ImmutableRangeSet<Long> ranges, boolean lacksRepairedData) {
        return new TableGap(cause, ranges, lacksRepairedData ? ranges : ImmutableRangeSet.of(), false, 0, true);
    }

    static TableGap forEvent(RingEvent event, ImmutableRangeSet<Long> ownedRanges, long eventMillis) {
        ImmutableRangeSet<Long> ranges =
                TokenRanges.toRangeSet(event.getRangesList()).intersection(ownedRanges);
        return new TableGap(
                event.getCause(),
                ranges,
                event.getLacksRepairedData() ? ranges : ImmutableRangeSet.of(),
                event.getRebuildSuffices(),
                eventMillis,
                false);
    }

    static TableGap fromStored(StoredTableGap stored) {
        return new TableGap(
                stored.getCause(),
                TokenRanges.toRangeSet(stored.getRangesList()),
                TokenRanges.toRangeSet(stored.getRepairedDataRangesList()),
                stored.getRebuildSuffices(),
                stored.getEventMillis(),
                stored.getDataLost());
    }

    StoredTableGap.Builder toStored() {
        return StoredTableGap.newBuilder()
                .setCause(cause)
                .addAllRanges(TokenRanges.toRanges(ranges))
                .addAllRepairedDataRanges(TokenRanges.toRanges(repairedDataRanges))
                .setRebuildSuffices(rebuildSuffices)
                .setEventMillis(eventMillis)
                .setDataLost(dataLost);
    }

    boolean isClosed() {
        return ranges.isEmpty() && repairedDataRanges.isEmpty();
    }

    /** A rebuild never closes two gaps, since its source may be a replica that the other event left empty. */
    TableGap addGap(TableGap newer) {
        boolean isNoLoss = newer.cause == DataGap.Cause.CRASHED || newer.cause == DataGap.Cause.REPLICA_REMOVED;
        return new TableGap(
                isNoLoss && !ranges.isEmpty() ? cause : newer.cause,
                ranges.union(newer.ranges),
                repairedDataRanges.union(newer.repairedDataRanges),
                false,
                Math.max(eventMillis, newer.eventMillis),
                dataLost || newer.dataLost);
    }

    /** Returns this gap as one that no rebuild closes. */
    TableGap requireRepair() {
        return new TableGap(cause, ranges, repairedDataRanges, false, eventMillis, dataLost);
    }

    /** Returns whether {@link #closeRanges} would change this gap. */
    boolean isReducedBy(RangeSet<Long> copiedRanges, boolean includesRepairedData) {
        return copiedRanges.asRanges().stream()
                .anyMatch(range ->
                        ranges.intersects(range) || (includesRepairedData && repairedDataRanges.intersects(range)));
    }

    /** Returns what remains once {@code copiedRanges} have been copied, with or without their repaired data. */
    TableGap closeRanges(RangeSet<Long> copiedRanges, boolean includesRepairedData) {
        return new TableGap(
                cause,
                ranges.difference(copiedRanges),
                includesRepairedData ? repairedDataRanges.difference(copiedRanges) : repairedDataRanges,
                rebuildSuffices,
                eventMillis,
                dataLost);
    }
}
