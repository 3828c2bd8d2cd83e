package io.schemafence.manager.eventloop;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs callbacks and timers on the thread that calls {@link #runUntil}, so the state that they share needs no locks.
 * Only that thread may use the loop.
 */
public final class EventLoop {
    /** Conditions may depend on the time, so they are evaluated at least this often. */
    private static final Duration TICK = Duration.ofMillis(100);

    /** A longer gap between two iterations means that this process was paused, which says nothing about its peers. */
    private static final Duration MAX_TIME_STEP = Duration.ofSeconds(1);

    private record Timer(Duration dueTime, Runnable task) {}

    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparing(Timer::dueTime));
    private final TaskQueue queue;
    private Duration queueTime;
    private Duration time = Duration.ZERO;

    public EventLoop(TaskQueue queue) {
        this.queue = queue;
        queueTime = queue.getTime();
    }

    /** Returns how long the loop has run. Pauses of this process are left out, so that they expire no timeout. */
    public Duration getTime() {
        return time;
    }

    public boolean hasElapsed(Duration timeout, Duration startTime) {
        return time.minus(startTime).compareTo(timeout) >= 0;
    }

    public void schedule(Duration delay, Runnable task) {
        timers.add(new Timer(time.plus(delay), task));
    }

    /** Runs one of the callbacks on the loop's thread once {@code future} is complete. */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only adds a task, which cannot fail.
    public <T> void onCompletion(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((result, failure) -> queue.addTask(() -> {
            if (failure == null) {
                onSuccess.accept(result);
            } else {
                Throwable cause = failure.getCause();
                onFailure.accept(failure instanceof CompletionException && cause != null ? cause : failure);
            }
        }));
    }

    /**
     * Runs tasks until {@code condition} holds. An exception from a task propagates to the caller. The condition is
     * evaluated once per batch of tasks, so one that scans every node stays cheap when all nodes answer at once.
     */
    public void runUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Timer nextTimer = timers.peek();
            Duration delay = nextTimer == null ? TICK : nextTimer.dueTime().minus(time);
            Runnable task = queue.pollTask(Collections.min(List.of(delay, TICK)));
            advanceTime();
            for (; task != null; task = queue.pollTask(Duration.ZERO)) {
                task.run();
            }
            while (!timers.isEmpty() && timers.element().dueTime().compareTo(time) <= 0) {
                timers.remove().task().run();
            }
        }
    }

    private void advanceTime() {
        Duration now = queue.getTime();
        time = time.plus(Collections.min(List.of(now.minus(queueTime), MAX_TIME_STEP)));
        queueTime = now;
    }
}
