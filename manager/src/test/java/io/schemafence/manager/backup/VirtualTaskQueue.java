package io.schemafence.manager.backup;

import io.schemafence.manager.eventloop.TaskQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Advances its time instead of blocking. For one thread. */
final class VirtualTaskQueue implements TaskQueue {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private Duration time = Duration.ZERO;

    @Override
    public Duration getTime() {
        return time;
    }

    @Override
    public void addTask(Runnable task) {
        tasks.add(task);
    }

    @Override
    public @Nullable Runnable pollTask(Duration timeout) {
        if (tasks.isEmpty() && !timeout.isNegative()) {
            time = time.plus(timeout);
        }
        return tasks.poll();
    }
}
