package io.schemafence.plugin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.io.sstable.CQLSSTableWriter;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.schema.Schema;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random writes and deletions of every kind, in files that each span several windows. */
class TimeWindowsTest {
    private static final List<String> STATEMENTS = List.of(
            "UPDATE %s USING TIMESTAMP ? SET v = 1, tags = tags + {1} WHERE k = ? AND c = ?",
            "UPDATE %s USING TIMESTAMP ? SET s = 2, tags = {2} WHERE k = ? AND c = ?",
            "DELETE FROM %s USING TIMESTAMP ? WHERE k = ? AND c = ?",
            "DELETE FROM %s USING TIMESTAMP ? WHERE k = ? AND c > ? AND c < 15",
            "DELETE FROM %s USING TIMESTAMP ? WHERE k = ? AND c > 5 AND c <= ?",
            "DELETE FROM %s USING TIMESTAMP ? WHERE k IN (?, ?)");

    @TempDir
    Path directory;

    @BeforeAll
    static void initializeCassandra() {
        WorkerMain.initializeCassandra();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theWindowsTogetherEqualTheMergeOfTheInputs(int seed) throws IOException {
        Random random = new Random(seed);
        List<MergeInput> inputs = new ArrayList<>();
        for (String statement : STATEMENTS) {
            inputs.addAll(writeInput("windows.events" + seed, statement, 6 - inputs.size(), random));
        }
        TableDefinition table =
                new SchemaConverter().convertTable(Schema.instance.getTableMetadata("windows", "events" + seed));
        Path output = Files.createDirectory(directory.resolve("output"));

        BuildResult result = SstableBuilder.buildSstables(BuildSstableRequest.newBuilder()
                .setTable(table)
                .addAllInputs(inputs)
                .setOutputDirectory(output.toString())
                .build());

        assertThat(result.getSstablesList()).hasSize(6);
        assertThat(readMergedRows(table, describeFiles(output)))
                .hasSizeGreaterThan(300)
                .isEqualTo(readMergedRows(table, inputs));
    }

    private List<MergeInput> writeInput(String table, String statement, int dayCount, Random random)
            throws IOException {
        Path input = Files.createTempDirectory(directory, "input");
        try (CQLSSTableWriter writer = CQLSSTableWriter.builder()
                .inDirectory(input.toString())
                .forTable(
                        "CREATE TABLE " + table
                                + " (k int, c int, s int STATIC, v int, tags set<int>, PRIMARY KEY (k, c)) WITH compaction = {'class': 'TimeWindowCompactionStrategy'}")
                .using(statement.formatted(table))
                .build()) {
            for (int index = 0; index < 200; index++) {
                writer.addRow(
                        1 + random.nextLong(TimeUnit.DAYS.toMicros(dayCount) - 1),
                        random.nextInt(60),
                        random.nextInt(6, 14));
            }
        }
        return describeFiles(input);
    }

    private static List<MergeInput> describeFiles(Path directory) throws IOException {
        Map<String, MergeInput.Builder> inputs = new TreeMap<>();
        for (File file : new File(directory).list()) {
            int separator = file.name().lastIndexOf('-');
            inputs.computeIfAbsent(
                            file.name().substring(0, separator),
                            name -> MergeInput.newBuilder()
                                    .setName(name)
                                    .setSelectedFraction(1)
                                    .addAllRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING)))
                    .putFiles(
                            file.name().substring(separator + 1),
                            InputFile.newBuilder()
                                    .setPath(file.path())
                                    .setSize(file.length())
                                    .build());
        }
        return inputs.values().stream().map(MergeInput.Builder::build).toList();
    }

    private static List<String> readMergedRows(TableDefinition table, List<MergeInput> inputs) throws IOException {
        TableLayout layout = new TableLayout(table);
        List<String> rows = new ArrayList<>();
        try (InputFiles files = new InputFiles("")) {
            new PartitionMerge(MergeSource.openInputs(files, inputs, layout)).mergePartitions(partition -> {
                rows.add(partition.partitionKey() + " " + partition.partitionLevelDeletion()
                        + partition.staticRow().toString(layout.getMetadata(), true));
                partition.forEachRemaining(row -> rows.add(row.toString(layout.getMetadata(), true)));
            });
        }
        return rows;
    }
}
