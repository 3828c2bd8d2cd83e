package io.schemafence.agent.reuse;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The position of an entry in a stored segment. */
public record StoredEntry(Segment segment, int index) {
    public EntrySummary getSummary() {
        return segment.getEntries().get(index);
    }

    public boolean referencesAny(ReferencedObjects packs) {
        return Iterables.any(getSummary().packs(), usage -> packs.contains(usage.getPack()));
    }

    /** Returns the references to segments whose live entries are {@code entries}. */
    public static List<SegmentReference> createReferences(Collection<StoredEntry> entries) {
        List<SegmentReference> references = new ArrayList<>();
        groupBySegment(entries).forEach((segment, entryBits) -> {
            entryBits.flip(0, segment.getEntries().size());
            references.add(SegmentReference.newBuilder()
                    .setIndex(segment.getIndex())
                    .setDeadEntries(ByteString.copyFrom(entryBits.toByteArray()))
                    .build());
        });
        return references;
    }

    /** Returns the segments and packs of {@code entries}. A pack occurs once for each entry that uses it. */
    public static Stream<NumberedKey> streamObjects(Collection<StoredEntry> entries) {
        return Stream.concat(
                entries.stream()
                        .map(StoredEntry::segment)
                        .distinct()
                        .map(segment -> NumberedKey.parse(segment.getIndex().getKey())),
                entries.stream()
                        .flatMap(entry -> entry.getSummary().packs().stream())
                        .map(EntrySummary.PackUsage::getPack));
    }

    /** Returns the indexes of {@code entries} in each of their segments. */
    public static Map<Segment, BitSet> groupBySegment(Collection<StoredEntry> entries) {
        Map<Segment, BitSet> indexes = new LinkedHashMap<>();
        entries.forEach(entry ->
                indexes.computeIfAbsent(entry.segment, unused -> new BitSet()).set(entry.index));
        return indexes;
    }
}
