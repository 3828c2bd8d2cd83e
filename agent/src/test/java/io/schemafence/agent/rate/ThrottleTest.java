package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    @Test
    void neverExceedsTheRate() throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Throttle throttle = new Throttle();
        throttle.setRate(100_000);

        for (int i = 0; i <= 20; i++) {
            throttle.acquireRead(1000);
        }

        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(199));
    }
}
