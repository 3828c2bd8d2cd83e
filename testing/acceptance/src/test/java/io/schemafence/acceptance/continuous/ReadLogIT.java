package io.schemafence.acceptance.continuous;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import com.google.common.collect.Maps;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.log.LogSelection;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the plugin's log returns, and what ends it. */
class ReadLogIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int MAX_VALUE_BYTES = (4 << 20) - 100;
    private static final int DISK_LIMIT_MIB = 40;

    private static LogNode node;
    private static UUID rowsId;
    private LogProbe log;

    @BeforeAll
    static void startNode() {
        node = LogNode.start(
                FIXTURE,
                Map.of(
                        "commitlog_segment_size",
                        "8MiB",
                        "max_mutation_size",
                        "4MiB",
                        "commitlog_total_space",
                        DISK_LIMIT_MIB + "MiB"));
        rowsId = node.createTable("shop.rows");
    }

    @BeforeEach
    void startLog() {
        log = node.startLog();
    }

    @Test
    void splitsBatchesOfDroppedAndAlteredTablesAndOmitsExcludedOnes() {
        node.createKeyspace("batches");
        String columns = "key text, c int, dropped int, tags set<text>, text text, PRIMARY KEY (key, c)";
        // Two of each kind, since the last update of a mutation needs no definition.
        Map<String, UUID> ids =
                List.of("excluded1", "altered1", "dropped1", "excluded2", "altered2", "dropped2").stream()
                        .collect(Collectors.toMap(
                                name -> name, name -> node.createTable("batches." + name, columns, UUID.randomUUID())));
        // Two keys, so that the batchlog holds the excluded rows too.
        node.cluster()
                .executeCql(ids.keySet().stream()
                        .flatMap(name -> List.of("a", "b").stream()
                                .map(key ->
                                        "INSERT INTO batches.%1$s (key, c, dropped, tags, text) VALUES ('%2$s', 1, 2, {'tag'}, 'row of %1$s');"
                                                .formatted(name, key)))
                        .collect(Collectors.joining(" ", "BEGIN BATCH ", " APPLY BATCH")));
        for (int number = 1; number <= 2; number++) {
            node.cluster()
                    .executeDdl(
                            "ALTER TABLE batches.altered" + number + " DROP dropped",
                            "ALTER TABLE batches.altered" + number + " RENAME c TO dropped",
                            "DROP TABLE batches.dropped" + number);
        }

        log.readToEnd();

        ids.keySet().removeIf(name -> name.startsWith("excluded"));
        assertThat(log.getRecords()).containsOnlyKeys(ids.values());
        ids.forEach((name, id) -> {
            assertThat(log.listKeys(id)).containsExactlyInAnyOrder("a", "b");
            assertThat(log.getRecords().get(id))
                    .allSatisfy(record -> assertThat(record.update().toString(ISO_8859_1))
                            .contains("row of " + name)
                            .containsOnlyOnce("row of"));
        });
        assertThat(log.getRecords().values().stream()
                        .flatMap(List::stream)
                        .map(LogRecord::position)
                        .distinct())
                .hasSize(2);
    }

    @Test
    void selectsEachTableOfAReusedIdByItsOwnName() {
        UUID id = UUID.randomUUID();
        for (String name : List.of("excluded_first", "second", "excluded_third", "fourth")) {
            node.createTable("shop." + name, "key text PRIMARY KEY, value blob", id);
            node.insertRow("shop." + name, name, 10);
            if (!name.equals("fourth")) {
                node.cluster().executeCql("DROP TABLE shop." + name);
            }
        }

        log.readToEnd();

        assertThat(log.listKeys(id)).containsExactly("second", "fourth");
    }

    @Test
    void losesNoSegmentWhenOneEpochDropsManyTables() {
        node.createKeyspace("many");
        IntStream.range(0, 12).forEach(index -> node.createTable("many.table" + index));
        node.insertRow("shop.rows", "before", 10);

        node.cluster().executeCql("DROP KEYSPACE many");

        node.insertRow("shop.rows", "after", 10);
        log.readToEnd();
        assertThat(log.listKeys(rowsId)).containsExactly("before", "after");
        assertThat(log.listLinks()).hasSizeGreaterThan(12);
    }

    @Test
    void returnsMutationsOfTheMaximumSizeInBoundedResponses() {
        List<String> keys = List.of("a", "b", "c");
        keys.forEach(key -> node.insertRow("shop.rows", key, MAX_VALUE_BYTES));

        assertThat(log.readOnce().getHasMore()).isTrue();
        log.readToEnd();

        assertThat(log.listKeys(rowsId)).isEqualTo(keys);
        for (LogRecord record : log.getRecords().get(rowsId)) {
            assertThat(LogNode.hasExpectedValue(record, MAX_VALUE_BYTES)).isTrue();
        }
    }

    @Test
    void marksTheLogBeforeAnEpochAndPeriodically() {
        long epoch = node.getProcess().getEpoch();
        node.insertRow("shop.rows", "before", 10);
        node.cluster().executeCql("ALTER TABLE shop.rows WITH comment = 'marked'");
        node.insertRow("shop.rows", "after", 10);
        log.readToEnd();

        List<LogRecord> records = log.getRecords().get(rowsId);
        assertThat(log.getMarks())
                .anyMatch(mark -> mark.getEpoch() == epoch
                        && mark.getPosition() > records.get(0).position().value()
                        && mark.getPosition() < records.get(1).position().value());
        // Each of these marks is added while the log has been read to its end.
        Polling.waitUntil("two periodic marks are returned", () -> {
            node.insertRow("shop.rows", "later", 10);
            log.readToEnd();
            return log.getMarks().stream()
                            .filter(mark -> mark.getEpoch() > epoch)
                            .count()
                    >= 2;
        });
        assertThat(log.getMarks())
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.comparingLong(LogMark::getMonotonicNanos));
    }

    @Test
    void endsTheLogAtTheDiskLimitWithoutACallButNotWhileItIsStored() {
        int rowCount = (DISK_LIMIT_MIB << 20) / MAX_VALUE_BYTES + 5;
        for (int index = 0; index < rowCount; index++) {
            node.insertRow("shop.rows", "stored", MAX_VALUE_BYTES);
            log.confirmStored();
        }
        assertThat(log.listKeys(rowsId)).hasSize(rowCount);

        IntStream.range(0, rowCount).forEach(index -> node.insertRow("shop.rows", "unstored", MAX_VALUE_BYTES));

        Polling.waitUntil("the links are deleted", () -> log.listLinks().isEmpty());
        assertNewLog("commitlog_total_space");
    }

    @Test
    void retainsNothingBelowTheMinimumFreeSpace() {
        log.getRequest().setMinimumFreeBytes(Long.MAX_VALUE);
        Polling.waitUntil("the links are deleted", () -> {
            // The call only passes the minimum. It is refused once the plugin's own check has ended the log.
            var unused = catchException(log::readOnce);
            return log.listLinks().isEmpty();
        });

        assertThatThrownBy(log::readOnce).hasMessageContaining("below the minimum");
        assertThat(log.listLinks()).isEmpty();
        log.getRequest().setMinimumFreeBytes(0);
        assertNewLog("below the minimum");
    }

    @Test
    void orderlyRestartResumesTheLogUnlessTheDiskIsRolledBackToIt() throws IOException {
        node.insertRow("shop.rows", "before", 10);
        node.getProcess().stop();
        Map<Path, byte[]> sealedFiles =
                Maps.toMap(log.listLinks(), file -> Unchecked.call(() -> Files.readAllBytes(file)));
        node.startProcess(log);
        node.insertRow("shop.rows", "after", 10);
        log.readToEnd();

        assertThat(log.listKeys(rowsId)).containsExactly("before", "after");
        assertThat(log.getMarks())
                .hasSizeGreaterThan(1)
                .isSortedAccordingTo(Comparator.comparingLong(LogMark::getPosition))
                .isSortedAccordingTo(Comparator.comparingLong(LogMark::getMonotonicNanos));

        node.getProcess().stop();
        for (Map.Entry<Path, byte[]> file : sealedFiles.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        node.startProcess(log);
        // The new continuation passes the position that the agent has reached in the abandoned one.
        node.recycleSegments();
        node.recycleSegments();
        assertThat(log.cutLog()).isGreaterThan(log.getRequest().getAfter());
        assertNewLog("outside the retained range");
    }

    @Test
    void crashSkipsTheUnreadRecordsUnlessTheAgentHasReadMoreThanIsRecorded() {
        node.insertRow("shop.rows", "before", 10);
        node.getProcess().kill();
        List<Path> oldLinks = log.listLinks();

        node.startProcess(log);
        node.insertRow("shop.rows", "after", 10);
        long after = log.getRequest().getAfter();

        assertThat(log.listLinks()).isNotEmpty().doesNotContainAnyElementsOf(oldLinks);
        assertThat(log.readOnce().getCrashEnd()).isGreaterThan(after);
        log.readToEnd();
        assertThat(log.listKeys(rowsId)).containsExactly("after");

        node.getProcess().kill();
        node.startProcess(log);
        log.getRequest().setAfter(log.getRequest().getAfter() + 1);
        assertNewLog("outside the retained range");
    }

    @Test
    void startsANewLogIfTheAgentOrTheNodeWasRolledBack() {
        long oldPosition = log.getRequest().getAfter();
        node.insertRow("shop.rows", "stored", 10);
        log.readToEnd();
        log.confirmStored();

        log.getRequest().setAfter(oldPosition).setStoredPosition(oldPosition);
        assertNewLog("outside the retained range");
        log.getRequest().setAfter(Long.MAX_VALUE);
        assertNewLog("outside the retained range");
    }

    @Test
    void startsANewLogForAnotherSelection() {
        log.getRequest().addSelections(LogSelection.newBuilder().addIncludes("shop.*"));

        assertNewLog("selection");
    }

    @Test
    void startsANewLogAfterATruncatedCorruptOrDeletedSegment() throws IOException {
        Path truncated = finishSegmentWithKey("truncated row");
        try (RandomAccessFile file = new RandomAccessFile(truncated.toFile(), "rw")) {
            file.setLength(findKey(truncated, "truncated row"));
        }
        assertNewLog("is truncated");

        Path corrupt = finishSegmentWithKey("corrupt row");
        try (RandomAccessFile file = new RandomAccessFile(corrupt.toFile(), "rw")) {
            file.seek(findKey(corrupt, "corrupt row"));
            file.write('C');
        }
        assertNewLog("is corrupt");

        Files.delete(finishSegmentWithKey("deleted row"));
        assertNewLog("NoSuchFileException");
    }

    @Test
    void stopLogLeavesNothingInTheNode() {
        log.stopLog();
        log.stopLog();

        assertThat(log.listLinks()).isEmpty();
        assertThat(node.getProcess()
                        .getJmx()
                        .getAttribute("org.apache.cassandra.db:type=Commitlog", "ArchivingSegmentNames"))
                .isEqualTo(List.of());
        assertNewLog("stopped");
    }

    @Test
    void refusesStoredPositionAfterTheReadPositionAndKeepsTheLog() {
        log.getRequest().setStoredPosition(Long.MAX_VALUE);

        assertThatThrownBy(log::readOnce).hasMessageContaining("stored_position must be between 0 and after");
        log.confirmStored();
    }

    /** Returns the link of an unread segment that Cassandra has closed and deleted. */
    private Path finishSegmentWithKey(String key) {
        node.insertRow("shop.rows", key, 10);
        node.recycleSegments();
        Path link = log.listLinks().stream()
                .filter(path -> findKey(path, key) >= 0)
                .findFirst()
                .orElseThrow();
        Polling.waitUntil(
                "Cassandra deletes " + link,
                () -> Files.getAttribute(link, "unix:nlink").equals(1));
        return link;
    }

    private static int findKey(Path segment, String key) {
        return Unchecked.call(() -> Files.readString(segment, ISO_8859_1)).indexOf(key);
    }

    private void assertNewLog(String expectedCause) {
        assertThat(log.readGapCause()).contains(expectedCause);
        node.insertRow("shop.rows", "new", 10);
        log.readToEnd();
        assertThat(log.listKeys(rowsId)).containsExactly("new");
    }
}
