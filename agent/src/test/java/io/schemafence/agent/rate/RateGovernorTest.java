package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.plugin.ClientLatencySample;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RateGovernorTest {
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong replicaRequestCount = new AtomicLong();
    private final RateGovernor governor = new RateGovernor(
            () -> ClientLatencySample.newBuilder()
                    .addWriteCounts(writeCount.get())
                    .setReplicaRequestCount(replicaRequestCount.get())
                    .build(),
            nanos::get);

    @Test
    void limitsOnlyWhileClientsAreActive() {
        assertThat(sampleRateAfterWrites(0)).isInfinite();
        assertThat(sampleRateAfterWrites(100)).isEqualTo(RateController.INITIAL_RATE);
        assertThat(sampleRateAfterWrites(0)).isInfinite();
    }

    @Test
    void limitsANodeThatServesOnlyAsAReplica() {
        replicaRequestCount.addAndGet(10);
        assertThat(sampleRateAfterWrites(0))
                .as("a short burst, such as a barrier")
                .isInfinite();
        double rate = 0;
        for (int i = 0; i < 30; i++) {
            replicaRequestCount.addAndGet(10);
            rate = sampleRateAfterWrites(0);
        }
        assertThat(rate).isEqualTo(RateController.INITIAL_RATE);
        assertThat(sampleRateAfterWrites(0)).isInfinite();
    }

    @Test
    void doesNotMistakeAStallDuringAnUploadForAnIdleNode() {
        assertThat(sampleRateAfterWrites(0)).isInfinite();
        governor.addUpload(() -> 0);
        assertThat(sampleRateAfterWrites(100)).isFinite();
        assertThat(sampleRateAfterWrites(0)).isFinite();
        nanos.addAndGet(Duration.ofSeconds(5).toNanos());
        assertThat(sampleRateAfterWrites(0)).isInfinite();
    }

    @Test
    void pacesEachRestoreUntilItEnds() throws IOException {
        assertThat(sampleRateAfterWrites(0)).isInfinite();
        Closeable first = governor.addDownload();
        Closeable second = governor.addDownload();
        assertThat(sampleRateAfterWrites(100)).isEqualTo(RateController.INITIAL_RATE);

        first.close();
        assertThat(sampleRateAfterWrites(0))
                .as("a stall during the second restore")
                .isFinite();
        second.close();
        assertThat(sampleRateAfterWrites(0)).isInfinite();
    }

    @Test
    void doesNotHoldARestoreAtTheInitialRateOnANodeThatCoordinatesNothing() throws IOException {
        try (Closeable restore = governor.addDownload()) {
            for (int i = 0; i < 30; i++) {
                replicaRequestCount.addAndGet(10);
                sampleRateAfterWrites(0);
            }
            assertThat(governor.getThrottle().getRate()).isEqualTo(RequiredRate.MAX_BYTES_PER_SECOND);
        }
    }

    @Test
    void doesNotMistakeTheBarrierForClientTraffic() {
        assertThat(sampleRateAfterWrites(0)).isInfinite();
        governor.addUpload(() -> 0);
        assertThat(sampleRateAfterWrites(1)).isInfinite();
        assertThat(sampleRateAfterWrites(2)).isFinite();
    }

    @Test
    void doesNotLimitAnUploadThatStartsAfterTheTrafficEnded() {
        assertThat(sampleRateAfterWrites(0)).isInfinite();
        assertThat(sampleRateAfterWrites(100)).isFinite();
        governor.addUpload(() -> 0);
        assertThat(sampleRateAfterWrites(0)).isInfinite();
    }

    @Test
    void deadlineOverridesLatencyUpToABoundAndTheCapOverridesBoth() {
        assertThat(sampleRateAfterWrites(0)).isInfinite();
        AtomicLong pendingBytes = new AtomicLong(100_000_000_000L);
        governor.addUpload(() -> RequiredRate.computeForDeadline(pendingBytes.get(), Duration.ofMinutes(30)));
        assertThat(pendingBytes.get() / sampleRateAfterWrites(100)).isBetween(15 * 60.0, 25 * 60.0);

        pendingBytes.set(3_300_000_000_000L);
        assertThat(sampleRateAfterWrites(100)).isEqualTo(RequiredRate.MAX_BYTES_PER_SECOND);

        governor.setCap(1000);
        assertThat(sampleRateAfterWrites(100)).isEqualTo(1000);
        assertThat(sampleRateAfterWrites(0)).isEqualTo(1000);
    }

    private double sampleRateAfterWrites(int count) {
        writeCount.addAndGet(count);
        nanos.addAndGet(Duration.ofMillis(20).toNanos());
        governor.sampleLatency();
        return governor.getThrottle().getRate();
    }
}
