package io.schemafence.agent.restore.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.agent.restore.stream.ExtentSpool;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.LogInput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
            if (random.nextBoolean()) {
                entries.add(createLog(node, 1L << random.nextInt(10, 36), owned));
            }
        }

        List<BuildTask> tasks = planTasks(entries, target, random.nextInt(1, 5), false);

        for (ReplicaEntry source : entries) {
            ImmutableRangeSet.Builder<Long> disjointUnion = ImmutableRangeSet.builder();
            tasks.stream()
                    .flatMap(task -> task.inputs().stream())
                    .filter(input -> input.source().equals(source))
                    .forEach(input -> disjointUnion.addAll(input.ranges()));
            assertThat(disjointUnion.build()).isEqualTo(source.validRanges().intersection(target));
            if (source.isLog()) {
                assertThat(tasks)
                        .filteredOn(task -> task.inputs().stream()
                                .anyMatch(input -> input.source().equals(source)))
                        .noneMatch(BuildTask::copy)
                        .extracting(BuildTask::directoryIndex)
                        .doesNotHaveDuplicates();
            }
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
    void copiesTheSstableOfABaseAndConvertsItsLog() {
        ReplicaEntry log = createLog(0, GIBIBYTE, TokenRanges.WHOLE_RING);

        List<BuildTask> tasks = planTasks(List.of(createEntry(0, 1, GIBIBYTE), log), false);

        assertThat(tasks).extracting(BuildTask::copy).containsExactly(true, false);
        assertThat(tasks.get(1).inputs()).extracting(TaskInput::source).containsExactly(log);
        assertThat(tasks.get(1).disk().getOverlapping()).isTrue();
    }

    @Test
    void startsTheLogsOfASlicedTableFirstAndReservesSpaceToSortThem() {
        List<ReplicaEntry> entries = IntStream.range(0, 3)
                .boxed()
                .flatMap(node -> Stream.of(
                        createEntry(node, node, 8 * GIBIBYTE), createLog(node, GIBIBYTE, TokenRanges.WHOLE_RING)))
                .toList();

        List<BuildTask> tasks = planTasks(entries, false);

        assertThat(tasks).hasSize(9);
        assertThat(tasks.get(0).inputs())
                .hasSize(3)
                .allMatch(input -> input.source().isLog());
        assertThat(tasks.get(0).disk().getOverlapping()).isTrue();
        assertThat(tasks.get(0).computeRequiredBytes()).isEqualTo(4 * GIBIBYTE);
        assertThat(tasks.get(0).disk().getSpareBytes()).isEqualTo(4 * GIBIBYTE);
    }

    @Test
    void reservesOneAndAHalfTimesTheLongestLogWithoutABase() {
        List<ReplicaEntry> logs = IntStream.range(0, 3)
                .mapToObj(node -> createLog(node, (2 * GIBIBYTE) >> node, TokenRanges.WHOLE_RING))
                .toList();

        assertThat(planTasks(logs, false))
                .extracting(BuildTask::computeRequiredBytes)
                .containsExactly(3 * GIBIBYTE);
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

        ReplicaEntry attached = modifyEntry(entry -> entry.addFilesBuilder().setName("oa-1-big-SAI+aa+Meta.db"));
        assertThat(planTasks(List.of(attached), false).get(0).inputs().get(0).getFiles())
                .containsOnlyKeys("Data.db", "Index.db");
    }

    @Test
    void neverUsesAPathFromTheManifest() {
        ReplicaEntry inComponent = modifyEntry(entry -> entry.addFilesBuilder().setName("oa-1-big-/../../Data.db"));
        assertThat(planTasks(List.of(inComponent), false).get(0).inputs().get(0).getFiles())
                .containsOnlyKeys("Data.db", "Index.db");
        assertThatThrownBy(() -> modifyEntry(entry -> entry.addFilesBuilder().setName("../oa-1-big-Data.db")))
                .hasMessageContaining("../oa-1-big-Data.db");
    }

    private static List<BuildTask> planTasks(List<ReplicaEntry> entries, boolean rewriteAll) {
        return planTasks(entries, TokenRanges.WHOLE_RING, 1, rewriteAll);
    }

    private static List<BuildTask> planTasks(
            List<ReplicaEntry> entries, ImmutableRangeSet<Long> target, int diskCount, boolean rewriteAll) {
        List<TargetDisk> disks = new ArrayList<>();
        TokenSets.splitEvenly(target, diskCount).forEach(ranges -> disks.add(new TargetDisk(disks.size(), ranges)));
        PlannedTable table = new PlannedTable(
                new TableId(new UUID(0, 1)), TABLE.toByteString(), "shop", Map.of(), target, disks, Map.of());
        List<BuildTask> tasks = ImmutableList.copyOf(new TaskPlanner(table, TABLE, rewriteAll).planTasks(entries));
        for (BuildTask task : tasks) {
            assertThat(task.inputs())
                    .allMatch(input -> disks.get(task.directoryIndex()).ranges().enclosesAll(input.ranges()));
        }
        return tasks;
    }

    private static ReplicaEntry modifyEntry(Consumer<DataEntry.Builder> change) {
        DataEntry.Builder entry = describeEntry(1, 1000);
        change.accept(entry);
        return createEntry(0, entry, TokenRanges.WHOLE_RING);
    }

    private static ReplicaEntry createEntry(int node, int sequence, long size) {
        return createEntry(node, sequence, size, TokenRanges.WHOLE_RING);
    }

    private static ReplicaEntry createEntry(int node, int sequence, long size, ImmutableRangeSet<Long> owned) {
        return createEntry(node, describeEntry(sequence, size), owned);
    }

    private static ReplicaEntry createEntry(int node, DataEntry.Builder entry, ImmutableRangeSet<Long> owned) {
        return ReplicaEntry.create(
                new HostId(new UUID(0, node)), entry.build(), owned, new ExtentSpool(Path.of("unused")));
    }

    private static ReplicaEntry createLog(int node, long size, ImmutableRangeSet<Long> owned) {
        SavedFile data =
                new SavedFile(StoredFile.newBuilder().setSize(size).build(), new ExtentSpool(Path.of("unused")));
        return ReplicaEntry.createForLog(new HostId(new UUID(0, node)), LogInput.getDefaultInstance(), data, owned);
    }

    private static DataEntry.Builder describeEntry(int sequence, long size) {
        String name = "oa-" + sequence + "-big";
        DataEntry.Builder entry = DataEntry.newBuilder()
                .setKind(DataEntry.Kind.SSTABLE)
                .setName(name)
                .setFirstToken(Long.MIN_VALUE + 1)
                .setLastToken(Long.MAX_VALUE);
        entry.addFilesBuilder().setName(name + "-Data.db").setSize(size);
        entry.addFilesBuilder().setName(name + "-Index.db");
        entry.addFilesBuilder().setName(name + "-Summary.db");
        return entry;
    }

    private static ImmutableRangeSet<Long> generateRanges(Random random) {
        return TokenRanges.toRangeSet(Stream.generate(() -> TokenRange.newBuilder()
                        .setStart(random.nextLong())
                        .setEnd(random.nextLong())
                        .build())
                .limit(random.nextInt(1, 3))
                .toList());
    }
}
