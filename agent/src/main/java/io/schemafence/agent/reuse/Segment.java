package io.schemafence.agent.reuse;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.repository.pack.Extents;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stored manifest segment, with a summary of each of its entries. Equal if their indexes are. */
public final class Segment {
    private final BlobReference index;
    private final List<EntrySummary> entries;

    Segment(BlobReference index, List<EntrySummary> entries) {
        this.index = index;
        this.entries = List.copyOf(entries);
    }

    public BlobReference getIndex() {
        return index;
    }

    public List<EntrySummary> getEntries() {
        return entries;
    }

    /** Returns the size of the segment's object. */
    public long getSize() {
        return Extents.getEndOffset(index);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Segment segment && index.equals(segment.index);
    }

    @Override
    public int hashCode() {
        return index.hashCode();
    }
}
