package io.schemafence.agent.reuse;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.SegmentReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The oracle is a plain set of entries, from which each total is computed with one pass over all of them. */
class EntrySetTest {
    private static final int TABLE_COUNT = 12;
    private static final int PACK_COUNT = 30;

    private final Map<StoredEntry, DataEntry> contents = new HashMap<>();

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void cachedTotalsEqualThoseOfAPassOverAllEntries(@ForAll long seed) {
        Random random = new Random(seed);
        contents.clear();
        List<EntrySet> history = new ArrayList<>(List.of(EntrySet.EMPTY));
        for (int step = 0; step < 40; step++) {
            EntrySet current = history.get(history.size() - 1);
            EntrySet earlier = history.get(random.nextInt(history.size()));
            Set<TableId> tableIds = random.ints(random.nextInt(TABLE_COUNT), 0, TABLE_COUNT)
                    .mapToObj(EntrySetTest::createTableId)
                    .collect(Collectors.toSet());
            Predicate<StoredEntry> isOfTables = entry -> tableIds.contains(getTableId(entry));
            Set<String> packKeys = random.ints(random.nextInt(PACK_COUNT), 0, PACK_COUNT)
                    .mapToObj(EntrySetTest::createPackKey)
                    .collect(Collectors.toSet());
            Set<StoredEntry> before = listEntries(current);
            EntrySet added = random.nextBoolean() ? earlier : createSegment(step, random);
            Map.Entry<EntrySet, Set<StoredEntry>> next = switch (random.nextInt(9)) {
                case 0 -> Map.entry(current.subtract(earlier), Sets.difference(before, listEntries(earlier)));
                case 1 -> Map.entry(current.selectTables(tableIds), Sets.filter(before, isOfTables::test));
                case 2 -> Map.entry(current.removeTables(tableIds), Sets.filter(before, isOfTables.negate()::test));
                case 3 ->
                    Map.entry(
                            current.removeBases(tableIds),
                            Sets.filter(
                                    before,
                                    entry -> !(isOfTables.test(entry)
                                            && getContent(entry).hasBase())));
                case 4 ->
                    Map.entry(
                            current.selectReferencing(ReferencedObjects.ofKeys(packKeys)),
                            Sets.filter(before, entry -> streamPackKeys(entry).anyMatch(packKeys::contains)));
                default -> Map.entry(current.unite(added), Sets.union(before, listEntries(added)));
            };

            assertThat(listEntries(next.getKey())).isEqualTo(next.getValue());
            assertThat(next.getKey().equals(earlier)).isEqualTo(next.getValue().equals(listEntries(earlier)));
            assertThat(next.getKey().listChangedTables(earlier))
                    .isEqualTo(collectTableIds(Sets.symmetricDifference(next.getValue(), listEntries(earlier))));
            checkTotals(next.getKey(), next.getValue());
            checkLookups(next.getKey(), next.getValue());
            history.add(next.getKey());
        }
    }

    @Example
    void changeOfOneSegmentKeepsTheTotalsOfTheOthers() {
        Random random = new Random(1);
        EntrySet unchanged = createSegment(0, random);
        EntrySet changed = createSegment(1, random);
        List<TableHeader> headers = unchanged.listHeaderGroups().get(0);

        EntrySet result = EntrySet.copyOf(listEntries(unchanged))
                .unite(changed)
                .subtract(changed)
                .removeTables(Set.of(createTableId(TABLE_COUNT)));

        assertThat(result.listHeaderGroups()).singleElement().isSameAs(headers);
    }

    private void checkTotals(EntrySet set, Set<StoredEntry> expected) {
        List<DataEntry> entries = expected.stream().map(this::getContent).toList();
        assertThat(set.countEntries()).isEqualTo(entries.size());
        assertThat(set.getSize())
                .isEqualTo(entries.stream().mapToLong(DataEntries::getSize).sum());
        assertThat(set.getFileCount())
                .isEqualTo(entries.stream().mapToLong(DataEntry::getFilesCount).sum());
        assertThat(set.collectObjects().toSeries())
                .isEqualTo(ReferencedObjects.ofKeys(expected.stream()
                                .flatMap(entry -> Stream.concat(
                                        streamPackKeys(entry),
                                        Stream.of(entry.segment().getIndex().getKey())))
                                .toList())
                        .toSeries());
        assertThat(set.listHeaderGroups().stream().flatMap(List::stream).collect(Collectors.toSet()))
                .isEqualTo(entries.stream()
                        .filter(entry -> entry.getIndexName().isEmpty())
                        .map(TableHeader::of)
                        .collect(Collectors.toSet()));
        assertThat(sumPackBytes(set.streamSharedPacks()))
                .isEqualTo(sumPackBytes(entries.stream().flatMap(entry -> EntrySummary.of(entry).packs().stream())));
        Map<BlobReference, Segment> segments = expected.stream()
                .map(StoredEntry::segment)
                .distinct()
                .collect(Collectors.toMap(Segment::getIndex, segment -> segment));
        assertThat(set.listReferences().stream().flatMap(reference -> {
                    Segment segment = requireNonNull(segments.get(reference.getIndex()));
                    return SegmentReader.getLiveEntries(reference, segment.getEntryCount()).stream()
                            .mapToObj(index -> new StoredEntry(segment, index));
                }))
                .containsExactlyInAnyOrderElementsOf(expected);
        List<TableBase> bases = entries.stream()
                .filter(DataEntry::hasBase)
                .map(DataEntry::getBase)
                .toList();
        assertThat(set.countBases()).isEqualTo(bases.size());
        assertThat(set.findEarliestReplayBase())
                .isEqualTo(bases.stream().min(Comparator.comparingLong(TableBase::getReplayFrom)));
        assertThat(set.findOldestBase())
                .isEqualTo(bases.stream().min(Comparator.comparingLong(TableBase::getPinnedAtNanos)));
    }

