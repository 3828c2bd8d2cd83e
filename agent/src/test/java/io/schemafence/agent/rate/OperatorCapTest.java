package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class OperatorCapTest {
    @Test
    void largeRunDelaysAnotherTransferByOneStep() {
        TokenBucket cap = new TokenBucket(Duration.ZERO);
        cap.setRate(1);
        RunPacer pacer = new RunPacer(cap, new TokenBucket(Throttle.MAX_SEND_CREDIT), Double.POSITIVE_INFINITY);

        // Only a call that waits notices the interrupt.
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> pacer.acquireBytes(4 << 20)).isInstanceOf(InterruptedException.class);

        assertThat(cap.getDebtBytes()).isPositive().isLessThanOrEqualTo(RunPacer.CAP_STEP_BYTES);
    }
}
