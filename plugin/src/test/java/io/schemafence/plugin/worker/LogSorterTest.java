package io.schemafence.plugin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.junit.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogSorterTest {
    private static final int UPDATE_COUNT = 2000;
    private static final int UPDATE_BYTES = 10_000;
    private static final long DISTINCT_BYTES = (long) UPDATE_COUNT * UPDATE_BYTES;

    @TempDir
    Path directory;

    @BeforeAll
    static void initializeCassandra() {
        WorkerMain.initializeCassandra();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void filesAndOutputOfThreeReplicasStayWithinOneAndAHalfTimesTheDistinctUpdates(int nodeCount) throws IOException {
        Random random = new Random(nodeCount);
        List<LogUpdate> expected = new ArrayList<>();
        for (int key = 0; key < UPDATE_COUNT; key++) {
            expected.add(createUpdate(0, key));
        }
        expected.sort(LogUpdate.ORDER);

        try (LogSorter sorter = new LogSorter(directory, 8 << 20, 0, false)) {
            for (int node = 0; node < nodeCount; node++) {
                List<LogUpdate> log = new ArrayList<>();
                for (int key = 0; key < UPDATE_COUNT; key++) {
                    if ((key + node) % nodeCount < 3) {
                        log.add(createUpdate(node, key));
                    }
                }
                Collections.shuffle(log, random);
                for (LogUpdate update : log) {
                    sorter.addUpdate(update);
                    assertThat(sumFileSizes()).isLessThan(DISTINCT_BYTES * 13 / 10);
                }
            }
            Iterator<LogUpdate> sorted = sorter.sortUpdates();
            assertThat(sumFileSizes()).isGreaterThan(DISTINCT_BYTES / 2);
            long outputBytes = 0;
            for (LogUpdate update : expected) {
                assertThat(sorted.next()).usingComparator(LogUpdate.ORDER).isEqualTo(update);
                outputBytes += UPDATE_BYTES;
                assertThat(outputBytes + sumFileSizes()).isLessThan(DISTINCT_BYTES * 3 / 2);
            }
            assertThat(sorted).isExhausted();
        }
        assertThat(directory).isEmptyDirectory();
    }

    /** journal/hot-partition-log-fills-disk.md */
    @Test
    @ExpectedFailure("temporary bytes for one overwritten cell")
    void overwritesOfOneCellNeedLessSpaceThanTheirLog() throws IOException {
        TableMetadata table = LogFixture.parseTable("(k int PRIMARY KEY, v blob)", Types.none());
        Random random = new Random(1);
        try (LogSorter sorter = new LogSorter(directory, 8 << 20, 0, false)) {
            for (int timestamp = 1; timestamp <= UPDATE_COUNT; timestamp++) {
                byte[] value = new byte[UPDATE_BYTES];
                random.nextBytes(value);
                Cell<?> cell = BufferCell.live(table.regularColumns().getSimple(0), timestamp, ByteBuffer.wrap(value));
                PartitionUpdate update = PartitionUpdate.singleRowUpdate(
                        table, ByteBufferUtil.bytes(1), BTreeRow.singleCellRow(Clustering.EMPTY, cell));
                sorter.addUpdate(new LogUpdate(
                        0,
                        LogFixture.MESSAGING_VERSION,
                        LogFixture.createRecord(timestamp, update).update().toByteArray()));
            }
            assertThat(sorter.sortUpdates().peek().getKeyBytes()).isEqualTo(ByteBufferUtil.bytes(1));

            assertThat(sumFileSizes())
                    .as("temporary bytes for one overwritten cell")
                    .isLessThan(DISTINCT_BYTES / 2);
        }
    }

    /** Returns an incompressible update, of which only the key can be parsed. */
    private static LogUpdate createUpdate(int inputIndex, int key) throws IOException {
        byte[] bytes = new byte[UPDATE_BYTES];
        new Random(key).nextBytes(bytes);
        ByteBuffer.wrap(bytes).put((byte) Integer.BYTES).putInt(key);
        return new LogUpdate(inputIndex, LogFixture.MESSAGING_VERSION, bytes);
    }

    private long sumFileSizes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
