package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.EntrySummary;
import io.schemafence.agent.reuse.Segment;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.repository.manifest.SegmentWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes entries into new segments of bounded size. Thread-safe. */
final class SegmentSink {
    private static final int MAX_SEGMENT_BYTES = 4 << 20;

    private final SegmentCache segmentCache;
    private final Supplier<String> keys;
    private final AtomicLong writtenBytes;
    private final List<EntrySummary> summaries = new ArrayList<>();
    private EntrySet storedEntries = EntrySet.EMPTY;
    private @Nullable SegmentWriter writer;

    SegmentSink(SegmentCache segmentCache, Supplier<String> keys, AtomicLong writtenBytes) {
        this.segmentCache = segmentCache;
        this.keys = keys;
        this.writtenBytes = writtenBytes;
    }

    synchronized void addEntry(DataEntry entry) {
        if (writer == null) {
            writer = new SegmentWriter();
        }
        writer.addEntry(entry);
        summaries.add(EntrySummary.of(entry));
        if (writer.getLength() >= MAX_SEGMENT_BYTES) {
            flush();
        }
    }

    synchronized void flush() {
        if (writer != null) {
            Segment segment = segmentCache.writeSegment(writer, keys, summaries);
            // The segment and its copy.
            writtenBytes.addAndGet(segment.isInline() ? 0 : 2 * segment.getSize());
            storedEntries = storedEntries.unite(EntrySet.ofSegment(segment));
            summaries.clear();
            writer = null;
        }
    }

    /** Returns the entries that were added before the last {@link #flush}. */
    synchronized EntrySet getStoredEntries() {
        return storedEntries;
    }
}
