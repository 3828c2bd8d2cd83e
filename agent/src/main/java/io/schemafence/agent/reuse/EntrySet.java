package io.schemafence.agent.reuse;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of stored entries, as one bitmap for each segment. An operation costs a step for each segment, and one
 * for each entry only in the segments that it changes. The others keep their cached totals, so the work of a cut does not
 * grow with the node's files.
 */
public final class EntrySet {
    public static final EntrySet EMPTY = new EntrySet(ImmutableMap.of());

    static final Comparator<TableBase> REPLAY_ORDER = Comparator.comparingLong(TableBase::getReplayFrom);
    static final Comparator<TableBase> AGE_ORDER = Comparator.comparingLong(TableBase::getPinnedAtNanos);

    /** None is empty. */
    private final ImmutableMap<Segment, SegmentSelection> selections;

    private final Supplier<Map<TableId, Long>> tableSizes = Suppliers.memoize(this::sumTableSizes);
    private final Supplier<Set<TableId>> tablesWithoutBase = Suppliers.memoize(this::collectTablesWithoutBase);

    private EntrySet(ImmutableMap<Segment, SegmentSelection> selections) {
        this.selections = selections;
    }

    /** Returns every entry of {@code segment}. */
    public static EntrySet ofSegment(Segment segment) {
        BitSet entries = new BitSet();
        entries.set(0, segment.getEntryCount());
        return ofBitmaps(Map.of(segment, entries));
    }

    public static EntrySet copyOf(Collection<StoredEntry> entries) {
        return ofBitmaps(StoredEntry.groupBySegment(entries));
    }

    /** Takes ownership of the values of {@code bitmaps}. */
    static EntrySet ofBitmaps(Map<Segment, BitSet> bitmaps) {
        ImmutableMap.Builder<Segment, SegmentSelection> selections = ImmutableMap.builder();
        bitmaps.forEach((segment, entries) -> {
            if (!entries.isEmpty()) {
                selections.put(segment, segment.selectEntries(entries));
            }
        });
        return new EntrySet(selections.buildOrThrow());
    }

    public EntrySet unite(EntrySet other) {
        Map<Segment, SegmentSelection> united = new LinkedHashMap<>(selections);
        other.selections.forEach((segment, added) -> united.merge(segment, added, (present, unused) -> {
            BitSet entries = present.copyEntries();
            entries.or(added.getEntries());
            return present.hasEntries(entries) ? present : segment.selectEntries(entries);
        }));
        return new EntrySet(ImmutableMap.copyOf(united));
    }

    public EntrySet subtract(EntrySet other) {
        return changeSelections(
                (selection, entries) -> Optional.ofNullable(other.selections.get(selection.getSegment()))
                        .ifPresent(removed -> entries.andNot(removed.getEntries())));
    }

    public EntrySet selectTables(Set<TableId> tableIds) {
        return changeSelections(
                (selection, entries) -> entries.and(findEntriesOfTables(selection.getSegment(), tableIds)));
    }

    public EntrySet removeTables(Set<TableId> tableIds) {
        return changeSelections(
                (selection, entries) -> entries.andNot(findEntriesOfTables(selection.getSegment(), tableIds)));
    }

    /** Removes the entries of kind {@code TABLE_BASE} of {@code tableIds}. */
    public EntrySet removeBases(Set<TableId> tableIds) {
        return changeSelections((selection, entries) -> findEntriesOfTables(selection.getSegment(), tableIds).stream()
                .filter(entry -> selection.getSegment().findBase(entry).isPresent())
                .forEach(entries::clear));
    }

    public EntrySet selectSegments(Set<Segment> segments) {
        return new EntrySet(ImmutableMap.copyOf(Maps.filterKeys(selections, segments::contains)));
    }

