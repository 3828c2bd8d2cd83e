package io.schemafence.agent.base;

import com.google.common.collect.Comparators;
import com.google.common.collect.MoreCollectors;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The stored entries of one snapshot of a table.
 *
 * @param dataEntries its SSTables and memtable images, which a later snapshot can reuse even if they are no base
 * @param baseEntry the entry of kind {@code TABLE_BASE}, if {@code dataEntries} are a complete base
 */
record SavedTable(List<StoredEntry> dataEntries, Optional<StoredEntry> baseEntry) {
    static final SavedTable EMPTY = new SavedTable(List.of(), Optional.empty());

    private static final Comparator<Optional<TableBase>> BASE_ORDER = Comparators.emptiesFirst(
            Comparator.comparingLong(TableBase::getReplayFrom).thenComparingInt(TableBase::getAddedSstableCount));

    static Map<TableId, SavedTable> groupEntries(List<StoredEntry> entries) {
        return entries.stream()
                .collect(Collectors.groupingBy(
                        entry -> entry.getSummary().tableHeader().tableId(),
                        HashMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), SavedTable::fromEntries)));
    }

    private static SavedTable fromEntries(List<StoredEntry> entries) {
        Predicate<StoredEntry> isBase = entry -> entry.getSummary().base().isPresent();
        return new SavedTable(
                entries.stream().filter(isBase.negate()).toList(),
                entries.stream().filter(isBase).collect(MoreCollectors.toOptional()));
    }

    Optional<TableBase> findBase() {
        return baseEntry.flatMap(entry -> entry.getSummary().base());
    }

    SavedTable discardBase() {
        return baseEntry.isPresent() ? new SavedTable(dataEntries, Optional.empty()) : this;
    }

    /** Returns whether this has a base that needs less of their common log or fewer added SSTables than that of {@code other}. */
    boolean isNewerThan(SavedTable other) {
        return BASE_ORDER.compare(findBase(), other.findBase()) > 0;
    }

    /** Returns whether {@code other} differs at most in the segments and packs that hold the entries. */
    boolean hasSameContent(SavedTable other) {
        return findBase().equals(other.findBase()) && listFingerprints().equals(other.listFingerprints());
    }

    private Set<Fingerprint> listFingerprints() {
        return dataEntries.stream()
                .map(entry -> entry.getSummary().fingerprint())
                .collect(Collectors.toSet());
    }

    Stream<StoredEntry> streamEntries() {
        return Stream.concat(dataEntries.stream(), baseEntry.stream());
    }

    long getSize() {
        return dataEntries.stream()
                .mapToLong(entry -> entry.getSummary().size())
                .sum();
    }
}
