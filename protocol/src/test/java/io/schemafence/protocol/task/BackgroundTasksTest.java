package io.schemafence.protocol.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.plugin.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackgroundTasksTest {
    @Test
    void retryDelayDoublesUpToItsMaximum() {
        assertThat(IntStream.of(1, 2, 3, 9, 10, Integer.MAX_VALUE)
                        .mapToLong(count -> BackgroundTasks.computeRetryDelay(count, Duration.ofMinutes(5))
                                .toSeconds()))
                .containsExactly(1L, 2L, 4L, 256L, 300L, 300L);
    }

    @Test
    void countsExceptionsAndErrorsUntilASuccess() throws InterruptedException {
        List<TaskState> states = new CopyOnWriteArrayList<>();
        CountDownLatch finished = new CountDownLatch(4);
        try (BackgroundTasks tasks = new BackgroundTasks()) {
            tasks.startTask("cleanup", Duration.ZERO, () -> {
                states.addAll(tasks.listStates());
                finished.countDown();
                return switch (states.size()) {
                    case 1 -> throw new IllegalStateException("injected exception");
                    case 2 -> throw new StackOverflowError("injected error");
                    case 3 -> Duration.ZERO;
                    default -> Duration.ofDays(1);
                };
            });
            assertThat(finished.await(1, TimeUnit.MINUTES)).isTrue();
        }
        assertThat(states).map(TaskState::getConsecutiveFailureCount).containsExactly(0, 1, 2, 0);
        assertThat(states.get(2).getLastError()).contains("injected error");
    }
}
