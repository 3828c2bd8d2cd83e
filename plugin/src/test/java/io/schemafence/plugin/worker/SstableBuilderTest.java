package io.schemafence.plugin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.Slice;
import org.apache.cassandra.db.Slices;
import org.apache.cassandra.db.filter.ColumnFilter;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.CQLSSTableWriter;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.SSTableReadsListener;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableMetadataRef;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cassandra's own writer creates the inputs, and its own reader checks the output. */
class SstableBuilderTest {
    private static final List<TokenRange> WHOLE_RING = List.of(createRange(Long.MIN_VALUE, Long.MAX_VALUE));
    private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

    private final Random random = new Random(11);
    private final String tableName = "rows" + TABLE_COUNT.incrementAndGet();
    private long timestamp;

    @TempDir
    Path directory;

    @BeforeAll
    static void initializeCassandra() {
        WorkerMain.initializeCassandra();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            big | {'class': 'LZ4Compressor'}
            big | {'class': 'LZ4Compressor', 'chunk_length_in_kb': 4, 'min_compress_ratio': 1.1}
            big | {'class': 'ZstdCompressor', 'chunk_length_in_kb': 64}
            big | {'class': 'SnappyCompressor'}
            big | {'class': 'DeflateCompressor'}
            big | {'enabled': false}
            bti | {'class': 'LZ4Compressor'}
            """)
    void mergesTheNewestValuesOfEachInputsRanges(String format, String compression) throws IOException {
        Map<List<Integer>, ByteBuffer> expected = new HashMap<>();
        List<MergeInput> inputs = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            Map<List<Integer>, ByteBuffer> rows = generateRows();
            List<TokenRange> ranges = index == 0 ? WHOLE_RING : generateRanges();
            MergeInput.Builder input = writeInput(format, compression, rows).addAllRanges(ranges);
            inputs.add((index == 1 ? input.removeFiles(SstableComponents.INDEX) : input).build());
            rows.keySet().removeIf(key -> !containsKey(ranges, key.get(0)));
            expected.putAll(rows);
        }

        assertRows(buildSstable(createRequest().addAllInputs(inputs).build()), expected);
    }

    @ParameterizedTest
    @CsvSource({"big, false", "big, true", "bti, false", "bti, true"})
    void adoptsAnSstableWithoutRewritingItsData(String format, boolean compressed) throws IOException {
        Map<List<Integer>, ByteBuffer> rows = generateRows();
        MergeInput.Builder input =
                writeInput(format, describeCompression(compressed), rows).addAllRanges(WHOLE_RING);
        Path link = Files.createLink(
                directory.resolve("link"),
                Path.of(input.getFilesOrThrow(SstableComponents.DATA).getPath()));

        StagedSstable staged = buildSstable(
                createRequest().setAdoptInput(true).addInputs(input).build());

        assertThat(Files.isSameFile(link, SstableComponents.getStagedPath(staged, SstableComponents.DATA)))
                .isTrue();
        assertRows(staged, rows);
    }

    @Test
    void rewritesAnSstableToAdoptIfItHasRowsOutsideItsRanges() throws IOException {
        Map<List<Integer>, ByteBuffer> rows = generateRows();
        MergeInput.Builder input =
                writeInput("big", "{'enabled': false}", rows).addRanges(createRange(Long.MIN_VALUE, 0));
        rows.keySet().removeIf(key -> computeToken(key.get(0)) > 0);

        assertRows(
                buildSstable(
                        createRequest().setAdoptInput(true).addInputs(input).build()),
                rows);
    }

    @Test
    void leavesNoFileIfNoPartitionIsSelected() throws IOException {
        MergeInput.Builder input =
                writeInput("big", "{'class': 'LZ4Compressor'}", generateRows()).addRanges(createRange(0, 1));
        BuildSstableRequest request = createRequest().addInputs(input).build();

        assertThat(SstableBuilder.buildSstables(request).getSstablesList()).isEmpty();
        assertThat(Path.of(request.getOutputDirectory())).isEmptyDirectory();
    }

    /** An index, a summary or a filter is never needed. Without another component, the input is reported. */
    @ParameterizedTest
    @CsvSource({
        "big, true, Index.db, true",
        "big, true, Summary.db, true",
        "big, false, CRC.db, true",
        "bti, true, Partitions.db, true",
        "bti, true, Rows.db, true",
        "big, true, CompressionInfo.db, false",
        "big, true, Statistics.db, false",
        "big, true, Data.db, false"
    })
    void noFlippedBitGivesWrongRows(String format, boolean compressed, String component, boolean recoverable)
            throws IOException {
        Map<List<Integer>, ByteBuffer> rows = generateRows();
        MergeInput original =
                writeInput(format, describeCompression(compressed), rows).build();
        for (int trial = 0; trial < 40; trial++) {
            boolean adopt = trial % 2 == 0;
            List<TokenRange> ranges = adopt ? WHOLE_RING : generateRanges();
            MergeInput.Builder input = copyWithFlippedBit(
                            original, adopt ? SstableComponents.FOR_COPY : SstableComponents.FOR_SEEK, component)
                    .addAllRanges(ranges);

            BuildResult result = SstableBuilder.buildSstables(
                    createRequest().setAdoptInput(adopt).addInputs(input).build());

            if (recoverable || !result.hasUnreadableInput()) {
                assertThat(result.getUnreadableInput().getReason()).isEmpty();
                assertRows(result.getSstables(0), Maps.filterKeys(rows, key -> containsKey(ranges, key.get(0))));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"big", "bti"})
    void readsNoDataFarBeforeItsRanges(String format) throws IOException {
        Map<List<Integer>, ByteBuffer> rows = generateRows();
        MergeInput.Builder input =
                writeInput(format, describeCompression(true), rows).addRanges(createRange(0, Long.MAX_VALUE));
        Files.write(
                Path.of(input.getFilesOrThrow(SstableComponents.DATA).getPath()),
                new byte[20_000],
                StandardOpenOption.WRITE);
        rows.keySet().removeIf(key -> computeToken(key.get(0)) <= 0);

        assertRows(buildSstable(createRequest().addInputs(input).build()), rows);
    }

    private MergeInput.Builder copyWithFlippedBit(MergeInput original, Set<String> components, String corruptComponent)
            throws IOException {
        MergeInput.Builder copy = original.toBuilder().clearFiles();
        for (Map.Entry<String, InputFile> file :
                Maps.filterKeys(original.getFilesMap(), components::contains).entrySet()) {
            byte[] content = Files.readAllBytes(Path.of(file.getValue().getPath()));
            if (file.getKey().equals(corruptComponent)) {
                // Headers are short, and hold the lengths that are most dangerous.
                content[random.nextInt(random.nextInt(4) == 0 ? Math.min(40, content.length) : content.length)] ^=
                        (byte) (1 << random.nextInt(8));
            }
            Path path = Files.write(Files.createTempFile(directory, "copy", ""), content);
            copy.putFiles(
                    file.getKey(),
                    file.getValue().toBuilder().setPath(path.toString()).build());
        }
        return copy;
    }

    private static String describeCompression(boolean compressed) {
        return compressed ? "{'class': 'LZ4Compressor'}" : "{'enabled': false}";
    }

    private static StagedSstable buildSstable(BuildSstableRequest request) throws IOException {
        BuildResult result = SstableBuilder.buildSstables(request);
        assertThat(result.getUnreadableInput().getReason()).isEmpty();
        return Iterables.getOnlyElement(result.getSstablesList());
    }

    /** Returns values by partition and clustering key. A few partitions are wide enough to have a row index. */
    private Map<List<Integer>, ByteBuffer> generateRows() {
        Map<List<Integer>, ByteBuffer> rows = new HashMap<>();
        for (int index = 0; index < 4000; index++) {
            byte[] value = new byte[random.nextInt(1, 300)];
            random.nextBytes(value);
            rows.put(
                    index % 2 == 0
                            ? List.of(random.nextInt(2000), 0)
                            : List.of(random.nextInt(3), random.nextInt(2000)),
                    ByteBuffer.wrap(value));
        }
        return rows;
    }

    /** Returns ranges that start and end at the tokens of possible keys. */
    private List<TokenRange> generateRanges() {
        long[] tokens = random.ints(0, 2000)
                .distinct()
                .limit(60)
                .mapToLong(SstableBuilderTest::computeToken)
                .sorted()
                .toArray();
        return IntStream.range(0, 30)
                .mapToObj(index -> createRange(tokens[2 * index], tokens[2 * index + 1]))
                .toList();
    }

    private MergeInput.Builder writeInput(String format, String compression, Map<List<Integer>, ByteBuffer> rows)
            throws IOException {
        Path inputDirectory = Files.createTempDirectory(directory, "input");
        try (CQLSSTableWriter writer = CQLSSTableWriter.builder()
                .inDirectory(inputDirectory.toString())
                .withFormat(DatabaseDescriptor.getSSTableFormats().get(format))
                .forTable("CREATE TABLE merge." + tableName
                        + " (k int, c int, v blob, PRIMARY KEY (k, c)) WITH compression = " + compression)
                .using("INSERT INTO merge." + tableName + " (k, c, v) VALUES (?, ?, ?) USING TIMESTAMP ?")
                .build()) {
            for (Map.Entry<List<Integer>, ByteBuffer> row : rows.entrySet()) {
                writer.addRow(row.getKey().get(0), row.getKey().get(1), row.getValue(), ++timestamp);
            }
        }
        MergeInput.Builder input = MergeInput.newBuilder().setSelectedFraction(1);
        for (File file : new File(inputDirectory).list()) {
            int separator = file.name().lastIndexOf('-');
            input.setName(file.name().substring(0, separator))
                    .putFiles(
                            file.name().substring(separator + 1),
                            InputFile.newBuilder()
                                    .setPath(file.path())
                                    .setSize(file.length())
                                    .build());
        }
        return input;
    }

    private BuildSstableRequest.Builder createRequest() throws IOException {
        return BuildSstableRequest.newBuilder()
                .setTable(new SchemaConverter().convertTable(Schema.instance.getTableMetadata("merge", tableName)))
                .setOutputDirectory(
                        Files.createTempDirectory(directory, "output").toString());
    }

    private void assertRows(StagedSstable staged, Map<List<Integer>, ByteBuffer> expected) {
        File dataFile = new File(SstableComponents.getStagedPath(staged, SstableComponents.DATA));
        SSTableReader reader = SSTableReader.openNoValidation(
                null,
                Descriptor.fromFileWithComponent(dataFile, "merge", tableName).left,
                TableMetadataRef.forOfflineTools(Schema.instance.getTableMetadata("merge", tableName)));
        Map<List<Integer>, ByteBuffer> actual = new HashMap<>();
        try (ISSTableScanner scanner = reader.getScanner()) {
            scanner.forEachRemaining(partition -> partition.forEachRemaining(row -> actual.put(
                    List.of(
                            ByteBufferUtil.toInt(partition.partitionKey().getKey()),
                            ByteBufferUtil.toInt(row.clustering().bufferAt(0))),
                    ((Row) row).cells().iterator().next().buffer())));
            for (List<Integer> key : expected.keySet()) {
                Slices slices = Slices.with(
                        reader.metadata().comparator, Slice.make(Clustering.make(ByteBufferUtil.bytes(key.get(1)))));
                try (UnfilteredRowIterator row = reader.rowIterator(
                        reader.decorateKey(ByteBufferUtil.bytes(key.get(0))),
                        slices,
                        ColumnFilter.all(reader.metadata()),
                        false,
                        SSTableReadsListener.NOOP_LISTENER)) {
                    assertThat(row.hasNext()).as("the index finds %s", key).isTrue();
                }
            }
        } finally {
            reader.selfRef().release();
        }
        assertThat(actual).isEqualTo(expected);
        assertThat(reader.getSSTableMetadata().originatingHostId).isNull();
    }

    private static boolean containsKey(List<TokenRange> ranges, int key) {
        long token = computeToken(key);
        return ranges.stream().anyMatch(range -> range.getStart() < token && token <= range.getEnd());
    }

    private static long computeToken(int key) {
        return Murmur3Partitioner.instance.getToken(ByteBufferUtil.bytes(key)).getLongValue();
    }

    private static TokenRange createRange(long start, long end) {
        return TokenRange.newBuilder().setStart(start).setEnd(end).build();
    }
}
