package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ServedSeries;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.agent.TableFragments;
import io.schemafence.protocol.agent.UnreadableRanges;
import io.schemafence.protocol.format.RestoreBatch;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.TokenRangeList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReducePlannerTest {
    private static final TableId TABLE_ID = new TableId(new UUID(0, 1));
    private static final HostId SOURCE = new HostId(new UUID(0, 1));
    private static final ImmutableRangeSet<Long> WHOLE_RING = TokenRanges.WHOLE_RING;
    private static final ImmutableRangeSet<Long> NO_TOKENS = ImmutableRangeSet.of();
    private static final ImmutableRangeSet<Long> HALF_RING = WHOLE_RING.subRangeSet(Range.atMost(0L));

    @Property(seed = "5", tries = 200)
    void mergesEachNeededTokenOfEachSourceOnceAndSpansNoOtherSlice(@ForAll long seed) {
        Random random = new Random(seed);
        Map<HostId, ImmutableRangeSet<Long>> sources = new TreeMap<>();
        Map<HostId, FragmentListing> listings = new HashMap<>();
        for (int node = random.nextInt(4); node >= 0; node--) {
            HostId source = new HostId(new UUID(0, node));
            sources.put(source, generateRanges(random));
            listings.put(source, createListing(WHOLE_RING, createTable(1 << random.nextInt(0, 14))));
        }
        ImmutableRangeSet<Long> target = generateRanges(random);
        PlannedTable table = planTable(sources, target, random.nextInt(1, 4))
                .skipReplica(SOURCE, random.nextBoolean() ? generateRanges(random) : ImmutableRangeSet.of(), sources);
        int sliceCount = random.nextInt(1, 5);
        StagingPlan.Builder plan = StagingPlan.newBuilder()
                .addAllSliceTokens(
                        random.longs(random.nextInt(4)).sorted().boxed().toList());
        IntStream.range(0, sliceCount).forEach(index -> plan.addBatches(createBatch(index, sliceCount)));

        List<ReduceTask> allTasks = new ArrayList<>();
        for (TableBatch batch : TableBatch.groupTables(plan.build(), List.of(table))) {
            PlannedTable part = Iterables.getOnlyElement(batch.listParts());
            RangeCache cache = new RangeCache();
            List<ReduceTask> tasks = new ReducePlanner(batch, cache)
                    .planTasks(part, new BatchListings(listings, cache).listInputs(part, NO_TOKENS), NO_TOKENS);
            for (ReduceTask task : tasks) {
                Range<Long> span = task.inputs().stream()
                        .map(FragmentInput::ranges)
                        .reduce(ImmutableRangeSet::union)
                        .orElseThrow()
                        .span();
                assertThat(batch.ranges().encloses(span)).isTrue();
                assertThat(TokenRanges.toRangeSet(task.disk().getRangesList())
                                .enclosesAll(task.inputs().get(0).ranges()))
                        .isTrue();
            }
            allTasks.addAll(tasks);
        }

        assertThat(allTasks).extracting(ReduceTask::name).doesNotHaveDuplicates();
        sources.forEach((source, owned) -> {
            ImmutableRangeSet.Builder<Long> disjointUnion = ImmutableRangeSet.builder();
            allTasks.stream()
                    .flatMap(task -> task.inputs().stream())
                    .filter(input -> input.source().equals(source))
                    .forEach(input -> disjointUnion.addAll(input.ranges()));
            assertThat(disjointUnion.build())
                    .isEqualTo(owned.intersection(target)
                            .difference(table.skippedRanges().getOrDefault(source, ImmutableRangeSet.of())));
        });
    }

    @Test
    void aTaskKeepsItsNameForNewFragmentsButNotForASkippedReplica() {
        PlannedTable table = planTable(Map.of(SOURCE, WHOLE_RING), WHOLE_RING, 1);
        TableFragments.Builder rebuilt = createTable(1);
        rebuilt.getSeriesBuilder(0).setFileId(7).setFileOffset(100);

        assertThat(planOnlyTask(table, createTable(1)).name())
                .isEqualTo(planOnlyTask(table, rebuilt).name())
                .isNotEqualTo(planOnlyTask(table.skipReplica(SOURCE, HALF_RING, table.sourceRanges()), rebuilt)
                        .name());
    }

    @Test
    void aTaskGetsOnlyTheNewestDictionary() {
        TableFragments.Builder fragments = createTable(1);
        for (long dictionaryId : List.of(3L, 9L, 4L)) {
            ServedSeries.Builder served = fragments.getSeries(0).toBuilder();
            served.getSeriesBuilder().setDictionaryId(dictionaryId);
            fragments.addSeries(served);
        }

        assertThat(planOnlyTask(planTable(Map.of(SOURCE, WHOLE_RING), WHOLE_RING, 1), fragments)
                        .inputs())
                .extracting(input -> input.series().getDictionaryId())
                .containsExactly(0L, 9L);
    }

    @Test
    void aListingThatLacksATokenATableOrASourceIsAnError() {
        PlannedTable table = planTable(Map.of(SOURCE, WHOLE_RING), WHOLE_RING, 1);

        assertThatThrownBy(() ->
                        readListing(createListing(HALF_RING, createTable(1))).listInputs(table, NO_TOKENS))
                .hasMessageContaining("has not built the tokens");
        assertThatThrownBy(() -> readListing(
                                FragmentListing.newBuilder().setReady(true).build())
                        .listInputs(table, NO_TOKENS))
                .hasMessageContaining("has not listed table");
        assertThatThrownBy(() -> new BatchListings(Map.of(), new RangeCache()).listInputs(table, NO_TOKENS))
                .hasMessageContaining("has not listed table");
    }

    @Test
    void damageCountsOnlyInTheTokensThatTheTargetWouldRead() {
        BatchListings listings = readListing(createListing(
                WHOLE_RING.difference(HALF_RING),
                createTable(1)
                        .addUnreadable(UnreadableRanges.newBuilder()
                                .addAllRanges(TokenRanges.toRanges(HALF_RING))
                                .setObjectKey("pack-1"))));
        PlannedTable table = planTable(Map.of(SOURCE, WHOLE_RING), WHOLE_RING, 1);

        assertThat(listings.findFailures(table.selectRanges(WHOLE_RING.difference(HALF_RING))))
                .isEmpty();
        UnreadableReplicaException failure = Iterables.getOnlyElement(listings.findFailures(table));
        assertThat(failure.findDamagedKey()).contains("pack-1");
        assertThatThrownBy(() -> listings.listInputs(table, NO_TOKENS))
                .hasMessageContaining("has not built the tokens");
        assertThat(listings.listInputs(table, HALF_RING))
                .extracting(FragmentInput::ranges)
                .containsExactly(WHOLE_RING);
        assertThat(listings.listInputs(table.skipReplica(SOURCE, failure.getRanges(), table.sourceRanges()), NO_TOKENS))
                .extracting(FragmentInput::ranges)
                .containsExactly(WHOLE_RING.difference(HALF_RING));
    }

    @Test
    void batchesThatOmitATableOrASliceAreRefused() {
        List<PlannedTable> tables = List.of(planTable(Map.of(SOURCE, WHOLE_RING), WHOLE_RING, 1));

        assertThatThrownBy(() -> TableBatch.groupTables(
                        StagingPlan.newBuilder()
                                .addBatches(createBatch(0, 1).setLastTableId(new TableId(new UUID(0, 0)).toBytes()))
                                .build(),
                        tables))
                .hasMessageContaining("1 tables are in no batch");
        assertThatThrownBy(() -> TableBatch.groupTables(
                        StagingPlan.newBuilder().addBatches(createBatch(0, 2)).build(), tables))
                .hasMessageContaining("batches lacks slice 1");
    }

    private static ReduceTask planOnlyTask(PlannedTable table, TableFragments.Builder fragments) {
        return Iterables.getOnlyElement(new ReducePlanner(
                        new TableBatch(0, List.of(table), WHOLE_RING, 0, 1), new RangeCache())
                .planTasks(
                        table,
                        readListing(createListing(WHOLE_RING, fragments)).listInputs(table, NO_TOKENS),
                        NO_TOKENS));
    }

    private static BatchListings readListing(FragmentListing listing) {
        return new BatchListings(Map.of(SOURCE, listing), new RangeCache());
    }

    private static RestoreBatch.Builder createBatch(int sliceIndex, int sliceCount) {
        return RestoreBatch.newBuilder()
                .setLastTableId(TABLE_ID.toBytes())
                .setSliceIndex(sliceIndex)
                .setSliceCount(sliceCount);
    }

    private static FragmentListing createListing(ImmutableRangeSet<Long> builtRanges, TableFragments.Builder table) {
        return FragmentListing.newBuilder()
                .setReady(true)
                .addTables(table)
                .addBuiltRanges(TokenRangeList.newBuilder().addAllRanges(TokenRanges.toRanges(builtRanges)))
                .build();
    }

    /** Returns one series of fragments of 1 MiB that together hold every token. */
    private static TableFragments.Builder createTable(int fragmentCount) {
        FragmentSeries.Builder series = FragmentSeries.newBuilder();
        for (ImmutableRangeSet<Long> tokens : TokenSets.splitEvenly(WHOLE_RING, fragmentCount)) {
            series.addOffsets((long) series.getLengthsCount() << 20)
                    .addLengths(1 << 20)
                    .addFirstTokens(tokens.span().lowerEndpoint() + 1)
                    .addLastTokens(tokens.span().upperEndpoint())
                    .addPartitionCounts(1);
        }
        return TableFragments.newBuilder()
                .setTableId(TABLE_ID.toBytes())
                .addSeries(ServedSeries.newBuilder().setSavedSizeRatio(1).setSeries(series));
    }

    private static PlannedTable planTable(
            Map<HostId, ImmutableRangeSet<Long>> sources, ImmutableRangeSet<Long> target, int diskCount) {
        List<TargetDisk> disks = new ArrayList<>();
        TokenSets.splitEvenly(target, diskCount).forEach(ranges -> disks.add(new TargetDisk(disks.size(), ranges)));
        return PlannedTable.create(
                TableDefinition.newBuilder().setId(TABLE_ID.toBytes()).build().toByteString(),
                "saved",
                sources,
                target,
                disks);
    }

    private static ImmutableRangeSet<Long> generateRanges(Random random) {
        long[] tokens = random.longs(2L * random.nextInt(1, 6)).sorted().toArray();
        return ImmutableRangeSet.copyOf(IntStream.range(0, tokens.length / 2)
                .mapToObj(index -> Range.openClosed(tokens[2 * index], tokens[2 * index + 1]))
                .toList());
    }
}
