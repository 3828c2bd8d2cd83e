package io.schemafence.plugin.worker;

import static io.schemafence.plugin.worker.PartitionDescriptions.createVersionMap;
import static io.schemafence.plugin.worker.PartitionDescriptions.readStatistics;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.Fragments;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.SstableSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;
import org.apache.cassandra.config.CassandraRelevantProperties;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.context.CounterContext;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.CounterId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes each saved node's inputs as fragments, merges those, and compares the result with the direct merge of the inputs. */
class FragmentTest {
    private static final String COLUMNS =
            "(k int, c int, s int STATIC, s_set set<int> STATIC, v blob, tags map<int, text>,"
                    + " items list<text>, readded int, %s PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c DESC)";
    private static final String TIME_WINDOWS = " AND compaction = {'class': 'TimeWindowCompactionStrategy',"
            + " 'compaction_window_unit': 'MINUTES', 'compaction_window_size': 1, 'timestamp_resolution': 'SECONDS'}";

    static {
        // CQLSSTableWriter requires this before the first use of a schema in the JVM.
        CassandraRelevantProperties.FORCE_LOAD_LOCAL_KEYSPACES.setBoolean(true);
        WorkerMain.initializeCassandra();
    }

    private Path directory;
    private Random random = new Random(1);
    private TableMetadata table = parseTable("", "");
    private String counterSalt = "";

    @BeforeEach
    @BeforeTry
    void createDirectory() throws IOException {
        directory = Files.createTempDirectory("fragments");
    }

    @AfterEach
    @AfterTry
    void deleteDirectory() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Property(seed = "1", tries = 40, shrinking = ShrinkingMode.OFF)
    void mapAndReduceEqualTheDirectMerge(@ForAll long seed, @ForAll boolean hasTimeWindows) throws IOException {
        random = new Random(seed);
        table = parseTable("", hasTimeWindows ? TIME_WINDOWS : "");
        TableMetadata savedTable = parseTable("dropped text, dropped_set set<int>,", "");
        int keyCount = List.of(3, 40, 2000).get(random.nextInt(3));
        RandomUpdates generator = new RandomUpdates(random, keyCount);
        List<PartitionUpdate> updates = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            updates.add(
                    random.nextInt(200) == 0
                            ? createBlobUpdate(savedTable, random.nextInt(keyCount), 999, random.nextInt(1_500_000))
                            : generator.generateUpdate(savedTable));
        }
        List<List<MergeInput>> nodes = new ArrayList<>();
        for (int nodeCount = random.nextInt(2, 5); nodeCount > 0; nodeCount--) {
            nodes.add(
                    writeNodeInputs(savedTable, updates, nodes.isEmpty() ? TokenRanges.WHOLE_RING : generateRanges()));
        }
        List<Long> cutTokens = generateTokens(random.nextInt(30));
        List<BuildResult> maps = writeFragments(nodes, cutTokens);

