package io.schemafence.testkit.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StreamCheckTest {
    private final RowStream insertions = new RowStream(new Dataset(1, 42, false), 7, 1, 16);
    private final Dataset mixedDataset = new Dataset(1, 42, true);
    private final StreamPrefix mixedPrefix = StreamPrefix.parse(mixedDataset, "7:1:16:300-400:0-0");
    private final RowStream mixedStream = mixedPrefix.stream();

    @Test
    void acceptsAcknowledgedAndLaterRows() {
        assertThat(checkRows(
                        new StreamPrefix(insertions, 2),
                        applyWrites(insertions, LongStream.of(0, 1, 5)).values()))
                .isEqualTo(2);
    }

    @Test
    void rejectsLaterRowInsteadOfAcknowledgedRow() {
        assertThatThrownBy(() -> checkRows(
                        new StreamPrefix(insertions, 2),
                        applyWrites(insertions, LongStream.of(0, 5)).values()))
                .hasMessageContaining("1 differences")
                .hasMessageContaining("lacks the acknowledged row 1 of stream 7");
    }

    @Test
    void reportsEveryDifferenceExceptThoseOfTheSource() {
        StreamPrefix prefix = new StreamPrefix(insertions, 5);
        Differences source = new Differences();
        assertThatThrownBy(() -> checkRows(
                        prefix,
                        applyWrites(insertions, LongStream.of(0, 2, 3, 4)).values(),
                        source))
                .hasMessageContaining("row 1 ");

        Differences restored = new Differences(Set.copyOf(source.listDifferences()));
        assertThatThrownBy(() -> checkRows(
                        prefix, applyWrites(insertions, LongStream.of(0, 3)).values(), restored))
                .hasMessageContainingAll("2 differences", "row 2 ", "row 4 ");
        assertThat(restored.countSourceDifferences()).isEqualTo(1);
    }

    @Test
    void rejectsWrongPayloadKeyTimestampAndTtl() {
        StoredRow row = createRow(mixedStream, 0);
        List<StoredRow> wrongRows = List.of(
                new StoredRow(row.key(), 7, 0, mixedStream.getPayload(1), row.timestamp(), false),
                new StoredRow(-1, 7, 0, row.payload(), row.timestamp(), false),
                new StoredRow(row.key(), 7, 0, row.payload(), row.timestamp() + 1, false),
                new StoredRow(row.key(), 7, 0, row.payload(), row.timestamp(), true),
                createRow(mixedStream, 400));
        for (StoredRow wrongRow : wrongRows) {
            assertThatThrownBy(() -> checkRows(mixedPrefix, List.of(wrongRow))).hasMessageContaining("never written");
        }
    }

    @Test
    void rejectsExpiredRow() {
        long sequence = LongStream.range(0, 100)
                .filter(index -> mixedStream.getKind(index) == WriteKind.INSERT_WITH_SHORT_TTL)
                .findFirst()
                .orElseThrow();
        assertThatThrownBy(() -> checkRows(mixedPrefix, List.of(createRow(mixedStream, sequence))))
                .hasMessageContaining("expired");
    }

    @Test
    void rejectsExactlyTheAcknowledgedWritesWhoseLossChangesARow() {
        StreamPrefix prefix = new StreamPrefix(mixedStream, 300);
        Map<Long, StoredRow> expectedRows = applyWrites(mixedStream, LongStream.range(0, 300));
        LongStream.range(0, 300).forEach(lostSequence -> {
            Map<Long, StoredRow> rows =
                    applyWrites(mixedStream, LongStream.range(0, 300).filter(sequence -> sequence != lostSequence));
            if (rows.equals(expectedRows)) {
                assertThat(checkRows(prefix, rows.values())).isEqualTo(expectedRows.size());
            } else {
                assertThatThrownBy(() -> checkRows(prefix, rows.values())).hasMessageContaining("acknowledged");
            }
        });
    }

    @Test
    void acceptsAnyUnacknowledgedWrite() {
        for (long sequence = 300; sequence < 400; sequence++) {
            Map<Long, StoredRow> rows =
                    applyWrites(mixedStream, LongStream.concat(LongStream.range(0, 300), LongStream.of(sequence)));
            assertThat(checkRows(mixedPrefix, rows.values()))
                    .isEqualTo(rows.keySet().stream()
                            .filter(rowNumber -> rowNumber < 300)
                            .count());
        }
    }

    @Test
    void changesExactlyTheRequestedNumberOfTables() {
        RowStream increment = new RowStream(new Dataset(1000, 42, false), 1, 100, 16);
        assertThat(LongStream.range(0, 5000).map(increment::getTableIndex).distinct())
                .hasSize(100);
    }

    private static long checkRows(StreamPrefix prefix, Collection<StoredRow> rows) {
        return checkRows(prefix, rows, new Differences());
    }

    private static long checkRows(StreamPrefix prefix, Collection<StoredRow> rows, Differences differences) {
        StreamCheck check = new StreamCheck(prefix, differences);
        long rowCount = rows.stream().filter(row -> check.checkRow(0, row)).count();
        check.checkCompleteness(tableIndex -> true);
        differences.requireNone();
        return rowCount;
    }

    private static Map<Long, StoredRow> applyWrites(RowStream stream, LongStream sequences) {
        Map<Long, StoredRow> rows = new HashMap<>();
        sequences.forEach(sequence -> {
            if (stream.getKind(sequence).leavesLiveRow()) {
                rows.put(stream.getRowNumber(sequence), createRow(stream, sequence));
            } else {
                rows.remove(stream.getRowNumber(sequence));
            }
        });
        return rows;
    }

    private static StoredRow createRow(RowStream stream, long sequence) {
        long rowNumber = stream.getRowNumber(sequence);
        return new StoredRow(
                stream.getKey(rowNumber),
                stream.getId(),
                rowNumber,
                stream.getPayload(sequence),
                RowStream.toTimestamp(sequence),
                stream.getKind(sequence).getTtlSeconds() > 0);
    }
}
