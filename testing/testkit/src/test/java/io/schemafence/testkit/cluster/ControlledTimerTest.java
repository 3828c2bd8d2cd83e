package io.schemafence.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.schemafence.protocol.plugin.TaskState;
import io.schemafence.testkit.cluster.ControlledTimer.Command;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ControlledTimerTest {
    private final ControlledTimer timer = new ControlledTimer();
    private final AtomicInteger runCount = new AtomicInteger();
    private final ExecutorService executor = Executors.newSingleThreadExecutor();

    @AfterEach
    void stopTask() {
        executor.shutdownNow();
    }

    @Test
    void suspendedTaskRunsOnlyOnRequest() throws InterruptedException {
        startTask(Duration.ofNanos(1000));
        timer.executeCommand(Command.SUSPEND, "task");
        int count = runCount.get();

        assertThat(timer.executeCommand(Command.RUN, "task")).isEqualTo("error " + (count + 1));
        assertThat(timer.executeCommand(Command.RUN, "task")).isEqualTo("error " + (count + 2));

        timer.executeCommand(Command.RESUME, "task");
        await().until(() -> runCount.get() > count + 10);
    }

    @Test
    void runSkipsTheDelay() throws InterruptedException {
        startTask(Duration.ofDays(1));

        assertThat(timer.executeCommand(Command.RUN, "task")).isEqualTo("error 2");
    }

    private void startTask(Duration delay) {
        var unused = executor.submit(() -> {
            while (!Thread.interrupted()) {
                timer.awaitNextRun(
                        TaskState.newBuilder()
                                .setName("task")
                                .setLastError("error " + runCount.incrementAndGet())
                                .build(),
                        delay);
            }
            return null;
        });
    }
}
