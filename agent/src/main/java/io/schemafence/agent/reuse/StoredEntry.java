package io.schemafence.agent.reuse;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The position of an entry in a stored segment. */
public record StoredEntry(Segment segment, int index) {
    public EntrySummary getSummary() {
        return segment.getSummary(index);
    }

    public TableId getTableId() {
        return segment.getTableId(index);
    }

    /** Returns empty unless the entry is of kind {@code TABLE_BASE}. */
    public Optional<TableBase> findBase() {
        return segment.findBase(index);
    }

    public boolean referencesAny(ReferencedObjects packs) {
        return Iterables.any(getSummary().packs(), usage -> packs.contains(usage.getPack()));
    }

    /** Returns the indexes of {@code entries} in each of their segments. */
    static Map<Segment, BitSet> groupBySegment(Collection<StoredEntry> entries) {
        Map<Segment, BitSet> indexes = new LinkedHashMap<>();
        entries.forEach(entry ->
                indexes.computeIfAbsent(entry.segment, unused -> new BitSet()).set(entry.index));
        return indexes;
    }
}
