package io.schemafence.agent.restore.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.schemafence.protocol.id.TableId;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

class SourceDescriberTest {

    @Test
    void aSampleOfZipfTablesPredictsACostThatDependsOnTheSize() {
        Map<TableId, Long> sizes = new HashMap<>();
        for (int rank = 1; rank <= 9000; rank++) {
            sizes.put(new TableId(new UUID(0, rank)), (10L << 30) / rank);
        }
        ToDoubleFunction<Long> cost = size -> Math.min(size.doubleValue(), 0.3 * size.doubleValue() + (16 << 20));

        Map<TableId, Double> weights = SourceDescriber.drawSample(sizes, 64);

        assertThat(weights).hasSizeLessThanOrEqualTo(65);
        assertThat(weights.entrySet().stream()
                        .mapToDouble(table -> table.getValue() * cost.applyAsDouble(sizes.get(table.getKey())))
                        .sum())
                .isCloseTo(sizes.values().stream().mapToDouble(cost).sum(), withinPercentage(3));
    }
}
