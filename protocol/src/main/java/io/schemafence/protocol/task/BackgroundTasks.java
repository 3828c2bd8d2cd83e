package io.schemafence.protocol.task;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.protocol.plugin.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats each task of a process on its own thread, with exponential backoff after failures, until it is closed. */
public final class BackgroundTasks implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundTasks.class);
    private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_DOUBLING_COUNT = 20;

    /** One run of a task. */
    @FunctionalInterface
    public interface Iteration {
        /** Returns the delay before the next run. Any return counts as a success, and ends the backoff. */
        Duration runOnce() throws InterruptedException;
    }

    /** Waits between two runs of a task. */
    @FunctionalInterface
    public interface Timer {
        void awaitNextRun(TaskState task, Duration delay) throws InterruptedException;
    }

    private static volatile Timer timer = (task, delay) -> TimeUnit.NANOSECONDS.sleep(delay.toNanos());

    /** How long {@link #close} waits for the interrupted iterations, which may be writing a file. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final Map<String, TaskState> statesByName = new ConcurrentHashMap<>();

    /** Replaces the timer of all tasks in this process, so that a test can suspend and run them. */
    @VisibleForTesting
    public static void setTimer(Timer value) {
        timer = value;
    }

    /** Starts a task under a unique {@code name}. After failures its delay doubles from 1 s to {@code maxRetryDelay}. */
    public void startTask(String name, Duration maxRetryDelay, Iteration iteration) {
        statesByName.put(name, TaskState.newBuilder().setName(name).build());
        Thread thread = new Thread(() -> repeatIterations(name, maxRetryDelay, iteration), name);
        thread.setDaemon(true);
        threads.add(thread);
        thread.start();
    }

    /** Returns the state of every task, sorted by name. */
    public List<TaskState> listStates() {
        return List.copyOf(new TreeMap<>(statesByName).values());
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        threads.forEach(thread ->
                Uninterruptibles.joinUninterruptibly(thread, Duration.ofNanos(deadlineNanos - System.nanoTime())));
    }

    static Duration computeRetryDelay(int failureCount, Duration maxRetryDelay) {
        return Comparators.min(
                FIRST_RETRY_DELAY.multipliedBy(1L << Math.min(failureCount - 1, MAX_DOUBLING_COUNT)), maxRetryDelay);
    }

    private void repeatIterations(String name, Duration maxRetryDelay, Iteration iteration) {
        try {
            while (!Thread.interrupted()) {
                Duration delay = runIteration(name, maxRetryDelay, iteration);
                timer.awaitNextRun(requireNonNull(statesByName.get(name)), delay);
            }
        } catch (InterruptedException e) {
            LOGGER.debug("Task {} was stopped", name);
        }
    }

    private Duration runIteration(String name, Duration maxRetryDelay, Iteration iteration)
            throws InterruptedException {
        int failureCount = requireNonNull(statesByName.get(name)).getConsecutiveFailureCount();
        TaskState.Builder state = TaskState.newBuilder().setName(name);
        try {
            Duration delay = iteration.runOnce();
            if (failureCount > 0) {
                LOGGER.info("Task {} succeeded after {} failures", name, failureCount);
                statesByName.put(name, state.build());
            }
            return delay;
        } catch (RuntimeException | Error e) { // An Error would otherwise end the task in a process that keeps running.
            failureCount++;
            statesByName.put(
                    name,
                    state.setConsecutiveFailureCount(failureCount)
                            .setLastError(e.toString())
                            .build());
            Duration delay = computeRetryDelay(failureCount, maxRetryDelay);
            if (Integer.bitCount(failureCount) == 1) {
                LOGGER.warn(
                        "Task {} failed (consecutive failures: {}) and is retried in {} s: {}",
                        name,
                        failureCount,
                        delay.toSeconds(),
                        e.toString());
            }
            return delay;
        }
    }
}
