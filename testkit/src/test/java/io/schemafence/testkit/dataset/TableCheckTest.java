package io.schemafence.testkit.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TableCheckTest {
    private final RowStream stream = new RowStream(new Dataset(1, 42), 7, 1, 16);
    private final TableCheck check = new TableCheck(0, Map.of(7, new StreamPrefix(stream, 2)));

    @Test
    void acceptsAcknowledgedAndLaterRows() {
        checkRows(0, 1, 5);
        assertThatCode(() -> check.checkRowCount(2)).doesNotThrowAnyException();
    }

    @Test
    void rejectsLaterRowInsteadOfAcknowledgedRow() {
        checkRows(0, 5);
        assertThatThrownBy(() -> check.checkRowCount(2)).hasMessageContaining("1 of 2");
    }

    @Test
    void rejectsWrongPayloadKeyAndStream() {
        assertThatThrownBy(() -> check.checkRow(stream.getKey(0), 7, 0, stream.getPayload(1)))
                .hasMessageContaining("never written");
        assertThatThrownBy(() -> check.checkRow(-1, 7, 0, stream.getPayload(0))).hasMessageContaining("never written");
        assertThatThrownBy(() -> check.checkRow(stream.getKey(0), 8, 0, stream.getPayload(0)))
                .hasMessageContaining("never written");
    }

    @Test
    void changesExactlyTheRequestedNumberOfTables() {
        RowStream increment = new RowStream(new Dataset(1000, 42), 1, 100, 16);
        assertThat(LongStream.range(0, 5000).map(increment::getTableIndex).distinct())
                .hasSize(100);
    }

    private void checkRows(long... sequences) {
        for (long sequence : sequences) {
            check.checkRow(stream.getKey(sequence), 7, sequence, stream.getPayload(sequence));
        }
    }
}
