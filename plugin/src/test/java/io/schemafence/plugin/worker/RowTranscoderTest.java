package io.schemafence.plugin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.FragmentOutput;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;
import org.apache.cassandra.config.CassandraRelevantProperties;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.sstable.format.bti.BtiFormat;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The expected files are those of Cassandra's own decoder and serializer, which {@link TableLayout} can select. */
class RowTranscoderTest {
    private static final String COLUMNS = "k int, c int, s int STATIC, a bigint, b text, e uuid, f frozen<list<int>>, ";
    private static final String KEY = ", PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c DESC)";

    static {
        // CQLSSTableWriter requires this before the first use of a schema in the JVM.
        CassandraRelevantProperties.FORCE_LOAD_LOCAL_KEYSPACES.setBoolean(true);
        WorkerMain.initializeCassandra();
    }

    private final TableMetadata narrowTable = createTable("z boolean");
    private final TableMetadata table = createTable("z boolean, added blob, d vector<float, 2>");
    private final TableMetadata collectionTable = createTable("z boolean, added blob, d vector<float, 2>, m set<int>");
    private Path directory;

    @BeforeEach
    @BeforeTry
    void createDirectory() throws IOException {
        directory = Files.createTempDirectory("transcoder");
    }

    @AfterEach
    @AfterTry
    void deleteDirectory() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** A log becomes an SSTable, that and a second log become fragments, and those an SSTable again. */
    @Property(seed = "1", tries = 30, shrinking = ShrinkingMode.OFF)
    void writesTheSameFilesAsCassandra(@ForAll long seed, @ForAll boolean usesBti) throws IOException {
        Random random = new Random(seed);
        TableMetadata restored = random.nextInt(4) == 0 ? collectionTable : table;
        RandomUpdates generator =
                new RandomUpdates(random, List.of(3, 100, 5000).get(random.nextInt(3)));
        BuildSstableRequest.Builder options = LogFixture.createRequest(directory, restored);
        Version version = usesBti
                ? SstableName.parseVersion(BtiFormat.NAME, "ea")
                : BigFormat.getInstance().getLatestVersion();
        options.getSettingsBuilder()
                .setFormat(version.format.name())
                .putVersions(version.format.name(), version.version)
                .setColumnIndexKibibytes(1);
        if (random.nextInt(4) == 0) {
            options.getTableBuilder()
                    .addDroppedColumnsBuilder()
                    .setName("added")
                    .setDroppedAtMicros(RandomUpdates.MAX_TIMESTAMP / 2);
        }
        MergeInput firstLog = writeLog(restored, generateUpdates(generator, random, restored));
        MergeInput secondLog = writeLog(restored, generateUpdates(generator, random, restored));

        List<List<Map<String, HashCode>>> files = new ArrayList<>();
        for (boolean keepsRowsEncoded : List.of(false, true)) {
            BuildResult base = build(options.clone().addInputs(firstLog), keepsRowsEncoded);
            BuildResult fragments = build(
                    options.clone()
                            .setFragmentOutput(FragmentOutput.getDefaultInstance())
                            .addInputs(LogFixture.describeSstable(base.getSstables(0)))
                            .addInputs(secondLog),
                    keepsRowsEncoded);
            FragmentSeries.Builder series = fragments.getSeries(0).toBuilder();
            // Other minima than those of the fragments' header change each time's encoding.
            series.getHeaderBuilder()
                    .setMinTimestamp(500)
                    .setMinDeletionTime(RandomUpdates.NOW_SECONDS + 9)
                    .setMinTtl(1000);
            BuildResult merged = build(
                    options.clone()
                            .addInputs(MergeInput.newBuilder()
                                    .addAllRanges(firstLog.getRangesList())
                                    .setSeries(series)
                                    .putFiles(SstableComponents.DATA, fragments.getFragmentFile())),
                    keepsRowsEncoded);
            files.add(List.of(hashFiles(base), hashFiles(merged)));
        }

        assertThat(files.get(1)).isEqualTo(files.get(0));
    }

    @Test
    void keepsMostRowsOfLogsAndSstablesEncoded() throws IOException {
        Random random = new Random(1);
        List<PartitionUpdate> updates = generateUpdates(new RandomUpdates(random, 1_000_000), random, table);
        BuildSstableRequest.Builder request =
                LogFixture.createRequest(directory, table).addInputs(writeLog(table, updates));
        TableLayout layout = new TableLayout(request.getTable());
        try (InputFiles files = new InputFiles("");
                LogSource log = new LogSource(directory, layout, LogSource.MEMORY_BYTES, 0, false)) {
            var unused = log.addInput(files, 0, request.getInputs(0));
            PartitionSource sstable = new SstableSource(
                    files, LogFixture.describeSstable(build(request, true).getSstables(0)), layout);

            assertThat(List.of(log, sstable)).allSatisfy(source -> {
                List<Unfiltered> rows = new ArrayList<>();
                new PartitionMerge(List.of(MergeSource.forIntermediateFile(source)))
                        .mergePartitions(partition -> partition.forEachRemaining(rows::add));
                assertThat(rows).filteredOn(EncodedRow.class::isInstance).hasSizeGreaterThan(rows.size() / 3);
            });
        }
    }

