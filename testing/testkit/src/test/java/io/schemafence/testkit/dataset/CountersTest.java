package io.schemafence.testkit.dataset;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CountersTest {
    /** Counter 0 has one acknowledged increment, and counter 1 has one that was only sent. */
    private final StreamPrefix prefix = StreamPrefix.parse(new Dataset(1, 42, true), "7:1:16:100-200:0-0");

    @Test
    void acceptsRetriedAndUnacknowledgedIncrements() {
        assertThatCode(() -> {
                    checkCounters(new Counters.Value(1, 0), Counters.Value.ZERO);
                    checkCounters(new Counters.Value(0, 3), new Counters.Value(1, 1));
                })
                .doesNotThrowAnyException();
    }

    @Test
    void rejectsLostRepeatedAndUnsentIncrements() {
        assertThatThrownBy(() -> checkCounters(Counters.Value.ZERO, new Counters.Value(1, 0)))
                .hasMessageContaining("lacks");
        assertThatThrownBy(() -> checkCounters(new Counters.Value(1, 0), new Counters.Value(2, 0)))
                .hasMessageContaining("exceeds");
        assertThatThrownBy(() -> checkCounters(new Counters.Value(0x101, 0), Counters.Value.ZERO))
                .hasMessageContaining("exceeds");
    }

    private void checkCounters(Counters.Value first, Counters.Value second) {
        Differences differences = new Differences();
        Counters.checkCounters(
                Map.of(new Counters.Key(7, 0), first, new Counters.Key(7, 1), second), List.of(prefix), differences);
        differences.requireNone();
    }
}
