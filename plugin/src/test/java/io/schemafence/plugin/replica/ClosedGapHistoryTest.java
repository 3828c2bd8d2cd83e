package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.RangeSet;
import io.schemafence.protocol.format.ClosedGaps;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ClosedGapHistoryTest {
    @Property(seed = "1", tries = 200)
    void everyGapStaysUnderItsOwnIdOrANewerOne(@ForAll long seed) {
        Random random = new Random(seed);
        List<DataGap> gaps = new ArrayList<>();
        List<ClosedGaps> history = List.of();
        for (int id = 0; id < 12; id++) {
            gaps.add(createGap("keyspace" + random.nextInt(3), random.nextInt(8), random.nextInt(8)));
            history = ClosedGapHistory.addGaps(history, List.of(gaps.get(id)), id);
        }
        assertThat(history).hasSizeLessThanOrEqualTo(ClosedGapHistory.MAX_ENTRY_COUNT);
        for (int id = 0; id < gaps.size(); id++) {
            DataGap gap = gaps.get(id);
            assertThat(collectRanges(history, id, gap.getKeyspaces(0))
                            .enclosesAll(TokenRanges.toRangeSet(gap.getRangesList())))
                    .isTrue();
        }
    }

    @Test
    void repairsOfSubrangesShareOneEntry() {
        List<ClosedGaps> history = ClosedGapHistory.addGaps(List.of(), List.of(createGap("billing", 0, 100)), 0);
        for (int id = 1; id < 10; id++) {
            history = ClosedGapHistory.addGaps(history, List.of(createGap("shop", id, 100)), id);
        }
        assertThat(history).extracting(ClosedGaps::getId).containsExactly(0L, 9L);
    }

    private static RangeSet<Long> collectRanges(List<ClosedGaps> history, int minId, String keyspace) {
        return TokenRanges.toRangeSet(history.stream()
                .filter(entry -> entry.getId() >= minId)
                .flatMap(entry -> entry.getGapsList().stream())
                .filter(gap -> gap.getKeyspacesList().contains(keyspace))
                .flatMap(gap -> gap.getRangesList().stream())
                .toList());
    }

    private static DataGap createGap(String keyspace, long start, long end) {
        return DataGap.newBuilder()
                .setCause(DataGap.Cause.FILES_LOST)
                .addKeyspaces(keyspace)
                .addRanges(TokenRanges.createRange(start, end))
                .build();
    }
}