    /** Cassandra accepts many such updates, and corrects their times. */
    @Property(seed = "2", tries = 1500, shrinking = ShrinkingMode.OFF)
    void anUpdateWithAChangedByteHasCassandrasRowsOrIsLeftToIt(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        byte[] bytes = LogFixture.createRecord(1, new RandomUpdates(random, 10).generateUpdate(table))
                .update()
                .toByteArray();
        int keyEnd = 1 + Integer.BYTES;
        bytes[random.nextInt(keyEnd, Math.min(bytes.length, 80))] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        TableLayout layout =
                new TableLayout(LogFixture.createRequest(directory, table).getTable());
        LogUpdate update = new LogUpdate(0, LogFixture.MESSAGING_VERSION, bytes);
        List<Row> rows = new ArrayList<>();

        if (!new LogRowReader(layout, layout.getMetadata()).tryReadRows(update.openBody(), rows)) {
            assertThat(rows).isEmpty();
            return;
        }

        List<Unfiltered> expected =
                ImmutableList.copyOf(update.decodeRows(layout, layout.getMetadata(), update.copyKey()));
        assertThat(encodeAndDecode(layout, update.copyKey(), rows))
                .isEqualTo(encodeAndDecode(layout, update.copyKey(), expected));
    }

    @Property(seed = "3")
    void readsCassandrasVariableLengthIntegers(@ForAll long value, @ForAll @IntRange(max = 63) int shift)
            throws IOException {
        try (DataOutputBuffer output = new DataOutputBuffer()) {
            output.writeUnsignedVInt(value >>> shift);
            ByteCursor input = new ByteCursor(output.getData(), 0, output.getLength());

            assertThat(input.readVint()).isEqualTo(value >>> shift);
            assertThat(input.isAtEnd()).isTrue();
        }
    }

    private static List<Unfiltered> encodeAndDecode(
            TableLayout layout, DecoratedKey key, List<? extends Unfiltered> rows) throws IOException {
        SerializationHeader header = layout.createHeader(EncodingStats.NO_STATS);
        try (DataOutputBuffer output = new DataOutputBuffer()) {
            PartitionEncoder encoder = new PartitionEncoder(header, output);
            encoder.startPartition(key, DeletionTime.LIVE, Rows.EMPTY_STATIC_ROW);
            for (Unfiltered row : rows) {
                encoder.appendRow(row);
            }
            encoder.endPartition();
            DataInputBuffer input = new DataInputBuffer(output.toByteArray());
            PartitionDecoder decoder = new PartitionDecoder(layout, header.toComponent(), encoder.getVersion());
            return ImmutableList.copyOf(decoder.readPartition(PartitionDecoder.readKey(input), input));
        }
    }

    private List<PartitionUpdate> generateUpdates(RandomUpdates generator, Random random, TableMetadata widest) {
        return Stream.generate(() -> generator.generateUpdate(
                        List.of(narrowTable, table, widest).get(random.nextInt(3))))
                .limit(600)
                .toList();
    }

    private MergeInput writeLog(TableMetadata header, List<PartitionUpdate> updates) throws IOException {
        return LogFixture.writeLog(
                        directory,
                        header,
                        List.of(Lists.transform(updates, update -> LogFixture.createRecord(1, update))))
                .build();
    }

    private BuildResult build(BuildSstableRequest.Builder request, boolean keepsRowsEncoded) throws IOException {
        request.setOutputDirectory(
                Files.createTempDirectory(directory, "output").toString());
        BuildResult result = SstableBuilder.buildSstables(
                request.build(), new TableLayout(request.getTable(), keepsRowsEncoded), LogSource.MEMORY_BYTES);
        assertThat(result.getUnreadableInput().getReason()).isEmpty();
        return result;
    }

    private static Map<String, HashCode> hashFiles(BuildResult result) throws IOException {
        Map<String, HashCode> hashes = new TreeMap<>();
        for (Path file : SstableComponents.listFiles(result).keySet()) {
            hashes.put(
                    file.getFileName().toString(), MoreFiles.asByteSource(file).hash(Hashing.sha256()));
        }
        assertThat(hashes).hasSizeGreaterThan(5);
        return hashes;
    }

    private static TableMetadata createTable(String otherColumns) {
        return LogFixture.parseTable("(" + COLUMNS + otherColumns + KEY, Types.none());
    }
}
