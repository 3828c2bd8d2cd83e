package io.schemafence.plugin.worker;

import static io.schemafence.plugin.worker.PartitionDescriptions.describePartition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.ExpiredCellsRequest;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;
import org.apache.cassandra.config.CassandraRelevantProperties;
import org.apache.cassandra.cql3.FieldIdentifier;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.marshal.Int32Type;
import org.apache.cassandra.db.marshal.UserType;
import org.apache.cassandra.db.partitions.ImmutableBTreePartition;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.ColumnData;
import org.apache.cassandra.db.rows.ComplexColumnData;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The expected rows are merged from the updates as objects, which no serializer has touched. */
class LogSourceTest {
    private static final int DROP_TIMESTAMP = RandomUpdates.MAX_TIMESTAMP / 2;
    private static final List<String> DROPPED_COLUMNS =
            List.of("dropped", "dropped_set", "dropped_static", "renamed", "readded", "readded_map");
    private static final List<String> TYPES = List.of(
            "ascii",
            "bigint",
            "blob",
            "boolean",
            "date",
            "decimal",
            "double",
            "duration",
            "float",
            "inet",
            "int",
            "smallint",
            "text",
            "time",
            "timestamp",
            "timeuuid",
            "tinyint",
            "uuid",
            "varint",
            "list<text>",
            "set<int>",
            "map<int, bigint>",
            "frozen<list<int>>",
            "tuple<int, text>",
            "vector<float, 3>",
            "address",
            "frozen<address>");

    static {
        // CQLSSTableWriter requires this before the first use of a schema in the JVM.
        CassandraRelevantProperties.FORCE_LOAD_LOCAL_KEYSPACES.setBoolean(true);
        WorkerMain.initializeCassandra();
    }

    private final TableMetadata oldTable =
            createTable(1, "c", "dropped int, dropped_set set<int>, dropped_static text STATIC, renamed bigint");
    private final TableMetadata newTable = createTable(2, "renamed", "added text");
    private Path directory;

    @BeforeEach
    @BeforeTry
    void createDirectory() throws IOException {
        directory = Files.createTempDirectory("log-source");
    }

    @AfterEach
    @AfterTry
    void deleteDirectory() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Property(seed = "1", tries = 40, shrinking = ShrinkingMode.OFF)
    void restoresExactlyTheUpdatesBetweenBaseAndCutInEachLogsRanges(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        RandomUpdates generator = new RandomUpdates(random, List.of(1, 5, 300).get(random.nextInt(3)));
        List<PartitionUpdate> updates = IntStream.range(0, 400)
                .mapToObj(index -> generator.generateUpdate(index < 200 ? oldTable : newTable))
                .toList();
        BuildSstableRequest.Builder request = createRequest().setLimitMemory(random.nextBoolean());
        ListMultimap<DecoratedKey, UnfilteredRowIterator> versions = MultimapBuilder.treeKeys(DecoratedKey.comparator)
                .arrayListValues()
                .build();
        for (int replicaCount = random.nextInt(1, 4); replicaCount > 0; replicaCount--) {
            long replayFrom = random.nextInt(50);
            long cut = random.nextInt(60, 220);
            long firstToken = random.nextBoolean() ? Long.MIN_VALUE : random.nextLong();
            List<LogRecord> records = new ArrayList<>();
            for (int index = 0; index < updates.size(); index += random.nextInt(1, 3)) {
                PartitionUpdate update = updates.get(index);
                int position = index / 2;
                records.add(LogFixture.createRecord(position, update));
                if (position > replayFrom
                        && position <= cut
                        && update.partitionKey().getToken().getLongValue() > firstToken) {
                    versions.put(update.partitionKey(), convertUpdate(update).unfilteredIterator());
                }
            }
            MergeInput.Builder input = LogFixture.writeLog(
                    directory,
                    cut < 100 ? oldTable : createHeaderTable(),
                    Lists.partition(records, random.nextInt(1, 200)));
            input.getLogBuilder().setReplayFrom(replayFrom).setCutPosition(cut);
            input.getRangesBuilder(0).setStart(firstToken);
            request.addInputs(input);
        }

        long memoryBytes = List.of(8L << 10, 64L << 10, LogSource.MEMORY_BYTES).get(random.nextInt(3));
        BuildResult result = SstableBuilder.buildSstables(request.build(), memoryBytes);

        List<String> expected = new ArrayList<>();
        Multimaps.asMap(versions)
                .values()
                .forEach(list -> describePartition(UnfilteredRowIterators.merge(list), expected));
        List<String> actual = new ArrayList<>();
        LogFixture.scanPartitions(result, newTable, partition -> describePartition(partition, actual));
        assertThat(actual).isEqualTo(expected);
        assertThat(Path.of(request.getOutputDirectory())).isDirectoryNotContaining("glob:**.tmp");
    }

