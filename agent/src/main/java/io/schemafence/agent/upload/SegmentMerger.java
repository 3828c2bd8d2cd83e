package io.schemafence.agent.upload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.schemafence.agent.reuse.Segment;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.repository.manifest.ObjectListing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Rewrites the unchanged entries of segments that are sparse, too many, or not in the repository twice, and the entries whose packs were copied. */
final class SegmentMerger {
    static final int BATCH_SIZE = 1024;

    private SegmentMerger() {}

    /** Returns the positions that {@code entries} have afterwards. No file is uploaded again. */
    static List<StoredEntry> mergeSegments(
            List<StoredEntry> entries,
            ObjectListing listing,
            SegmentCache segmentCache,
            CopyAdoption adoption,
            SegmentSink sink) {
        Set<Segment> rewritten = selectSegments(entries, listing);
        return rewriteEntries(
                entries,
                entry -> rewritten.contains(entry.segment()) || adoption.affectsEntry(entry),
                adoption::relocateEntry,
                segmentCache,
                sink);
    }

    /** Writes the result of {@code relocation} for each entry that passes {@code filter}, and returns all entries' positions. */
    static List<StoredEntry> rewriteEntries(
            List<StoredEntry> entries,
            Predicate<StoredEntry> filter,
            UnaryOperator<DataEntry> relocation,
            SegmentCache segmentCache,
            SegmentSink sink) {
        Map<Boolean, List<StoredEntry>> byRewritten = entries.stream().collect(Collectors.partitioningBy(filter));
        List<StoredEntry> moved = new ArrayList<>(requireNonNull(byRewritten.get(true)));
        moved.sort(
                Comparator.comparing(entry -> entry.getSummary().tableHeader().tableId()));
        for (List<StoredEntry> batch : Lists.partition(moved, BATCH_SIZE)) {
            Map<StoredEntry, DataEntry> wholeEntries = segmentCache.readEntries(batch);
            batch.forEach(entry -> sink.addEntry(relocation.apply(requireNonNull(wholeEntries.get(entry)))));
        }
        sink.flush();
        List<StoredEntry> positions = new ArrayList<>(requireNonNull(byRewritten.get(false)));
        positions.addAll(sink.getStoredEntries());
        return positions;
    }

    private static Set<Segment> selectSegments(List<StoredEntry> entries, ObjectListing listing) {
        Set<Segment> selected = new HashSet<>();
        List<RepackPolicy.Occupancy<Segment>> present = new ArrayList<>();
        StoredEntry.groupBySegment(entries).forEach((segment, liveEntries) -> {
            if (listing.containsBlob(segment.getIndex())
                    && listing.hasCopy(segment.getIndex().getKey())) {
                long liveBytes = segment.getSize()
                        * liveEntries.cardinality()
                        / segment.getEntries().size();
                present.add(new RepackPolicy.Occupancy<>(segment, segment.getSize(), liveBytes));
            } else {
                selected.add(segment);
            }
        });
        selected.addAll(RepackPolicy.selectSegments(present));
        return selected;
    }
}
