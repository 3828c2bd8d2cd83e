package io.schemafence.plugin.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.plugin.snapshot.PinBudget.Cost;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PinBudgetTest {
    @Test
    void largeTableDisplacesNoOther() {
        Map<String, Cost> costs = Map.of(
                "large", Cost.ofTable(990, 1, 0),
                "first", Cost.ofTable(400, 1, 0),
                "second", Cost.ofTable(500, 1, 0),
                "stored", Cost.ofTable(0, 1_000, 0),
                "free", Cost.NONE);

        assertThat(PinBudget.selectTables(costs, 1_000)).containsExactlyInAnyOrder("first", "second", "stored", "free");
        assertThat(PinBudget.selectTables(costs, 0)).isEqualTo(costs.keySet());
    }

    @Test
    void scanOfALargeMemtableExceedsTheBudgetWithoutAnyChangedByte() {
        assertThat(PinBudget.selectTables(Map.of("large", Cost.ofTable(0, 0, 1L << 30)), 0))
                .isEmpty();
    }

    @Test
    void nodesSelectTheSameOfManyEqualTables() {
        Map<Integer, Cost> costs =
                IntStream.range(0, 9_000).boxed().collect(Collectors.toMap(id -> -id, id -> Cost.ofTable(0, 0, 0)));

        assertThat(PinBudget.selectTables(costs, 1)).hasSize(2_000).allMatch(id -> id <= -7_000);
    }
}
