package io.schemafence.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.schemafence.store.UploadLimiter.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadLimiterTest {
    private static final int PACK_BYTES = 16 << 20;
    private static final Duration FAST = Duration.ofMillis(200);

    private long nowNanos;
    private final UploadLimiter limiter = new UploadLimiter(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void growsOnFastStoreAndHalvesOnceForEachOverloadedRound() throws InterruptedException {
        int highLimit = runRounds(6, FAST, Outcome.STORED);

        assertThat(highLimit).isGreaterThanOrEqualTo(16);
        assertThat(runRounds(1, Duration.ofMinutes(1), Outcome.ABORTED)).isEqualTo(highLimit);
        assertThat(runRounds(1, Duration.ofMinutes(1), Outcome.STORED)).isEqualTo(highLimit / 2);
        assertThat(runRounds(1, FAST, Outcome.OVERLOADED)).isEqualTo(highLimit / 4);
        assertThat(runRounds(9, FAST, Outcome.OVERLOADED)).isEqualTo(UploadLimiter.MIN_LIMIT);
        assertThat(runRounds(9, FAST, Outcome.STORED)).isGreaterThanOrEqualTo(16);
    }

    @Test
    void restartsAtInitialLimitAfterIdleTimeAndNeverBlocksSmallWrite() throws InterruptedException {
        assertThat(runRounds(3, FAST, Outcome.STORED)).isGreaterThan(UploadLimiter.INITIAL_LIMIT);
        nowNanos += Duration.ofHours(1).toNanos();
        for (int i = 0; i < UploadLimiter.INITIAL_LIMIT; i++) {
            limiter.acquirePermit(PACK_BYTES);
        }

        // Only a call that waits notices the interrupt.
        Thread.currentThread().interrupt();
        limiter.acquirePermit(1000);
        assertThatThrownBy(() -> limiter.acquirePermit(PACK_BYTES)).isInstanceOf(InterruptedException.class);
    }

    /** Sends as many requests at once as the limit allows in each round, and returns the final limit. */
    private int runRounds(int roundCount, Duration latency, Outcome outcome) throws InterruptedException {
        for (int round = 0; round < roundCount; round++) {
            List<UploadLimiter.Permit> permits = new ArrayList<>();
            while (permits.size() < limiter.getLimit()) {
                permits.add(limiter.acquirePermit(PACK_BYTES));
            }
            nowNanos += latency.toNanos();
            permits.forEach(permit -> limiter.releasePermit(permit, outcome));
        }
        return limiter.getLimit();
    }
}