    /** Timestamps in seconds span 17 windows of a minute, and in minutes more windows than a merge adds. */
    @Property(seed = "3", tries = 10, shrinking = ShrinkingMode.OFF)
    void timeWindowsTogetherHoldExactlyTheLoggedRows(@ForAll long seed, @ForAll boolean overLimit) throws IOException {
        RandomUpdates generator = new RandomUpdates(new Random(seed), 100);
        LogRecord[] records = IntStream.rangeClosed(1, 400)
                .mapToObj(position -> LogFixture.createRecord(position, generator.generateUpdate(newTable)))
                .toArray(LogRecord[]::new);
        BuildSstableRequest.Builder request = createRequest().addInputs(writeLog(newTable, records));
        request.getTableBuilder()
                .getOptionsBuilder()
                .putCompaction("class", "TimeWindowCompactionStrategy")
                .putCompaction("compaction_window_unit", "MINUTES")
                .putCompaction("timestamp_resolution", overLimit ? "MINUTES" : "SECONDS");

        BuildResult windows = SstableBuilder.buildSstables(request.build());

        BuildResult undivided = SstableBuilder.buildSstables(
                createRequest().addInputs(writeLog(newTable, records)).build());
        assertThat(windows.getSstablesList())
                .hasSizeBetween(
                        overLimit ? TimeWindows.MAX_ADDED_WINDOW_COUNT : 15,
                        overLimit ? TimeWindows.MAX_ADDED_WINDOW_COUNT + 1 : 17);
        assertThat(describeMergedRows(windows)).hasSizeGreaterThan(400).isEqualTo(describeMergedRows(undivided));
        assertThat(Path.of(request.getOutputDirectory())).isDirectoryNotContaining("glob:**.tmp");
    }

    @Property(seed = "2", tries = 60, shrinking = ShrinkingMode.OFF)
    void updateThatDoesNotTakeExactlyItsLengthMakesItsInputUnreadable(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        LogRecord record = LogFixture.createRecord(1, new RandomUpdates(random, 10).generateUpdate(oldTable));
        ByteString changed = random.nextBoolean()
                ? record.update().concat(ByteString.copyFrom(new byte[1]))
                : record.update().substring(0, random.nextInt(record.update().size()));

        BuildResult result = SstableBuilder.buildSstables(createRequest()
                .addInputs(writeLog(oldTable, record))
                .addInputs(writeLog(oldTable, new LogRecord(record.position(), changed)))
                .build());

        assertThat(result.getUnreadableInput().getInputIndex()).isEqualTo(1);
        assertThat(result.getSstablesList()).isEmpty();
    }

    @Test
    void logThatLacksOneOfItsFilesIsUnreadable() throws IOException {
        MergeInput.Builder input = writeLog(oldTable, createInsert(1, 0));
        input.getLogBuilder().addFileSizes(10).addMessagingVersions(LogFixture.MESSAGING_VERSION);

        assertThat(findFailure(input)).contains("The length of the log differs");
    }

    @Test
    void headerThatTheSchemaDoesNotDescribeIsUnreadable() throws IOException {
        assertThat(findFailure(writeLog(createTable(1, "c", "unknown int"), createInsert(1, 0))))
                .contains("unknown, which is neither live nor dropped");
        assertThat(findFailure(writeLog(createTable(1, "c", "added int"), createInsert(1, 0))))
                .contains("column added", "int", "text");
    }

