package io.schemafence.plugin.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WeakWritesTest {
    @Test
    void writeCountsForOnePeriodFromTheCallThatFindsIt() {
        AtomicLong count = new AtomicLong();
        WeakWrites writes = new WeakWrites(count::get);
        long periodNanos = WeakWrites.PERIOD.toNanos();
        assertThat(writes.hasRecentWrite(0)).isFalse();

        count.incrementAndGet();
        assertThat(writes.hasRecentWrite(periodNanos)).isTrue();
        assertThat(writes.hasRecentWrite(2 * periodNanos - 1)).isTrue();
        assertThat(writes.hasRecentWrite(2 * periodNanos)).isFalse();
    }

    @Test
    void quorumWriteToAnInternalTableHidesNoLaterWrite() {
        AtomicLong count = new AtomicLong(-1);
        WeakWrites writes = new WeakWrites(count::get);
        assertThat(writes.hasRecentWrite(0)).isFalse();
        count.incrementAndGet();
        assertThat(writes.hasRecentWrite(1)).isTrue();
    }
}
