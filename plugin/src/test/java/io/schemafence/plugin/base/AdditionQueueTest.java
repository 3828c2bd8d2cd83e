package io.schemafence.plugin.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdditionQueueTest {
    private static final long DELAY_NANOS = AdditionQueue.RELEASE_DELAY.toNanos();

    private final List<String> released = new ArrayList<>();
    private final AdditionQueue<String> queue = new AdditionQueue<>(released::add);

    @BeforeEach
    void retainAdditions() {
        List.of("first", "second", "third").forEach(addition -> queue.retainAddition(addition, 0));
    }

    @Test
    void baseGetsAllLaterAdditionsOrIsInvalid() {
        assertThat(queue.findAdditionsAfter(1)).contains(List.of("second", "third"));
        assertThat(queue.findAdditionsAfter(3)).contains(List.of());
        assertThat(List.of(Long.MIN_VALUE, -1L, 4L, 1L << 32, Long.MAX_VALUE))
                .allMatch(baseCount -> queue.findAdditionsAfter(baseCount).isEmpty());

        queue.skipAddition();
        queue.retainAddition("fifth", 0);

        assertThat(released).containsExactly("first", "second", "third");
        assertThat(queue.findAdditionsAfter(3)).isEmpty();
        assertThat(queue.findAdditionsAfter(4)).contains(List.of("fifth"));
    }

    @Test
    void additionIsReleasedOnlyAfterItsReportAndTheDelay() {
        queue.releaseUnneeded(10 * DELAY_NANOS);
        queue.recordStoredBase(Optional.of(2L));
        queue.releaseUnneeded(11 * DELAY_NANOS);
        assertThat(released).isEmpty();

        queue.releaseUnneeded(11 * DELAY_NANOS + 1);

        assertThat(released).containsExactly("first", "second");
        assertThat(queue.findAdditionsAfter(1)).isEmpty();
        assertThat(queue.findAdditionsAfter(2)).contains(List.of("third"));
    }

    @Test
    void renewalRetainsWhatTheOldBaseHasUntilTheReportAfterItsEnd() {
        queue.startUpload(1);
        queue.recordStoredBase(Optional.of(3L));
        queue.releaseUnneeded(2 * DELAY_NANOS);
        queue.endUpload(1);
        queue.releaseUnneeded(4 * DELAY_NANOS);
        assertThat(released).containsExactly("first");

        queue.recordStoredBase(Optional.of(3L));
        queue.releaseUnneeded(6 * DELAY_NANOS);

        assertThat(queue.listRetained()).isEmpty();
    }

    @Test
    void baseOfAnotherGenerationNeedsNoAddition() {
        queue.recordStoredBase(Optional.of(-7L));
        queue.releaseUnneeded(2 * DELAY_NANOS);

        assertThat(released).hasSize(3);
    }
}
