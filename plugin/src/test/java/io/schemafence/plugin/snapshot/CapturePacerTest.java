package io.schemafence.plugin.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CapturePacerTest {
    private static final long STEP_NANOS = 100_000;

    @Test
    void doesNotSlowShortCaptureOrIdleNode() {
        assertThat(simulateCapture(Duration.ofMillis(90), 10_000)).isEqualTo(Duration.ofMillis(90));
        assertThat(simulateCapture(Duration.ofSeconds(3), 10)).isEqualTo(Duration.ofSeconds(3));
    }

    @Test
    void slowsLongCaptureOnBusyNode() {
        assertThat(simulateCapture(Duration.ofSeconds(3), 10_000)).isGreaterThan(Duration.ofSeconds(8));
    }

    @Test
    void pausesInProportionToTheWrittenBytes() {
        AtomicLong requestCount = new AtomicLong();
        CapturePacer pacer = new CapturePacer(() -> requestCount.addAndGet(1000), 0);
        long nowNanos = Duration.ofMillis(100).toNanos();
        nowNanos += pacer.reservePauseNanos(nowNanos);
        pacer.recordWrite(25_000_000);
        assertThat(Duration.ofNanos(pacer.reservePauseNanos(nowNanos + 1_000_000)))
                .isEqualTo(Duration.ofMillis(999));
    }

    @Test
    void keepsPausingWhileTheNodeIsStalled() {
        AtomicLong requestCount = new AtomicLong();
        CapturePacer pacer = new CapturePacer(requestCount::get, 0);
        requestCount.set(1000);
        assertThat(pacer.reservePauseNanos(Duration.ofMillis(100).toNanos())).isPositive();
        assertThat(pacer.reservePauseNanos(Duration.ofSeconds(2).toNanos())).isPositive();
        assertThat(pacer.reservePauseNanos(Duration.ofSeconds(6).toNanos())).isZero();
    }

    @Test
    void addsLessThanOneMinute() {
        assertThat(simulateCapture(Duration.ofMinutes(2), 10_000)).isLessThan(Duration.ofMinutes(3));
    }

    private static Duration simulateCapture(Duration work, long requestsPerSecond) {
        AtomicLong clockNanos = new AtomicLong();
        CapturePacer pacer = new CapturePacer(() -> clockNanos.get() * requestsPerSecond / 1_000_000_000, 0);
        for (long workNanos = 0; workNanos < work.toNanos(); workNanos += STEP_NANOS) {
            clockNanos.addAndGet(pacer.reservePauseNanos(clockNanos.addAndGet(STEP_NANOS)));
        }
        return Duration.ofNanos(clockNanos.get());
    }
}