        for (ImmutableRangeSet<Long> ranges : List.of(TokenRanges.WHOLE_RING, generateRanges(), generateRanges())) {
            Map<Long, List<String>> expected = describeRows(mergeDirectly(nodes, ranges));
            assertThat(describeRows(buildResult(createReduce(nodes, maps, ranges))))
                    .isEqualTo(expected);
            assertThat(!expected.isEmpty() || !ranges.equals(TokenRanges.WHOLE_RING))
                    .isTrue();
        }
        for (FragmentSeries series : Iterables.concat(Iterables.transform(maps, BuildResult::getSeriesList))) {
            assertThat(series.getLengthsList()).allMatch(length -> length <= Fragments.MAX_LENGTH);
            for (int index = 0; index < series.getLengthsCount(); index++) {
                assertThat(cutTokens)
                        .noneMatch(Range.closedOpen(series.getFirstTokens(index), series.getLastTokens(index)));
            }
        }
    }

    /** Local shards add up, so the equal partitions of two nodes are not one partition. */
    @Property(seed = "2", tries = 5, shrinking = ShrinkingMode.OFF)
    void countersEqualThoseOfTheDirectMerge(@ForAll long seed) throws IOException {
        random = new Random(seed);
        table = LogFixture.parseTable("(k int, c int, v counter, PRIMARY KEY (k, c))", Types.none());
        counterSalt = "salt";
        List<PartitionUpdate> updates = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            boolean local = random.nextBoolean();
            var shard = CounterContext.ContextState.allocate(local ? 0 : 1, local ? 1 : 0, 0);
            if (local) {
                shard.writeLocal(CounterId.fromInt(9), 1, random.nextInt(1, 100));
            } else {
                shard.writeGlobal(CounterId.fromInt(random.nextInt(3)), index + 1, random.nextInt(100));
            }
            updates.add(createUpdate(table, random.nextInt(100), index, shard.context));
        }
        List<List<MergeInput>> nodes = List.of(
                List.of(writeSstable(table, updates, 0, Optional.empty())),
                List.of(writeSstable(table, updates, 0, Optional.empty())),
                List.of(writeSstable(table, updates.subList(0, 200), 0, Optional.empty())));

        assertThat(describeRows(mapAndReduce(nodes)))
                .isNotEmpty()
                .isEqualTo(describeRows(mergeDirectly(nodes, TokenRanges.WHOLE_RING)));
    }

    @Test
    void reduceSplitsTheTimeWindowsOfSavedFilesAndOfLogs() throws IOException {
        table = parseTable("", TIME_WINDOWS);
        List<MergeInput> inputs = new ArrayList<>();
        for (int timestamp : List.of(10, 70, 130)) {
            inputs.add(writeSstable(
                    table, List.of(createBlobUpdate(table, timestamp, timestamp, 1)), 0, Optional.empty()));
        }
        inputs.add(writeLog(table, List.of(createBlobUpdate(table, 1, 190, 1), createBlobUpdate(table, 2, 250, 1))));

        BuildResult result = mapAndReduce(List.of(inputs));

        assertThat(result.getSstablesList())
                .map(sstable -> readStatistics(sstable).maxTimestamp)
                .containsExactly(10L, 70L, 130L, 190L, 250L);
    }

    @Test
    void reduceCompressesWithTheNewestDictionaryEvenIfItsNodeHasNoRowsInTheRanges() throws IOException {
        table = parseTable("", " AND compression = {'class': 'ZstdDictionaryCompressor'}");
        List<PartitionUpdate> updates = List.of(createBlobUpdate(table, 1, 1, 100));
        CompressionDictionary newest = createDictionary(2, 1_500_000);
        List<List<MergeInput>> nodes = List.of(
                List.of(writeSstable(table, updates, 0, Optional.of(createDictionary(1, 1000)))),
                List.of(replaceRanges(
                        writeSstable(table, updates, 0, Optional.of(newest)),
                        ImmutableRangeSet.of(Range.openClosed(0L, 1L)))));

        BuildResult result = mapAndReduce(nodes);

        try (InputFiles files = new InputFiles("")) {
            assertThat(CompressionDictionary.deserialize(FileInput.openForScan(files, result.getDictionary(), 0), null)
                            .rawDictionary())
                    .isEqualTo(newest.rawDictionary());
            MergeInput output = LogFixture.describeSstable(Iterables.getOnlyElement(result.getSstablesList()));
            SstableSource source = new SstableSource(
                    files, output, new TableLayout(createRequest().getTable()));
            assertThat(source.getDictionary().orElseThrow().dictId()).isEqualTo(newest.dictId());
            source.seekAfter(Long.MIN_VALUE);
            assertThat(source.readKey()).isEqualTo(updates.get(0).partitionKey());
        }
    }

    @Property(seed = "3", tries = 30, shrinking = ShrinkingMode.OFF)
    void changedFragmentMakesItsInputUnreadable(@ForAll long seed) throws IOException {
        random = new Random(seed);
        List<List<MergeInput>> nodes = writeEqualNodes(2, 100);
        BuildSstableRequest.Builder request =
                createReduce(nodes, writeFragments(nodes, generateTokens(10)), TokenRanges.WHOLE_RING);
        byte[] content = getContent(request.getInputs(1)).toByteArray();
        switch (random.nextInt(4)) {
            case 0 -> content = getContent(request.getInputs(0)).toByteArray();
            case 1 -> content = Arrays.copyOf(content, random.nextInt(content.length));
            case 2 -> content[random.nextInt(FragmentFile.FRAME_HEADER_BYTES)] ^= (byte) (1 << random.nextInt(8));
            default -> content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
        }
        request.getInputsBuilder(1).putFiles(SstableComponents.DATA, describeContent(ByteString.copyFrom(content)));

        BuildResult result = SstableBuilder.buildSstables(request.build());

        assertThat(result.getUnreadableInput().getInputIndex()).isEqualTo(1);
        assertThat(result.getSstablesList()).isEmpty();
    }

    @Test
    void bloomFilterIsSizedForOneReplica() throws IOException {
        List<List<MergeInput>> nodes = writeEqualNodes(3, 3000);
        BuildSstableRequest request = createReduce(
                        nodes, writeFragments(nodes, generateTokens(10)), TokenRanges.WHOLE_RING)
                .build();

        try (InputFiles files = new InputFiles("")) {
            PartitionMerge merge = new PartitionMerge(
                    MergeSource.openInputs(files, request.getInputsList(), new TableLayout(request.getTable())));
            assertThat(merge.estimateKeyCount()).isBetween(2990L, 3010L);
        }
    }

    private List<List<MergeInput>> writeEqualNodes(int nodeCount, int keyCount) throws IOException {
        List<PartitionUpdate> updates = IntStream.range(0, keyCount)
                .mapToObj(key -> createBlobUpdate(table, key, 1, 20))
                .toList();
        List<List<MergeInput>> nodes = new ArrayList<>();
        while (nodes.size() < nodeCount) {
            nodes.add(List.of(writeSstable(table, updates, 0, Optional.empty())));
        }
        return nodes;
    }

    /** Distributes nearly all updates among repaired and unrepaired SSTables and a log. */
    private List<MergeInput> writeNodeInputs(
            TableMetadata savedTable, List<PartitionUpdate> updates, ImmutableRangeSet<Long> ranges)
            throws IOException {
        List<List<PartitionUpdate>> parts = IntStream.range(0, random.nextInt(1, 5))
                .<List<PartitionUpdate>>mapToObj(index -> new ArrayList<>())
                .toList();
        updates.stream()
                .filter(update -> random.nextInt(100) > 0)
                .forEach(update -> parts.get(random.nextInt(parts.size())).add(update));
        List<MergeInput> inputs = new ArrayList<>();
        for (List<PartitionUpdate> part : parts) {
            MergeInput input = random.nextInt(4) == 0
                    ? writeLog(savedTable, part)
                    : writeSstable(savedTable, part, random.nextInt(4) == 0 ? 5 : 0, Optional.empty());
            inputs.add(replaceRanges(input, ranges));
        }
        return inputs;
    }

    private MergeInput writeLog(TableMetadata savedTable, List<PartitionUpdate> updates) throws IOException {
        return LogFixture.writeLog(
                        directory,
                        savedTable,
                        List.of(Iterables.transform(updates, update -> LogFixture.createRecord(1, update))))
                .build();
    }

    private MergeInput writeSstable(
            TableMetadata savedTable,
            List<PartitionUpdate> updates,
            long repairedAt,
            Optional<CompressionDictionary> dictionary)
            throws IOException {
        BuildSstableRequest request = createRequest().build();
        Descriptor descriptor = SstableName.createOutputDescriptor(
                request, BigFormat.getInstance().getLatestVersion(), 1);
        ListMultimap<DecoratedKey, UnfilteredRowIterator> versions = createVersionMap();
        updates.forEach(update -> versions.put(update.partitionKey(), update.unfilteredIterator()));
        try (SstableSeries series = new SstableSeries(
                () -> descriptor,
                dictionary
                        .map(value -> Dictionaries.applyDictionary(savedTable, value))
                        .orElse(savedTable),
                OutputLayout.create(request),
                new SstableSeries.Contents(SerializationHeader.makeWithoutStats(savedTable), 1, 0, 0, repairedAt))) {
            Multimaps.asMap(versions)
                    .values()
                    .forEach(list -> series.appendPartition(UnfilteredRowIterators.merge(list)));
            var components = series.finishSeries().get(descriptor);
            if (dictionary.isPresent()) {
                Dictionaries.appendDictionary(
                        descriptor
                                .fileFor(SSTableFormat.Components.COMPRESSION_INFO)
                                .toPath(),
                        dictionary.get());
            }
            return LogFixture.describeSstable(SstableName.describeFiles(descriptor, components));
        }
    }

    private List<BuildResult> writeFragments(List<List<MergeInput>> nodes, List<Long> cutTokens) throws IOException {
        List<BuildResult> results = new ArrayList<>();
        for (List<MergeInput> inputs : nodes) {
            BuildSstableRequest.Builder request = createRequest().addAllInputs(inputs);
            request.getFragmentOutputBuilder().addAllCutTokens(cutTokens);
            results.add(buildResult(request));
        }
        return results;
    }

    private BuildSstableRequest.Builder createReduce(
            List<List<MergeInput>> nodes, List<BuildResult> maps, ImmutableRangeSet<Long> targetRanges)
            throws IOException {
        BuildSstableRequest.Builder request = createRequest();
        for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
            ImmutableRangeSet<Long> ranges =
                    intersectRanges(nodes.get(nodeIndex).get(0), targetRanges);
            for (FragmentSeries series : maps.get(nodeIndex).getSeriesList()) {
                FragmentSeries selection = Fragments.selectFragments(series, ranges);
                byte[] file = Files.readAllBytes(
                        Path.of(maps.get(nodeIndex).getFragmentFile().getPath()));
                ByteString content = ByteString.copyFrom(IntStream.range(0, selection.getLengthsCount())
                        .mapToObj(index -> ByteString.copyFrom(
                                file, (int) selection.getOffsets(index), selection.getLengths(index)))
                        .toList());
                if (!content.isEmpty()) {
                    request.addInputsBuilder()
                            .setName("node" + nodeIndex)
                            .setSeries(selection)
                            .addAllRanges(TokenRanges.toRanges(ranges))
                            .putFiles(SstableComponents.DATA, describeContent(content));
                }
            }
        }
        return request;
    }

    private BuildResult mapAndReduce(List<List<MergeInput>> nodes) throws IOException {
        return buildResult(createReduce(nodes, writeFragments(nodes, generateTokens(10)), TokenRanges.WHOLE_RING));
    }

    private BuildResult mergeDirectly(List<List<MergeInput>> nodes, ImmutableRangeSet<Long> targetRanges)
            throws IOException {
        BuildSstableRequest.Builder request = createRequest();
        nodes.stream()
                .flatMap(List::stream)
                .map(input -> replaceRanges(input, intersectRanges(input, targetRanges)))
                .filter(input -> input.getRangesCount() > 0)
                .forEach(request::addInputs);
        return buildResult(request);
    }

    private static BuildResult buildResult(BuildSstableRequest.Builder request) throws IOException {
        BuildResult result = SstableBuilder.buildSstables(request.build());
        assertThat(result.getUnreadableInput().getReason()).isEmpty();
        return result;
    }

    private BuildSstableRequest.Builder createRequest() throws IOException {
        BuildSstableRequest.Builder request = LogFixture.createRequest(directory, table)
                .setCounterSalt(counterSalt)
                .setLimitMemory(random.nextBoolean())
                .setSettings(SstableSettings.newBuilder()
                        .setFormat(BigFormat.NAME)
                        .putVersions(BigFormat.NAME, BigFormat.getInstance().getLatestVersion().version)
                        .setColumnIndexKibibytes(-1));
        for (String name : List.of("dropped", "dropped_set", "readded")) {
            request.getTableBuilder()
                    .addDroppedColumnsBuilder()
                    .setName(name)
                    .setDroppedAtMicros(RandomUpdates.MAX_TIMESTAMP / 2);
        }
        return request;
    }

    private PartitionUpdate createBlobUpdate(TableMetadata savedTable, int key, long timestamp, int length) {
        return createUpdate(savedTable, key, timestamp, ByteBuffer.wrap(generateBytes(length)));
    }

    private static PartitionUpdate createUpdate(TableMetadata savedTable, int key, long timestamp, ByteBuffer value) {
        return PartitionUpdate.singleRowUpdate(
                savedTable,
                ByteBufferUtil.bytes(key),
                BTreeRow.singleCellRow(
                        Clustering.make(ByteBufferUtil.bytes(key % 7)),
                        BufferCell.live(savedTable.getColumn(ByteBufferUtil.bytes("v")), timestamp, value)));
    }

    private CompressionDictionary createDictionary(long id, int length) {
        CompressionDictionary.Kind kind = CompressionDictionary.Kind.ZSTD;
        byte[] content = generateBytes(length);
        return kind.createDictionary(
                new CompressionDictionary.DictId(kind, id),
                content,
                CompressionDictionary.calculateChecksum((byte) 0, id, content),
                Instant.EPOCH);
    }

    private byte[] generateBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Returns the ascending tokens of keys that may exist, since those test the bounds of ranges and fragments. */
    private List<Long> generateTokens(int count) {
        return random.ints(0, 60)
                .distinct()
                .limit(count)
                .mapToObj(key ->
                        table.partitioner.getToken(ByteBufferUtil.bytes(key)).getLongValue())
                .sorted()
                .toList();
    }

    private ImmutableRangeSet<Long> generateRanges() {
        List<Long> tokens = generateTokens(2 * random.nextInt(1, 10));
        return ImmutableRangeSet.copyOf(IntStream.range(0, tokens.size() / 2)
                .mapToObj(index -> Range.openClosed(tokens.get(2 * index), tokens.get(2 * index + 1)))
                .toList());
    }

    private static ImmutableRangeSet<Long> intersectRanges(MergeInput input, ImmutableRangeSet<Long> ranges) {
        return TokenRanges.toRangeSet(input.getRangesList()).intersection(ranges);
    }

    private static MergeInput replaceRanges(MergeInput input, ImmutableRangeSet<Long> ranges) {
        return input.toBuilder()
                .clearRanges()
                .addAllRanges(TokenRanges.toRanges(ranges))
                .build();
    }

    private static ByteString getContent(MergeInput input) {
        return input.getFilesOrThrow(SstableComponents.DATA).getContent();
    }

    private static InputFile describeContent(ByteString content) {
        return InputFile.newBuilder()
                .setContent(content)
                .setSize(content.size())
                .build();
    }

    private Map<Long, List<String>> describeRows(BuildResult result) {
        return PartitionDescriptions.describeRows(result, table);
    }

    private static TableMetadata parseTable(String otherColumns, String options) {
        return LogFixture.parseTable(COLUMNS.formatted(otherColumns) + options, Types.none());
    }
}
