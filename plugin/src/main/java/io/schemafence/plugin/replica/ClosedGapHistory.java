package io.schemafence.plugin.replica;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.format.ClosedGaps;
import io.schemafence.protocol.format.DataGap;
import java.util.ArrayList;
import java.util.List;

/** Keeps a node's closed gaps, so that a backup can tell which were open at some time since the previous one. */
final class ClosedGapHistory {
    static final int MAX_ENTRY_COUNT = 4;

    private ClosedGapHistory() {}

    /** Returns {@code history} with {@code gaps} under the new {@code id}. No gap is dropped, and none gets an older ID. */
    static List<ClosedGaps> addGaps(List<ClosedGaps> history, List<DataGap> gaps, long id) {
        List<ClosedGaps> entries = new ArrayList<>(history);
        ClosedGaps added = ClosedGaps.newBuilder()
                .setId(id)
                .addAllGaps(GapDescriptions.mergeGaps(gaps))
                .build();
        // Repairs of subranges or single tables close one gap many times.
        if (!entries.isEmpty()) {
            ClosedGaps last = entries.get(entries.size() - 1);
            ClosedGaps merged = mergeEntries(last, added);
            if (merged.getGapsList().equals(last.getGapsList())) {
                entries.set(entries.size() - 1, merged);
                return entries;
            }
        }
        entries.add(added);
        if (entries.size() > MAX_ENTRY_COUNT) {
            ClosedGaps oldest = entries.remove(0);
            entries.set(0, mergeEntries(oldest, entries.get(0)));
        }
        return entries;
    }

    private static ClosedGaps mergeEntries(ClosedGaps older, ClosedGaps newer) {
        return newer.toBuilder()
                .clearGaps()
                .addAllGaps(GapDescriptions.mergeGaps(Iterables.concat(older.getGapsList(), newer.getGapsList())))
                .build();
    }
}
