package io.schemafence.manager.coverage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;

/**
 * Whether each range of one keyspace still has a replica with all rows of an earlier source.
 *
 * @param lost some range has none, and one of its replicas reports a new loss
 * @param undecided in some range, only a replica that is unsaved or unchecked can be one
 * @param unchecked such a range has a saved replica, so the source may lack rows of it
 */
record RangeIntegrity(boolean lost, boolean undecided, boolean unchecked) {
    static final RangeIntegrity INTACT = new RangeIntegrity(false, false, false);

    /** What a node has examined. */
    enum Evidence {
        UNSAVED,
        /** It is saved, but had not checked its disk. */
        NONE,
        /** It had not read the newest placement change. */
        DISK,
        ALL
    }

    /**
     * @param gaps where it has had a gap through a loss at any time since the earlier source
     * @param hasOwnLoss whether it has a new loss ID
     * @param hasInheritedLoss whether it has taken over ranges from a node with a new loss
     */
    record Replica(
            ImmutableRangeSet<Long> ranges,
            Evidence evidence,
            ImmutableRangeSet<Long> gaps,
            boolean hasOwnLoss,
            boolean hasInheritedLoss) {}

    /**
     * A sole replica has no gaps. So one with a new loss counts only beside a second replica without a gap, which shows
     * that it has not been the only one since.
     */
    static RangeIntegrity checkRanges(List<Replica> replicas) {
        RangeSet<Long> doubtful = TreeRangeSet.create();
        RangeSet<Long> shared = TreeRangeSet.create();
        replicas.forEach(replica -> addTwice(doubtful, shared, replica.ranges()));
        RangeSet<Long> withoutGap = TreeRangeSet.create();
        RangeSet<Long> intact = TreeRangeSet.create();
        for (Replica replica : replicas) {
            if (replica.evidence().compareTo(Evidence.DISK) >= 0) {
                ImmutableRangeSet<Long> ranges = replica.ranges().difference(replica.gaps());
                addTwice(withoutGap, intact, ranges);
                if (replica.evidence() == Evidence.ALL && !replica.hasOwnLoss()) {
                    intact.addAll(replica.hasInheritedLoss() ? ranges.intersection(shared) : ranges);
                }
            }
        }
        doubtful.removeAll(intact);
        if (doubtful.isEmpty()) {
            return INTACT;
        }
        RangeSet<Long> undecided = TreeRangeSet.create();
        replicas.stream()
                .filter(replica -> replica.evidence() != Evidence.ALL)
                .forEach(replica -> undecided.addAll(replica.ranges().intersection(doubtful)));
        doubtful.removeAll(undecided);
        return new RangeIntegrity(
                replicas.stream()
                        .anyMatch(replica ->
                                (replica.hasOwnLoss() || replica.hasInheritedLoss()) && overlaps(replica, doubtful)),
                !undecided.isEmpty(),
                replicas.stream()
                        .anyMatch(replica -> replica.evidence() != Evidence.UNSAVED && overlaps(replica, undecided)));
    }

    RangeIntegrity combineWith(RangeIntegrity other) {
        return new RangeIntegrity(lost || other.lost, undecided || other.undecided, unchecked || other.unchecked);
    }

    private static void addTwice(RangeSet<Long> once, RangeSet<Long> twice, ImmutableRangeSet<Long> ranges) {
        ranges.asRanges().forEach(range -> twice.addAll(once.subRangeSet(range)));
        once.addAll(ranges);
    }

    private static boolean overlaps(Replica replica, RangeSet<Long> ranges) {
        return replica.ranges().asRanges().stream().anyMatch(ranges::intersects);
    }
}
