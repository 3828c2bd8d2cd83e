package io.schemafence.plugin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.MergeInput;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM with a small heap restores a log that is twice as large, and that updates a single partition. */
class LogMemoryTest {
    private static final int HEAP_MEBIBYTES = 96;
    private static final int ROW_COUNT = 400_000;
    private static final int UPDATE_COUNT = 2 * ROW_COUNT;
    private static final int VALUE_BYTES = 250;

    @Test
    void memoryDoesNotDependOnTheNumberOfUpdatesOfAPartition(@TempDir Path directory) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> flag.startsWith("--add-"))
                .forEach(command::add);
        command.addAll(List.of(
                "-ea",
                "-Xmx" + HEAP_MEBIBYTES + "m",
                "-XX:MaxDirectMemorySize=16m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                LogMemoryTest.class.getName(),
                directory.toString()));
        Path output = directory.resolve("output.txt");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) throws IOException {
        WorkerMain.initializeCassandra();
        Path directory = Path.of(arguments[0]);
        TableMetadata table = LogFixture.parseTable("(k int, c int, v blob, PRIMARY KEY (k, c))", Types.none());
        Iterable<LogRecord> records =
                Iterables.transform(ContiguousSet.closedOpen(0, UPDATE_COUNT), index -> createRecord(table, index));
        MergeInput.Builder input = LogFixture.writeLog(directory, table, List.of(records));
        assertThat(input.getLog().getFileSizes(0)).isGreaterThan(2L * HEAP_MEBIBYTES * 1024 * 1024);

        BuildResult result = SstableBuilder.buildSstables(
                LogFixture.createRequest(directory, table).addInputs(input).build());

        AtomicInteger rowCount = new AtomicInteger();
        LogFixture.scanPartitions(
                result,
                table,
                partition -> partition.forEachRemaining(row -> {
                    int index = rowCount.getAndIncrement();
                    assertThat(ByteBufferUtil.toInt(row.clustering().bufferAt(0)))
                            .isEqualTo(index);
                    assertThat(ByteBufferUtil.toInt(Iterables.getOnlyElement(((Row) row).cells())
                                    .buffer()))
                            .isEqualTo(ROW_COUNT + index);
                }));
        assertThat(rowCount).hasValue(ROW_COUNT);
    }

    private static LogRecord createRecord(TableMetadata table, int index) {
        Cell<?> cell = BufferCell.live(
                table.regularColumns().getSimple(0),
                index,
                ByteBuffer.allocate(VALUE_BYTES).putInt(0, index));
        Row row = BTreeRow.singleCellRow(Clustering.make(ByteBufferUtil.bytes(index % ROW_COUNT)), cell);
        return LogFixture.createRecord(
                index + 1L, PartitionUpdate.singleRowUpdate(table, ByteBufferUtil.bytes(1), row));
    }
}
