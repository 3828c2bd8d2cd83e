package io.schemafence.agent.reuse;

import com.google.common.collect.Iterables;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** The position of an entry in a stored segment. */
public record StoredEntry(Segment segment, int index) {
    public EntrySummary getSummary() {
        return segment.getEntries().get(index);
    }

    public boolean referencesAny(ReferencedObjects packs) {
        return Iterables.any(getSummary().packs(), usage -> packs.contains(usage.getPack()));
    }

    /** Returns the indexes of {@code entries} in each of their segments. */
    public static Map<Segment, BitSet> groupBySegment(Collection<StoredEntry> entries) {
        Map<Segment, BitSet> indexes = new LinkedHashMap<>();
        entries.forEach(entry ->
                indexes.computeIfAbsent(entry.segment, unused -> new BitSet()).set(entry.index));
        return indexes;
    }
}
