package io.schemafence.manager.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeriesRotationTest {
    private static final List<String> GLOBS =
            List.of("shop.*", "shop.orders", "*.orders", "s*", "audit.*", "system_auth.*", "*.roles");

    private final Random random = new Random(1);

    @Test
    void unionHasExactlyTheSelectedTables() {
        for (int index = 0; index < 2_000; index++) {
            List<TableSelection> selections = Stream.generate(() -> new TableSelection(chooseGlobs(), chooseGlobs()))
                    .limit(1 + random.nextInt(3))
                    .toList();

            TableSelection union = TableSelection.unite(selections);

            assertThat(union.matches("system_auth", "roles"))
                    .as("roles of %s", selections)
                    .isEqualTo(isSelected(selections, "system_auth", "roles"));
            for (String keyspace : List.of("shop", "audit", "other")) {
                assertThat(List.of("orders", "roles", "items"))
                        .as("tables of %s in %s", keyspace, selections)
                        .allMatch(table -> union.matches(keyspace, table) == isSelected(selections, keyspace, table));
            }
        }
    }

    @Test
    void slowPointMakesTheNextOneStartEarlier() {
        assertThat(Stream.of(0, 2, 8, 60)
                        .map(seconds -> SeriesRotation.computePointDistance(
                                Duration.ofSeconds(30), Duration.ofSeconds(seconds))))
                .map(Duration::toSeconds)
                .containsExactly(30L, 30L, 24L, 15L);
    }

    private static boolean isSelected(List<TableSelection> selections, String keyspace, String table) {
        return selections.stream().anyMatch(selection -> selection.matches(keyspace, table));
    }

    private List<String> chooseGlobs() {
        return GLOBS.stream().filter(glob -> random.nextInt(5) == 0).toList();
    }
}
