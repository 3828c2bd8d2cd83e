package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.schemafence.protocol.plugin.ClientLatencySample;
import io.schemafence.store.ObjectContent;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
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

    @Test
    void holdsBackgroundUploadsAtALowRateUnlessTheyFallBehindOrTheNodeIsIdle() {
        AtomicLong requiredRate = new AtomicLong();
        governor.addBackgroundUpload(requiredRate::doubleValue);
        assertThat(governor.getBackgroundThrottle().getRate()).isInfinite();
        for (int i = 0; i < 1000; i++) {
            sampleRateAfterWrites(100);
        }
        assertThat(governor.getBackgroundThrottle().getRate()).isEqualTo(RateGovernor.BACKGROUND_BYTES_PER_SECOND);

        requiredRate.set(50_000_000);
        assertThat(sampleRateAfterWrites(0)).as("a stall").isEqualTo(RateController.INITIAL_RATE);
        assertThat(governor.getBackgroundThrottle().getRate()).isEqualTo(50_000_000);
    }

    @Test
    void learnsTheBaselineDuringABackgroundUploadThatNeverEnds() {
        governor.addBackgroundUpload(() -> 50_000_000);
        for (int i = 0; i < 200; i++) {
            sampleRateAfterWrites(100);
        }

        governor.addUpload(() -> 0);

        // Without a baseline, each window would lower the rate.
        for (int i = 0; i < 200; i++) {
            assertThat(sampleRateAfterWrites(100)).isEqualTo(RateController.INITIAL_RATE);
        }
    }

    @Test
    void pacesARunAtTwiceItsRateWithinBoundsUntilACutNeedsIt() {
        Duration second = Duration.ofSeconds(1);
        sampleRateAfterWrites(0);
        RunPacer idlePacer = governor.createRunPacer(1000, second);
        idlePacer.expediteWrites();
        assertThat(idlePacer.getRate()).isInfinite();
        sampleRateAfterWrites(100);
        assertThat(governor.createRunPacer(1000, second).getRate()).isEqualTo(RunPacer.MIN_BYTES_PER_SECOND);
        for (int run = 0; run < 100; run++) {
            governor.createRunPacer(4_000_000, second);
            nanos.addAndGet(second.toNanos());
        }

        RunPacer pacer = governor.createRunPacer(4_000_000, second);
        assertThat(pacer.getRate()).isEqualTo(8_000_000);
        pacer.expediteWrites();
        assertThat(pacer.getRate()).isInfinite();
    }

    @Test
    void sendsABacklogFasterOnlyIfItLasts() {
        sampleRateAfterWrites(0);
        sampleRateAfterWrites(100);
        List<Double> rates = new ArrayList<>();
        for (int run = 0; run < 100; run++) {
            double rate = governor.createRunPacer(5_000_000, Duration.ZERO).getRate();
            rates.add(rate);
            nanos.addAndGet((long) (5_000_000 / rate * 1e9));
        }

        assertThat(rates.subList(0, 5)).containsOnly(RunPacer.MIN_BYTES_PER_SECOND);
        assertThat(rates).isSorted().endsWith(RateController.INITIAL_RATE);
    }

    @Test
    void appliesTheRateOfACutToTheSumOfItsRunsBeyondTheBurst() {
        sampleRateAfterWrites(0);
        sampleRateAfterWrites(100);
        int runCount = 4 + (int) RunPacer.MAX_BURST_CREDIT.dividedBy(Duration.ofMillis(100));
        byte[] run = new byte[(int) (RunPacer.CUT_BYTES_PER_SECOND / 10)];
        Stopwatch stopwatch = Stopwatch.createStarted();

        IntStream.range(0, runCount).parallel().forEach(index -> {
            RunPacer pacer = governor.createRunPacer(run.length, Duration.ZERO);
            pacer.expediteWrites();
            assertThat(pacer.paceContent(ObjectContent.of(run)).openStream()).satisfies((ThrowingConsumer<InputStream>)
                    input -> assertThat(input.readAllBytes()).hasSameSizeAs(run));
        });

        assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(380));
    }

    @Test
    void leavesTheLogItsPartOfTheCapWhileItHasRuns() {
        governor.setCap(8_000_000);

        governor.createRunPacer(3_000_000, Duration.ofSeconds(1));
        assertThat(governor.getBackgroundThrottle().getRate()).isEqualTo(2_000_000);
        governor.createRunPacer(8_000_000, Duration.ofSeconds(1));
        assertThat(governor.getBackgroundThrottle().getRate()).isEqualTo(1_000_000);

        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        sampleRateAfterWrites(0);
        assertThat(governor.getBackgroundThrottle().getRate()).isBetween(7_500_000.0, 8_000_000.0);
    }

    @Test
    void appliesTheCapToTheSumOfAllTransfers() throws InterruptedException {
        governor.setCap(1_000_000);
        RunPacer pacer = governor.createRunPacer(0, Duration.ofSeconds(1));
        pacer.expediteWrites();
        Stopwatch stopwatch = Stopwatch.createStarted();

        pacer.acquireBytes(50_000);
        pacer.chargeBytes(50_000);
        governor.getBackgroundThrottle().acquireRead(100_000);
        governor.getThrottle().acquireRead(1);

        assertThat(stopwatch.elapsed())
                .isGreaterThanOrEqualTo(Duration.ofMillis(200).minus(Throttle.MAX_READ_CREDIT));
    }

    private double sampleRateAfterWrites(int count) {
        writeCount.addAndGet(count);
        nanos.addAndGet(Duration.ofMillis(20).toNanos());
        governor.sampleLatency();
        return governor.getThrottle().getRate();
    }
}
