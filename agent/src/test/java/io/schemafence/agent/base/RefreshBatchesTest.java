package io.schemafence.agent.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.TableId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefreshBatchesTest {
    private static final int TABLE_COUNT = 1024;

    /** One refresh of all tables, ten of halves, and one of the last table. */
    private static final int BISECTION_REFRESH_COUNT = 12;

    private final RefreshBatches batches = new RefreshBatches(TABLE_COUNT);
    private final List<TableId> readyIds = IntStream.range(0, TABLE_COUNT)
            .mapToObj(index -> new TableId(new UUID(0, index)))
            .collect(Collectors.toCollection(ArrayList::new));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 20})
    void storesAllButTheFailingTablesAndRetriesEachOfThose(int failingCount) {
        List<TableId> failingIds = new Random(failingCount)
                .ints(0, TABLE_COUNT)
                .distinct()
                .limit(failingCount)
                .mapToObj(readyIds::get)
                .toList();

        runRefreshes(failingCount * BISECTION_REFRESH_COUNT + 1, failingIds);
        assertThat(readyIds).containsExactlyInAnyOrderElementsOf(failingIds);

        List<TableId> stillFailingIds = failingIds.subList(1, failingCount);
        runRefreshes(failingCount, stillFailingIds);
        assertThat(readyIds).containsExactlyInAnyOrderElementsOf(stillFailingIds);
    }

    @Test
    void batchesAreLargeAgainAfterAnOutage() {
        runRefreshes(5 * BISECTION_REFRESH_COUNT, List.copyOf(readyIds));

        runRefreshes(2 * BISECTION_REFRESH_COUNT, List.of());

        assertThat(readyIds).isEmpty();
    }

    private void runRefreshes(int refreshCount, List<TableId> failingIds) {
        for (int index = 0; index < refreshCount; index++) {
            List<TableId> batch = batches.selectBatch(readyIds);
            if (Collections.disjoint(batch, failingIds)) {
                batches.recordSuccess(batch);
                readyIds.removeAll(Set.copyOf(batch));
            } else {
                batches.recordFailure(batch);
            }
        }
    }
}
