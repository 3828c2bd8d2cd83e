package io.schemafence.agent.reuse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.EntrySummary.PackUsage;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some entries of one segment, and what is derived from them once for all manifests that share them. Immutable. */
final class SegmentSelection {
    private final Segment segment;
    private final BitSet entries;
    private final Supplier<Totals> totals = Suppliers.memoize(this::computeTotals);
    private final Supplier<List<TableId>> tablesWithoutBase = Suppliers.memoize(this::collectTablesWithoutBase);
    private final Supplier<Bases> bases = Suppliers.memoize(this::collectBases);
    private final Supplier<List<PackUsage>> sharedPacks = Suppliers.memoize(this::mergeSharedPacks);

    /**
     * @param objects the segment and the entries' packs
     * @param headers the distinct headers, except those of legacy indexes
     */
    record Totals(
            long size,
            long fileCount,
            ReferencedObjects objects,
            List<TableHeader> headers,
            SegmentReference reference) {}

    /**
     * @param earliestReplay the base with the lowest {@code replay_from}
     * @param oldest the base with the lowest {@code pinned_at_nanos}
     */
    record Bases(int count, Optional<TableBase> earliestReplay, Optional<TableBase> oldest) {}

    /** Use {@link Segment#selectEntries}, which shares the instances. */
    SegmentSelection(Segment segment, BitSet entries) {
        this.segment = segment;
        this.entries = entries;
    }

    Segment getSegment() {
        return segment;
    }

    /** The caller must not change the result. */
    BitSet getEntries() {
        return entries;
    }

    BitSet copyEntries() {
        BitSet copy = new BitSet(segment.getEntryCount());
        copy.or(entries);
        return copy;
    }

    boolean hasEntries(BitSet other) {
        return entries.equals(other);
    }

    Stream<StoredEntry> streamEntries() {
        return entries.stream().mapToObj(entry -> new StoredEntry(segment, entry));
    }

    Totals getTotals() {
        return totals.get();
    }

    /** Returns the tables that have entries here, and among these no base. */
    List<TableId> listTablesWithoutBase() {
        return tablesWithoutBase.get();
    }

    Bases getBases() {
        return bases.get();
    }

    /** Returns what the entries together use of each pack that entries can share. */
    List<PackUsage> listSharedPacks() {
        return sharedPacks.get();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SegmentSelection selection
                && segment.equals(selection.segment)
                && hasEntries(selection.entries);
    }

    @Override
    public int hashCode() {
        return Objects.hash(segment, entries);
    }

    private Totals computeTotals() {
        long size = 0;
        long fileCount = 0;
        ReferencedObjects objects = new ReferencedObjects();
        segment.findKey().ifPresent(objects::add);
        Set<TableHeader> seenHeaders = Sets.newIdentityHashSet();
        List<TableHeader> headers = new ArrayList<>();
        for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
            EntrySummary summary = segment.getSummary(entry);
            size += summary.size();
            fileCount += summary.fileCount();
            summary.packs().forEach(usage -> objects.add(usage.getPack()));
            if (!summary.tableHeader().legacyIndex() && seenHeaders.add(summary.tableHeader())) {
                headers.add(summary.tableHeader());
            }
        }
        BitSet deadEntries = copyEntries();
        deadEntries.flip(0, segment.getEntryCount());
        return new Totals(
                size,
                fileCount,
                objects,
                List.copyOf(headers),
                SegmentReference.newBuilder()
                        .setIndex(segment.getIndex())
                        .setDeadEntries(ByteString.copyFrom(deadEntries.toByteArray()))
                        .build());
    }

    private List<TableId> collectTablesWithoutBase() {
        return segment.listTableIds().stream()
                .filter(tableId -> segment.findBaseEntry(tableId, entries) < 0
                        && segment.streamEntries(tableId).anyMatch(entries::get))
                .toList();
    }

    private Bases collectBases() {
        List<TableBase> found = entries.stream()
                .mapToObj(segment::findBase)
                .flatMap(Optional::stream)
                .toList();
        return new Bases(
                found.size(),
                found.stream().min(EntrySet.REPLAY_ORDER),
                found.stream().min(EntrySet.AGE_ORDER));
    }

    private List<PackUsage> mergeSharedPacks() {
        Map<NumberedKey, PackUsage> usages = new HashMap<>();
        streamEntries()
                .flatMap(entry -> entry.getSummary().packs().stream())
                .filter(usage -> !usage.fillsPack())
                .forEach(usage -> usages.merge(usage.getPack(), usage, PackUsage::merge));
        return List.copyOf(usages.values());
    }
}