    @Test
    void failureToWriteATemporaryFileIsNotAttributedToTheLog() throws IOException {
        BuildSstableRequest request = createRequest()
                .addInputs(writeLog(oldTable, createInsert(1, 0)))
                .build();
        Files.delete(Path.of(request.getOutputDirectory()));

        assertThatThrownBy(() -> SstableBuilder.buildSstables(request, 1)).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void countsTheCellsOfALogThatExpireInAnInterval() throws IOException {
        ExpiredCellsRequest request = ExpiredCellsRequest.newBuilder()
                .setTable(createRequest().getTable())
                .addInputs(writeLog(
                        oldTable, createInsert(1, 0), createInsert(2, 50), createInsert(3, 500), createInsert(4, 0)))
                .setStartSeconds(RandomUpdates.NOW_SECONDS)
                .setEndSeconds(RandomUpdates.NOW_SECONDS + 100)
                .build();

        assertThat(ExpiredCellCounter.countCells(request).getFraction()).isEqualTo(0.25);
    }

    @Test
    void sstableWhoseCellsAllExpireAfter2038DoesNotChangeTheDeletionTimesOfOtherInputs() throws IOException {
        BuildSstableRequest baseRequest = createRequest().build();
        TableLayout layout = new TableLayout(baseRequest.getTable());
        PartitionUpdate insert =
                PartitionUpdate.singleRowUpdate(layout.getMetadata(), ByteBufferUtil.bytes(1), createRow(600_000_000));
        Descriptor descriptor = SstableName.createOutputDescriptor(
                baseRequest, BigFormat.getInstance().getLatestVersion(), 1);
        StagedSstable staged;
        try (SstableSeries series = new SstableSeries(
                () -> descriptor,
                layout.getMetadata(),
                OutputLayout.create(baseRequest),
                new SstableSeries.Contents(
                        layout.createHeader(EncodingStats.Collector.collect(
                                insert.staticRow(), insert.iterator(), insert.deletionInfo())),
                        1,
                        0,
                        0,
                        0))) {
            series.appendPartition(insert.unfilteredIterator());
            staged = SstableName.describeFiles(descriptor, series.finishSeries().get(descriptor));
        }
        PartitionUpdate deletion = PartitionUpdate.singleRowUpdate(
                oldTable,
                ByteBufferUtil.bytes(1),
                BTreeRow.emptyDeletedRow(
                        insert.lastRow().clustering(),
                        Row.Deletion.regular(DeletionTime.build(2, RandomUpdates.NOW_SECONDS))));

        BuildResult result = SstableBuilder.buildSstables(createRequest()
                .addInputs(LogFixture.describeSstable(staged))
                .addInputs(writeLog(oldTable, LogFixture.createRecord(1, deletion)))
                .build());

        List<String> actual = new ArrayList<>();
        LogFixture.scanPartitions(result, newTable, partition -> describePartition(partition, actual));
        List<String> expected = new ArrayList<>();
        describePartition(deletion.unfilteredIterator(), expected);
        assertThat(actual).hasSize(2).isEqualTo(expected);
    }

    private List<String> describeMergedRows(BuildResult result) {
        ListMultimap<DecoratedKey, UnfilteredRowIterator> versions = MultimapBuilder.treeKeys(DecoratedKey.comparator)
                .arrayListValues()
                .build();
        LogFixture.scanPartitions(
                result,
                newTable,
                partition -> versions.put(
                        partition.partitionKey(),
                        ImmutableBTreePartition.create(partition).unfilteredIterator()));
        List<String> lines = new ArrayList<>();
        Multimaps.asMap(versions)
                .values()
                .forEach(list -> describePartition(UnfilteredRowIterators.merge(list), lines));
        return lines;
    }

    private String findFailure(MergeInput.Builder input) throws IOException {
        return SstableBuilder.buildSstables(createRequest().addInputs(input).build())
                .getUnreadableInput()
                .getReason();
    }

    private MergeInput.Builder writeLog(TableMetadata header, LogRecord... records) throws IOException {
        return LogFixture.writeLog(directory, header, List.of(List.of(records)));
    }

    private static Row createRow(int ttl) {
        return BTreeRow.noCellLiveRow(
                Clustering.make(ByteBufferUtil.bytes(0)),
                LivenessInfo.withExpirationTime(1, ttl, RandomUpdates.NOW_SECONDS + ttl));
    }

    private LogRecord createInsert(int key, int ttl) {
        return LogFixture.createRecord(
                key, PartitionUpdate.singleRowUpdate(oldTable, ByteBufferUtil.bytes(key), createRow(ttl)));
    }

    private BuildSstableRequest.Builder createRequest() throws IOException {
        BuildSstableRequest.Builder request = LogFixture.createRequest(directory, newTable);
        DROPPED_COLUMNS.forEach(name -> request.getTableBuilder()
                .addDroppedColumnsBuilder()
                .setName(name)
                .setDroppedAtMicros(DROP_TIMESTAMP));
        return request;
    }

    /** Returns a table that has the live and the dropped columns of the new schema. */
    private static TableMetadata createHeaderTable() {
        return createTable(
                2, "c", "dropped int, dropped_set set<int>, dropped_static text STATIC, renamed bigint, added text");
    }

    private static TableMetadata createTable(int fieldCount, String clusteringName, String otherColumns) {
        UserType address = new UserType(
                "log",
                ByteBufferUtil.bytes("address"),
                IntStream.range(0, fieldCount)
                        .mapToObj(index -> FieldIdentifier.forUnquoted("field" + index))
                        .toList(),
                Collections.nCopies(fieldCount, Int32Type.instance),
                true);
        String typedColumns = IntStream.range(0, TYPES.size())
                .mapToObj(index -> "v" + index + " " + TYPES.get(index))
                .collect(Collectors.joining(", "));
        return LogFixture.parseTable(
                "(k int, " + clusteringName
                        + " int, s int STATIC, s_set set<int> STATIC, readded int, readded_map map<int, int>, "
                        + typedColumns + ", " + otherColumns + ", PRIMARY KEY (k, " + clusteringName
                        + ")) WITH CLUSTERING ORDER BY (" + clusteringName + " DESC)",
                Types.of(address));
    }

    /** Returns the update with the new schema's columns, without the cells that a drop has removed. */
    private PartitionUpdate convertUpdate(PartitionUpdate update) {
        PartitionUpdate.Builder result =
                new PartitionUpdate.Builder(newTable, update.partitionKey(), newTable.regularAndStaticColumns(), 4);
        result.addPartitionDeletion(update.partitionLevelDeletion());
        update.deletionInfo().rangeIterator(false).forEachRemaining(result::add);
        for (Row row : Iterables.concat(List.of(update.staticRow()), update)) {
            Row.Builder builder = BTreeRow.unsortedBuilder();
            builder.newRow(row.clustering());
            builder.addPrimaryKeyLivenessInfo(row.primaryKeyLivenessInfo());
            builder.addRowDeletion(row.deletion());
            for (ColumnData data : row) {
                if (data instanceof ComplexColumnData complex
                        && !complex.complexDeletion().isLive()) {
                    findLiveColumn(data, complex.complexDeletion().markedForDeleteAt())
                            .ifPresent(column -> builder.addComplexDeletion(column, complex.complexDeletion()));
                }
            }
            row.cells()
                    .forEach(cell -> findLiveColumn(cell, cell.timestamp())
                            .ifPresent(column -> builder.addCell(cell.withUpdatedColumn(column))));
            result.add(builder.build());
        }
        return result.build();
    }

    private Optional<ColumnMetadata> findLiveColumn(ColumnData data, long timestamp) {
        return Optional.ofNullable(newTable.getColumn(data.column().name))
                .filter(column -> !column.isPrimaryKeyColumn())
                .filter(column -> timestamp > DROP_TIMESTAMP || !DROPPED_COLUMNS.contains(column.name.toString()));
    }
}
