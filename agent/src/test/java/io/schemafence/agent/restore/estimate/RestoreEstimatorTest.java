package io.schemafence.agent.restore.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.id.TableId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

class RestoreEstimatorTest {
    @Test
    void sortSpaceIncludesTheUpdatesThatTheMergeDiscards() {
        TableId inserted = new TableId(new UUID(0, 1));
        TableId overwritten = new TableId(new UUID(0, 2));
        PlannedSizes sizes = new PlannedSizes(
                RestoreEstimate.getDefaultInstance(),
                List.of(
                        new PlannedSizes.LogTask(inserted, 2000, 3000),
                        new PlannedSizes.LogTask(overwritten, 1000, 1500)));

        assertThat(sizes.computeLogSortBytes(table -> 1)).isEqualTo(1000);
        assertThat(sizes.computeLogSortBytes(table -> table.equals(overwritten) ? 0.1 : 1))
                .isEqualTo(1400);
    }

    @Test
    void aSampleOfZipfTablesPredictsACostThatDependsOnTheSize() {
        Map<TableId, Long> sizes = new HashMap<>();
        for (int rank = 1; rank <= 9000; rank++) {
            sizes.put(new TableId(new UUID(0, rank)), (10L << 30) / rank);
        }
        ToDoubleFunction<Long> cost = size -> Math.min(size.doubleValue(), 0.3 * size.doubleValue() + (16 << 20));

        Map<TableId, Double> weights = RestoreEstimator.drawSample(sizes, 64);

        assertThat(weights).hasSizeLessThanOrEqualTo(65);
        assertThat(weights.entrySet().stream()
                        .mapToDouble(table -> table.getValue() * cost.applyAsDouble(sizes.get(table.getKey())))
                        .sum())
                .isCloseTo(sizes.values().stream().mapToDouble(cost).sum(), withinPercentage(3));
    }
}
