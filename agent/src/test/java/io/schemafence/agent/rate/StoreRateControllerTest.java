package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreRateControllerTest {
    private static final double STEP_SECONDS = 0.01;
    private static final int STEPS_PER_PROBE = 50;
    private static final int SETTLING_STEP_COUNT = 3_000;
    private static final int MEASURED_STEP_COUNT = 30_000;

    /** The store is one first-in, first-out queue. Each node probes it at its own phase. */
    @ParameterizedTest
    @CsvSource({"120, 200e6, 1", "120, 3e9, 20", "1, 2e6, 150", "1, 1e9, 1"})
    void nodesUseMostOfTheCapacityEquallyAndKeepTheQueueShort(int nodeCount, double capacity, int roundTripMillis) {
        List<StoreRateController> nodes =
                Stream.generate(StoreRateController::new).limit(nodeCount).toList();
        int[] phases = new Random(1).ints(nodeCount, 0, STEPS_PER_PROBE).toArray();
        assertThat(nodes).noneMatch(node -> node.recordLatency(Duration.ofMillis(roundTripMillis), 0));
        double[] sentBytes = new double[nodeCount];
        double queuedBytes = 0;
        double maxQueuedBytes = 0;

        for (int step = -SETTLING_STEP_COUNT; step < MEASURED_STEP_COUNT; step++) {
            Duration latency = Duration.ofMillis(roundTripMillis + (long) (1000 * queuedBytes / capacity));
            for (int index = 0; index < nodeCount; index++) {
                StoreRateController node = nodes.get(index);
                if (Math.floorMod(step, STEPS_PER_PROBE) == phases[index]) {
                    node.recordInterval(node.recordLatency(latency, 0), node.getRate());
                }
                queuedBytes += node.getRate() * STEP_SECONDS;
                sentBytes[index] += step < 0 ? 0 : node.getRate() * STEP_SECONDS;
            }
            queuedBytes = Math.max(0, queuedBytes - capacity * STEP_SECONDS);
            maxQueuedBytes = step < 0 ? 0 : Math.max(maxQueuedBytes, queuedBytes);
        }

        double capacityBytes = capacity * STEP_SECONDS * MEASURED_STEP_COUNT;
        assertThat(maxQueuedBytes).isLessThan(0.25 * capacity);
        assertThat(Arrays.stream(sentBytes).sum()).isGreaterThan(0.75 * capacityBytes);
        assertThat(Arrays.stream(sentBytes)).allMatch(byteCount -> byteCount > 0.4 * capacityBytes / nodeCount);
    }

    /** As {@link LowPriorityStore} does, each interval sends probes until one is fast, or eight are slow. */
    @ParameterizedTest
    @CsvSource({"25, 0.5", "60, 0.5", "60, 1", "200, 0.5"})
    void idleStoreWithLogNormalLatencyGetsMostOfTheHighestRate(int medianMillis, double sigma) {
        Random random = new Random(1);
        StoreRateController controller = new StoreRateController();
        int intervalCount = 2000;
        double meanRate = 0;

        for (int interval = 0; interval < intervalCount; interval++) {
            List<Duration> slowLatencies = Stream.generate(
                            () -> Duration.ofMillis((long) (medianMillis * Math.exp(sigma * random.nextGaussian()))))
                    .limit(8)
                    .takeWhile(latency -> controller.recordLatency(latency, 0))
                    .toList();
            boolean isCongested = slowLatencies.size() == 8 && controller.isQueued(slowLatencies, 0);
            double sentRate = Math.min(RequiredRate.MAX_BYTES_PER_SECOND, controller.getRate());
            controller.recordInterval(isCongested, sentRate);
            meanRate += sentRate / intervalCount;
        }

        assertThat(meanRate).isGreaterThan(0.75 * RequiredRate.MAX_BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"100, 0, true", "100, 30e6, false", "300, 30e6, true"})
    void toleratesALongerQueueOnlyBelowTheRequiredRate(int queueMillis, double requiredRate, boolean expectedQueued) {
        StoreRateController controller = new StoreRateController();
        assertThat(IntStream.range(0, 10)).noneMatch(probe -> controller.recordLatency(Duration.ofMillis(10), 0));

        assertThat(controller.recordLatency(Duration.ofMillis(10 + queueMillis), requiredRate))
                .isEqualTo(expectedQueued);
    }

    @Test
    void unusedRateDoesNotGrow() {
        StoreRateController controller = new StoreRateController();

        for (int i = 0; i < 100; i++) {
            controller.recordInterval(false, Math.min(5e6, controller.getRate()));
        }

        assertThat(controller.getRate()).isBetween(5e6, 21e6);
    }
}
