package io.schemafence.agent.upload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.Segment;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.protocol.format.DataEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Rewrites the unchanged entries of segments that are sparse, too many, or not in the repository twice, and the entries whose packs were copied. */
final class SegmentMerger {
    static final int BATCH_SIZE = 1024;

    /** A backup or point waits for a merge, so a cut leaves that to the next refresh unless it has this many small segments. */
    private static final int MAX_SMALL_SEGMENTS_OF_CUT = 4 * RepackPolicy.MAX_SMALL_SEGMENTS;

    private SegmentMerger() {}

    /** Returns the positions that {@code entries} have afterwards. No file is uploaded again. */
    static EntrySet mergeSegments(
            EntrySet entries,
            boolean isCut,
            ReuseIndex reuseIndex,
            SegmentCache segmentCache,
            CopyAdoption adoption,
            SegmentSink sink) {
        return rewriteEntries(
                entries,
                entries.selectSegments(selectSegments(entries, isCut, reuseIndex))
                        .unite(adoption.selectAffectedEntries(entries)),
                adoption::relocateEntry,
                segmentCache,
                sink);
    }

    /** Writes the result of {@code relocation} for each of {@code moved}, and returns the positions of all {@code entries}. */
    static EntrySet rewriteEntries(
            EntrySet entries,
            EntrySet moved,
            UnaryOperator<DataEntry> relocation,
            SegmentCache segmentCache,
            SegmentSink sink) {
        List<StoredEntry> sorted = moved.streamEntries()
                .sorted(Comparator.comparing(StoredEntry::getTableId))
                .toList();
        for (List<StoredEntry> batch : Lists.partition(sorted, BATCH_SIZE)) {
            Map<StoredEntry, DataEntry> wholeEntries = segmentCache.readEntries(batch);
            batch.forEach(entry -> sink.addEntry(relocation.apply(requireNonNull(wholeEntries.get(entry)))));
        }
        sink.flush();
        return entries.subtract(moved).unite(sink.getStoredEntries());
    }

    private static Set<Segment> selectSegments(EntrySet entries, boolean isCut, ReuseIndex reuseIndex) {
        Set<Segment> selected = new HashSet<>();
        List<RepackPolicy.Occupancy<Segment>> present = new ArrayList<>();
        entries.countEntriesBySegment().forEach((segment, liveCount) -> {
            if (segment.isInline() || reuseIndex.containsBlob(segment.getIndex())) {
                long liveBytes = segment.getSize() * liveCount / segment.getEntryCount();
                present.add(new RepackPolicy.Occupancy<>(segment, segment.getSize(), liveBytes));
            } else {
                selected.add(segment);
            }
        });
        long smallCount = present.stream()
                .filter(segment -> segment.size() < RepackPolicy.SMALL_SEGMENT_BYTES)
                .count();
        if (!isCut || smallCount > MAX_SMALL_SEGMENTS_OF_CUT) {
            selected.addAll(RepackPolicy.selectSegments(present));
        }
        return selected;
    }
}
