package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.HostId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TaskPlannerTest {
    private static final long GIBIBYTE = 1L << 30;
    private static final TableDefinition TABLE = TableDefinition.newBuilder()
            .addColumns(ColumnDefinition.newBuilder().setName("id").setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY))
            .build();

    @Property(seed = "3", tries = 200)
    void readsEachValidTokenOfEachEntryExactlyOnce(@ForAll long seed) {
        Random random = new Random(seed);
        ImmutableRangeSet<Long> target = generateRanges(random);
        List<ReplicaEntry> entries = new ArrayList<>();
        for (int node = random.nextInt(4); node >= 0; node--) {
            ImmutableRangeSet<Long> owned = random.nextBoolean() ? target : generateRanges(random);
            for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
                entries.add(createEntry(node, entries.size(), 1L << random.nextInt(10, 36), owned));
            }
        }

        List<BuildTask> tasks = TaskPlanner.planTasks(TABLE, entries, target, false);

        for (ReplicaEntry source : entries) {
            ImmutableRangeSet.Builder<Long> disjointUnion = ImmutableRangeSet.builder();
            tasks.stream()
                    .flatMap(task -> task.inputs().stream())
                    .map(TaskInput::description)
                    .filter(input -> input.getName().equals(source.entry().getName()))
                    .forEach(input -> disjointUnion.addAll(TokenSets.fromRanges(input.getRangesList())));
            assertThat(disjointUnion.build()).isEqualTo(source.ownedRanges().intersection(target));
        }
    }

    @Test
    void copiesLargeFilesOfOneNodeAndMergesItsSmallOnes() {
        List<ReplicaEntry> entries =
                List.of(createEntry(0, 1, GIBIBYTE), createEntry(0, 2, 1000), createEntry(0, 3, 1000));
        assertThat(planTasks(entries, false)).extracting(BuildTask::copy).containsExactly(true, false);
    }

    @Test
    void mergesReplicasInSlicesThatAddUpToOneReplica() {
        List<ReplicaEntry> entries = IntStream.range(0, 3)
                .mapToObj(node -> createEntry(node, node, 8 * GIBIBYTE))
                .toList();
        List<BuildTask> tasks = planTasks(entries, false);
        assertThat(tasks)
                .hasSize(8)
                .allSatisfy(task -> assertThat(task.inputs()).hasSize(3));
        assertThat(tasks.stream().mapToLong(BuildTask::expectedBytes).sum())
                .isBetween(8 * GIBIBYTE - 100, 8 * GIBIBYTE + 100);
    }

    @Test
    void rewritesCounters() {
        assertThat(planTasks(List.of(createEntry(0, 1, 1000)), true))
                .extracting(BuildTask::copy)
                .containsExactly(false);
    }

    @Test
    void rewritesAFileWithADroppedColumnWhoseNameIsNowAKey() {
        ReplicaEntry source = modifyEntry(entry ->
                entry.getHeaderBuilder().addColumnsBuilder().setName("id").setKind(ColumnKind.COLUMN_KIND_REGULAR));
        assertThat(planTasks(List.of(source), false))
                .extracting(BuildTask::copy)
                .containsExactly(false);
    }

    @Test
    void skipsTheFilesOfIndexes() {
        assertThat(planTasks(List.of(modifyEntry(entry -> entry.setIndexName("by_value"))), false))
                .isEmpty();
        ReplicaEntry attached = modifyEntry(entry -> entry.addFilesBuilder().setName("oa-1-big-SAI+aa+Meta.db"));
        assertThat(planTasks(List.of(attached), false).get(0).inputs().get(0).files())
                .containsOnlyKeys("Data.db", "Index.db", "Summary.db");
    }

    @Test
    void neverUsesAPathFromTheManifest() {
        ReplicaEntry inComponent = modifyEntry(entry -> entry.addFilesBuilder().setName("oa-1-big-/../../Data.db"));
        assertThat(planTasks(List.of(inComponent), false).get(0).inputs().get(0).files())
                .containsOnlyKeys("Data.db", "Index.db", "Summary.db");
        ReplicaEntry inPrefix = modifyEntry(entry -> entry.addFilesBuilder().setName("../oa-1-big-Data.db"));
        assertThatThrownBy(() -> planTasks(List.of(inPrefix), false)).hasMessageContaining("../oa-1-big-Data.db");
    }

    private static List<BuildTask> planTasks(List<ReplicaEntry> entries, boolean rewriteAll) {
        return TaskPlanner.planTasks(TABLE, entries, TokenSets.WHOLE_RING, rewriteAll);
    }

    private static ReplicaEntry modifyEntry(Consumer<DataEntry.Builder> change) {
        ReplicaEntry source = createEntry(0, 1, 1000);
        DataEntry.Builder entry = source.entry().toBuilder();
        change.accept(entry);
        return new ReplicaEntry(source.hostId(), entry.build(), source.ownedRanges());
    }

    private static ReplicaEntry createEntry(int node, int sequence, long size) {
        return createEntry(node, sequence, size, TokenSets.WHOLE_RING);
    }

    private static ReplicaEntry createEntry(int node, int sequence, long size, ImmutableRangeSet<Long> owned) {
        String name = "oa-" + sequence + "-big";
        DataEntry.Builder entry = DataEntry.newBuilder()
                .setKind(DataEntry.Kind.SSTABLE)
                .setName(name)
                .setFirstToken(Long.MIN_VALUE + 1)
                .setLastToken(Long.MAX_VALUE);
        entry.addFilesBuilder().setName(name + "-Data.db").setSize(size);
        entry.addFilesBuilder().setName(name + "-Index.db");
        entry.addFilesBuilder().setName(name + "-Summary.db");
        return new ReplicaEntry(new HostId(new UUID(0, node)), entry.build(), owned);
    }

    private static ImmutableRangeSet<Long> generateRanges(Random random) {
        return TokenSets.fromRanges(Stream.generate(() -> TokenRange.newBuilder()
                        .setStart(random.nextLong())
                        .setEnd(random.nextLong())
                        .build())
                .limit(random.nextInt(1, 3))
                .toList());
    }
}
