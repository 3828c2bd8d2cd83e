package io.schemafence.agent.restore.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.schemafence.protocol.id.HostId;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ReaderHealthTest {
    private static final HostId READER = new HostId(new UUID(0, 1));

    private long nanos;

    private final ReaderHealth health = new ReaderHealth(new Ticker() {
        @Override
        public long read() {
            return nanos;
        }
    });

    @Test
    void reportsAReaderWhoseCallsFailForThirtySecondsUntilItHasRecovered() {
        for (int second = 0; second < 30; second++) {
            failAfter(Duration.ofSeconds(1), Duration.ZERO);
        }
        assertThat(health.listFailedReaders()).isEmpty();

        failAfter(Duration.ofSeconds(1), Duration.ZERO);
        failAfter(Duration.ofHours(1), Duration.ZERO);
        assertThat(health.listFailedReaders()).containsExactly(READER);

        health.forgetFailures(READER::equals);
        assertThat(health.listFailedReaders()).isEmpty();
    }

    @Test
    void reportsOneCallThatTimesOut() {
        failAfter(Duration.ZERO, ReaderHealth.FAILURE_TIMEOUT);
        assertThat(health.listFailedReaders()).containsExactly(READER);
    }

    @Test
    void separateFailuresAreNoOutage() {
        failAfter(Duration.ZERO, Duration.ZERO);
        failAfter(Duration.ofMinutes(5), Duration.ZERO);
        assertThat(health.listFailedReaders()).isEmpty();
    }

    private void failAfter(Duration delay, Duration callDuration) {
        nanos += delay.plus(callDuration).toNanos();
        health.recordFailure(READER, callDuration);
    }
}
