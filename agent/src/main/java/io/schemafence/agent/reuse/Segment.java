package io.schemafence.agent.reuse;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.Extents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stored manifest segment, with a summary of each of its entries and indexes of them. The summaries are held in arrays,
 * so the garbage collector has no object to trace for an entry. Equal if their indexes are. Thread-safe.
 */
public final class Segment {
    /** The saved state, the pinned manifests and the running cuts can each have other live entries. */
    private static final int MAX_CACHED_SELECTION_COUNT = 6;

    private static final int[] NO_ENTRIES = {};

    private final BlobReference index;
    private final long[] fingerprintHighs;
    private final long[] fingerprintLows;
    private final long[] nameHashes;
    private final long[] sizes;
    private final int[] fileCounts;
    private final TableHeader[] tableHeaders;
    private final @Nullable TableBase[] bases;
    private final BitSet validated = new BitSet();
    private final PackUsageTable packs;
    private final HashIndex entriesByFingerprint;
    private final HashIndex entriesByName;
    private final ImmutableMap<TableId, int[]> entriesByTable;
    private final Queue<SegmentSelection> selections = EvictingQueue.create(MAX_CACHED_SELECTION_COUNT);

    /** The entries whose end offsets the audit has compared with the sizes of their packs. */
    private volatile BitSet checkedEntries = new BitSet();

    Segment(BlobReference index, List<EntrySummary> entries) {
        this.index = index;
        fingerprintHighs =
                entries.stream().mapToLong(entry -> entry.fingerprint().high()).toArray();
        fingerprintLows =
                entries.stream().mapToLong(entry -> entry.fingerprint().low()).toArray();
        nameHashes = entries.stream().mapToLong(EntrySummary::nameHash).toArray();
        sizes = entries.stream().mapToLong(EntrySummary::size).toArray();
        fileCounts = entries.stream().mapToInt(EntrySummary::fileCount).toArray();
        tableHeaders = entries.stream().map(EntrySummary::tableHeader).toArray(TableHeader[]::new);
        bases = entries.stream().map(entry -> entry.base().orElse(null)).toArray(TableBase[]::new);
        packs = new PackUsageTable(entries);
        Map<TableId, List<Integer>> byTable = new HashMap<>();
        for (int entry = 0; entry < entries.size(); entry++) {
            validated.set(entry, entries.get(entry).validated());
            byTable.computeIfAbsent(tableHeaders[entry].tableId(), unused -> new ArrayList<>())
                    .add(entry);
        }
        entriesByTable = ImmutableMap.copyOf(Maps.transformValues(byTable, Ints::toArray));
        int[] dataEntries = IntStream.range(0, entries.size())
                .filter(entry -> bases[entry] == null)
                .toArray();
        entriesByFingerprint = new HashIndex(fingerprintHighs, dataEntries);
        entriesByName = new HashIndex(nameHashes, dataEntries);
    }

    public BlobReference getIndex() {
        return index;
    }

    public boolean isInline() {
        return SegmentReader.isInline(index);
    }

    /** Returns empty for an inline segment. */
    Optional<NumberedKey> findKey() {
        return isInline() ? Optional.empty() : Optional.of(NumberedKey.parse(index.getKey()));
    }

    public int getEntryCount() {
        return sizes.length;
    }

    /** Returns the size of the segment's object. */
    public long getSize() {
        return Extents.getEndOffset(index);
    }

    long getEntrySize(int entry) {
        return sizes[entry];
    }

    EntrySummary getSummary(int entry) {
        return new EntrySummary(
                new Fingerprint(fingerprintHighs[entry], fingerprintLows[entry]),
                nameHashes[entry],
                tableHeaders[entry],
                sizes[entry],
                fileCounts[entry],
                validated.get(entry),
                packs.listUsages(entry),
                findBase(entry));
    }

    TableId getTableId(int entry) {
        return tableHeaders[entry].tableId();
    }

    Optional<TableBase> findBase(int entry) {
        return Optional.ofNullable(bases[entry]);
    }

    Set<TableId> listTableIds() {
        return entriesByTable.keySet();
    }

    IntStream streamEntries(TableId tableId) {
        return Arrays.stream(entriesByTable.getOrDefault(tableId, NO_ENTRIES));
    }

    /** Returns the entry of kind {@code TABLE_BASE} of {@code tableId} among {@code live}, or -1. */
    int findBaseEntry(TableId tableId, BitSet live) {
        for (int entry : entriesByTable.getOrDefault(tableId, NO_ENTRIES)) {
            if (bases[entry] != null && live.get(entry)) {
                return entry;
            }
        }
        return -1;
    }

    /** Returns an entry among {@code live} with exactly the files of {@code fingerprint}, or -1. */
    int findEntry(Fingerprint fingerprint, BitSet live) {
        return entriesByFingerprint.findEntry(
                fingerprint.high(), entry -> fingerprintLows[entry] == fingerprint.low() && live.get(entry));
    }

    /** Returns an entry among {@code live} with {@code nameHash}, or -1. */
    int findEntryByName(long nameHash, BitSet live) {
        return entriesByName.findEntry(nameHash, live::get);
    }

    /** Returns a recent selection of {@code entries} with its cached totals, or else a new one that owns {@code entries}. */
    SegmentSelection selectEntries(BitSet entries) {
        synchronized (selections) {
            SegmentSelection selection = selections.stream()
                    .filter(cached -> cached.hasEntries(entries))
                    .findAny()
                    .orElseGet(() -> new SegmentSelection(this, entries));
            selections.remove(selection);
            selections.add(selection);
            return selection;
        }
    }

    BitSet getCheckedEntries() {
        return checkedEntries;
    }

    void setCheckedEntries(BitSet entries) {
        checkedEntries = entries;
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
