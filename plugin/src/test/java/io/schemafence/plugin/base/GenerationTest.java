package io.schemafence.plugin.base;

import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_NOT_DURABLE;
import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_OPEN_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GenerationTest {
    @Test
    void eligibilityDelayOutlastsLaterGenerationAndClockOverflow() {
        long changedAtNanos = Long.MAX_VALUE - 1;
        long eligibleAtNanos = changedAtNanos + Generation.ELIGIBILITY_DELAY.toNanos();
        Generation generation = Generation.createAfterEligibilityChange(FALLBACK_CAUSE_NOT_DURABLE, changedAtNanos)
                .createNext();

        assertThat(generation.findIneligibility(eligibleAtNanos - 1, () -> false))
                .contains(FALLBACK_CAUSE_NOT_DURABLE);
        assertThat(generation.findIneligibility(eligibleAtNanos, () -> false)).isEmpty();
    }

    @Test
    void streamsMatterOnlyUntilEligibleTableWasSeenWithoutOne() {
        Generation generation = Generation.createFirst().createNext();

        assertThat(generation.findIneligibility(0, () -> true)).contains(FALLBACK_CAUSE_OPEN_STREAM);
        assertThat(generation.findIneligibility(0, () -> false)).isEmpty();
        assertThat(generation.createNext().findIneligibility(0, () -> true)).isEmpty();
    }
}
