package io.schemafence.testkit.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SchemaChangesTest {
    /** Table 1 is dropped, the drop of table 2 is not acknowledged, and table 3 is created. */
    private final StreamPrefix prefix = StreamPrefix.parse(new Dataset(1, 42, true), "7:1:16:0-0:24-25");

    @Test
    void acceptsEitherOutcomeOfAnUnacknowledgedDrop() {
        assertThat(checkTableNames("temporary_7_3")).containsExactly("temporary_7_3");
        assertThat(checkTableNames("temporary_7_2", "temporary_7_3")).containsExactly("temporary_7_3");
    }

    @Test
    void rejectsMissingAndDroppedTables() {
        assertThatThrownBy(() -> checkTableNames("temporary_7_2")).hasMessageContaining("temporary_7_3 is missing");
        assertThatThrownBy(() -> checkTableNames("temporary_7_1", "temporary_7_3"))
                .hasMessageContaining("temporary_7_1 exists");
    }

    private List<String> checkTableNames(String... names) {
        Differences differences = new Differences();
        List<String> requiredNames = SchemaChanges.checkTableNames(Set.of(names), prefix, differences);
        differences.requireNone();
        return requiredNames;
    }
}
