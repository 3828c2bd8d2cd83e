package io.schemafence.plugin.seal;

import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.SegmentOffset;
import java.util.Optional;
import java.util.Set;

/** Decides whether a table keeps its recorded generation in the next plugin instance. docs/design.md has the argument. */
final class ResumptionRules {
    private static final int MIN_CRASH_GC_GRACE_SECONDS = 600;

    /**
     * A table as the next plugin instance finds it.
     *
     * @param memtableStart the commit log's position at the start of the table's last flush
     */
    record LiveTable(
            Set<SealedSstable> sstables,
            long truncatedAtMillis,
            long definitionEpoch,
            int gcGraceSeconds,
            SegmentOffset memtableStart,
            boolean hasCounters) {}

    private ResumptionRules() {}

    /** Returns why the table needs a new base after a restart that the plugin has observed from its start. */
    static Optional<String> checkRestart(SealedTable recorded, LiveTable live) {
        return live.sstables().containsAll(recorded.getSstablesList())
                ? Optional.empty()
                : Optional.of("a recorded SSTable no longer exists");
    }

    /** Like {@link #checkRestart}, if the log lacks the records after {@code storedEnd}, and no epoch is replayed. */
    static Optional<String> checkCrash(SealedTable recorded, LiveTable live, SegmentOffset storedEnd) {
        if (isAfter(recorded.getRemovedEnd(), storedEnd)) {
            return Optional.of("an SSTable with writes that the log lacks was compacted");
        } else if (live.definitionEpoch() != recorded.getDefinitionEpoch()) {
            return Optional.of("its definition has changed");
        } else if (live.gcGraceSeconds() < MIN_CRASH_GC_GRACE_SECONDS) {
            return Optional.of("its gc_grace_seconds is below " + MIN_CRASH_GC_GRACE_SECONDS);
        } else if (live.hasCounters()) {
            return Optional.of("its log can hold a deletion of a counter that the node has lost");
        }
        return checkRestart(recorded, live);
    }

    /** Like {@link #checkRestart}, if no plugin has listened since the running node's log was sealed at {@code sealedEnd}. */
    static Optional<String> checkReplacement(SealedTable recorded, LiveTable live, SegmentOffset sealedEnd) {
        if (live.truncatedAtMillis() != recorded.getTruncatedAtMillis()) {
            return Optional.of("it was truncated");
        } else if (!recorded.getHasOneMemtable() || !isAfter(sealedEnd, live.memtableStart())) {
            return Optional.of("it was flushed, so a compaction can have purged rows that no plugin saw");
        }
        return checkRestart(recorded, live);
    }

    static boolean isAfter(SegmentOffset position, SegmentOffset other) {
        return SstableDescriptions.POSITION_ORDER.compare(position, other) > 0;
    }
}
