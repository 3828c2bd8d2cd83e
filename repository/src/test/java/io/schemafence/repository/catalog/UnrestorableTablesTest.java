package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.schemafence.protocol.id.BackupId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnrestorableTablesTest {
    private final HistoryFixture history = new HistoryFixture();

    @ParameterizedTest
    @CsvSource({"128, 128, 128", "9000, 2, 2", "9000, 100, 100", "9000, 300, 1"})
    void staysBoundedAndOmitsNoTable(int tableCount, int keyspaceCount, int expectedGlobCount) {
        List<String> names = IntStream.range(0, tableCount)
                .mapToObj(index -> "team_" + index % keyspaceCount + ".table_" + index)
                .toList();
        UnrestorableTables tables = new UnrestorableTables(Maps.toMap(names, name -> ReasonCode.HEADER_MISMATCH));
        assertThat(tables.getGlobs()).hasSize(expectedGlobCount);
        assertThat(names).allMatch(name -> tables.findReason(name).isPresent());
    }

    @Test
    void slotIsRetriedOnlyForANewTransientProblemOrWhileNoTableIsRestorable() {
        assertThat(isRetried("shop.orders", ReasonCode.HEADER_MISMATCH)).isFalse();
        assertThat(isRetried("cache.*", ReasonCode.INSUFFICIENT_COVERAGE)).isTrue();
        assertThat(isRetried("cache.*", ReasonCode.INSUFFICIENT_COVERAGE)).isFalse();
        assertThat(isRetried("*.*", ReasonCode.INSUFFICIENT_COVERAGE)).isTrue();
        assertThat(isRetried("*.*", ReasonCode.INSUFFICIENT_COVERAGE)).isTrue();
    }

    private boolean isRetried(String glob, ReasonCode reason) {
        BackupId id = history.addHourly(Map.of(glob, reason));
        CatalogState state = history.getState();
        return state.isSlotAvailable(state.getBackup(id).parameters().slot());
    }
}
