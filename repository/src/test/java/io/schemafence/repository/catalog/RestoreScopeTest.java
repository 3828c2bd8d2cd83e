package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoreScopeTest {
    @Test
    void tableBeyondTheStoredNamesMayBeReplaced() {
        List<String> names =
                IntStream.range(0, 101).mapToObj(index -> "shop.table" + index).toList();

        assertThat(names).allMatch(new RestoreScope(101, 0, 101, names)::mayReplaceTable);
        assertThat(new RestoreScope(101, 0, 100, names).mayReplaceTable(names.get(100)))
                .isFalse();
    }
}