    /** Returns the entries with an extent in one of {@code packs}. */
    public EntrySet selectReferencing(ReferencedObjects packs) {
        return packs.isEmpty()
                ? EMPTY
                : copyOf(selections.values().stream()
                        .filter(selection -> !selection
                                .getTotals()
                                .objects()
                                .intersect(packs)
                                .isEmpty())
                        .flatMap(SegmentSelection::streamEntries)
                        .filter(entry -> entry.referencesAny(packs))
                        .toList());
    }

    /** Returns the tables with an entry that only one of the two sets has. */
    public Set<TableId> listChangedTables(EntrySet other) {
        return subtract(other).unite(other.subtract(this)).listTableIds();
    }

    /** Takes a step for each entry. */
    public Set<TableId> listTableIds() {
        return streamEntries().map(StoredEntry::getTableId).collect(Collectors.toSet());
    }

    public Stream<StoredEntry> streamEntries() {
        return selections.values().stream().flatMap(SegmentSelection::streamEntries);
    }

    public Stream<StoredEntry> streamEntries(TableId tableId) {
        return selections.values().stream()
                .flatMap(selection -> selection
                        .getSegment()
                        .streamEntries(tableId)
                        .filter(selection.getEntries()::get)
                        .mapToObj(entry -> new StoredEntry(selection.getSegment(), entry)));
    }

    public boolean containsTable(TableId tableId) {
        return findBase(tableId).isPresent() || streamEntries(tableId).findAny().isPresent();
    }

    /** Returns the entry with exactly the files of {@code fingerprint}. */
    public Optional<StoredEntry> findEntry(Fingerprint fingerprint) {
        return findFirst(selection -> selection.getSegment().findEntry(fingerprint, selection.getEntries()));
    }

    Optional<StoredEntry> findEntryByName(long nameHash) {
        return findFirst(selection -> selection.getSegment().findEntryByName(nameHash, selection.getEntries()));
    }

    public Optional<TableBase> findBase(TableId tableId) {
        return findFirst(selection -> selection.getBases().count() == 0
                        ? -1
                        : selection.getSegment().findBaseEntry(tableId, selection.getEntries()))
                .flatMap(StoredEntry::findBase);
    }

    /** Returns the entries of kind {@code TABLE_BASE}. */
    public Stream<StoredEntry> streamBases() {
        return selections.values().stream()
                .filter(selection -> selection.getBases().count() > 0)
                .flatMap(SegmentSelection::streamEntries)
                .filter(entry -> entry.findBase().isPresent());
    }

    /** Returns the tables that have entries and no base. */
    public Set<TableId> listTablesWithoutBase() {
        return tablesWithoutBase.get();
    }

    /** Returns the sum of the sizes of a table's files. The first call takes a step for each entry. */
    public long getTableSize(TableId tableId) {
        return tableSizes.get().getOrDefault(tableId, 0L);
    }

    public int countBases() {
        return selections.values().stream()
                .mapToInt(selection -> selection.getBases().count())
                .sum();
    }

    /** Returns the base with the lowest {@code replay_from}. */
    public Optional<TableBase> findEarliestReplayBase() {
        return selections.values().stream()
                .flatMap(selection -> selection.getBases().earliestReplay().stream())
                .min(REPLAY_ORDER);
    }

    /** Returns the base with the lowest {@code pinned_at_nanos}. */
    public Optional<TableBase> findOldestBase() {
        return selections.values().stream()
                .flatMap(selection -> selection.getBases().oldest().stream())
                .min(AGE_ORDER);
    }

    public boolean isEmpty() {
        return selections.isEmpty();
    }

