package io.schemafence.plugin.base;

import static io.schemafence.protocol.log.FallbackCause.FALLBACK_CAUSE_OPEN_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GenerationTest {
    @Test
    void streamsMatterOnlyUntilEligibleTableWasSeenWithoutOne() {
        Generation generation = Generation.createFirst().createNext();

        assertThat(generation.findIneligibility(() -> true)).contains(FALLBACK_CAUSE_OPEN_STREAM);
        assertThat(generation.findIneligibility(() -> false)).isEmpty();
        assertThat(generation.createNext().findIneligibility(() -> true)).isEmpty();
    }
}
