package io.schemafence.agent.reuse;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Reads and writes this node's segments, keeping their summaries in memory and their bytes on disk. Thread-safe. */
public final class SegmentCache {
    /** Every manifest repeats an inline segment until that is merged or has no live entry. */
    private static final int MAX_INLINE_BYTES = 4 << 10;

    private final ObjectStore store;
    private final BooleanSupplier allowsInline;
    private final LocalCache localCache;
    private final Map<BlobReference, Segment> segments = new ConcurrentHashMap<>();

    /** While {@code allowsInline} holds, a tiny segment is kept in its own reference, which saves two writes. */
    public SegmentCache(ObjectStore store, LocalCache localCache, BooleanSupplier allowsInline) {
        this.allowsInline = allowsInline;
        this.store = store;
        this.localCache = localCache;
    }

    /** Stores the segment that {@code writer} holds. {@code entries} are the summaries of its entries, in order. */
    public Segment writeSegment(SegmentWriter writer, Supplier<String> keyFactory, List<EntrySummary> entries) {
        BlobReference index = encodeInline(writer).orElseGet(() -> storeSegment(writer, keyFactory));
        Segment segment = new Segment(index, entries);
        segments.put(index, segment);
        return segment;
    }

    private Optional<BlobReference> encodeInline(SegmentWriter writer) {
        if (!allowsInline.getAsBoolean() || writer.getLength() > MAX_INLINE_BYTES) {
            return Optional.empty();
        }
        SegmentWriter.EncodedSegment encoded = writer.encode("inline-" + ObjectKeys.createToken());
        return Optional.of(encoded.index().toBuilder()
                        .setInlineObject(encoded.bytes())
                        .build())
                .filter(index -> index.getInlineObject().size() <= MAX_INLINE_BYTES);
    }

    private BlobReference storeSegment(SegmentWriter writer, Supplier<String> keyFactory) {
        String key = ObjectWrites.writeWithCopy(
                store,
                keyFactory,
                attemptKey -> writer.encode(attemptKey).bytes().toByteArray());
        SegmentWriter.EncodedSegment encoded = writer.encode(key);
        localCache.putValue(key, encoded.bytes().toByteArray());
        return encoded.index();
    }

    /** Returns the whole entries at {@code positions}, reading each segment once. */
    public Map<StoredEntry, DataEntry> readEntries(Collection<StoredEntry> positions) {
        Map<StoredEntry, DataEntry> entries = new HashMap<>();
        StoredEntry.groupBySegment(positions)
                .forEach((segment, indexes) -> openReader(segment.getIndex())
                        .forEachEntry(indexes, (entry, index) -> entries.put(new StoredEntry(segment, index), entry)));
        return entries;
    }

    /** Returns the live entries of {@code references}, which name distinct segments. */
    public EntrySet readLiveEntries(List<SegmentReference> references) {
        Map<Segment, BitSet> bitmaps = new LinkedHashMap<>();
        for (SegmentReference reference : references) {
            Segment segment = getSegment(reference.getIndex());
            bitmaps.put(segment, SegmentReader.getLiveEntries(reference, segment.getEntryCount()));
        }
        return EntrySet.ofBitmaps(bitmaps);
    }

    Segment getSegment(BlobReference index) {
        return segments.computeIfAbsent(index, unused -> {
            SegmentReader reader = openReader(index);
            BitSet allEntries = new BitSet();
            allEntries.set(0, reader.getEntryCount());
            List<EntrySummary> entries = new ArrayList<>();
            reader.forEachEntry(allEntries, (entry, entryIndex) -> entries.add(EntrySummary.of(entry)));
            return new Segment(index, entries);
        });
    }

    /** Evicts every segment that {@code reuseIndex} does not use. */
    public void retainSegments(ReuseIndex reuseIndex) {
        Set<String> keys = reuseIndex.listSegmentKeys();
        segments.keySet().removeIf(index -> !keys.contains(index.getKey()));
        localCache.retainKeys(keys::contains);
    }

    private SegmentReader openReader(BlobReference index) {
        if (SegmentReader.isInline(index)) {
            return SegmentReader.open(store, index);
        }
        byte[] bytes = localCache.getValue(
                index.getKey(),
                () -> MetadataCopies.readWithFallback(index.getKey(), key -> {
                    byte[] loaded = store.get(key);
                    // A corrupt answer must not enter the cache.
                    openReader(index, loaded).verifyBlocks();
                    return loaded;
                }));
        return openReader(index, bytes);
    }

    private SegmentReader openReader(BlobReference index, byte[] segmentBytes) {
        return SegmentReader.open(
                new ForwardingObjectStore(store) {
                    @Override
                    public InputStream openRange(String key, long offset, long length) {
                        return new ByteArrayInputStream(segmentBytes, (int) offset, (int) length);
                    }
                },
                index);
    }
}