    private void checkLookups(EntrySet set, Set<StoredEntry> expected) {
        Set<TableId> idsWithBase =
                collectTableIds(Sets.filter(expected, entry -> getContent(entry).hasBase()));
        assertThat(Maps.toMap(collectTableIds(expected), set::getTableSize))
                .isEqualTo(expected.stream()
                        .collect(Collectors.groupingBy(
                                this::getTableId,
                                Collectors.summingLong(entry -> DataEntries.getSize(getContent(entry))))));
        assertThat(set.listTablesWithoutBase()).isEqualTo(Sets.difference(collectTableIds(expected), idsWithBase));
        contents.forEach((entry, content) -> {
            EntrySummary summary = EntrySummary.of(content);
            Optional<StoredEntry> found =
                    Optional.of(entry).filter(expected::contains).filter(unused -> !content.hasBase());
            assertThat(entry.getSummary()).isEqualTo(summary);
            assertThat(set.findEntry(summary.fingerprint())).isEqualTo(found);
            assertThat(set.findEntryByName(summary.nameHash())).isEqualTo(found);
            assertThat(set.findBase(getTableId(entry)).isPresent()).isEqualTo(idsWithBase.contains(getTableId(entry)));
        });
    }

    private EntrySet createSegment(int number, Random random) {
        List<DataEntry> entries = Stream.generate(() -> createEntry(random))
                .limit(1 + random.nextInt(15))
                .toList();
        Segment segment = new Segment(
                BlobReference.newBuilder().setKey("segment-" + number).build(),
                entries.stream().map(EntrySummary::of).toList());
        IntStream.range(0, entries.size())
                .forEach(index -> contents.put(new StoredEntry(segment, index), entries.get(index)));
        return EntrySet.ofSegment(segment);
    }

    private static DataEntry createEntry(Random random) {
        DataEntry.Builder entry = DataEntry.newBuilder()
                .setTableId(createTableId(random.nextInt(TABLE_COUNT)).toBytes());
        entry.getHeaderBuilder().addColumnsBuilder().setName("column" + random.nextInt(3));
        if (random.nextInt(4) == 0) {
            return entry.setBase(TableBase.newBuilder()
                            .setReplayFrom(random.nextLong())
                            .setPinnedAtNanos(random.nextLong()))
                    .build();
        }
        entry.setName("pa-" + random.nextLong())
                .setIndexName(random.nextInt(5) == 0 ? "index" : "")
                .setValidated(random.nextBoolean());
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            entry.addFilesBuilder()
                    .setSize(random.nextInt(1000))
                    .setFingerprint(new Fingerprint(random.nextLong(), random.nextLong()).toBytes())
                    .addExtentsBuilder()
                    .getBlobBuilder()
                    .setKey(createPackKey(random.nextInt(PACK_COUNT)))
                    .setOffset(random.nextInt(1000))
                    .setLength(random.nextInt(1000));
        }
        return entry.build();
    }

    private static Map<NumberedKey, Integer> sumPackBytes(Stream<EntrySummary.PackUsage> usages) {
        return usages.collect(
                Collectors.toMap(EntrySummary.PackUsage::getPack, EntrySummary.PackUsage::byteCount, Integer::sum));
    }

    private Set<TableId> collectTableIds(Set<StoredEntry> entries) {
        return entries.stream().map(this::getTableId).collect(Collectors.toSet());
    }

    private Stream<String> streamPackKeys(StoredEntry entry) {
        return DataEntries.listExtents(getContent(entry)).stream()
                .map(extent -> extent.getBlob().getKey());
    }

    private TableId getTableId(StoredEntry entry) {
        return TableId.fromBytes(getContent(entry).getTableId());
    }

    private DataEntry getContent(StoredEntry entry) {
        return requireNonNull(contents.get(entry));
    }

    private static Set<StoredEntry> listEntries(EntrySet set) {
        return set.streamEntries().collect(Collectors.toSet());
    }

    private static TableId createTableId(int number) {
        return new TableId(new UUID(0, number));
    }

    private static String createPackKey(int number) {
        return "pack-" + number % 3 + "-" + number;
    }
}