    public int countEntries() {
        return countEntriesBySegment().values().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    public Map<Segment, Integer> countEntriesBySegment() {
        return Maps.transformValues(
                selections, selection -> selection.getEntries().cardinality());
    }

    /** Returns the sum of the sizes of the entries' files. */
    public long getSize() {
        return streamTotals().mapToLong(SegmentSelection.Totals::size).sum();
    }

    public long getFileCount() {
        return streamTotals().mapToLong(SegmentSelection.Totals::fileCount).sum();
    }

    /** Returns a new set of the entries' segments and packs. */
    public ReferencedObjects collectObjects() {
        return ReferencedObjects.unite(
                streamTotals().map(SegmentSelection.Totals::objects).toList());
    }

    /** Returns the references to segments whose live entries are this set. */
    public List<SegmentReference> listReferences() {
        return streamTotals().map(SegmentSelection.Totals::reference).toList();
    }

    /** Returns each segment's distinct headers, except those of legacy indexes. An unchanged segment keeps its list's identity. */
    public List<List<TableHeader>> listHeaderGroups() {
        return streamTotals().map(SegmentSelection.Totals::headers).toList();
    }

    /** Returns what the entries use of the packs that entries can share. A pack occurs once for each segment that uses it. */
    public Stream<EntrySummary.PackUsage> streamSharedPacks() {
        return selections.values().stream().flatMap(selection -> selection.listSharedPacks().stream());
    }

    Collection<SegmentSelection> listSelections() {
        return selections.values();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EntrySet set && selections.equals(set.selections);
    }

    @Override
    public int hashCode() {
        return selections.hashCode();
    }

    private Map<TableId, Long> sumTableSizes() {
        return streamEntries()
                .collect(Collectors.groupingBy(
                        StoredEntry::getTableId,
                        Collectors.summingLong(entry -> entry.segment().getEntrySize(entry.index()))));
    }

    /** Searches the segments with the most bases first, which usually takes one lookup for each table. */
    private Set<TableId> collectTablesWithoutBase() {
        List<SegmentSelection> withBases = selections.values().stream()
                .filter(selection -> selection.getBases().count() > 0)
                .sorted(Comparator.comparingInt(
                        selection -> -selection.getBases().count()))
                .toList();
        Set<TableId> tableIds = new HashSet<>();
        for (SegmentSelection selection : selections.values()) {
            for (TableId tableId : selection.listTablesWithoutBase()) {
                if (!Iterables.any(
                        withBases, other -> other.getSegment().findBaseEntry(tableId, other.getEntries()) >= 0)) {
                    tableIds.add(tableId);
                }
            }
        }
        return Collections.unmodifiableSet(tableIds);
    }

    private Stream<SegmentSelection.Totals> streamTotals() {
        return selections.values().stream().map(SegmentSelection::getTotals);
    }

    /** {@code finder} returns an entry's index, or -1. */
    private Optional<StoredEntry> findFirst(ToIntFunction<SegmentSelection> finder) {
        for (SegmentSelection selection : selections.values()) {
            int entry = finder.applyAsInt(selection);
            if (entry >= 0) {
                return Optional.of(new StoredEntry(selection.getSegment(), entry));
            }
        }
        return Optional.empty();
    }

    /** Applies {@code change} to a copy of each segment's bitmap. Without a difference, returns this set with its caches. */
    private EntrySet changeSelections(BiConsumer<SegmentSelection, BitSet> change) {
        ImmutableMap.Builder<Segment, SegmentSelection> changed = ImmutableMap.builder();
        selections.forEach((segment, selection) -> {
            BitSet entries = selection.copyEntries();
            change.accept(selection, entries);
            if (!entries.isEmpty()) {
                changed.put(segment, selection.hasEntries(entries) ? selection : segment.selectEntries(entries));
            }
        });
        EntrySet result = new EntrySet(changed.buildOrThrow());
        return result.equals(this) ? this : result;
    }

    private static BitSet findEntriesOfTables(Segment segment, Set<TableId> tableIds) {
        BitSet entries = new BitSet();
        Set<TableId> stored = segment.listTableIds();
        for (TableId tableId : tableIds.size() <= stored.size() ? tableIds : Sets.intersection(stored, tableIds)) {
            segment.streamEntries(tableId).forEach(entries::set);
        }
        return entries;
    }
}
