package io.schemafence.manager.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Context;
import io.schemafence.protocol.id.RestoreId;
import java.time.Clock;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PlanningThreadsTest {

    private final Queue<Runnable> timers = new ConcurrentLinkedQueue<>();
    private final PlanningThreads plannings = new PlanningThreads(Clock.systemUTC(), timers::add);
    private final CountDownLatch checksFinished = new CountDownLatch(1);
    private final CountDownLatch callsCancelled = new CountDownLatch(1);
    private final Semaphore runs = new Semaphore(0);
    private final AtomicInteger startCount = new AtomicInteger();
    private final RestoreId id = RestoreId.generate();

    @Test
    void repeatedRequestsShareOneRunWithOrWithoutTheirId() throws InterruptedException {
        assertThat(followPlanning(id, Duration.ZERO)).isInstanceOf(PlanningView.class);
        assertThat(((PlanningView) followPlanning(null, Duration.ZERO)).id()).isEqualTo(id);
        // The first request's timer finds that a later request has followed it.
        timers.remove().run();
        checksFinished.countDown();

        assertThat(followPlanning(id, null)).isEqualTo(new PlanningOutcome.Started(id));
        assertThat(runs.availablePermits()).isEqualTo(1);
        assertThat(startCount).hasValue(1);
    }

    @Test
    void abandonmentCancelsTheCallsAndStartsNothingEvenAfterTheChecks() throws InterruptedException {
        checksFinished.countDown();
        assertThat(((PlanningView) followPlanning(id, Duration.ofMinutes(1))).step())
                .isEqualTo(PlanningView.Step.STARTING);
        timers.remove().run();

        assertThat(callsCancelled.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(startCount).hasValue(0);
    }

    @Test
    void cancellationStopsTheChecksAndRefusesTheClient() throws InterruptedException {
        var unused = followPlanning(id, Duration.ZERO);
        runs.acquire();

        assertThat(plannings.cancelPlanning(id, "operator").orElseThrow().status())
                .isEqualTo("cancelled");

        assertThat(callsCancelled.await(1, TimeUnit.MINUTES)).isTrue();
        checksFinished.countDown();
        assertThatThrownBy(() -> followPlanning(id, null))
                .isInstanceOf(RestoreRefusedException.class)
                .hasMessageContaining("operator has cancelled");
        assertThat(startCount).hasValue(0);
    }

    @Test
    void aRestoreThatHasStartedIsNotCancelledAsAPlanning() throws InterruptedException {
        checksFinished.countDown();
        var unused = followPlanning(id, null);

        assertThat(plannings.cancelPlanning(id, "operator")).isEmpty();
    }

    @Test
    void anotherRequestCannotTakeTheId() throws InterruptedException {
        var unused = followPlanning(id, Duration.ZERO);

        assertThatThrownBy(
                        () -> plannings.followPlanning(id, "other", false, Duration.ZERO, planning -> Optional.empty()))
                .hasMessageContaining("another request");
        timers.remove().run();
    }

    @Test
    void refusalIsThrownOnceAndTheNextRequestIsCheckedAgain() throws InterruptedException {
        assertThatThrownBy(() -> plannings.followPlanning(id, "request", false, null, planning -> {
                    throw new RestoreRefusedException("No room");
                }))
                .isInstanceOf(RestoreRefusedException.class);
        checksFinished.countDown();

        assertThat(followPlanning(id, null)).isEqualTo(new PlanningOutcome.Started(id));
    }

    private PlanningOutcome followPlanning(RestoreId chosenId, Duration timeout) throws InterruptedException {
        return plannings.followPlanning(chosenId, "request", false, timeout, planning -> {
            Context.current().addListener(context -> callsCancelled.countDown(), Runnable::run);
            runs.release();
            checksFinished.await();
            planning.awaitFollower();
            startCount.incrementAndGet();
            return Optional.empty();
        });
    }
}
