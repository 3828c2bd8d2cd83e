package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the controller against a model of a node whose latency grows once uploads exceed its spare capacity. */
class RateControllerTest {
    private static final double MIB = 1 << 20;

    private double stallProbability;
    private boolean stalled;
    private final Random random = new Random(1);
    private final RateController controller = new RateController();

    @Test
    void followsTheSpareCapacityUpAndDown() {
        recordBaseline();

        for (double spareRate : new double[] {200 * MIB, 20 * MIB, 100 * MIB}) {
            runUpload(spareRate, 1);
            assertThat(runUpload(spareRate, 1)).isBetween(spareRate / 2, spareRate * 1.1);
        }
    }

    @Test
    void learnsABaselineDuringAnUploadThatBeganWithoutOne() {
        runUpload(100 * MIB, 1);

        assertThat(runUpload(100 * MIB, 1)).isBetween(50 * MIB, 110 * MIB);
    }

    @Test
    void recoversAfterLatencyRisesForAnotherReason() {
        recordBaseline();
        runUpload(100 * MIB, 2);

        assertThat(runUpload(100 * MIB, 2)).isBetween(50 * MIB, 110 * MIB);
    }

    @Test
    void stallsThatTheUploadDoesNotCauseDoNotHoldTheRateDown() {
        stallProbability = 0.1;
        recordBaseline();

        assertThat(runUpload(100 * MIB, 1)).isGreaterThan(70 * MIB);
    }

    /** Stalls in a third of the windows put the p99 far above the delay of a saturated link. */
    @Test
    void findsTheSpareCapacityWhenStallsDecideTheP99() {
        stallProbability = 0.2;
        recordBaseline();
        runUpload(50 * MIB, 1);
        assertThat(runUpload(50 * MIB, 1)).isBetween(25 * MIB, 56 * MIB);
    }

    @Test
    void reducesARateThatRaisesOnlyTheTail() {
        recordBaseline();
        for (int i = 0; i < 200; i++) {
            LatencyWindow window = generateWindow(1);
            long[] counts = window.counts().toArray();
            counts[50] += 60;
            controller.recordUploadWindow(
                    new LatencyWindow(ImmutableLongArray.copyOf(counts)), window, controller.getRate());
        }
        assertThat(controller.getRate()).isLessThan(0.75 * RateController.INITIAL_RATE);
    }

    @Test
    void ignoresTheWindowInWhichTheNodeRestarted() {
        assertThat(LatencyWindow.between(List.of(5L, 900L), List.of(50L, 3L)).getRequestCount())
                .isZero();
    }

    private void recordBaseline() {
        IntStream.range(0, 240).forEach(i -> controller.recordIdleWindow(generateWindow(1), generateWindow(1)));
    }

    /** Returns the mean rate over 150 seconds. */
    @CanIgnoreReturnValue
    private double runUpload(double spareRate, double latencyScale) {
        return IntStream.range(0, 600)
                .mapToDouble(i -> {
                    double rate = Math.min(controller.getRate(), 1000 * MIB);
                    double scale = latencyScale * Math.max(1, rate / spareRate);
                    controller.recordUploadWindow(generateWindow(scale), generateWindow(scale), rate);
                    return rate;
                })
                .average()
                .orElseThrow();
    }

    /** Log-normal latencies, in buckets that grow by 20% as Cassandra's do. */
    private LatencyWindow generateWindow(double scale) {
        long[] counts = new long[100];
        // A stall often continues into the next window.
        stalled = random.nextDouble() < (stalled ? 0.6 : stallProbability);
        counts[60 + random.nextInt(10)] = stalled ? random.nextInt(1000) : 0;
        for (int i = 0; i < 2000; i++) {
            counts[(int) (30 + (Math.log(scale) + 0.5 * random.nextGaussian()) / Math.log(1.2))]++;
        }
        return new LatencyWindow(ImmutableLongArray.copyOf(counts));
    }
}
