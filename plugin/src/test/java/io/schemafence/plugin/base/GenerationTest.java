package io.schemafence.plugin.base;

import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_OPEN_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.log.SealedTable;
import org.junit.jupiter.api.Test;

class GenerationTest {
    @Test
    void streamsMatterOnlyUntilEligibleTableWasSeenWithoutOne() {
        Generation generation = Generation.createFirst().createNext();

        assertThat(generation.findIneligibility(() -> true)).contains(FALLBACK_CAUSE_OPEN_STREAM);
        assertThat(generation.findIneligibility(() -> false)).isEmpty();
        assertThat(generation.createNext().findIneligibility(() -> true)).isEmpty();
    }

    @Test
    void baseOfAnEarlierInstanceMayLackOnlyTheAdditionsThatJoinAgain() {
        Generation generation = Generation.resumeGeneration(SealedTable.newBuilder()
                .setGeneration(100)
                .setUnstoredAdditionCount(2)
                .build());

        assertThat(generation.countAdditions(0, false)).contains(0L);
        assertThat(generation.countAdditions(-2, false)).contains(0L);
        assertThat(generation.countAdditions(-3, false)).isEmpty();
        assertThat(generation.countAdditions(1, false)).isEmpty();
        assertThat(generation.countAdditions(1, true)).contains(1L);
    }
}
